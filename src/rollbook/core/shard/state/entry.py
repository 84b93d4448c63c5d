"""A log entry in the making."""

from collections.abc import Iterable

from zlib_ng.zlib_ng import crc32

from rollbook.core import facts
from rollbook.core.call import Stored
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import record_of


class Entry:
    """It starts at `position`. Its facts are in the book at once."""

    def __init__(self, book: Book, position: int) -> None:
        self.book = book
        self._position = position
        self.facts: list[facts.Fact] = []
        self.rows: list[bytes] = []
        self._next_row = position

    def add(self, fact: facts.Fact) -> None:
        if isinstance(fact, facts.RolloutFact) and fact.rollout not in self.book.rollouts:
            self.revive(fact.rollout)
        if self.book.uncarried:
            self.carry(self.book.needed_by(fact))
        self.facts.append(fact)
        self.book.apply(fact, self._position)

    def carry(self, ids: Iterable[str]) -> None:
        """Add these rollouts to the latest snapshot, if it still lacks them."""
        for id in ids:
            if id in self.book.uncarried:
                self.add(facts.Carried(id, record_of(self.book.rollouts[id])))

    def revive(self, rollout: str) -> None:
        if revived := self.book.revival(rollout):
            self.add(revived)

    def attach(self, row: bytes) -> Stored:
        """Have the entry carry these bytes."""
        stored = Stored(self._next_row, len(row), crc32(row))
        self.rows.append(row)
        self._next_row += len(row)
        return stored
