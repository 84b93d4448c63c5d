"""Keeping the upkeep of memory out of a reopening, and out of the crowd after a restore.

Python's cycle collector runs when the count of objects has grown by its threshold. Under a steady load that
hardly happens, so nearly every open call stays in the youngest generation. A reopening's queue would then set
it off, and it would walk them all while the held replies wait.
"""

import asyncio
import gc

from rollbook.memory import give_back_memory
from rollbook.protocol.view import View
from rollbook.protocol.waiting import running_loop

IN_A_CROWD = 300_000
"""The threshold meanwhile, which still bounds the garbage."""
AFTER_PAUSE_S, AFTER_RESTORE_S = 3.0, 12.0
GIVE_BACK_S = 10.0


class Collector:
    def __init__(self, view: View) -> None:
        self._view, self._timeline, self._paused = view, 0, False
        self._usual = gc.get_threshold()[0]
        self._timer: asyncio.TimerHandle | None = None

    def observe(self) -> None:
        run = self._view.run
        restored, self._timeline = 0 < self._timeline < run.timeline, run.timeline
        changed, self._paused = self._paused != bool(run.pause), bool(run.pause)
        if restored or changed:
            gc.set_threshold(IN_A_CROWD)
            if self._timer:
                self._timer.cancel()
            if not run.pause:
                seconds = AFTER_RESTORE_S if restored else AFTER_PAUSE_S
                self._timer = running_loop().call_later(seconds, gc.set_threshold, self._usual)

    async def give_back(self) -> None:
        while True:
            await asyncio.sleep(GIVE_BACK_S)
            if gc.get_threshold()[0] != IN_A_CROWD:
                give_back_memory()
