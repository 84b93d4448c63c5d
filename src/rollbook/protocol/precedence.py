"""A checkpoint's steps go ahead of calls.

Each step costs little, but takes several turns of a worker's event loop, and a turn that serves a crowd lasts
tens of milliseconds. So while a checkpoint waits for this worker, the calls take one turn each.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_STARTS_PER_TURN = 4


class Precedence:
    def __init__(self) -> None:
        self._claims = 0
        self._starts: deque[Callable[[], None]] = deque()

    @property
    def claimed(self) -> bool:
        return self._claims > 0

    @contextmanager
    def claim(self) -> Iterator[None]:
        self._claims += 1
        try:
            yield
        finally:
            self._claims -= 1

    def line_up(self, start: Callable[[], None]) -> None:
        """Calls `start` in a later turn, after those that were lined up before it."""
        if not self._starts:
            asyncio.get_running_loop().call_soon(self._start_next)
        self._starts.append(start)

    def _start_next(self) -> None:
        for _ in range(min(len(self._starts), 1 if self.claimed else _STARTS_PER_TURN)):
            self._starts.popleft()()
        if self._starts:
            asyncio.get_running_loop().call_soon(self._start_next)
