"""Agents that each wait for their answer, at a worker's scheduler whose clock moves only with their work."""

import asyncio
import heapq
import math
from itertools import count
from random import Random
from typing import NamedTuple

from rollbook.core.errors import ApiError
from rollbook.protocol.workers.scheduler import Scheduler

REST_S = 3.0
"""How long each call spends at the model, and in its agent."""


class Try(NamedTuple):
    sent: float
    ended: float
    retries: int
    served: bool


class Fleet:
    def __init__(self, request_s, reply_s, refusal_s=0.0, *, patience_s=math.inf):
        """What each step costs the worker, and the longest that an agent waits for a `Retry-After`."""
        self.now, self.tries = 0.0, []
        self._request_s, self._reply_s, self._refusal_s = request_s, reply_s, refusal_s
        self._patience_s = patience_s
        self._scheduler, self._random = Scheduler(lambda: self.now), Random(1)
        self._sleepers, self._order = [], count()

    async def play(self, *spans):
        """Each span is one agent's: when it sends its first request, and after when it sends none."""
        agents = asyncio.gather(*(self._agent(str(number), *span) for number, span in enumerate(spans)))
        while not agents.done():
            self.now += 0.001
            while self._sleepers and self._sleepers[0][0] <= self.now:
                heapq.heappop(self._sleepers)[2].set_result(None)
            await asyncio.sleep(0)
        await agents
        return self.tries

    async def _sleep(self, seconds):
        woken = asyncio.get_running_loop().create_future()
        heapq.heappush(self._sleepers, (self.now + seconds, next(self._order), woken))
        await woken

    async def _agent(self, rollout, since, until):
        await self._sleep(since)
        retries = 0
        while (sent := self.now) < until:
            after_s = await self._ask(rollout, retries)
            self.tries.append(Try(sent, self.now, retries, not after_s))
            retries = retries + 1 if after_s else 0
            await self._sleep(min(after_s, self._patience_s) or REST_S * self._random.uniform(0.9, 1.1))
            if not after_s:
                await self._scheduler.for_reply()
                self.now += self._reply_s

    async def _ask(self, rollout, retries):
        """Returns its `Retry-After`, or 0 once it has been served."""
        if refusal := self._scheduler.refusal(rollout, retries):
            self.now += self._refusal_s
            await self._sleep(refusal.delay_s)
            return refusal.retry_after_s
        try:
            await self._scheduler.for_request(rollout, retry=bool(retries))
        except ApiError as error:
            return error.retry_after_s
        self.now += self._request_s
        return 0
