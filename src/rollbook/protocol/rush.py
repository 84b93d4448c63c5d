"""When saves, listings, upkeep and the filling of copies stand aside: for a prepare's rounds, and a commit's.

They go on in between, while the hosts have no calls to serve. No promise rests on it.
"""

import math

from rollbook.protocol.hush import REST_S, Step
from rollbook.protocol.view import View
from rollbook.protocol.waiting import Signal, now

LONGEST_S = 1.5
"""After each step, they wait for the next for at most this long."""


class Rush:
    def __init__(self, view: View) -> None:
        self._reached = 0, Step.OPEN
        self._rested, self._until = True, -math.inf
        self._ended = Signal()
        view.listeners.append(lambda: self.note(view.run.epoch, Step.of(view.run)))

    def note(self, epoch: int, step: Step) -> None:
        if (epoch, step) <= self._reached:
            return
        if self._reached <= (epoch, Step.OPEN) and step > Step.OPEN:
            self._rested = now() > self._until + REST_S
        self._reached = epoch, step
        if self._rested and step in (Step.CALLED, Step.CLOSED, Step.RELEASED):
            self._until = now() + LONGEST_S
        else:
            self._until = min(self._until, now())
            self._ended.fire()

    async def over(self, within_s: float = LONGEST_S) -> bool:
        """Waits for that, and says whether it came."""
        return await self._ended.until(lambda: now() >= self._until, min(within_s, self._until - now()))
