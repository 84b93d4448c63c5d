"""A leader's window, within which it calls in the rows that its workers' own windows have no room for.

Sent all at once, a crowd's rows would share the network with replication and starve it. A worker that sends
steadily learns what it may have under way, and needs no round trip to use that. But hundreds of workers with
a row each cannot send less than one. So such a row is offered, and gets a grant, in order. This only paces
them: a row that comes uninvited is stored all the same.
"""

import math
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from rollbook.core.commands import Done, Wait
from rollbook.protocol import timing
from rollbook.protocol.congestion import Congestion
from rollbook.protocol.messages import NotLeader, Offer, Ping, Reply
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Signal, ask, now

LEAST_BYTES = 2**17
"""The window of a shard that has stored nothing lately. Each shard of a keeper adds this to its backlog."""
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
    granted_at: float = 0.0
    under_way: int = 0
    """What had been granted and was not yet stored, with this row."""
    waited: bool = False
    came: bool = False
    """Otherwise its call may have ended without it."""


def _note(lately: OrderedDict[str, float], attempt: str) -> None:
    lately[attempt] = moment = now()
    lately.move_to_end(attempt)
    while next(iter(lately.values())) < moment - timing.LEDGER_PATIENCE:
        lately.popitem(last=False)


class Credits:
    def __init__(self, process: Process, target_s: Callable[[], float]) -> None:
        self._process, self._target_s = process, target_s
        self._window = Congestion()
        self._offered: dict[str, _Row] = {}
        self._granted: dict[str, _Row] = {}
        self._given_up: OrderedDict[str, float] = OrderedDict()
        self._spent: OrderedDict[str, float] = OrderedDict()
        """The calls that have lately given up, and those whose rows have used a grant, with when."""
        self._in_grants = 0
        self._pinging: set[str] = set()
        self._looked_at = self._swept_at = -math.inf

    @property
    def _free(self) -> float:
        return max(LEAST_BYTES, self._window.size) - self._in_grants

    async def offer(self, offer: Offer) -> Reply:
        """A row that is told to wait keeps its place if it is offered again."""
        if (attempt := offer.attempt) in self._given_up:
            return Wait()
        if attempt in self._spent:  # This offer may be a late copy, and a grant would then wait for no row.
            return Done()
        if not (row := self._granted.get(attempt)):
            row = self._offered.setdefault(attempt, _Row(offer.size, offer.worker))
            row.offered_at, row.expires = now(), now() + timing.PEER
            self._grant()
            row.waited |= attempt not in self._granted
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
                    row.expires = self._swept_at = -math.inf
            self._grant()
        self._pinging.remove(worker)

    def receive(self, attempt: str, reply: Awaitable[Reply], *, is_row: bool) -> Awaitable[Reply]:
        """The call's row or its outcome has come. One that gave up in line must get no grant later."""
        self._offered.pop(attempt, None)
        if attempt not in self._granted:
            return reply
        row = self._granted[attempt]
        row.expires, row.came = math.inf, is_row
        return self._clear(attempt, reply)

    def give_up(self, attempt: str) -> None:
        """The call has ended unsent. Its outcome may have overtaken an offer, whose row will never come."""
        _note(self._given_up, attempt)

    async def _clear(self, attempt: str, reply: Awaitable[Reply]) -> Reply:
        answer = await reply
        if row := self._granted.pop(attempt, None):
            self._in_grants -= row.size
            if row.came and not isinstance(answer, NotLeader):
                _note(self._spent, attempt)
                took_s, waited = now() - row.granted_at, row.waited or bool(self._offered)
                self._window.learn(row.size, row.under_way, took_s, self._target_s(), waited=waited)
            self._grant()
        return answer

    def _grant(self) -> None:
        if (moment := now()) > self._swept_at + timing.HEARTBEAT:
            self._granted = {attempt: row for attempt, row in self._granted.items() if row.expires > moment}
            self._in_grants, self._swept_at = sum(row.size for row in self._granted.values()), moment
        while self._offered and (self._free > 0 or not self._granted):
            row = self._offered.pop(attempt := next(iter(self._offered)))
            if row.expires > moment:
                row.expires = moment + 2 * timing.PEER + timing.CROWDING * row.size / timing.BYTES_PER_SECOND
                self._granted[attempt] = row
                self._in_grants += row.size
                row.granted_at, row.under_way = moment, self._in_grants
                row.granted.fire()
