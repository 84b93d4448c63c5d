"""A leader calls in large rows a few at a time, however many workers have one for it.

Sent all at once, they would share the network with replication and starve it. This only paces them: a row
that comes without being called is stored all the same.
"""

import asyncio
from collections import OrderedDict

from rollbook.core.commands import Done
from rollbook.protocol import timing
from rollbook.protocol.messages import Offer, Reply
from rollbook.protocol.waiting import now

DOCK_BYTES = 2**22
"""How much may have been called in and not be confirmed yet. While that is slow, a quarter of this."""


class Dock:
    def __init__(self) -> None:
        self._offers: OrderedDict[str, tuple[int, asyncio.Future[Reply]]] = OrderedDict()
        self._called: dict[str, tuple[int, float]] = {}
        self._timers: dict[str, asyncio.TimerHandle] = {}

    def __contains__(self, attempt: str) -> bool:
        return attempt in self._timers

    def offer(self, offer: Offer) -> asyncio.Future[Reply]:
        self.clear(offer.attempt)
        answer: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._offers[offer.attempt] = offer.size, answer
        self._expire(offer.attempt, timing.OFFER)
        self._call_in()
        return answer

    def clear(self, attempt: str) -> None:
        """Its row has been answered, or is no longer expected."""
        if timer := self._timers.pop(attempt, None):
            timer.cancel()
            self._called.pop(attempt, None)
            if waiting := self._offers.pop(attempt, None):
                waiting[1].set_result(Done())
            self._call_in()

    def _call_in(self) -> None:
        while self._offers and self._has_room():
            attempt, (size, answer) = self._offers.popitem(last=False)
            self._called[attempt] = size, now()
            self._timers[attempt].cancel()
            self._expire(attempt, timing.PEER + size / timing.BYTES_PER_SECOND)
            answer.set_result(Done())

    def _has_room(self) -> bool:
        slow = any(now() - at > timing.SLOW_ROW for _, at in self._called.values())
        return sum(size for size, _ in self._called.values()) < (DOCK_BYTES / 4 if slow else DOCK_BYTES)

    def _expire(self, attempt: str, seconds: float) -> None:
        self._timers[attempt] = asyncio.get_running_loop().call_later(seconds, self.clear, attempt)
