"""What a shard knows beside its rollouts. It is small at any age. Field order is a stored format."""

import zlib
from bisect import bisect
from collections import Counter
from collections.abc import Iterable
from itertools import accumulate
from operator import sub

from msgspec import Struct, msgpack

from rollbook.core import facts
from rollbook.core.call import Call, Stamp, Stored
from rollbook.core.commands import ShardSeal
from rollbook.core.epochs import Flag
from rollbook.core.shard.state.roll import Roll
from rollbook.core.tally import Tally

BLOCK_ROLLOUTS = 128
LOADING = 0
"""Stands for the epoch of a frozen timeline that may have no seal yet."""
NEVER = 2**63
"""The epoch of an ending that has not come."""
_PIECE_FACT_BYTES = 64


def pack_numbers(numbers: Iterable[int]) -> bytes:
    rising = sorted(numbers)
    return zlib.compress(msgpack.encode(list(map(sub, rising, [0, *rising]))))


def _unpack_numbers(packed: bytes) -> list[int]:
    return list(accumulate(msgpack.decode(zlib.decompress(packed), type=list[int])))


def joined(*ranges: dict[str, str]) -> dict[str, str]:
    """Of retired ids."""
    return dict(sorted(each for some in ranges for each in some.items()))


class Loss(Struct, frozen=True, array_like=True, gc=False):
    locator: facts.Locator
    until: int = NEVER
    """The first epoch whose checkpoint omits it."""


