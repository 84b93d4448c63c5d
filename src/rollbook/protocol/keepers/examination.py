"""Telling a slow worker from a busy one, and from a cluster or an observer that is slow all over.

The suspects and some other workers are asked the same question for a few seconds, and their delays compared.
"""

import asyncio
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from statistics import fmean, median, median_high

from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of
from rollbook.protocol import timing
from rollbook.protocol.messages import Effort, Feel, Relay
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now

_QUESTIONS = 15
_OTHERS = 8
_TIMES_USUAL = 5
_WORKING = 0.3
"""A late worker that runs for this share of the time has too much to do, which would only move to another."""


@dataclass
class Chart:
    """One worker's answers."""

    delays: list[float] = field(default_factory=list)
    efforts: list[Effort] = field(default_factory=list)

    @property
    def delay_s(self) -> float:
        return fmean(self.delays)

    @property
    def halting_s(self) -> float:
        """What most answers took beyond the quickest. Neither distance nor a rare long task adds to it."""
        return median(self.delays) - min(self.delays)

    @property
    def answered_all(self) -> bool:
        return len(self.efforts) == len(self.delays)

    def shares(self) -> tuple[float, float]:
        """Of the time: how much its event loop ran, and how much that waited for a core."""
        return self._share(lambda each: each.ran_s), self._share(lambda each: each.queued_s)

    def working(self) -> float:
        """Other threads count, since the event loop waits for one that renders a chat template."""
        return self._share(lambda each: max(each.ran_s, each.all_ran_s))

    def _share(self, total_s: Callable[[Effort], float]) -> float:
        first, last = (self.efforts[0], self.efforts[-1]) if self.efforts else (Effort(0, 0, 0),) * 2
        span_s = last.at - first.at if last.at > first.at else math.inf
        return max(0, total_s(last) - total_s(first)) / span_s


@dataclass
class Findings:
    charts: dict[str, Chart]
    usual_s: float
    """The delay of the others' middle one."""
    load: float
    """The share of a core that the others want, on average."""
    distance_s: float = 0.0
    """How much of `usual_s` even their quickest answers take."""

    def is_late(self, worker: str) -> bool:
        """Long links have more jitter, so halting must also outlast a usual answer."""
        chart, usual_halting_s = self.charts[worker], self.usual_s - self.distance_s
        halts = chart.halting_s > max(timing.HALTING, _TIMES_USUAL * usual_halting_s, self.usual_s)
        return halts or chart.delay_s > max(timing.LATE, _TIMES_USUAL * self.usual_s)

    def is_slow(self, worker: str) -> bool:
        chart = self.charts[worker]
        if not chart.efforts or chart.efforts[-1].shedding:
            return False
        return self.is_late(worker) and chart.working() < _WORKING

    def is_steady(self, worker: str) -> bool:
        return self.charts[worker].answered_all and not self.is_late(worker)


async def examine(process: Process, suspects: Sequence[str]) -> Findings:
    """The suspects are of one host."""
    serving = quarantine.serving(process.view.run)
    others = [worker for worker in serving if host_of(worker) != host_of(suspects[0])] or serving
    others = process.random.sample(others, min(_OTHERS, len(others)))
    charts = {worker: Chart() for worker in (*suspects, *others)}

    async def feel(worker: str, after_s: float) -> None:
        await asyncio.sleep(after_s)
        # A second way to a suspect, so that one bad link is not blamed on it.
        thirds = process.routes.third_keepers(worker)[:1] if worker in suspects else []
        ways = [
            (worker, Feel()),
            *((third, Relay(worker, Feel(), timing.WORKER_SILENCE)) for third in thirds),
        ]
        asked, chart = now(), charts[worker]
        asking = [process.crew.spawn(ask(process.network, *way, timing.WORKER_SILENCE)) for way in ways]
        for answer in asyncio.as_completed(asking):
            if isinstance(effort := await answer, Effort):
                chart.efforts.append(effort)
                break
        chart.delays.append(now() - asked)

    # At uneven times, so that they cannot fall in step with a quota's period.
    gap_s = timing.EXAMINATION / _QUESTIONS
    times = [gap_s * (step + process.random.random()) for step in range(_QUESTIONS)]
    await every(feel(worker, after_s) for after_s in times for worker in charts)
    heard = [charts[worker] for worker in others if charts[worker].efforts]
    usual_s = median_high([chart.delay_s for chart in heard] or [math.inf])
    distance_s = median([min(chart.delays) for chart in heard] or [0])
    return Findings(charts, usual_s, fmean([sum(chart.shares()) for chart in heard] or [0]), distance_s)
