"""How busy each of a model's spots is, and so which one a new rollout is offered. See journal/placement.md.

Each worker counts its own calls, and hears of the others' about once a second. A burst is over sooner, so a
worker reckons that every other has just placed as many rollouts as it has.
"""

from collections import Counter, deque
from collections.abc import Iterable, Mapping
from itertools import islice
from random import Random
from typing import NamedTuple

from rollbook.core.spots import Spot

RECENT_REPORTS = 30
RECENT_WEIGHT = 0.25
"""Until it is back, and for that many reports at most, a new rollout also counts as this much of a call."""
LULL_REPORTS = 2
"""A worker is not told that a rollout has ended. So once it has placed none for this long, none counts."""
UNHEARD_REPORTS = 2
"""After so many of its own reports, a worker has heard what the others were doing before the first."""
SCORES_PER_PLACEMENT = 8
"""Random parts that stayed would favour some spots. All are drawn again, as often as this cost allows."""
CACHE_WORTH = 8
"""A spot that has a child's history gets the child, until it is so many calls above the least loaded."""


class Load(NamedTuple):
    spot: Spot
    calls: int
    """Those that are being generated there, or are waiting to be."""
    recent: int
    """Rollouts that were placed there of late, and are expected back."""


def spots_of(ranks: Mapping[str, int]) -> list[Spot]:
    """For servers with that many ranks each."""
    return [Spot(url, rank) for url, n in ranks.items() for rank in (range(n) if n > 1 else [None])]


def calls_by_server(loads: Iterable[Load]) -> dict[str, dict[int | None, int]]:
    """And by rank."""
    found: dict[str, dict[int | None, int]] = {}
    for spot, calls, _ in loads:
        found.setdefault(spot.server, {})[spot.rank] = calls
    return found


class _Counts:
    def __init__(self) -> None:
        self.calls, self.recent = Counter[Spot](), Counter[Spot]()

    def add(self, loads: Iterable[Load], sign: int) -> None:
        for spot, calls, recent in loads:
            self.calls[spot] += sign * calls
            self.recent[spot] += sign * recent

    def prune(self) -> None:
        self.calls, self.recent = +self.calls, +self.recent

    def listed(self) -> list[Load]:
        self.prune()
        return [Load(spot, self.calls[spot], self.recent[spot]) for spot in {**self.calls, **self.recent}]

    def weight(self, spot: Spot) -> float:
        return self.calls.get(spot, 0) + RECENT_WEIGHT * self.recent.get(spot, 0)


class Totals:
    """The sum of every worker's latest report."""

    def __init__(self) -> None:
        self._sum: dict[Spot, Load] = {}
        self._reports: dict[str, tuple[float, list[Load]]] = {}

    def hear(self, worker: str, loads: list[Load], now: float) -> None:
        if worker in self._reports:
            self._add(self._reports[worker][1], -1)
        self._reports[worker] = now, loads
        self._add(loads, 1)

    def forget(self, before: float) -> None:
        for worker in [worker for worker, (at, _) in self._reports.items() if at < before]:
            self._add(self._reports.pop(worker)[1], -1)

    def listed(self) -> list[Load]:
        return [*self._sum.values()]

    def _add(self, loads: list[Load], sign: int) -> None:
        for spot, calls, recent in loads:
            _, had_calls, had_recent = self._sum.pop(spot, (spot, 0, 0))
            total = Load(spot, had_calls + sign * calls, had_recent + sign * recent)
            if total.calls or total.recent:
                self._sum[spot] = total


