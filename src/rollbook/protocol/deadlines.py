"""Time limits that every call has, and that few calls reach."""

import asyncio
import math
from collections.abc import Callable
from typing import Generic, TypeVar

from rollbook.protocol.waiting import running_loop

T = TypeVar("T")


class Deadlines(Generic[T]):
    """They share a timer, set for the earliest. Only what is still here when that fires gets its own."""

    def __init__(self, expire: Callable[[T], object]) -> None:
        self._expire = expire
        self._shared: dict[T, float] = {}
        self._own: dict[T, asyncio.TimerHandle] = {}
        self._earliest = math.inf
        self._timer: asyncio.TimerHandle | None = None

    def set(self, what: T, when: float) -> None:
        self._shared[what] = when
        if when < self._earliest:
            if self._timer:
                self._timer.cancel()
            self._earliest, self._timer = when, running_loop().call_at(when, self._split)

    def lift(self, what: T) -> None:
        if self._shared.pop(what, None) is None and (timer := self._own.pop(what, None)):
            timer.cancel()

    def _split(self) -> None:
        self._earliest = math.inf
        for what, when in self._shared.items():
            self._own[what] = running_loop().call_at(when, self._reach, what)
        self._shared.clear()

    def _reach(self, what: T) -> None:
        del self._own[what]
        self._expire(what)
