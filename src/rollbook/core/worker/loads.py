"""How busy each of a model's engine queues is, and so which one a new rollout is offered.

See journal/placement.md.

Each worker counts its own calls, and hears of the others' about once a second. A burst is over sooner, so a
worker reckons that every other has just placed as many rollouts as it has.
"""

from collections import Counter, deque
from collections.abc import Iterable, Mapping
from itertools import islice
from random import Random
from typing import NamedTuple

from rollbook.core.engine_queues import EngineQueue

RECENT_REPORTS = 30
RECENT_WEIGHT = 0.25
"""Until it is back, and for that many reports at most, a new rollout also counts as this much of a call."""
LULL_REPORTS = 2
"""A worker is not told that a rollout has ended. So once it has placed none for this long, none counts."""
UNHEARD_REPORTS = 2
"""After so many of its own reports, a worker has heard what the others were doing before the first."""
SCORES_PER_PLACEMENT = 8
"""Random parts that stayed would favour some engine queues.

All are drawn again, as often as this cost allows.
"""
CACHE_WORTH = 8
"""An engine queue that has a child's history gets the child, until it is so many calls above the least
loaded.
"""


class Load(NamedTuple):
    engine_queue: EngineQueue
    calls: int
    """Those that are being generated there, or are waiting to be."""
    recent: int
    """Rollouts that were placed there of late, and are expected back."""


def engine_queues_of(ranks: Mapping[str, int]) -> list[EngineQueue]:
    """For servers with that many ranks each."""
    return [EngineQueue(url, rank) for url, n in ranks.items() for rank in (range(n) if n > 1 else [None])]


def calls_by_server(loads: Iterable[Load]) -> dict[str, dict[int | None, int]]:
    """And by rank."""
    found: dict[str, dict[int | None, int]] = {}
    for engine_queue, calls, _ in loads:
        found.setdefault(engine_queue.server, {})[engine_queue.rank] = calls
    return found


class _Counts:
    def __init__(self) -> None:
        self.calls, self.recent = Counter[EngineQueue](), Counter[EngineQueue]()

    def add(self, loads: Iterable[Load], sign: int) -> None:
        for engine_queue, calls, recent in loads:
            self.calls[engine_queue] += sign * calls
            self.recent[engine_queue] += sign * recent

    def prune(self) -> None:
        self.calls, self.recent = +self.calls, +self.recent

    def listed(self) -> list[Load]:
        self.prune()
        return [
            Load(engine_queue, self.calls[engine_queue], self.recent[engine_queue])
            for engine_queue in {**self.calls, **self.recent}
        ]

    def weight(self, engine_queue: EngineQueue) -> float:
        return self.calls.get(engine_queue, 0) + RECENT_WEIGHT * self.recent.get(engine_queue, 0)


class Totals:
    """The sum of every worker's latest report."""

    def __init__(self) -> None:
        self._sum: dict[EngineQueue, Load] = {}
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
        for engine_queue, calls, recent in loads:
            _, had_calls, had_recent = self._sum.pop(engine_queue, (engine_queue, 0, 0))
            total = Load(engine_queue, had_calls + sign * calls, had_recent + sign * recent)
            if total.calls or total.recent:
                self._sum[engine_queue] = total


