"""What a call took, and how it failed. It is all for explanations, so no rule may read any of it.

Field order is a stored format. Dates are Unix milliseconds, by the clock of the worker's host.
"""

from msgspec import Struct, msgpack

from rollbook.core import limits
from rollbook.core.errors import ApiError


class Effort(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """A call's time with the model. A shard keeps it packed, in under a third of the memory."""

    started_ms: int
    generated_ms: int
    engine: str
    """The last server that was tried, or empty."""
    usage: tuple[int, int] | None
    """The tokens of the prompt and of the reply."""
    unrecorded: bool = False
    """The reply lacks something that had to be recorded. Samples go by its row, which says the same."""


pack_effort = msgpack.Encoder().encode
_unpack = msgpack.Decoder(Effort).decode


def unpack_effort(packed: bytes) -> Effort | None:
    return _unpack(packed) if packed else None


def is_unrecorded(packed: bytes) -> bool:
    return bool(packed) and _unpack(packed).unrecorded


class Failure(Struct, frozen=True, array_like=True, gc=False):
    """Why a call has no reply."""

    status: int
    code: str
    message: str
    request: bytes = b""
    """Abridged, if it may be to blame. Opaque to the ledger."""

    @property
    def brief(self) -> "Failure":
        return Failure(self.status, self.code, self.message)

    @staticmethod
    def of(error: ApiError, request: bytes) -> "Failure":
        words = f"{error.message} {error.reason}".strip().encode(errors="replace")
        return Failure(error.status, error.code, words[: limits.ERROR_BYTES].decode(errors="ignore"), request)
