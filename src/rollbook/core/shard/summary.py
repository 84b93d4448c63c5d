"""What a shard knows beside its rollouts. It is small at any age. Field order is a stored format."""

import math
from collections.abc import Callable

from msgspec import Struct

from rollbook.core import facts
from rollbook.core.call import Call, Stamp
from rollbook.core.tally import Tally

BLOCK_ROLLOUTS = 128
LOADING = 0
"""Stands for the epoch of a frozen timeline that may have no seal yet."""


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

    @property
    def loading(self) -> bool:
        return (self.dormant or self.expected is not None) and not self.seals and not self.released

    def keeps(self, epoch: int) -> bool:
        return not self.released if epoch == LOADING else epoch in self.seals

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
    ended: int = 0
    """How many of them are on the shelf with a card that says `ended`."""
    endings: tuple[int, int] | None = None
    """Those endings are in these epochs or between them."""

    def shelve(self, card: facts.Card) -> None:
        if card.ended:
            epochs = (*card.ended, *(self.endings or ()))
            self.ended, self.endings = self.ended + 1, (min(epochs), max(epochs))

    def unshelve(self, card: facts.Card) -> None:
        self.ended -= bool(card.ended)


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

    def root(self, timeline: int) -> int:
        """Epochs can be compared only among timelines that descend from the same one."""
        while base := self.timelines[timeline].base:
            timeline = base.base_timeline
        return timeline

    def sees(self, timeline: int, epoch: int) -> Callable[[tuple[int, int] | None], bool]:
        """Tells whether that checkpoint surely has whatever happened in a span of epochs."""
        undone: list[tuple[int, float]] = [(epoch + 1, math.inf)]
        while base := self.timelines[timeline].base:
            undone.append((base.base_epoch + 1, base.first_epoch))
            timeline = base.base_timeline
        return lambda span: span is not None and all(end < span[0] or span[1] < at for at, end in undone)

    def blocks_with_unended(self, timeline: int, epoch: int) -> list[int]:
        """The blocks that may have a rollout which is in that checkpoint and has not ended there."""
        seen = self.sees(timeline, epoch)
        return sorted(at for at, b in self.blocks.items() if b.ended < b.rollouts or not seen(b.endings))
