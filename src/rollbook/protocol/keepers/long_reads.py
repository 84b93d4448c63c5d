"""Reads that take longer than their worker waits for an answer, as those of very long rollouts may.

If each repeat began afresh, it would queue behind the tries that nobody waits for, and none would be in time.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from rollbook.core.call import Incarnation
from rollbook.protocol import timing
from rollbook.protocol.deadlines import Deadlines
from rollbook.protocol.messages import Ask, NotLeader, Reply, StillReading
from rollbook.protocol.waiting import ahead, now

_Key = tuple[Incarnation, int]


class LongReads:
    def __init__(
        self, read: Callable[[Ask], Coroutine[Any, Any, Reply]], is_busy: Callable[[], bool]
    ) -> None:
        self._read, self._is_busy = read, is_busy
        self._tasks: dict[_Key, asyncio.Task[Reply]] = {}
        self._unasked = Deadlines[_Key](lambda key: self._tasks.pop(key).cancel())

    async def answer(self, asked: Ask) -> Reply:
        """Only a leader that `is_busy` asks for more time, so a read that is stuck still fails."""
        key = asked.sender, asked.ticket
        task = self._tasks[key] = self._tasks.get(key) or ahead(self._read(asked))
        while not task.done():
            if self._tasks.get(key) is task:
                self._unasked.lift(key)
                self._unasked.set(key, now() + 2 * timing.PEER)
            await asyncio.wait([task], timeout=timing.REPORT_REPLY)
            if not task.done() and self._is_busy():
                return StillReading()
        if self._tasks.get(key) is task:
            del self._tasks[key]
            self._unasked.lift(key)
        return NotLeader() if task.cancelled() else task.result()
