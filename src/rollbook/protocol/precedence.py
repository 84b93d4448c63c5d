"""A checkpoint's steps go ahead of new calls.

Each step costs little, but takes several turns of a worker's event loop, and a turn that parses a crowd of
requests lasts tens of milliseconds. So while a checkpoint waits for this worker, one call starts a turn.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from rollbook.protocol.waiting import resolve


class Precedence:
    def __init__(self) -> None:
        self._claims = 0
        self._starts: deque[Callable[[], None]] = deque()
        self._lined_up = False
        """Stays so for a turn after the last start, so that a newcomer cannot pass that call."""

    @contextmanager
    def claim(self) -> Iterator[None]:
        self._claims += 1
        try:
            yield
        finally:
            self._claims -= 1

    def line_up(self, start: Callable[[], None]) -> None:
        """Calls `start` in a later turn, after those that were lined up before it."""
        if not self._lined_up:
            self._lined_up = True
            asyncio.get_running_loop().call_soon(self._start_next)
        self._starts.append(start)

    async def give_way(self) -> None:
        if self._claims or self._lined_up:
            turn = asyncio.get_running_loop().create_future()
            self.line_up(partial(resolve, turn))
            await turn

    def _start_next(self) -> None:
        if not self._starts:
            self._lined_up = False
            return
        for _ in range(1 if self._claims else len(self._starts)):
            self._starts.popleft()()
        asyncio.get_running_loop().call_soon(self._start_next)
