"""Checking a book against what it claims: its index against its summary, and its calls against digests.

The book may change between any two calls here. What a rollout gives a kept checkpoint never does.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from rollbook.core.call import Stamp
from rollbook.core.commands import Scope
from rollbook.core.facts import Locator, Piece
from rollbook.core.shard.state import summary
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.state.summary import Timeline
from rollbook.core.tally import Tally

Kind = Literal["log", "index", "copies", "checkpoint", "host"]
Outcome = Literal["repaired", "unrepaired", "unchecked"]
MOST_NAMES = 100


class Finding(Struct, frozen=True):
    shard: int
    host: str | None
    """None if it is the same in every copy."""
    kind: Kind
    outcome: Outcome
    detail: str
    position: int | None = None
    rollouts: tuple[str, ...] = ()
    checkpoints: tuple[str, ...] = ()


class Sealed(Struct, frozen=True, array_like=True):
    """What the control store says that one shard holds of a checkpoint."""

    name: str
    scope: Scope
    tally: Tally
    pieces: list[Piece] = []


class WrongIndex(Exception):
    pass


class Recount:
    """The tallies of any number of checkpoints, from one look at each rollout."""

    def __init__(self, book: Book, checkpoints: list[Sealed]) -> None:
        self._book = book
        self._checkpoints = checkpoints
        known = book.summary.timelines
        self._timelines = {c.scope.timeline: Timeline() for c in checkpoints if c.scope.timeline in known}

    def add(self, rollout: Rollout) -> int:
        """Returns how many calls it looked at."""
        looked = 0
        for number, timeline in self._timelines.items():
            for life, until in self._book.lives_in(rollout, number):
                looked, total, since = looked + len(life.calls), Tally(), life.since
                for call in life.calls.values():
                    if call.in_checkpoint(call.stamp.epoch) and not life.deleted_by(call.stamp.epoch):
                        stamp = call.stamp if call.stamp.epoch >= since else Stamp(since)
                        tally = Tally.of(call.id, call.parent, held=stamp.held)
                        timeline.add(stamp, tally)
                        total += Tally(1, 0, tally.digest)
                if end := until or life.deleted_in:
                    timeline.add(Stamp(end), -total)
        return looked

    def matches(self, checkpoint: Sealed) -> bool:
        timeline, epoch = self._timelines.get(checkpoint.scope.timeline), checkpoint.scope.epoch
        if not timeline or epoch not in self._book.summary.timelines[checkpoint.scope.timeline].seals:
            return False
        if not all(piece in self._book.summary.pieces for piece in checkpoint.pieces):
            return False
        return timeline.tally(epoch) == checkpoint.tally

    def holding(self, rollout: Rollout, calls: set[str]) -> Iterable[str]:
        """The checkpoints that hold any of these calls."""
        branches = {number: self._book.derived(rollout, number) for number in self._timelines}
        for each in self._checkpoints:
            branch, epoch = branches.get(each.scope.timeline), each.scope.epoch
            if branch and any(
                call.id in calls for call in rollout.filled(branch.as_of(epoch)).calls_in(epoch)
            ):
                yield each.name


class Roll:
    """Goes through the rollouts a block at a time. Raises `WrongIndex` where the summary disagrees."""

    def __init__(self, book: Book) -> None:
        self._book = book
        self._left = range(book.summary.numbered)
        self._bytes = 0
        """Of the locators of the rollouts whose numbers are not left."""

    def replaced(self, was: Locator | None, locator: Locator | None) -> None:
        """It must hear of every change to the disk index."""
        for each, sign in ((was, -1), (locator, 1)):
            if each and each.number not in self._left:
                self._bytes += sign * each.size

    def next_block(self) -> list[Rollout | Locator] | None:
        book, shard, left, size = self._book, self._book.summary, self._left, summary.BLOCK_ROLLOUTS
        block = min((each for each in shard.blocks if each * size in left), default=None)
        if block is None:
            in_memory = sum(each.size for each in book.rollouts.values())
            if self._bytes + in_memory + shard.tombstone_bytes + shard.piece_bytes != shard.live_bytes:
                raise WrongIndex("its rollouts do not add up to the size that the log gives")
            return None
        numbers = range(block * size, (block + 1) * size)
        self._left = range(numbers.stop, left.stop)
        offloaded = [id for n, id in book.disk_index.by_number(numbers[0], size) if n in numbers]
        locators = [
            locator
            for id in offloaded
            if (locator := book.disk_index.locator(id)) and id not in book.rollouts
        ]
        found: list[Rollout | Locator] = [
            *locators,
            *(each for each in book.rollouts.values() if each.number in numbers),
        ]
        if len(found) != (wanted := shard.blocks[block].rollouts):
            raise WrongIndex(f"it has {len(found)} of {wanted} rollouts from number {numbers[0]} on")
        for locator in locators:
            if locator.oldest < shard.start or not book.disk_index.lists(locator):
                raise WrongIndex(f"its entries for rollout {locator.rollout} are out of date")
        self._bytes += sum(locator.size for locator in locators if locator.number in left)
        return found
