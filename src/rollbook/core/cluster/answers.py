"""The one rule that keeps a late copy of a control request from acting.

The run's serial counts the changes to its record, and every answer tells the sender the present one. A
request names the last that its sender has read, as `after`. It acts only if no request of its kind has been
answered since. Acting or refusing notes the answer here, and so shuts out every earlier request of that
kind, whoever sent it. A sender that still waits asks again with the new serial. Nobody does so for a copy.

A repeat must also learn that its first try acted. So the latest ids are kept with their outcomes. They are
all that guards a request which names no serial.
"""

from hashlib import blake2b
from typing import Literal, Protocol, TypeVar, cast

from msgspec import Struct
from msgspec.structs import replace

from rollbook.core.errors import ApiError

Kind = Literal[
    "begin",
    "commit",
    "restore",
    "load",
    "weights",
    "engines",
    "hosts",
    "delete_checkpoint",
    "delete_rollout",
    "claim",
    "pin",
    "attempt",
]
"""`attempt` is no request's kind. It names the ended attempts, for which a commit may be on its way."""
KEPT = 64
"""Of each kind, so that a trainer that polls with one request pushes out no other's id."""


class Answers(Struct, frozen=True, array_like=True):
    """What the requests of one kind have been told."""

    serial: int = 0
    """The run's, at the latest."""
    outcomes: tuple[bytes, ...] = ()
    """A digest of each request with whether it is done, the oldest first. A restore forgets them."""


class Record(Protocol):
    """What the rule needs of `Run`, whose own changes obey it."""

    @property
    def serial(self) -> int: ...

    @property
    def answers(self) -> dict[Kind, Answers]: ...


R = TypeVar("R", bound=Record)


class Late(ApiError):
    """The request may be a late copy. That is no answer to it, so nothing is noted."""


class Guard(Struct, frozen=True):
    """One request, as the rule sees it."""

    kind: Kind
    request: str | None = None
    """What its copies have in common, if anything tells them from another request."""
    after: int | None = None

    def is_done(self, run: Record) -> bool:
        return self._has(run, done=True)

    def require(self, run: Record) -> None:
        """Call it where the request is about to act, so that a repeat of a refusal gets the same reason."""
        if self.after is None:
            if self._has(run, done=False):
                what = "This may be a late copy of a request that has had its answer."
                raise Late(409, "request_spent", f"{what} Send it with a new `request_id`.")
        elif self.after < self._answers(run).serial:
            what = "Another request of this kind has been answered since this one's `Rollbook-After`."
            raise Late(409, "request_outdated", f"{what} To go on, give this answer's `Rollbook-Serial`.")

    def noted(self, run: R, *, done: bool) -> R:
        """One that is not `done` was refused, or may be asked for again by a sender that still waits."""
        outcomes = self._answers(run).outcomes
        if self.request is not None:
            own = self._digest(done)
            outcomes = (*(each for each in outcomes if each != own), own)[-KEPT:]
        answers = run.answers | {self.kind: Answers(run.serial + 1, outcomes)}
        return cast(R, replace(cast(Struct, run), answers=answers))

    def _answers(self, run: Record) -> Answers:
        return run.answers.get(self.kind) or Answers()

    def _has(self, run: Record, *, done: bool) -> bool:
        return self.request is not None and self._digest(done) in self._answers(run).outcomes

    def _digest(self, done: bool) -> bytes:
        return blake2b(f"{done} {self.request}".encode(), digest_size=8).digest()