class Timeline(Struct, array_like=True):
    base: facts.Restored | None = None
    tallies: dict[Stamp, Tally] = {}
    """Its delivered calls, by stamp, less those of the rollouts deleted in that epoch.

    Past epochs that have no seal may share a stamp.
    """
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
    unconfirmed: dict[tuple[int, int], int] = {}
    """For later seals: by how much a rollout's number of unconfirmed calls changes at an epoch."""
    sealed_unconfirmed: dict[int, bytes] = {}
    """For each seal that found any, the number of each one's rollout, packed."""
    without: dict[int, set[int]] = {}
    """For each epoch, the numbers of the rollouts that its checkpoint has no snapshot of."""
    cancelled: dict[int, int] = {}
    """Those of the restored checkpoint, each with the place of the ending that the restore gave it."""
    bare_until: int = 0
    """The epoch of its last seal that did not have `lists_begun`."""
    lost: dict[str, Loss] = {}
    """The rollouts that it may have had, and whose records were given up."""
    foreseen: Tally | None = None
    """From `Expected`. A timeline that is restored meanwhile counts the calls to come from its start."""
    retired: dict[str, str] = {}
    """The ranges that a loaded checkpoint brings to `Summary.retired`, when it is restored."""

    @property
    def loading(self) -> bool:
        return (self.dormant or self.expected is not None) and not self.seals and not self.released

    def keeps(self, epoch: int) -> bool:
        return not self.released if epoch == LOADING else epoch in self.seals

    def unended_in(self, epoch: int) -> set[int]:
        return {number for number, ending in self.unended.items() if ending > epoch}

    def seal(self, epoch: int, position: int, outside: Iterable[int] = ()) -> None:
        self.resumable[epoch] = pack_numbers(self.unended_in(epoch).difference(outside))
        self.unended = {number: ending for number, ending in self.unended.items() if ending > epoch + 1}
        if found := self.unconfirmed_in(epoch):
            self.sealed_unconfirmed[epoch] = pack_numbers(found.elements())
        later = {key: change for key, change in self.unconfirmed.items() if key[1] > epoch and change}
        self.unconfirmed = {(number, epoch): count for number, count in found.items()} | later
        self.seals[epoch] = position
        self.without = {at: numbers for at, numbers in self.without.items() if at > epoch or self.keeps(at)}

    def release(self, epoch: int) -> None:
        self.seals.pop(epoch, None)
        self.resumable.pop(epoch, None)
        self.sealed_unconfirmed.pop(epoch, None)
        self.without.pop(epoch, None)
        self.without.pop(LOADING, None)
        self.released.add(epoch)
        self._merge_tallies(epoch)

    def _merge_tallies(self, until: int) -> None:
        """Only a seal needs its epoch's tallies apart, so those between two seals become one."""
        seals, between = sorted(self.seals), dict[int, list[Stamp]]()
        for stamp in self.tallies:
            if stamp.epoch <= until and stamp.epoch not in self.seals:
                between.setdefault(bisect(seals, stamp.epoch), []).append(stamp)
        for stamps in between.values():
            total = sum(map(self.tallies.pop, stamps), Tally())
            self.tallies[Stamp(max(stamp.epoch for stamp in stamps))] = total

    def resumable_in(self, epoch: int) -> list[int]:
        """Rising numbers, among which are those of all the checkpoint's unended rollouts."""
        if epoch not in self.resumable:  # It is still being loaded.
            return sorted(self.unended)
        return _unpack_numbers(self.resumable[epoch])

    def without_in(self, epoch: int) -> set[int]:
        return self.without.get(epoch) or self.without.get(LOADING) or set()

    def unconfirmed_in(self, epoch: int) -> Counter[int]:
        """How many such calls the checkpoint has, or would have if it were sealed now, by rollout number."""
        if epoch in self.seals:
            packed = self.sealed_unconfirmed.get(epoch)
            return Counter(_unpack_numbers(packed) if packed else ())
        found = Counter[int]()
        for (number, since), change in self.unconfirmed.items():
            found[number] += change if since <= epoch else 0
        return +found

    def count_unconfirmed(self, number: int, flag: Flag, sign: int = 1) -> None:
        for at, epoch in enumerate(flag):
            if change := self.unconfirmed.pop((number, epoch), 0) + (-sign if at % 2 else sign):
                self.unconfirmed[number, epoch] = change

    def recount_unconfirmed(self, number: int, was: Flag, flag: Flag) -> None:
        """The two agree up to some unsealed epoch, and what came before has been summed."""
        self.count_unconfirmed(number, was, -1)
        self.count_unconfirmed(number, flag)

    def expunge(self, fact: facts.Expunged) -> None:
        number, epoch = fact.number, fact.epoch
        self.add(Stamp(epoch), -fact.tally)
        if number in self.unended:
            self.unended[number] = min(self.unended[number], epoch)
        if count := self.unconfirmed_in(NEVER)[number]:
            self.unconfirmed[number, epoch] = self.unconfirmed.get((number, epoch), 0) - count
        if loss := self.lost.get(fact.rollout):
            self.lost[fact.rollout] = Loss(loss.locator, epoch)

    def lost_in(self, epoch: int) -> dict[str, Loss]:
        """For a timeline that is restored from this checkpoint."""
        return {id: Loss(loss.locator) for id, loss in self.lost.items() if loss.until > epoch}

    def shard_seal(self, epoch: int) -> ShardSeal:
        unconfirmed, without = self.unconfirmed_in(epoch).total(), len(self.without_in(epoch))
        return ShardSeal(self.seals[epoch], self.tally(epoch), unconfirmed, without)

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
    """Counts requests, permissions and deliveries, to put them in one order."""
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
    """A locator may have a pin, or its rollout may have been discarded. If not, a sweep has no work."""
    tombstones_from: int = 0
    """The log has every tombstone at or after this position. It is 0 while there are none."""
    tombstone_bytes: int = 0
    """Their part of `live_bytes`."""
    pieces: dict[facts.Piece, Stored] = {}
    """Of checkpoints' metadata, in the order of the log."""
    roll: Roll | None = None
    stamp: int = 0
    """Of the version of the run's record that `serial` names."""
    retired: dict[str, str] = {}
    """By the first id of each range, the one before which it ends. A range has only ids as long as those."""

    def has_retired(self, id: str) -> bool:
        return any(len(id) == len(first) and first <= id < before for first, before in self.retired.items())

    @property
    def piece_bytes(self) -> int:
        """Their part of `live_bytes`."""
        return sum(stored.size + _PIECE_FACT_BYTES for stored in self.pieces.values())

    def place(self, piece: facts.Piece, stored: Stored | None) -> None:
        if was := self.pieces.pop(piece, None):
            self.live_bytes -= was.size + _PIECE_FACT_BYTES
        if stored:
            self.pieces[piece] = stored
            self.live_bytes += stored.size + _PIECE_FACT_BYTES
