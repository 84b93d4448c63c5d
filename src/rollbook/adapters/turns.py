"""Keeps each turn of a worker's event loop short, however many requests and replies came at once.

A loop runs all that is ready before it reads a socket again. With a crowd to parse, the worker would answer
no ping for seconds, and be taken for lost.
"""

import asyncio
import time
from bisect import insort
from collections import deque
from itertools import count

from rollbook.core.errors import WorkerBehind
from rollbook.protocol import timing
from rollbook.protocol.precedence import Precedence
from rollbook.protocol.waiting import resolve

TURN_S = 0.03
"""Once a turn has spent this long, the rest wait for later turns."""
WOKEN_PER_TURN = 4
"""These go on however long the turn is."""
MOST_PER_TURN = 24
"""And these while it has time left, since calls that take a step together cost less."""
PATIENCE_S = timing.OVERLOADED

_Queue = deque[tuple[float, int, asyncio.Future[None]]]


class Turns:
    """The engines' replies go first, so that a worker starts only as many calls as it finishes.

    Retries are next, since each may have an earlier try to call off. One whose earlier try is still here
    waits for it after being parsed.
    """

    def __init__(self) -> None:
        self.precedence = Precedence()
        self._began: float | None = None
        self._passed, self._places = 0, count()
        self._replies: _Queue = deque()
        self._retries: _Queue = deque()
        self._requests: _Queue = deque()

    @property
    def _first(self) -> _Queue:
        return self._replies or self._retries or self._requests

    async def for_reply(self) -> None:
        if self._is_full():
            await self._wait(self._replies, time.monotonic())

    async def for_request(self, *, retry: bool, waited_s: float = 0.0) -> None:
        """Raises a 503 once its wait, with what it has `waited_s` already, is too long."""
        if not self._is_full():
            return
        asked = time.monotonic() - waited_s
        await self._wait(self._retries if retry else self._requests, asked)
        if time.monotonic() - asked > PATIENCE_S:
            raise WorkerBehind

    async def _wait(self, queue: _Queue, asked: float) -> None:
        place = next(self._places)
        while True:
            turn = asyncio.get_running_loop().create_future()
            insort(queue, (asked, place, turn))
            await turn
            self._passed += 1
            overdue = queue is not self._replies and time.monotonic() - asked > PATIENCE_S
            if self._passed <= WOKEN_PER_TURN or overdue or not self._spent:
                return

    @property
    def _spent(self) -> bool:
        return self._began is not None and time.monotonic() - self._began > TURN_S

    def _is_full(self) -> bool:
        if self._began is None:
            self._begin()
            return False
        return bool(self._first) or self.precedence.claimed or self._spent

    def _begin(self) -> None:
        self._began, self._passed = time.monotonic(), 0
        asyncio.get_running_loop().call_soon(self._next)

    def _next(self) -> None:
        self._began = None
        if not self._first:
            return
        oldest, places = time.monotonic() - PATIENCE_S, 1 if self.precedence.claimed else MOST_PER_TURN
        for queue in (self._retries, self._requests):
            while queue and queue[0][0] < oldest:
                resolve(queue.popleft()[-1])
        while places and self._first:
            turn = self._first.popleft()[-1]
            places -= not turn.done()
            resolve(turn)
        self._begin()
