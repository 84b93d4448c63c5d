"""After a restore, a worker that would end its first calls long after the others sends the excess to them.

Every rollout calls at once, so all workers' requests have waited equally long, and `shedding.py` sees nothing
until the others are done. This compares the workers' speeds before the crowd comes, and then the work that
each has left. See journal/a-restores-tail.md.
"""

import asyncio
import math
from collections.abc import Callable
from statistics import median_high, median_low
from zlib import crc32

from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of
from rollbook.protocol import timing
from rollbook.protocol.messages import Effort, Feel
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now
from rollbook.protocol.workers.scheduler import Scheduler

FEWEST_ROLLOUTS = 100
"""With fewer, even a slow worker is done before its calls could have moved."""
_SLOW, _POWER = 0.75, 1.5
"""Below this part of the middle worker's speed, its share is that part to this power, since the calls that it
sends away cost it something too."""
_TIMES_USUAL, _MOVE_S = 1.25, 0.3
"""It keeps so many times the middle worker's work, and as much more as a call loses by moving."""
_ASKED = 8
_BEFORE_CROWD_S, _IN_CROWD_S = 0.5, 0.05
"""How often it asks them."""
_TRUSTED_S = 1.0
"""How long it goes by the work that they had left."""
_SANDBOXES_S = 300.0
"""How long it waits for the crowd."""


def draw(name: str) -> float:
    """From 0 to 1. A slow worker keeps the rollouts with the lowest."""
    return crc32(name.encode()) / 2**32


def _usual_speed(heard: dict[str, Effort]) -> float:
    return median_low([each.speed for each in heard.values()] or [0])


def _not_slow(heard: dict[str, Effort]) -> list[str]:
    """A slow worker's queue may be short because it sends its own calls away."""
    least = _SLOW * _usual_speed(heard)
    return [name for name, each in heard.items() if each.speed >= least]


class FirstCalls:
    def __init__(self, process: Process, scheduler: Callable[[], Scheduler]) -> None:
        self._process, self._scheduler = process, scheduler
        self.takers: list[str] = []
        """The workers that have room."""
        self._share = 1.0
        self._heard_at, self._bar_s = -math.inf, math.inf

    def keeps(self, rollout: str) -> bool:
        """Whether the rollout is in the share that fits this worker's speed."""
        return self._share == 1 or draw(rollout) < self._share

    def has_room_for(self, rollout: str) -> bool:
        return self.keeps(rollout) and not self._has_too_many()

    def _has_too_many(self) -> bool:
        if self._bar_s == math.inf or (age_s := now() - self._heard_at) > _TRUSTED_S:
            return False
        return max(self._bar_s - age_s, _MOVE_S) < self._scheduler().work_s < math.inf

    async def share(self, rollouts: int) -> None:
        """Run it after a restore, with the number of rollouts that will call. It ends with their crowd."""
        if rollouts < FEWEST_ROLLOUTS or not self._process.quarantine_s:
            return
        scheduler, until = self._scheduler(), now() + _SANDBOXES_S
        try:
            while not scheduler.has_every_rollout and now() < until:
                await self._compare_speeds()
                await scheduler.crowd_begun.wait(_BEFORE_CROWD_S)
            while scheduler.has_every_rollout:
                await asyncio.sleep(_IN_CROWD_S)
                if scheduler.work_s > _MOVE_S and not self._process.view.run.pause:
                    await self._compare_work()
                    scheduler.send_newest_away(self._has_too_many)
        finally:
            self._share, self._bar_s = 1, math.inf

    async def _compare_speeds(self) -> None:
        heard = await self._ask()
        self.takers, usual, speed = _not_slow(heard), _usual_speed(heard), self._process.speed()
        self._share = (speed / usual) ** _POWER if speed < _SLOW * usual else 1

    async def _compare_work(self) -> None:
        heard = await self._ask()
        usual_s = median_high([each.work_s for each in heard.values()] or [math.inf])
        self.takers = [name for name in _not_slow(heard) if heard[name].work_s <= usual_s]
        self._heard_at, self._bar_s = now(), _TIMES_USUAL * usual_s + _MOVE_S

    async def _ask(self) -> dict[str, Effort]:
        """Always the same few workers of other hosts. It leaves out those that take no calls."""
        process = self._process
        others = [each for each in quarantine.serving(process.view.run) if host_of(each) != process.host]
        others = sorted(others, key=lambda each: draw(process.name + each))[:_ASKED]
        replies = await every(ask(process.network, each, Feel(), timing.PEER) for each in others)
        answers = zip(others, replies, strict=True)
        return {each: it for each, it in answers if isinstance(it, Effort) and it.waits_s < math.inf}
