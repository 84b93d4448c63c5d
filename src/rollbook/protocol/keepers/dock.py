"""A leader's side of the workers' windows: it takes in about as many bytes as it has lately stored.

Sent all at once, rows would share the network with replication and starve it. So the leader divides its room
among the workers that send rows, as credit on its answers. A row beyond a worker's credit is offered, and
called in. This only paces them: a row that comes uninvited is stored all the same.
"""

import math
from collections import OrderedDict
from collections.abc import Awaitable
from dataclasses import dataclass, field

from rollbook.core.commands import Done, Wait
from rollbook.protocol import timing
from rollbook.protocol.messages import Offer, Reply
from rollbook.protocol.waiting import Signal, now

DOCK_BYTES = 2**22
"""The most that may have been called in and not be confirmed yet. An eighth of it always may."""
_LENT = 1 / 3
"""The share of what it has lately stored that a leader lends. A prepare waits for rows that are under way."""


@dataclass(slots=True)
class _Row:
    size: int
    expires: float = math.inf
    """Its worker may have died or given up. It is infinite once the row has come."""
    called: Signal = field(default_factory=Signal)


class Dock:
    def __init__(self) -> None:
        self._offered: dict[str, _Row] = {}
        self._called: dict[str, _Row] = {}
        self._cleared, self._at = 0.0, now()
        """About how many bytes were confirmed in the last `DOCK_ROUND`."""
        self._credits: OrderedDict[str, tuple[int, float]] = OrderedDict()
        """Each worker's, and when it runs out."""
        self._lent = 0

    def __contains__(self, attempt: str) -> bool:
        return attempt in self._called

    def credit(self, worker: str, attempt: str, size: int) -> int:
        """For the answer to a row. The credits that are in force never add up to more than the pool."""
        self._count(0 if attempt in self else size)
        credits = self._credits
        self._lent -= credits.pop(worker, (0, 0))[0]
        while credits and next(iter(credits.values()))[1] < self._at:
            self._lent -= credits.popitem(last=False)[1][0]
        pool = min(self._cleared * _LENT, DOCK_BYTES)
        credit = max(0, int(min(pool / (len(credits) + 1), pool - self._lent)))
        credits[worker] = credit, self._at + timing.CREDIT
        self._lent += credit
        return credit

    async def offer(self, offer: Offer) -> Reply:
        """A row that is told to wait keeps its place if it is offered again."""
        row = self._called.get(offer.attempt)
        if not row:
            row = self._offered.setdefault(offer.attempt, _Row(offer.size))
            row.expires = now() + timing.PEER
            self._call_in()
        go = await row.called.until(lambda: offer.attempt in self and row.expires < math.inf, timing.PEER / 4)
        return Done() if go else Wait()

    def receive(self, attempt: str, reply: Awaitable[Reply]) -> Awaitable[Reply]:
        """The call's row or its outcome has come. One that gave up in line must not be called in later."""
        self._offered.pop(attempt, None)
        if attempt not in self:
            return reply
        self._called[attempt].expires = math.inf
        return self._clear(attempt, reply)

    async def _clear(self, attempt: str, reply: Awaitable[Reply]) -> Reply:
        answer = await reply
        if row := self._called.pop(attempt, None):
            self._call_in(row.size)
        return answer

    def _count(self, cleared: int) -> None:
        moment = now()
        self._cleared = cleared + self._cleared * math.exp((self._at - moment) / timing.DOCK_ROUND)
        self._at = moment

    def _call_in(self, cleared: int = 0) -> None:
        self._count(cleared)
        moment = self._at
        self._called = {attempt: row for attempt, row in self._called.items() if row.expires > moment}
        while self._offered and self._has_room():
            row = self._offered.pop(attempt := next(iter(self._offered)))
            if row.expires > moment:
                row.expires = moment + 2 * timing.PEER + row.size / timing.BYTES_PER_SECOND
                self._called[attempt] = row
                row.called.fire()

    @property
    def _room(self) -> float:
        return min(DOCK_BYTES / 8 + self._cleared, DOCK_BYTES)

    def _has_room(self) -> bool:
        return sum(row.size for row in self._called.values()) < self._room
