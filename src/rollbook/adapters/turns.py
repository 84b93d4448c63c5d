"""Keeps each turn of a worker's event loop short, however many requests and replies came at once.

A loop runs all that is ready before it reads a socket again. With a crowd to parse, the worker would answer
no ping for seconds, and be taken for lost.
"""

import asyncio
import time
from collections import deque

from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import resolve

TURN_S = 0.03
"""Once a turn has spent this long, the rest wait for later turns."""
WOKEN_PER_TURN = 4
PATIENCE_S = 20.0

_Queue = deque[tuple[float, asyncio.Future[None]]]


class Turns:
    """The engines' replies go first, so that a worker starts only as many calls as it finishes.

    Retries are next, since each may have an earlier try to call off.
    """

    def __init__(self) -> None:
        self._began: float | None = None
        self._replies: _Queue = deque()
        self._retries: _Queue = deque()
        self._requests: _Queue = deque()

    @property
    def _first(self) -> _Queue:
        return self._replies or self._retries or self._requests

    async def for_reply(self) -> None:
        if self._is_full():
            await _join(self._replies)

    async def for_request(self, *, retry: bool) -> float:
        """Returns how long it waited. Raises a 503 once that is too long."""
        if not self._is_full():
            return 0.0
        asked = time.monotonic()
        await _join(self._retries if retry else self._requests)
        if (waited_s := time.monotonic() - asked) > PATIENCE_S:
            raise ApiError(503, "worker_busy", "This worker cannot keep up. Try again, or try another.")
        return waited_s

    def _is_full(self) -> bool:
        if self._began is None:
            self._begin()
            return False
        return bool(self._first) or time.monotonic() - self._began > TURN_S

    def _begin(self) -> None:
        self._began = time.monotonic()
        asyncio.get_running_loop().call_soon(self._next)

    def _next(self) -> None:
        self._began = None
        if not self._first:
            return
        oldest, places = time.monotonic() - PATIENCE_S, WOKEN_PER_TURN
        for queue in (self._retries, self._requests):
            while queue and queue[0][0] < oldest:
                resolve(queue.popleft()[1])
        while places and self._first:
            _, turn = self._first.popleft()
            places -= not turn.done()
            resolve(turn)
        self._begin()


def _join(queue: _Queue) -> asyncio.Future[None]:
    turn = asyncio.get_running_loop().create_future()
    queue.append((time.monotonic(), turn))
    return turn
