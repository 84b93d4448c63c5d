"""Time limits that every call has, and that few calls reach."""

import asyncio
import math
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

from rollbook.protocol.waiting import running_loop

T = TypeVar("T")


class Limited(Protocol):
    def reach_deadline(self) -> None: ...


class Deadlines(Generic[T]):
    """They share a timer, set for the earliest. Only what is still here when that fires gets its own."""

    def __init__(self, expire: Callable[[T], object]) -> None:
        self._expire = expire
        self._shared: dict[T, float] = {}
        self._own: dict[T, tuple[float, asyncio.TimerHandle]] = {}
        self._earliest = math.inf
        self._timer: asyncio.TimerHandle | None = None

    def set(self, what: T, when: float) -> None:
        self._shared[what] = when
        if when < self._earliest:
            if self._timer:
                self._timer.cancel()
            self._earliest, self._timer = when, running_loop().call_at(when, self._split)

    def lift(self, what: T) -> None:
        if self._shared.pop(what, None) is None and (own := self._own.pop(what, None)):
            own[1].cancel()

    def reach_early(self, moment: float) -> None:
        """Expires at once whatever is due by then."""
        due = [what for what, when in self._shared.items() if when <= moment]
        for what in due + [what for what, (when, _) in self._own.items() if when <= moment]:
            if what in self._shared or what in self._own:  # One may lift another.
                self.lift(what)
                self._expire(what)

    def _split(self) -> None:
        self._earliest = math.inf
        for what, when in self._shared.items():
            self._own[what] = when, running_loop().call_at(when, self._reach, what)
        self._shared.clear()

    def _reach(self, what: T) -> None:
        del self._own[what]
        self._expire(what)
