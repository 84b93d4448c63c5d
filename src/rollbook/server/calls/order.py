"""A rollout's requests go on to the ledger in the order in which they reached the host.

Otherwise a try that its client has given up on could follow its own retry, and be taken for a new call.
Requests are read and parsed in any order, and wait here afterwards.
"""

import asyncio
from typing import Self

from rollbook.protocol.waiting import resolve
from rollbook.server.http.arrival import TICK_S, Arrival

_LOOK_AGAIN_S = 0.02


class Order:
    def __init__(self) -> None:
        self._rollouts: dict[str, list[Place]] = {}

    def place(self, rollout: str, arrival: Arrival) -> "Place":
        """Goes around reading and parsing. Nothing may be awaited between its end and the call's start."""
        return Place(self._rollouts, rollout, arrival)


class Place:
    def __init__(self, rollouts: dict[str, list["Place"]], rollout: str, arrival: Arrival) -> None:
        self._rollouts, self._rollout, self._arrival = rollouts, rollout, arrival
        self._places = places = rollouts.setdefault(rollout, [])
        self._left: asyncio.Future[None] | None = None
        # Within a tick, the order of reading says more than the kernel's clock does.
        last = places[-1]._at if places else 0.0
        self._least = last if last < arrival.reached + TICK_S else 0.0

    def __enter__(self) -> Self:
        self._places.append(self)
        return self

    def __exit__(self, *_: object) -> None:
        self._places.remove(self)
        if self._left:
            resolve(self._left)
        if not self._places:
            del self._rollouts[self._rollout]

    @property
    def _at(self) -> float:
        return max(self._arrival.reached, self._least)

    async def wait(self) -> None:
        """Returns once no earlier request is left. An upload that waits for its sender is not earlier."""
        await self._arrival.earlier_ones_begun()
        while len(self._places) > 1 and (ahead := self._next_ahead()):
            ahead._left = ahead._left or asyncio.get_running_loop().create_future()
            await asyncio.wait([ahead._left], timeout=None if ahead._arrival.whole else _LOOK_AGAIN_S)

    def _next_ahead(self) -> "Place | None":
        at, passed = self._at, False
        for other in reversed(self._places):
            passed |= other is self
            earlier = other._at < at or (other._at == at and passed and other is not self)
            if earlier and (other._arrival.whole or other._arrival.flowing):
                return other
        return None