class Loads:
    """As one worker knows them."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._own, self._others = _Counts(), _Counts()
        self._workers, self._placements = 1, 0
        self._placed = deque([Counter[EngineQueue]()])
        self._unheard = deque([Counter[EngineQueue]()], UNHEARD_REPORTS)
        """Its open offers and first calls. Both are by the report that they followed."""
        self._open: dict[EngineQueue, int] = {}
        """Those that may be offered, each with its place in the next two."""
        self._engine_queues: list[EngineQueue] = []
        self._scores: list[float] = []
        """Empty until they are next needed."""

    def offer_only(self, engine_queues: list[EngineQueue]) -> None:
        if engine_queues != self._engine_queues:
            self._engine_queues, self._open, self._scores = (
                engine_queues,
                {engine_queue: at for at, engine_queue in enumerate(engine_queues)},
                [],
            )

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

    def take_room(self, engine_queue: EngineQueue, children: int) -> int:
        """How many may start on their parent's engine queue.

        With no limit, a whole tree would share one queue.
        """
        if engine_queue not in self._open:
            return 0
        room = min(map(self._weight, self._engine_queues)) + CACHE_WORTH - self._weight(engine_queue)
        for _ in range(taken := max(0, min(children, int(room)))):
            self._note_placed(engine_queue)
        return taken

    def _weight(self, engine_queue: EngineQueue) -> float:
        return self._own.weight(engine_queue) + self._others.weight(engine_queue)

    def _least(self) -> EngineQueue:
        scores = self._scores = self._scores or [*map(self._score, self._engine_queues)]
        return self._engine_queues[scores.index(min(scores))]

    def _score(self, engine_queue: EngineQueue) -> float:
        """Without the random part, workers that place one rollout each would all pick the same engine
        queue.
        """
        unheard = (self._workers - 1) * sum(each.get(engine_queue, 0) for each in self._unheard)
        return self._weight(engine_queue) + unheard + self._workers * self._random.random()

    def _count(self, engine_queue: EngineQueue, change: int, unheard: Counter[EngineQueue] | None) -> None:
        self._own.calls[engine_queue] += change
        if unheard is not None and any(unheard is each for each in self._unheard):
            unheard[engine_queue] += change
            change *= self._workers
        self._rescore(engine_queue, change)

    def _rescore(self, engine_queue: EngineQueue, change: float) -> None:
        if self._scores and (at := self._open.get(engine_queue)) is not None:
            self._scores[at] += change

    def _note_placed(self, engine_queue: EngineQueue) -> None:
        self._placed[-1][engine_queue] += 1
        self._own.recent[engine_queue] += 1
        self._rescore(engine_queue, RECENT_WEIGHT)
        self._placements += 1
        if not self._placements % max(1, len(self._engine_queues) // SCORES_PER_PLACEMENT):
            self._scores = []

    def _expect_one_less(self, engine_queue: EngineQueue) -> None:
        """Calls go to any worker, so the rollout that is back need not be one that this worker placed."""
        if self._own.recent.get(engine_queue):
            next(each for each in self._placed if each.get(engine_queue))[engine_queue] -= 1
            self._own.recent[engine_queue] -= 1
            self._rescore(engine_queue, -RECENT_WEIGHT)


class Visit:
    """One call's part in the loads, from its arrival until it has a reply.

    Only the shard knows whether the rollout is new, so every call first offers the least loaded engine queue.
    """

    _placed = False

    def __init__(self, loads: Loads) -> None:
        self.home = loads._least()
        """The offer, and then the rollout's own engine queue."""
        self._loads = loads
        self._at: EngineQueue | None = self.home
        self._unheard: Counter[EngineQueue] | None = loads._unheard[-1]
        loads._count(self.home, 1, self._unheard)

    def told(self, engine_queue: EngineQueue | None) -> None:
        """The shard's answer: the engine queue that the rollout already had, or None if it took the offer."""
        if engine_queue:
            self.home = engine_queue
            self._move(engine_queue)
            self._loads._expect_one_less(engine_queue)
        else:
            self._placed = True
            self._loads._note_placed(self.home)

    def goes_to(self, engine_queue: EngineQueue) -> None:
        if self._at and engine_queue != self._at:
            self._move(engine_queue)

    def end(self) -> None:
        self._move(None)

    def abandon(self) -> None:
        """Does nothing after `end`. A rollout whose first call got no reply is not expected back."""
        if self._at and self._placed:
            self._loads._expect_one_less(self.home)
        self.end()

    def _move(self, engine_queue: EngineQueue | None) -> None:
        if self._at:
            self._loads._count(self._at, -1, self._unheard)
            self._at, self._unheard = engine_queue, None
            if engine_queue:
                self._loads._count(engine_queue, 1, None)
