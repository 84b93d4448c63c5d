"""Reading what a shard knows of a call or a rollout, to explain it to a person."""

from msgspec import Struct

from rollbook.core.call import Adoption, Sighting, Stamp, State
from rollbook.core.commands.base import (
    Message,
    Scope,
)
from rollbook.core.effort import Failure
from rollbook.core.epochs import Flag
from rollbook.core.facts import Ending
from rollbook.core.lineage import Link


class TraceCall(Message):
    """Find a call by its rollout, or else by that rollout's digest. Answered by `CallTrace`."""

    scope: Scope | None
    call: str
    rollout: str | None
    digest: bytes


class TraceRollout(Message):
    """The present timeline's calls of a rollout, from place `first` on. Answered by `RolloutTrace`."""

    rollout: str
    first: int
    life: int = 0
    """That of the page before."""


class Seen(Struct, array_like=True, gc=False):
    """What an explanation must know of a call."""

    id: str
    parent: Link
    worker: str
    arrived_in: int
    state: State
    cause: str
    stamp: Stamp
    recorded: bool
    sending: bool
    trail: tuple[Sighting, ...]
    unconfirmed: Flag = ()
    adoption: Adoption | None = None
    withheld: bool = False
    """Its reply is stored, and a rolling checkpoint holds its rollout."""
    arrived_ms: int | None = None
    effort: bytes = b""
    failure: Failure | None = None


class Life(Struct, array_like=True, gc=False):
    """Some of a rollout's calls in one of its lives."""

    calls: list[Seen]
    ending: Ending | None
    deleted_in: int
    base_epoch: int
    """That of the checkpoint which it was restored from or rewound to, or 0."""
    number: int = 1


class CallTrace(Message):
    rollout: str
    call: Seen
    timeline: int
    life: int
    """The last that has the call, which is given as it is there."""
    present: Life
    scoped: Life | None


class RolloutTrace(Message):
    life: Life
    next: int | None
