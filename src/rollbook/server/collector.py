"""Keeping the upkeep of memory out of a checkpoint's rounds, and out of the crowd after a restore.

Python's cycle collector stops the loop while it walks the objects. In a worker those are all the open calls,
which leave hardly any garbage. A round waits for the slowest worker, so among a hundred it would nearly
always meet such a stop. So a worker collects only when it has memory that its calls do not explain.
See journal/collector.md.
"""

import asyncio
import gc
import time
from collections.abc import Callable

from rollbook.core.limits import MIB
from rollbook.protocol.view import View
from rollbook.protocol.waiting import running_loop
from rollbook.system.memory import give_back_memory, into_huge_pages, resident_bytes

IN_A_CROWD = 300_000
"""A keeper's threshold meanwhile, which still bounds the garbage."""
AFTER_PAUSE_S, AFTER_RESTORE_S = 3.0, 12.0
LONGEST_CROWD_S = 60.0
"""Pauses may follow one another so closely that there is no calm between them."""
GIVE_BACK_S, WEIGH_S = 10.0, 0.5
BUSY = 0.15
"""Of a core."""
LEAST_GROWTH = 64 * MIB
"""Memory may grow by this much between a worker's collections, or by half if that is more."""
CROWDS_GROWTH = 3
"""And by so many times that in a crowd."""
SPARE_OBJECTS, BYTES_PER_OBJECT = 300_000, 256
"""A worker may gain this many objects between collections, and one more for so many bytes that calls hold."""


class Collector:
    def __init__(self, view: View) -> None:
        self._view, self._timeline, self._paused = view, 0, False
        self._usual = gc.get_threshold()[0]
        self._crowded_at = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._in_a_crowd = False
        self._is_weighed = False
        """Whenever its memory has grown by half, it gives back what it can."""

    def observe(self) -> None:
        run = self._view.run
        restored, self._timeline = 0 < self._timeline < run.timeline, run.timeline
        changed, self._paused = self._paused != bool(run.pause), bool(run.pause)
        if restored or changed:
            if not self._in_a_crowd:
                self._in_a_crowd, self._crowded_at = True, running_loop().time()
            gc.set_threshold(IN_A_CROWD)
            if self._timer and running_loop().time() - self._crowded_at < LONGEST_CROWD_S:
                self._timer.cancel()
            if not run.pause:
                seconds = AFTER_RESTORE_S if restored else AFTER_PAUSE_S
                self._timer = running_loop().call_later(seconds, self._calm_down)

    def _calm_down(self) -> None:
        self._in_a_crowd = False
        gc.set_threshold(self._usual)

    async def collect_by_memory(self, held_bytes: Callable[[], int]) -> None:
        """For a worker. What its failed calls leave is few objects, which hold large bodies.

        Memory that grows with `held_bytes`, as at a start, in a pause or after a restore, is no garbage.
        Objects are counted too: small ones leave holes, so memory does not fall when they are collected,
        and each limit would be half as much again as the last.
        """
        self._is_weighed = True
        gc.disable()
        while True:
            size = resident_bytes()
            rest = size - held_bytes()
            while resident_bytes() <= size + self._growth(size):
                await asyncio.sleep(WEIGH_S)
                size = max(size, rest + (held := held_bytes()))
                if gc.get_count()[0] > SPARE_OBJECTS + held // BYTES_PER_OBJECT:
                    break
            gc.collect()
            give_back_memory()

    def _growth(self, size: int) -> int:
        return max(LEAST_GROWTH, size // 2) * (CROWDS_GROWTH if self._in_a_crowd else 1)

    async def give_back(self) -> None:
        """A busy process would soon need those pages again, and giving any back breaks up its huge ones."""
        size = resident_bytes()
        while True:
            spent_s = time.thread_time()
            await asyncio.sleep(GIVE_BACK_S)
            if self._in_a_crowd:
                continue
            may_keep = self._is_weighed or resident_bytes() < size + self._growth(size)
            if may_keep and time.thread_time() - spent_s > BUSY * GIVE_BACK_S:
                await asyncio.to_thread(into_huge_pages)
            else:
                give_back_memory()
                size = resident_bytes()
