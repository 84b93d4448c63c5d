"""What a shard knows beside its rollouts. It is small at any age. Field order is a stored format."""

import zlib
from collections.abc import Iterable
from itertools import accumulate
from operator import sub

from msgspec import Struct, msgpack

from rollbook.core import facts
from rollbook.core.call import Call, Stamp
from rollbook.core.tally import Tally

BLOCK_ROLLOUTS = 128
LOADING = 0
"""Stands for the epoch of a frozen timeline that may have no seal yet."""
NEVER = 2**63
"""The epoch of an ending that has not come."""


def pack_numbers(numbers: Iterable[int]) -> bytes:
    rising = sorted(numbers)
    return zlib.compress(msgpack.encode(list(map(sub, rising, [0, *rising]))))


class Timeline(Struct, array_like=True):
    base: facts.Restored | None = None
    tallies: dict[Stamp, Tally] = {}
    """Its delivered calls, by stamp, less those of the rollouts deleted in that epoch."""
    seals: dict[int, int] = {}
    """The log position of each epoch's seal, until that checkpoint is deleted."""
    dormant: bool = False
    """It was loaded from an archive and never restored, so it is no part of this run's past."""
    released: set[int] = set()
    """The epochs whose seals have gone."""
    expected: bytes | None = None
    """From `Expected` until the seal."""
    unended: dict[int, int] = {}
    """The numbers of the rollouts that a later seal may find unended, each with the epoch of its ending."""
    resumable: dict[int, bytes] = {}
    """For each seal, the numbers that it found so, packed."""

    @property
    def loading(self) -> bool:
        return (self.dormant or self.expected is not None) and not self.seals and not self.released

    def keeps(self, epoch: int) -> bool:
        return not self.released if epoch == LOADING else epoch in self.seals

    def seal(self, epoch: int, position: int) -> None:
        self.seals[epoch] = position
        self.resumable[epoch] = pack_numbers(n for n, ending in self.unended.items() if ending > epoch)
        self.unended = {number: ending for number, ending in self.unended.items() if ending > epoch + 1}

    def release(self, epoch: int) -> None:
        self.seals.pop(epoch, None)
        self.resumable.pop(epoch, None)
        self.released.add(epoch)

    def resumable_in(self, epoch: int) -> list[int]:
        """Rising numbers, among which are those of all the checkpoint's unended rollouts."""
        if epoch not in self.resumable:  # It is still being loaded.
            return sorted(self.unended)
        return list(accumulate(msgpack.decode(zlib.decompress(self.resumable[epoch]), type=list[int])))

    def count(self, call: Call, stamp: Stamp) -> None:
        self.add(stamp, Tally.of(call.id, call.parent, held=stamp.held))

    def add(self, stamp: Stamp, tally: Tally) -> None:
        self.tallies[stamp] = self.tallies.get(stamp, Tally()) + tally

    def tally(self, epoch: int) -> Tally:
        total = Tally()
        for stamp, tally in self.tallies.items():
            if stamp.epoch <= epoch:
                total += tally if stamp.epoch == epoch else Tally(tally.rows, 0, tally.digest)
        return total


class Block(Struct, array_like=True, gc=False):
    """The rollouts with `BLOCK_ROLLOUTS` consecutive numbers, which a save treats as one."""

    rollouts: int = 0
    changed_in: int = 0


class Summary(Struct, array_like=True):
    cluster: str = ""
    serial: int = 0
    timeline: int = 1
    timelines: dict[int, Timeline] = {}
    open_epoch: int = 1
    """No seal covers this epoch or any later one."""
    numbered: int = 0
    """Counts the rollouts that it has seen."""
    endings: int = 0
    arrivals: int = 0
    ticks: int = 0
    """Counts permissions and deliveries, to put them in one order."""
    lost_sends: int = 0
    """Counts permissions that were given up while their workers might still use them."""
    blocks: dict[int, Block] = {}
    start: int = 0
    """Nothing needs the log before this position."""
    live_bytes: int = 0
    """How much of the log from there on is needed."""
    swept: int = 0
    """From the latest `Swept`."""
    pinned: bool = True
    """A card may have a pin, or its rollout may have been discarded. If not, a sweep has no work."""
