"""What a copy knows from having read its log's entries: the book, and what upkeep needs beside it."""

import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from rollbook.core import facts
from rollbook.core.shard.state.book import Book
from rollbook.protocol.keepers.hold_clock import HoldClock
from rollbook.protocol.waiting import now


class Step(NamedTuple):
    """What may be done on disk once the log is confirmed up to `end`."""

    end: int
    snapshot: int | None
    start: int


@dataclass(slots=True)
class _Unfinished:
    """A snapshot that lacks some of its rollouts."""

    start: int
    size: int
    rollouts: int


class Fold:
    """It includes entries that are not confirmed yet, so dropping any means making another."""

    def __init__(self, book: Book, start: int = 0) -> None:
        self.book = book
        self.end = start
        self.snapshot_bytes = self.snapshot_rollouts = 0
        """The size of the latest that is complete."""
        self._unfinished: _Unfinished | None = None
        self.facts_since_snapshot = 0
        self._lost_sends, self.send_lost_at = 0, -math.inf
        """When this copy last folded the loss of a send. That is never before the loss was decided."""
        self.kept = HoldClock()
        self.steps: deque[Step] = deque()
        self._start = 0

    @property
    def resumable(self) -> int:
        """Another fold can start at any snapshot up to here."""
        return self._unfinished.start - 1 if self._unfinished else self.end

    def note(self, end: int, inside: list[facts.Fact]) -> None:
        """The book has taken in the next entry."""
        book, summary = self.book, self.book.summary
        if inside and type(inside[0]) is facts.Snapshot:
            rollouts = max(len(book.rollouts), len(book.uncarried))
            self._unfinished, self.facts_since_snapshot = _Unfinished(self.end, end - self.end, rollouts), 0
        else:
            self.facts_since_snapshot += len(inside)
        finished = self._note_slices(self._unfinished, inside) if self._unfinished else None
        if finished or self._start != summary.start:
            self._start = summary.start
            self.steps.append(Step(end, finished, self._start))
        if self._lost_sends != summary.lost_sends:
            self._lost_sends, self.send_lost_at = summary.lost_sends, now()
        self.kept.note(book, inside)
        self.end = end

    def _note_slices(self, snapshot: _Unfinished, inside: list[facts.Fact]) -> int | None:
        """Returns where the snapshot starts, if this entry completes it."""
        sizes = [len(fact.record) for fact in inside if type(fact) is facts.Carried]
        snapshot.size += sum(sizes)
        self.facts_since_snapshot -= len(sizes)
        if self.book.uncarried:
            return None
        self.snapshot_bytes, self.snapshot_rollouts, self._unfinished = snapshot.size, snapshot.rollouts, None
        return snapshot.start
