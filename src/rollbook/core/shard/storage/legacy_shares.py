"""The share of the lost rollouts whose locators do not give one, as those of earlier releases do not.

The present timeline's tally is the sum of its rollouts' shares. So what is left, once all the others have
been counted, is theirs together. The book may change between any two calls here.
"""

from itertools import islice
from typing import NamedTuple

from rollbook.core.batches import batches
from rollbook.core.call import Stored
from rollbook.core.facts import Locator
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.state.summary import NEVER
from rollbook.core.shard.storage import shares, upkeep
from rollbook.core.tally import Tally

_STEP_LOCATORS, _STEP_CALLS = 64, 400


class Left(NamedTuple):
    locators: list[Locator]
    tally: Tally


class Residue:
    def __init__(self, book: Book) -> None:
        self._book, self._timeline = book, book.summary.timeline
        self._after: str | None = None
        self._listed = False
        self._uncounted: dict[str, None] = {}
        self._counted: dict[str, Tally] = {}
        self._lost: dict[str, Locator] = {}

    @property
    def outdated(self) -> bool:
        return self._timeline != self._book.summary.timeline

    def replaced(self, was: Locator | None, locator: Locator | None) -> None:
        """It must hear of every change to the disk index."""
        for id in (each.rollout for each in (was, locator) if each):
            self._counted.pop(id, None)
            self._lost.pop(id, None)
            self._uncounted[id] = None

    def step(self, lost: set[Stored]) -> bool:
        """Count a few locators. True once `left` would have little to do."""
        if not self._listed and len(self._uncounted) < _STEP_LOCATORS:
            page = self._book.disk_index.locators(self._after, _STEP_LOCATORS)
            self._uncounted |= dict.fromkeys(locator.rollout for locator in page)
            self._after, self._listed = page[-1].rollout if page else None, not page
        ids = list(islice(self._uncounted, _STEP_LOCATORS))
        self._count(next(batches(ids, self._weight, _STEP_CALLS, _STEP_LOCATORS), []), lost)
        return self._listed and not self._uncounted

    def left(self, lost: set[Stored]) -> Left:
        book = self._book
        assert self._listed and not self.outdated
        self._count(list(self._uncounted), lost)
        known, locators = (
            [*self._counted.values(), *map(self._of, book.rollouts.values())],
            [*self._lost.values()],
        )
        for locator in (loss.locator for loss in book.present.lost.values() if loss.until == NEVER):
            if share := shares.share_of(book, locator):
                known.append(share.tally)
            else:
                locators.append(locator)
        return Left(locators, book.present.tally(NEVER) + -sum(known, Tally()))

    def _count(self, ids: list[str], lost: set[Stored]) -> None:
        book = self._book
        said = {
            locator.rollout: (locator, self._said(locator)) for locator in map(book.locator, ids) if locator
        }
        book.require(
            id for id, (locator, tally) in said.items() if tally is None and locator.record not in lost
        )
        for id, (locator, tally) in said.items():
            if tally is not None:
                self._counted[id] = tally
            elif locator.record in lost:
                self._lost[id] = locator
            elif rollout := book.find(id):
                self._counted[id] = self._of(rollout)
        for id in ids:
            del self._uncounted[id]

    def _said(self, locator: Locator) -> Tally | None:
        if upkeep.is_expunged(self._book, locator):
            return Tally()
        return share.tally if (share := shares.share_of(self._book, locator)) else None

    def _of(self, rollout: Rollout) -> Tally:
        return Tally.of_all(self._book.derived(rollout, self._timeline).calls_in(NEVER), held=False)

    def _weight(self, id: str) -> int:
        return self._book.weight(id) if (locator := self._book.locator(id)) and locator.pasts is None else 0
