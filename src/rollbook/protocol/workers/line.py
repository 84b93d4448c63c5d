"""Rows wait in the worker for their turn, so that a keeper has only a few megabytes to get through.

Heartbeats, arrivals and a checkpoint's questions skip the line. Only the rows under way are ahead of them.

Once a line is long, new calls wait before they generate, and start as rows leave it. So the engines work at
the ledger's pace, and a call that has to be refused has cost nothing.
"""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable

from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.waiting import fail, now, resolve

SHARD_BYTES = 2**20
"""How much of one line's rows may be under way to a shard, from all the workers together."""
LARGE_BYTES = 2**15
"""Larger rows have a line of their own, so that a crowd of new rollouts does not hold up the running ones."""


class LedgerBusy(ApiError):
    def __init__(self) -> None:
        super().__init__(
            503, "ledger_busy", "Calls are coming faster than the ledger can store them. Try again."
        )


def is_large(size: int) -> bool:
    return size > LARGE_BYTES


async def _unless_late(turn: asyncio.Future[None], seconds: float) -> None:
    timer = turn.get_loop().call_later(seconds, lambda: fail(turn, LedgerBusy()))
    try:
        await turn
    finally:
        timer.cancel()


class Line:
    """One worker's rows for one shard, by their calls' ids. The first may go whatever its size."""

    def __init__(self, workers: Callable[[], int]) -> None:
        self._workers = workers
        self._under_way: dict[str, int] = {}
        self._bytes = 0
        self._waiting: OrderedDict[str, tuple[int, float, asyncio.Future[None]]] = OrderedDict()
        self._delayed: OrderedDict[asyncio.Future[None], None] = OrderedDict()
        self._credit = 0.0
        self._trickling = False

    @property
    def jammed(self) -> bool:
        return bool(self._delayed) or self._long

    @property
    def _long(self) -> bool:
        return bool(self._waiting) and now() - next(iter(self._waiting.values()))[1] > timing.BEHIND

    # Before generating

    async def delay(self) -> float:
        """Returns how long it took."""
        began, turn = now(), asyncio.get_running_loop().create_future()
        self._delayed[turn] = None
        self._trickle_soon()
        try:
            await _unless_late(turn, timing.DELAY)
        finally:
            self._delayed.pop(turn, None)
        return now() - began

    def _start(self, calls: float) -> None:
        self._credit = min(self._credit + calls, len(self._delayed))
        while self._credit >= 1:
            self._credit -= 1
            resolve(self._delayed.popitem(last=False)[0])

    def _trickle_soon(self) -> None:
        if self._delayed and not self._trickling:
            self._trickling = True
            asyncio.get_running_loop().call_later(timing.TRICKLE, self._trickle)

    def _trickle(self) -> None:
        """Not all at once, since their rows would come a whole generation too late to stop the rest."""
        self._trickling = False
        if not self._waiting:
            self._start(math.ceil(len(self._delayed) / 10))
        self._trickle_soon()

    # With a row

    def enter(self, id: str, size: int) -> bool:
        """Returns whether the row may go now. Otherwise `wait`. Either way, `leave` afterwards."""
        if not self._waiting and self._take(id, size):
            return True
        self._waiting[id] = size, now(), asyncio.get_running_loop().create_future()
        return False

    async def wait(self, id: str, seconds: float) -> None:
        await _unless_late(self._waiting[id][2], seconds)

    def leave(self, id: str) -> None:
        self._waiting.pop(id, None)
        self._bytes -= self._under_way.pop(id, 0)
        if self._delayed:
            self._start(0.5 if self._long else 1.25 if self._waiting else 2)
        while self._waiting:
            first, (size, _, turn) = next(iter(self._waiting.items()))
            if not self._take(first, size):
                return
            del self._waiting[first]
            resolve(turn)

    def _take(self, id: str, size: int) -> bool:
        if self._bytes and not self.fits(self._bytes + size):
            return False
        self._under_way[id] = size
        self._bytes += size
        return True

    def fits(self, size: int) -> bool:
        """Whether that is within this worker's share. A row that is not must be offered first."""
        return not is_large(size) or size * self._workers() <= SHARD_BYTES
