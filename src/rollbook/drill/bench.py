"""The benchmark. Later versions are timed against earlier ones with it, so its workload must not change."""

import asyncio
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from rollbook.drill import processes
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.spread import Spread
from rollbook.drill.traffic.fleet import Fleet
from rollbook.drill.traffic.profile import Profile
from rollbook.drill.trainer import Trainer

WARM_UP_S = 3.0
CHECKPOINTS = 5
_LONGEST_LAP_S = 60


def _profile(rollouts: int, latency_s: float, think_s: float) -> Profile:
    """128 KB a request on average, which the stub makes about 32,000 prompt ids, and 300 tokens a reply."""
    return Profile(
        rollouts=rollouts,
        first_kb=96,
        last_kb=160,
        reply_tokens=300,
        latency_s=latency_s,
        max_latency_s=8 * latency_s,
        think_s=think_s,
        stream=0,
        keep_alive=1,
        resample=0,
        fork=0,
        leave=0,
        busy=0,
        hasty=0,
        token_sample=0.002,
    )


SATURATING = _profile(16, latency_s=0, think_s=0)
"""One worker's callers, with no thinking and no generation time."""
CpuTimes = dict[tuple[int, str], float]
"""Seconds, by process id and kind of process."""


@dataclass
class Cost:
    """What a gateway spent while it was saturated."""

    lap: int = 1
    """It is timed for whole laps of this many calls, since a gateway may serve its callers in waves."""
    seconds: float = 0
    calls: int = 0
    cpu_s: dict[str, float] = field(default_factory=dict)
    """By kind of process."""
    busiest: float = 0
    """The share of a core that its busiest process used. Well under 1, something else was the limit."""

    async def measure(self, fleet: Fleet, cpu_s: Callable[[], CpuTimes], seconds: float) -> None:
        await self._finish_lap(fleet)
        before, calls, began = cpu_s(), await fleet.replies(), time.monotonic()
        await asyncio.sleep(seconds)
        await self._finish_lap(fleet)
        now, self.calls = cpu_s(), await fleet.replies() - calls
        self.seconds = time.monotonic() - began
        if now.keys() != before.keys() or not self.calls:
            raise DrillError("Nothing was served, or a process restarted, while it was timed.")
        for (pid, kind), total_s in now.items():
            spent_s = total_s - before[pid, kind]
            self.cpu_s[kind] = self.cpu_s.get(kind, 0) + spent_s
            self.busiest = max(self.busiest, spent_s / self.seconds)

    async def _finish_lap(self, fleet: Fleet) -> None:
        lap, deadline = await fleet.replies() // self.lap, time.monotonic() + _LONGEST_LAP_S
        while await fleet.replies() // self.lap == lap:
            if time.monotonic() > deadline:
                raise DrillError(f"Serving {self.lap} calls took over {_LONGEST_LAP_S} s.")
            await asyncio.sleep(0.005)


def saturation(base: Settings, seconds: float, cost: Cost, each_worker: Profile = SATURATING) -> Scenario:
    """Fills in `cost`."""

    async def script(trainer: Trainer) -> None:
        await trainer.play(WARM_UP_S)
        await cost.measure(trainer.fleet, lambda: _cpu_s(trainer.cluster), seconds)
        await trainer.checkpoint()
        await trainer.play(1)

    workers = base.hosts * base.workers
    profile = replace(each_worker, rollouts=each_worker.rollouts * workers)
    return Scenario("bench at saturation", script, _like(base, profile, base.processes or workers))


def fixed_rate(base: Settings, seconds: float, calls_per_s: int) -> Scenario:
    """Two rollouts for each call a second, and checkpoints that the trainer commits at once."""

    async def script(trainer: Trainer) -> None:
        await trainer.play(WARM_UP_S)
        for _ in range(CHECKPOINTS):
            await trainer.play(seconds / CHECKPOINTS)
            await trainer.checkpoint()
        await trainer.play(WARM_UP_S)

    profile = _profile(2 * calls_per_s, latency_s=0.5, think_s=1.27)
    return Scenario("bench at a fixed rate", script, _like(base, profile, base.processes))


def _like(base: Settings, profile: Profile, count: int) -> Settings:
    cluster = base.hosts, base.workers, base.control
    return Settings(profile, base.seed, count, *cluster, https=False, hold_s=0, leave=0)


def _cpu_s(cluster: LocalCluster) -> CpuTimes:
    """Of `rollbook up`, all that it started but the stub, and anything else that names its directory."""
    everyone = {process.pid: process for process in processes.running()}

    def belongs(process: processes.Process | None) -> bool:
        if not process or "stub" in process.command:
            return False
        named = any(word.startswith(str(cluster.directory)) for word in process.command)
        return named or process.pid == cluster.pid or belongs(everyone.get(process.parent))

    return {(pid, process.kind): process.cpu_s for pid, process in everyone.items() if belongs(process)}


def results(cost: Cost, saturated: Report, paced: Report) -> Iterator[tuple[str, float]]:
    cpu_ms = {kind: 1000 * spent_s / max(1, cost.calls) for kind, spent_s in cost.cpu_s.items()}
    stalls = Spread.of([pause.stall_s or 0 for pause in paced.figures.pauses])
    durable = Spread.of([(each.prepare_s or 0) + (each.commit_s or 0) for each in paced.figures.pauses])
    yield "request_kb", saturated.figures.mean_request_kb
    yield "saturated_calls_per_s", cost.calls / cost.seconds
    yield "busiest_process_cores", cost.busiest
    yield from ((f"{kind}_cpu_ms_per_call", cpu_ms.get(kind, 0)) for kind in ("worker", "keeper", "other"))
    yield "cpu_ms_per_call", sum(cpu_ms.values())
    yield "calls_per_s_per_core", 1000 / sum(cpu_ms.values())
    yield "fixed_calls_per_s", paced.figures.calls_per_s
    yield "added_latency_p50_ms", 1000 * paced.figures.added_latency_s.p50
    yield "added_latency_p99_ms", 1000 * paced.figures.added_latency_s.p99
    yield "prepare_and_commit_worst_ms", 1000 * durable.max
    yield "stall_median_ms", 1000 * stalls.p50
    yield "stall_worst_ms", 1000 * stalls.max
