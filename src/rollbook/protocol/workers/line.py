"""Rows wait in the worker for their turn, so that a keeper has only a few megabytes to get through.

Heartbeats, arrivals and a checkpoint's questions skip the line. Only the rows under way are ahead of them.
"""

import asyncio
from collections.abc import Callable

from rollbook.core.errors import ApiError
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


class Line:
    """One worker's rows for one shard, by their calls' ids. The first may go whatever its size."""

    def __init__(self, workers: Callable[[], int]) -> None:
        self._workers = workers
        self._under_way: dict[str, int] = {}
        self._bytes = 0
        self._waiting: dict[str, tuple[int, float, asyncio.Future[None]]] = {}

    @property
    def behind_s(self) -> float:
        """How long the first in line has waited."""
        return now() - next(iter(self._waiting.values()))[1] if self._waiting else 0.0

    def enter(self, id: str, size: int) -> bool:
        """Returns whether the row may go now. Otherwise `wait`. Either way, `leave` afterwards."""
        if not self._waiting and self._take(id, size):
            return True
        self._waiting[id] = size, now(), asyncio.get_running_loop().create_future()
        return False

    async def wait(self, id: str, seconds: float) -> None:
        turn = self._waiting[id][2]
        timer = turn.get_loop().call_later(seconds, lambda: fail(turn, LedgerBusy()))
        try:
            await turn
        finally:
            timer.cancel()

    def leave(self, id: str) -> None:
        self._waiting.pop(id, None)
        self._bytes -= self._under_way.pop(id, 0)
        while self._waiting:
            first, (size, _, turn) = next(iter(self._waiting.items()))
            if not self._take(first, size):
                return
            del self._waiting[first]
            resolve(turn)

    def _take(self, id: str, size: int) -> bool:
        if self._under_way and (self._bytes + size) * self._workers() > SHARD_BYTES:
            return False
        self._under_way[id] = size
        self._bytes += size
        return True