class Loads:
    """As one worker knows them."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._own, self._others = _Counts(), _Counts()
        self._workers, self._placements = 1, 0
        self._placed = deque([Counter[Spot]()])
        self._unheard = deque([Counter[Spot]()], UNHEARD_REPORTS)
        """Its open offers and first calls. Both are by the report that they followed."""
        self._open: dict[Spot, int] = {}
        """Those that may be offered, each with its place in the next two."""
        self._spots: list[Spot] = []
        self._scores: list[float] = []
        """Empty until they are next needed."""

    def offer_only(self, spots: list[Spot]) -> None:
        if spots != self._spots:
            self._spots, self._open, self._scores = spots, {spot: at for at, spot in enumerate(spots)}, []

    def report(self) -> list[Load]:
        self._unheard.append(Counter())
        kept = RECENT_REPORTS if any(islice(reversed(self._placed), LULL_REPORTS)) else 1
        self._placed.append(Counter())
        while len(self._placed) > kept:
            self._own.recent.subtract(self._placed.popleft())
        self._scores = []
        return self._own.listed()

    def learn(self, totals: list[Load], reported: list[Load], workers: int) -> None:
        """The `totals` of that many workers include what this one `reported`."""
        self._others, self._workers, self._scores = _Counts(), max(1, workers), []
        self._others.add(totals, 1)
        self._others.add(reported, -1)
        self._others.prune()  # A new watcher may not have had that report.

    def take_room(self, spot: Spot, children: int) -> int:
        """How many may start on their parent's spot. With no limit, a whole tree would share one queue."""
        if spot not in self._open:
            return 0
        room = min(map(self._weight, self._spots)) + CACHE_WORTH - self._weight(spot)
        for _ in range(taken := max(0, min(children, int(room)))):
            self._note_placed(spot)
        return taken

    def _weight(self, spot: Spot) -> float:
        return self._own.weight(spot) + self._others.weight(spot)

    def _least(self) -> Spot:
        scores = self._scores = self._scores or [*map(self._score, self._spots)]
        return self._spots[scores.index(min(scores))]

    def _score(self, spot: Spot) -> float:
        """Without the random part, workers that place one rollout each would all pick the same spot."""
        unheard = (self._workers - 1) * sum(each.get(spot, 0) for each in self._unheard)
        return self._weight(spot) + unheard + self._workers * self._random.random()

    def _count(self, spot: Spot, change: int, unheard: Counter[Spot] | None) -> None:
        self._own.calls[spot] += change
        if unheard is not None and any(unheard is each for each in self._unheard):
            unheard[spot] += change
            change *= self._workers
        self._rescore(spot, change)

    def _rescore(self, spot: Spot, change: float) -> None:
        if self._scores and (at := self._open.get(spot)) is not None:
            self._scores[at] += change

    def _note_placed(self, spot: Spot) -> None:
        self._placed[-1][spot] += 1
        self._own.recent[spot] += 1
        self._rescore(spot, RECENT_WEIGHT)
        self._placements += 1
        if not self._placements % max(1, len(self._spots) // SCORES_PER_PLACEMENT):
            self._scores = []

    def _expect_one_less(self, spot: Spot) -> None:
        """Calls go to any worker, so the rollout that is back need not be one that this worker placed."""
        if self._own.recent.get(spot):
            next(each for each in self._placed if each.get(spot))[spot] -= 1
            self._own.recent[spot] -= 1
            self._rescore(spot, -RECENT_WEIGHT)


class Visit:
    """One call's part in the loads, from its arrival until it has a reply.

    Only the shard knows whether the rollout is new, so every call first offers the least loaded spot.
    """

    _placed = False

    def __init__(self, loads: Loads) -> None:
        self.home = loads._least()
        """The offer, and then the rollout's own spot."""
        self._loads = loads
        self._at: Spot | None = self.home
        self._unheard: Counter[Spot] | None = loads._unheard[-1]
        loads._count(self.home, 1, self._unheard)

    def told(self, spot: Spot | None) -> None:
        """The shard's answer: the spot that the rollout already had, or None if it took the offer."""
        if spot:
            self.home = spot
            self._move(spot)
            self._loads._expect_one_less(spot)
        else:
            self._placed = True
            self._loads._note_placed(self.home)

    def goes_to(self, spot: Spot) -> None:
        if self._at and spot != self._at:
            self._move(spot)

    def end(self) -> None:
        self._move(None)

    def abandon(self) -> None:
        """Does nothing after `end`. A rollout whose first call got no reply is not expected back."""
        if self._at and self._placed:
            self._loads._expect_one_less(self.home)
        self.end()

    def _move(self, spot: Spot | None) -> None:
        if self._at:
            self._loads._count(self._at, -1, self._unheard)
            self._at, self._unheard = spot, None
            if spot:
                self._loads._count(spot, 1, None)
