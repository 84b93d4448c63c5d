"""What a shard's log holds: decisions already made, never requests to be judged again.

A later release may change the rules without changing what an old log means. Tags and field order are
the stored format: add new facts, or fields with defaults at the end.
"""

from typing import Literal

from msgspec import Struct

from rollbook.core.call import Event, Incarnation, Stamp, State
from rollbook.core.lineage import Link, Mark
from rollbook.core.saved import SavedCall

Ending = Literal["cancelled", "finished"]


class _Fact(Struct, frozen=True, array_like=True, gc=False):
    pass


class Elected(_Fact, frozen=True, tag=1):
    """Opens every term."""

    cluster: str


class Aligned(_Fact, frozen=True, tag=2):
    """From here on, only the workers in this version of the run's record are heard."""

    serial: int


class Restored(_Fact, frozen=True, tag=3):
    timeline: int
    first_epoch: int
    base_timeline: int
    base_epoch: int


class Sealed(_Fact, frozen=True, tag=4):
    epoch: int


class Arrived(_Fact, frozen=True, tag=5):
    rollout: str
    call: str
    holder: Incarnation
    epoch: int
    request: bytes
    key: bytes | None
    parent: Link
    replaces: str | None
    steps: bytes = b""
    """The fingerprint's, less those that a verified parent accounts for."""
    quotes: str | None = None
    """A call that the client named and so has, but which is not the parent because the history changed."""
    retry: int = 0


class Claimed(_Fact, frozen=True, tag=6):
    """A request will replay this call."""

    rollout: str
    call: str
    attempt: str
    holder: Incarnation
    key: bytes | None


class Recorded(_Fact, frozen=True, tag=7):
    """The same log entry carries the call's row."""

    rollout: str
    call: str
    mark: Mark
    basis: bytes
    size: int
    crc: int
    weight_version: str | None = None


class Permitted(_Fact, frozen=True, tag=8):
    rollout: str
    call: str
    stamp: Stamp


class Moved(_Fact, frozen=True, tag=9):
    rollout: str
    call: str
    event: Event
    cause: str
    state: State
    stamp: Stamp


class Acked(_Fact, frozen=True, tag=10):
    rollout: str
    call: str
    epoch: int


class Withdrawn(_Fact, frozen=True, tag=11):
    """A request gave up before its arrival was logged. The arrival may still be on its way."""

    rollout: str
    attempt: str


class Ended(_Fact, frozen=True, tag=12):
    rollout: str
    ending: Ending
    epoch: int
    metadata: bytes


class Obeyed(_Fact, frozen=True, tag=13):
    """The trainer's request with this id has taken effect."""

    rollout: str
    request_id: str


class SavedRollout(Struct, frozen=True, array_like=True, gc=False):
    id: str
    ended: Ended | None
    calls: list[SavedCall]
    """In order of arrival."""


class Imported(_Fact, frozen=True, tag=20):
    """More of a checkpoint from an archive. The same log entry carries its calls' rows, in order."""

    timeline: int
    rollouts: list[SavedRollout]


class Frozen(_Fact, frozen=True, tag=21):
    """The seal of an imported checkpoint."""

    timeline: int
    epoch: int


RolloutFact = Arrived | Claimed | Recorded | Permitted | Moved | Acked | Withdrawn | Ended | Obeyed
Fact = Elected | Aligned | Restored | Sealed | Imported | Frozen | RolloutFact
