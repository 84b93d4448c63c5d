"""Sharing an event loop among any number of requests.

Thousands at once would use up the process's descriptors, and slow the loop until every worker seemed silent.
"""

import asyncio
import math
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass

AT_ONCE = 64


@dataclass
class Patience:
    deadline: float
    limit: asyncio.Timeout | None = None
    """Of the try that is under way."""

    def allow(self, seconds: float) -> None:
        """Give this try so long from now. Later ones gain nothing, or a failure could repeat for ever."""
        if self.limit and not self.limit.expired():
            self.limit.reschedule(asyncio.get_running_loop().time() + seconds)

    @property
    def left_s(self) -> float:
        return self.deadline - time.monotonic()


class Lane:
    """The requests of one kind, so that a checkpoint's step never waits behind a crowd of others."""

    def __init__(self, at_once: int) -> None:
        self.users = 0
        self._room = asyncio.Semaphore(at_once)
        self._answered_at = -math.inf
        self._searching, self._searches, self._found = asyncio.Lock(), 0, 0

    async def search(self, find: Callable[[], Awaitable[int]]) -> int:
        """For a worker. Those who ask meanwhile share the result, since a search takes many descriptors."""
        before = self._searches
        async with self._searching:
            if self._searches == before:
                self._found = await find()
                self._searches += 1
            return self._found

    def note_answer(self) -> None:
        self._answered_at = time.monotonic()

    @asynccontextmanager
    async def turn(self, patience: Patience) -> AsyncIterator[None]:
        """Room for one try, within `patience`. Waiting does not use that up while others get answers."""
        began, deadline = time.monotonic(), patience.deadline
        timer: asyncio.TimerHandle

        def extend() -> None:
            patience.deadline = deadline + max(0, self._answered_at - began)

        def look(again: Callable[..., None]) -> None:
            """A closure that named itself would be a cycle, and keep the task's answer alive with it."""
            nonlocal timer
            extend()
            if patience.left_s > 0:
                timer = loop.call_later(patience.left_s, again, again)
            else:
                limit.reschedule(0)

        loop = asyncio.get_running_loop()
        timer = loop.call_later(patience.left_s, look, look)
        try:
            async with asyncio.timeout(None) as limit, self._room:
                timer.cancel()
                extend()
                limit.reschedule(loop.time() + patience.left_s)
                patience.limit = limit
                yield
        finally:
            patience.limit = None
            timer.cancel()


_lanes: dict[Hashable, Lane] = {}


@contextmanager
def lane_of(kind: Hashable, *, limited: bool) -> Iterator[Lane]:
    """It lasts while it is in use, so a client still holds nothing between requests."""
    key = asyncio.get_running_loop(), kind
    lane = _lanes.get(key) or _lanes.setdefault(key, Lane(AT_ONCE if limited else sys.maxsize))
    lane.users += 1
    try:
        yield lane
    finally:
        lane.users -= 1
        if not lane.users:
            del _lanes[key]
