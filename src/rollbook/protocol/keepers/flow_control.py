"""A shard's credit window, as its leader keeps it: about as many bytes of rows as it has lately stored.

Sent all at once, rows would share the network with replication and starve it. So the leader grants its window
to the workers. Each that sends rows gets a share on its answers, and needs no round trip to use it. A row
beyond that share is offered, and gets a grant of its own, in order. This only paces them: a row that comes
uninvited is stored all the same.
"""

import math
from collections import OrderedDict
from collections.abc import Awaitable
from dataclasses import dataclass, field

from rollbook.core.commands import Done, Wait
from rollbook.protocol import timing
from rollbook.protocol.messages import Offer, Ping, Reply
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Signal, ask, now

LEAST_BYTES = 2**17
"""The window of a shard that has stored nothing lately. Each shard of a keeper adds this to its backlog."""
MOST_BYTES = 2**24
"""Between busy hosts a grant takes about 0.2 s to become a stored row, so this allows 80 MB a second."""
_SHARED = 1 / 3
"""How much of what it has lately stored may go in shares."""
_HOLD_S = timing.PEER / 4
"""How long an offer waits for its grant, before its worker is told to offer it again."""
_QUIET_S = _HOLD_S + timing.PING


@dataclass(slots=True)
class _Row:
    size: int
    worker: str
    offered_at: float = 0.0
    expires: float = math.inf
    """Its worker may have died or given up. It is infinite once the row has come."""
    granted: Signal = field(default_factory=Signal)


@dataclass(slots=True)
class _Share:
    size: int = 0
    expires: float = -math.inf
    sent: float = 0.0
    """About how many bytes its worker had sent in the `WINDOW` before it was granted."""
    regular: bool = False
    """That is at least half of the mean. Most rows come from the shard's own host, and a few from dozens."""


class Credits:
    def __init__(self, process: Process) -> None:
        self._process = process
        self._stored, self._at = 0.0, now()
        """About how many bytes were confirmed in the last `WINDOW`."""
        self._offered: dict[str, _Row] = {}
        self._granted: dict[str, _Row] = {}
        self._shares: OrderedDict[str, _Share] = OrderedDict()
        self._regulars = 0
        self._given_up: OrderedDict[str, float] = OrderedDict()
        self._in_shares = self._in_grants = 0
        self._pinging: set[str] = set()
        self._looked_at = -math.inf

    @property
    def _free(self) -> float:
        return min(max(LEAST_BYTES, self._stored), MOST_BYTES) - self._in_shares - self._in_grants

    def share(self, worker: str, attempt: str, size: int) -> int:
        """For the answer to a row. While offers wait, shares keep just enough for the running rollouts."""
        self._count(0 if attempt in self._granted else size)
        own = self._shares.pop(worker, None) or _Share()
        self._shares[worker] = own
        self._in_shares -= own.size
        self._regulars -= own.regular
        own.sent = size + own.sent * math.exp((own.expires - timing.CREDIT - self._at) / timing.WINDOW)
        own.regular = 2 * own.sent * len(self._shares) >= self._stored
        self._regulars += own.regular
        pool = min(self._stored * _SHARED, MOST_BYTES) / (4 if self._offered else 1)
        most = min(
            pool / self._regulars if own.regular else pool * own.sent / self._stored,
            pool - self._in_shares,
            MOST_BYTES if self._offered else self._free,
        )
        own.size, own.expires = (share := max(0, int(most))), self._at + timing.CREDIT
        self._in_shares += share
        return share

    async def offer(self, offer: Offer) -> Reply:
        """A row that is told to wait keeps its place if it is offered again."""
        if (attempt := offer.attempt) in self._given_up:
            return Wait()
        if not (row := self._granted.get(attempt)):
            row = self._offered.setdefault(attempt, _Row(offer.size, offer.worker))
            row.offered_at, row.expires = now(), now() + timing.PEER
            self._grant()
        if await row.granted.until(lambda: attempt in self._granted and row.expires < math.inf, _HOLD_S):
            return Done()
        self._look_for_the_dead()
        return Wait()

    def _quiet(self) -> dict[str, _Row]:
        """The rows that have neither come nor been offered again."""
        since, rows = now() - _QUIET_S, self._offered | self._granted
        return {each: row for each, row in rows.items() if row.offered_at < since and row.expires < math.inf}

    def _look_for_the_dead(self) -> None:
        """Their grants would shut the window until they expire. Only a ping tells them from a slow link's."""
        if now() - self._looked_at < timing.PING:
            return
        self._looked_at = now()
        for worker in sorted({row.worker for row in self._quiet().values()} - self._pinging):
            self._pinging.add(worker)
            self._process.crew.spawn(self._forget_if_silent(worker))

    async def _forget_if_silent(self, worker: str) -> None:
        if not await ask(self._process.network, worker, Ping(), timing.PING_REPLY):
            for row in self._quiet().values():
                if row.worker == worker:
                    row.expires = -math.inf
            self._grant()
        self._pinging.remove(worker)

    def receive(self, attempt: str, reply: Awaitable[Reply]) -> Awaitable[Reply]:
        """The call's row or its outcome has come. One that gave up in line must get no grant later."""
        self._offered.pop(attempt, None)
        if attempt not in self._granted:
            return reply
        self._granted[attempt].expires = math.inf
        return self._clear(attempt, reply)

    def give_up(self, attempt: str) -> None:
        """The call has ended unsent. Its outcome may have overtaken an offer, whose row will never come."""
        self._given_up[attempt] = moment = now()
        self._given_up.move_to_end(attempt)
        while next(iter(self._given_up.values())) < moment - timing.LEDGER_PATIENCE:
            self._given_up.popitem(last=False)

    async def _clear(self, attempt: str, reply: Awaitable[Reply]) -> Reply:
        answer = await reply
        if row := self._granted.pop(attempt, None):
            self._grant(row.size)
        return answer

    def _count(self, stored: int) -> None:
        moment, shares = now(), self._shares
        self._stored = stored + self._stored * math.exp((self._at - moment) / timing.WINDOW)
        self._at = moment
        while shares and next(iter(shares.values())).expires < moment:
            _, over = shares.popitem(last=False)
            self._in_shares -= over.size
            self._regulars -= over.regular

    def _grant(self, stored: int = 0) -> None:
        self._count(stored)
        moment = self._at
        self._granted = {attempt: row for attempt, row in self._granted.items() if row.expires > moment}
        self._in_grants = sum(row.size for row in self._granted.values())
        while self._offered and (self._free > 0 or not self._granted):
            row = self._offered.pop(attempt := next(iter(self._offered)))
            if row.expires > moment:
                row.expires = moment + 2 * timing.PEER + timing.CROWDING * row.size / timing.BYTES_PER_SECOND
                self._granted[attempt] = row
                self._in_grants += row.size
                row.granted.fire()
