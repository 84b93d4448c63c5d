"""`asyncio.timeout_at` for blocks that every call goes through, and that end long before their limit.

A timeout for each, with its timer, was 2% of a small call's cost. These share one timer, set for
the earliest limit, and only a block that is still open when that fires gets a timer of its own.
"""

import asyncio
import math
from functools import lru_cache
from typing import Self


class TimeLimit:
    """Cancels its block at `when`, on the loop's clock, and raises `TimeoutError` in its place."""

    def __init__(self, when: float = math.inf) -> None:
        self.when = when
        self.expired = False
        self._timer: asyncio.Handle | None = None

    def __enter__(self) -> Self:
        task = asyncio.current_task()
        assert task
        self._task, self._cancelling = task, task.cancelling()
        self._watch = _watch(task.get_loop())
        if self.when < math.inf:
            self._watch.add(self)
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self.lift()
        task = self._task
        del self._task  # An error's traceback would otherwise make a cycle through it.
        if self.expired and task.uncancel() <= self._cancelling and kind is asyncio.CancelledError:
            raise TimeoutError

    def lift(self) -> None:
        """The block may take as long as it likes, unless it has expired already."""
        self._watch.waiting.pop(self, None)
        if self._timer:
            self._timer.cancel()

    def hasten(self) -> None:
        """Ends an open block in the next turn, unless what it awaits has come by now."""
        if not self.expired:
            self.lift()
            self._timer = self._watch.loop.call_soon(self._expire)

    def _expire(self) -> None:
        self.expired = True
        self._task.cancel()


class _Watch:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.waiting: dict[TimeLimit, None] = {}
        self._when = math.inf
        self._timer: asyncio.Handle | None = None

    def add(self, limit: TimeLimit) -> None:
        self.waiting[limit] = None
        if limit.when < self._when:
            if self._timer:
                self._timer.cancel()
            self._when, self._timer = limit.when, self.loop.call_at(limit.when, self._fire)

    def _fire(self) -> None:
        due, self._when = max(self._when, self.loop.time()), math.inf
        for limit in self.waiting:
            if limit.when <= due:
                limit._expire()
            else:
                limit._timer = self.loop.call_at(limit.when, limit._expire)
        self.waiting.clear()


_watch = lru_cache(1)(_Watch)
