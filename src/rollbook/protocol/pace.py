"""Limits on how hard copies are moved, so that calls do not feel it."""

import asyncio
import math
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
        self._free = 0
        """What the log has gained, and is not yet sent. `_credit` is what time has earned."""
        self._least_gap, self._rests_until = math.inf, -math.inf

    async def allows(self, end: int) -> bool:
        """Whether more may be sent. It waits no longer than a heartbeat. `end` is the log's."""
        if (wait_s := max(-self._credit_now(end) / self._rate, self._rests_until - now())) > 0:
            await asyncio.sleep(min(timing.HEARTBEAT, wait_s))
            return self._credit_now(end) >= -1 and wait_s <= timing.HEARTBEAT
        return True

    def sent(self, size: int) -> None:
        """Time's credit is spent first, since only that is lost if it piles up."""
        free = min(self._free, max(0, int(size - max(0, self._credit))))
        self._free -= free
        self._credit -= size - free

    def closed(self, size: int, gap: int) -> int:
        """How much of a piece was more than keeping up with the log. `gap` is what is left after it."""
        least, self._least_gap = self._least_gap, min(self._least_gap, gap)
        return int(min(size, least - self._least_gap))

    def rest(self, seconds: float) -> None:
        """As the budget for background work asks, at either end."""
        self._rests_until = max(self._rests_until, now() + seconds)

    def _credit_now(self, end: int) -> float:
        earned = (now() - self._at) * self._rate
        # Time that was not used is not saved up for a burst.
        room = max(0.0, self._rate * timing.HEARTBEAT - self._credit)
        self._credit += min(earned, room)
        self._free += end - self._end
        self._end, self._at = end, now()
        return self._credit + self._free
