"""Errors that cross layers."""


class ApiError(Exception):
    """An answer other than success, for an agent or a trainer. A 503 is worth retrying."""

    retry_after_s = 1
    reason = ""
    """A model server's own words, if the message lacks them."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.message = message


class NotAdmitted(ApiError):
    def __init__(self) -> None:
        super().__init__(503, "not_admitted", "The call could not be admitted within 30 s. Try again.")


class Elsewhere(ApiError):
    """This worker cannot serve for the time being, and another may."""


class WorkerBehind(ApiError):
    def __init__(self, retry_after_s: int = 1) -> None:
        super().__init__(503, "worker_busy", "This worker cannot keep up. Try again, or try another.")
        self.retry_after_s = retry_after_s


class WorkerStarved(ApiError):
    """Unlike a busy worker's refusal, this comes after the generation."""

    def __init__(self, retry_after_s: int = 1) -> None:
        message = "This worker was too short of CPU to read the model's reply in time. Try again."
        super().__init__(503, "worker_starved", message)
        self.retry_after_s = retry_after_s


class TurnedAway(ApiError):
    """The ledger refused a request, and made no call of it."""


class BrokenInvariant(Exception):
    """Our own logic is wrong. The process stops rather than answer."""


def ensure(holds: object, message: str) -> None:
    """Like `assert`, but `python -O` keeps it."""
    if not holds:
        raise BrokenInvariant(message)
