"""What every part of one simulation shares."""

import traceback
from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import replace
from hashlib import blake2b
from random import Random
from typing import Any, NamedTuple

from rollbook.sim.history import History, Pause
from rollbook.sim.loop import Loop, Scheduler
from rollbook.sim.shape import Shape


def digest(*parts: bytes) -> bytes:
    return blake2b(b"|".join(parts), digest_size=6).digest()


class Failure(NamedTuple):
    check: str
    message: str


class World:
    def __init__(self, seed: int, *, tracing: bool, **fixed: Any) -> None:
        self.random = Random(seed)
        self.shape = replace(Shape.draw(self.random), **fixed)
        self.scheduler = Scheduler(self.shape.lag_s)
        self.loop = Loop(self.scheduler)
        """Runs the trainers and the faults. It keeps true time and never fails."""
        self.history = History()
        self.counts: Counter[str] = Counter()
        self.habits = set(self.shape.habits)
        self.archives: dict[str, dict[str, tuple[bytes, float]]] = {}
        """Each location's files, with when they were written."""
        self.logs: dict[int, bytearray] = {}
        """The longest prefix of each shard's log that any copy has called confirmed."""
        self.resumed_from: Pause | None = None
        """Another cluster's checkpoint, from which this run starts."""
        self.racks_apart = False
        """The cluster has promised to keep each shard's voters in different racks."""
        self.alone_until = 0.0
        """When the run last had several hosts, and workers on only one."""
        self.quorums: dict[int, int] = {}
        """How many copies each shard's record demands."""
        self.tracing = tracing
        self.trace: list[str] = []
        self.failure: Failure | None = None
        self.traps: dict[str, Callable[[str], object]] = {}

    @property
    def now(self) -> float:
        return self.scheduler.now

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def tends(self, habit: str, probability: float) -> bool:
        """Whether to act on a habit this time."""
        if habit in self.habits and self.chance(probability):
            self.counts[f"habit.{habit}"] += 1
            return True
        return False

    def about(self, mean: float) -> float:
        return self.random.expovariate(1 / mean)

    def latency(self) -> float:
        return self.shape.latency_s * (0.2 + 1.6 * self.random.random())

    def note(self, who: str, text: str, *args: object) -> None:
        if self.tracing:
            self.trace.append(f"{self.now:9.4f} {who:8} {text % args if args else text}")

    def moment(self, name: str, process: str) -> None:
        """`process` has reached a step that a fault may be lying in wait for."""
        if name in self.traps:
            self.traps.pop(name)(process)

    def fail(self, check: str, message: str) -> None:
        if not self.failure and not self.scheduler.stopped:
            self.note("FAILED", "%s: %s", check, message)
            self.failure = Failure(check, message)
            self.scheduler.stopped = True

    def crashed(self, who: str, error: BaseException) -> None:
        self.note(who, "%s", "".join(traceback.format_exception(error)))
        self.fail("exception", f"{who} raised {error!r}")

    def spawn(self, work: Coroutine[Any, Any, object], loop: Loop | None = None) -> Any:
        task = (loop or self.loop).create_task(work)
        task.add_done_callback(self._finished)
        return task

    def _finished(self, task: Any) -> None:
        if not task.cancelled() and (error := task.exception()):
            self.crashed("the simulator", error)
