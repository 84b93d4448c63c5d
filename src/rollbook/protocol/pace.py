"""Limits on how hard copies are moved, so that calls do not feel it."""

import asyncio
from typing import NamedTuple

from rollbook.protocol import timing
from rollbook.protocol.waiting import now


class Pace(NamedTuple):
    moves: int = 2
    """How many copies may be moving at once, in the whole cluster."""
    bytes_per_s: float = 64 * 2**20
    """How fast a learner closes its gap."""


class Pacer:
    """Paces one learner. What the log gains meanwhile is free, so that no load can outrun the learner."""

    def __init__(self, bytes_per_s: float, end: int) -> None:
        self._rate = bytes_per_s
        self._credit, self._end, self._at = 0.0, end, now()

    async def allows(self, end: int) -> bool:
        """Whether more may be sent. It waits no longer than a heartbeat. `end` is the log's."""
        if self._credit_now(end) < 0:
            await asyncio.sleep(min(timing.HEARTBEAT, -self._credit / self._rate))
            return self._credit_now(end) >= -1
        return True

    def sent(self, size: int) -> None:
        self._credit -= size

    def _credit_now(self, end: int) -> float:
        earned = (now() - self._at) * self._rate
        # Time that was not used is not saved up for a burst.
        room = max(0.0, self._rate * timing.HEARTBEAT - self._credit)
        self._credit += min(earned, room) + end - self._end
        self._end, self._at = end, now()
        return self._credit
