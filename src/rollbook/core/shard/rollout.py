"""One rollout as its shard knows it, and the record that holds it while it is out of memory.

A rollout has one branch for each timeline that touched it. Only the present timeline's branch changes.
It starts as a copy of what the restored checkpoint holds, made when the rollout is next needed, so that
a restore costs the same at any size.
"""

import math
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Struct, msgpack
from msgspec.structs import replace

from rollbook.core import facts
from rollbook.core.call import CUT_OFF, DELIVERED, OWED, Call, Stored
from rollbook.core.shard.call_index import SCANNED_CALLS, CallIndex


@dataclass(slots=True)
class Branch:
    calls: dict[str, Call] = field(default_factory=dict)
    """In order of arrival."""
    other_attempts: dict[str, str | None] = field(default_factory=dict)
    """Requests that made no call: replays, with their calls, and those withdrawn before they arrived."""
    ended: facts.Ended | None = None
    place: int = 0
    """Its ending's number among all of the shard's, so that a place in that order outlives a restore."""
    deleted_in: int = 0
    """The first epoch whose checkpoint omits it. A deleted branch never changes again."""
    index: CallIndex | None = field(default=None, compare=False, repr=False)

    def indexed(self) -> CallIndex | None:
        """The index, if there are enough calls to need one. The book keeps it up to date from then on."""
        if not self.index and len(self.calls) > SCANNED_CALLS:
            self.index = CallIndex(self.calls.values())
        return self.index

    def candidates(self, chain: bytes | None) -> Collection[Call]:
        """Some calls, among which are all whose reply ends in `chain`. With None, all of them."""
        index = self.indexed() if chain else None
        return index.ending_in(chain) if index and chain else self.calls.values()

    def deleted_by(self, epoch: int | None) -> bool:
        """Here and below, an epoch stands for its checkpoint and None for the present."""
        return 0 < self.deleted_in <= (epoch or math.inf)

    def ended_by(self, epoch: int | None) -> facts.Ended | None:
        ended = self.ended
        return ended if ended and ended.epoch <= (epoch or math.inf) and not self.deleted_by(epoch) else None

    def calls_in(self, epoch: int | None) -> list[Call]:
        if self.deleted_by(epoch):
            return []
        return [call for call in self.calls.values() if not epoch or call.in_checkpoint(epoch)]

    def tombstone(self) -> "Branch":
        """As much of a deleted branch as it takes to turn its late calls away."""
        assert self.ended
        return Branch(ended=replace(self.ended, metadata=b""), deleted_in=self.deleted_in)

    def restored(self, epoch: int) -> "Branch":
        """The start of a timeline restored from checkpoint `epoch`."""
        if self.deleted_by(epoch):
            return self.tombstone()
        ended = self.ended_by(epoch)
        kept = [call for call in self.calls.values() if call.in_checkpoint(epoch)]
        parents = {call.parent.id for call in kept}
        unreceived = CUT_OFF if ended else OWED
        copies = {
            call.id: replace(
                call,
                state=unreceived if call.held_in(epoch) else DELIVERED,
                cause="restored",
                claim=None,
                retry=0,
                has_child=call.id in parents,
                acked_in=call.acked_in if call.acked_in <= epoch else 0,
                quoted_in=call.quoted_in if call.quoted_in <= epoch else 0,
                restored_leaf=call.id not in parents,
                trail=tuple(sighting for sighting in call.trail if sighting.epoch <= epoch),
            )
            for call in kept
        }
        return Branch(copies, ended=ended, place=self.place if ended else 0)


@dataclass(slots=True)
class Rollout:
    id: str
    number: int
    """How many rollouts the shard had seen before it. Listings go in this order."""
    branches: dict[int, Branch] = field(default_factory=dict)
    obeyed: tuple[str, ...] = ()
    changed_in: int = 0
    """The checkpoints of one timeline from this epoch on all hold the same of it."""
    size: int = 0
    """Of its rows."""
    oldest: int | None = None
    """The log position of the first of them."""
    resting: bool = False
    """The branch that last changed has ended."""
    buried: int = 0
    """If only its tombstone is left, how many rollouts the shard had seen by then."""
    touched: int = field(default=0, compare=False)
    """The log position of its last change since it came into memory."""

    def calls(self) -> Iterator[Call]:
        """Those of every branch."""
        return (call for branch in self.branches.values() for call in branch.calls.values())

    def rows(self) -> list[Stored]:
        return sorted({call.stored for call in self.calls() if call.stored})

    def places(self) -> set[int]:
        return {branch.place for branch in self.branches.values() if branch.place}

    def add_row(self, stored: Stored) -> None:
        self.size += stored.size
        if self.oldest is None:
            self.oldest = stored.entry

    def relocate(self, moves: dict[int, int]) -> None:
        for call in self.calls():
            if call.stored and call.stored.entry in moves:
                call.stored = call.stored._replace(entry=moves[call.stored.entry])
        self.oldest = min((row.entry for row in self.rows()), default=None)

    def packed(self) -> "Packed":
        branches = [
            _PackedBranch(timeline, list(b.calls.values()), b.other_attempts, b.ended, b.place, b.deleted_in)
            for timeline, b in self.branches.items()
        ]
        rest = self.obeyed, self.changed_in, self.size, self.oldest, self.resting, self.buried
        return Packed(1, self.id, self.number, branches, *rest)


class _PackedBranch(Struct, array_like=True, gc=False):
    timeline: int
    calls: list[Call]
    other_attempts: dict[str, str | None]
    ended: facts.Ended | None
    place: int
    deleted_in: int


class Packed(Struct, array_like=True, gc=False):
    """A `Rollout` as it is stored. Add fields at the end, with defaults."""

    format: Literal[1]
    id: str
    number: int
    branches: list[_PackedBranch]
    obeyed: tuple[str, ...]
    changed_in: int
    size: int
    oldest: int | None
    resting: bool
    buried: int

    def unpacked(self) -> Rollout:
        branches = {
            b.timeline: Branch({c.id: c for c in b.calls}, b.other_attempts, b.ended, b.place, b.deleted_in)
            for b in self.branches
        }
        rest = self.obeyed, self.changed_in, self.size, self.oldest, self.resting, self.buried
        return Rollout(self.id, self.number, branches, *rest)


_decode = msgpack.Decoder(Packed).decode


def record_of(rollout: Rollout) -> bytes:
    return msgpack.encode(rollout.packed())


def from_record(record: bytes) -> Rollout:
    return _decode(record).unpacked()
