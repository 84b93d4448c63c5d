"""Whether another worker is there to be sent an agent.

The roster keeps a silent worker for seconds, and a call that is redirected to one hangs for far longer.
"""

import asyncio
import math

from rollbook.protocol import timing
from rollbook.protocol.messages import Ping
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, now

_TICKS = 5
"""Of `timing.HEARTBEAT`, that a worker has to answer in. They are counted, so a late asker blames nobody."""


class RollCall:
    def __init__(self, process: Process) -> None:
        self._process = process
        self._unasked: dict[str, asyncio.Task[bool]] = {}
        self._silent: dict[str, float] = {}
        """Those whose latest answer did not come in time, and when each is to be asked again."""

    def is_silent(self, worker: str) -> bool:
        if now() > self._silent.get(worker, math.inf):
            self._silent[worker] = math.inf
            self._question(worker)
        return worker in self._silent

    async def answers(self, worker: str) -> bool:
        """Whether it promptly answers a question that is asked after this call. No silent one is awaited."""
        return not self.is_silent(worker) and await asyncio.shield(self._question(worker))

    def _question(self, worker: str) -> asyncio.Task[bool]:
        """All who want one in a turn of the loop share it."""
        if worker not in self._unasked:
            self._unasked[worker] = self._process.crew.spawn(self._ask(worker))
        return self._unasked[worker]

    async def _ask(self, worker: str) -> bool:
        del self._unasked[worker]
        answer = self._process.crew.spawn(ask(self._process.network, worker, Ping(), timing.PEER))
        for _ in range(_TICKS):
            if not answer.done():
                await asyncio.wait([answer], timeout=timing.HEARTBEAT)
        if answered := answer.done() and answer.result() is not None:
            self._silent.pop(worker, None)
        else:
            self._silent[worker] = now() + timing.PING
        return answered
