"""Telling which shard some frames belong to, since a file may be put back under another shard's name."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec import MsgspecError, Struct, msgpack

from rollbook.core import facts
from rollbook.core.cluster.placement import shard_of
from rollbook.core.shard.storage.frames import BadFrame, Frame

CountShards = Callable[[str], Awaitable[int]]
"""Of this cluster. It may wait for the control store, and gives 0 if that is not the cluster's."""


class Foreign(BadFrame):
    """A sound frame of another shard."""


class _Summary(Struct, array_like=True):
    cluster: str


class _Snapshot(Struct, array_like=True):
    """How every format begins."""

    format: int
    summary: _Summary


async def uncounted(cluster: str) -> int:
    return 0


def _cluster(frame: Frame) -> str | None:
    match frame.facts:
        case [facts.Elected(cluster), *_]:
            return cluster
        case [facts.Snapshot(), *_]:
            return msgpack.decode(frame.rows, type=_Snapshot).summary.cluster
    return None


def _owner(fact: facts.Fact) -> int | str | None:
    """The shard that it names, or else a rollout. Earlier releases named no shard."""
    match fact:
        case facts.Elected() | facts.Snapshot():
            return fact.shard
        case facts.RolloutFact() | facts.Carried() | facts.Offloaded():
            return fact.rollout
        case facts.Imported(rollouts=[saved, *_]):
            return saved.id
        case facts.Stowed(locators=[locator, *_]):
            return locator.rollout
    return None


async def require_own(found: list[Frame], shard: int, cluster: str, count: CountShards) -> bool:
    """For frames of one file. Raises `Foreign`, and returns False if they do not show whose they are."""
    with suppress(MsgspecError):  # A fold says so.
        for owner in (_owner(fact) for frame in found for fact in frame.facts):
            if isinstance(owner, str):
                shards = await count(_cluster(found[0]) or cluster)
                owner = shard_of(owner, shards) if shards else shard
            if owner is not None:
                if owner != shard:
                    raise Foreign
                return True
    return False
