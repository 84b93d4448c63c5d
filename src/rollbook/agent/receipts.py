"""Telling the cluster what the agent has done with each reply.

A call is not delivered until its receipt comes. That rides on the next call if one follows at once. Any other
word goes alone, and first to the worker that sent the reply, which is waiting for it.
"""

import asyncio
import logging
import time
from collections.abc import Collection, Coroutine, Iterable
from contextlib import suppress
from typing import Any, NamedTuple

from rollbook.agent.failover import Unreachable
from rollbook.agent.following import Follower
from rollbook.agent.network import FAILURES, HeldConnection, Worker
from rollbook.agent.route import Route, route_of
from rollbook.relay.caller import Moved
from rollbook.relay.retrying import (
    FLUSH_S,
    GIVEN_UP,
    READ_S,
    RECEIPTS,
    RECEIPTS_AT_ONCE,
    RIDE_WAIT_S,
    WORD_S,
    Patience,
    given_up,
    pending,
    unread,
)

logger = logging.getLogger(__name__)


class Receipt(NamedTuple):
    text: str
    giver: Worker


def spelled(receipts: Iterable[str]) -> str:
    return ",".join(receipts) or "none"


class Outbox:
    def __init__(self) -> None:
        self._waiting: dict[Route, list[Receipt]] = {}
        self._timers: dict[Route, asyncio.TimerHandle] = {}
        self._sending: dict[asyncio.Task[None], Route] = {}
        self.with_agents: set[Handover] = set()
        self._last_read: dict[Follower, Route] = {}

    def note_read(self, follower: Follower, route: Route, receipt: str) -> None:
        """A moved image gives its last receipts to its new cluster, even if it makes no further call."""
        follower.read.append((route.network, receipt))
        self._last_read[follower] = route
        self._begin(route, _repeat(follower, route))

    def add(self, route: Route, receipts: list[Receipt]) -> None:
        """They wait a moment for a call to carry them."""
        if receipts:
            self._waiting.setdefault(route, []).extend(receipts)
            if route not in self._timers:
                loop = asyncio.get_running_loop()
                self._timers[route] = loop.call_later(RIDE_WAIT_S, self._send_waiting, route)

    def take(self, route: Route) -> list[Receipt]:
        """For a call to carry. It must add or send them again unless it soon gets a reply."""
        if timer := self._timers.pop(route, None):
            timer.cancel()
        receipts = self._waiting.pop(route, [])
        self.add(route, receipts[RECEIPTS_AT_ONCE:])
        return receipts[:RECEIPTS_AT_ONCE]

    def send(self, route: Route, receipts: list[Receipt]) -> None:
        """At once, and with no call."""
        for giver in {each.giver for each in receipts}:
            self._say(route, giver, RECEIPTS, spelled(each.text for each in receipts if each.giver is giver))

    def give_up(self, route: Route, worker: Worker, key: str, tries: int) -> None:
        """For a call that the agent has left with no reply. One may be on its way all the same."""
        self._say(route, worker, GIVEN_UP, given_up(key, tries))

    async def flush(self, routes: Collection[Route] | None = None) -> None:
        """With no routes it is for the exit, which leaves unread whatever an agent has yet to read."""
        for handover in list(self.with_agents) if routes is None else ():
            handover.leave()
        for route in [route for route in self._waiting if routes is None or route in routes]:
            self._send_waiting(route)
        for follower, route in self._last_read.items():
            if routes is None or route in routes:
                self._begin(route, _repeat(follower, route))
        if sending := [task for task, route in self._sending.items() if routes is None or route in routes]:
            for late in (await asyncio.wait(sending, timeout=FLUSH_S))[1]:
                late.cancel()

    def _send_waiting(self, route: Route) -> None:
        while receipts := self.take(route):
            self.send(route, receipts)

    def _say(self, route: Route, worker: Worker, header: str, value: str) -> None:
        self._begin(route, _deliver(route, worker, {header: value}))

    def _begin(self, route: Route, work: Coroutine[Any, Any, None]) -> None:
        self._sending[task := asyncio.create_task(work)] = route
        task.add_done_callback(self._sending.pop)


class Handover:
    """A reply, from when the client has all of it until the agent has read it or left it.

    A worker takes a client whose connection stays open and quiet for a paused sandbox's. So the reply's
    connection serves no other call meanwhile, and is closed unless the agent reads the reply at once.
    """

    def __init__(
        self, outbox: Outbox, route: Route, receipt: Receipt, connection: HeldConnection, *, rides: bool
    ) -> None:
        self.route, self.receipt = route, receipt
        self._outbox, self._connection, self._rides = outbox, connection, rides
        self._timer = asyncio.get_running_loop().call_later(READ_S, self._put_off)
        outbox.with_agents.add(self)

    def read(self) -> None:
        """It outranks an earlier `leave`."""
        self._end()
        self._connection.reuse()
        (self._outbox.add if self._rides else self._outbox.send)(self.route, [self.receipt])

    def leave(self) -> None:
        if self in self._outbox.with_agents:
            self._end()
            self._close_and_say(unread(self.receipt.text))

    def _end(self) -> None:
        self._timer.cancel()
        self._outbox.with_agents.discard(self)

    def _put_off(self) -> None:
        self._close_and_say(pending(self.receipt.text))

    def _close_and_say(self, word: str) -> None:
        self._connection.close()
        self._outbox.send(self.route, [Receipt(word, self.receipt.giver)])


async def _repeat(follower: Follower, last: Route) -> None:
    """Gives the last receipts again, if the agent has moved since it had a reply by the route `last`."""
    with suppress(Unreachable, Moved):
        caller, network = await follower.present()
        if caller and network is not last.network:
            route = route_of(caller, network)
            if worker := await route.choose():
                await _deliver(route, worker, {RECEIPTS: spelled(follower.read_before(network))})


async def _deliver(route: Route, worker: Worker, headers: dict[str, str]) -> None:
    """A worker that is slow to take it may be frozen or restarting. Any other can tell the ledger."""
    patience, limit_s, taken = Patience(), WORD_S, False
    try:
        with suppress(Moved):
            while not route.network.abandoned:
                if route.network.before_sending:
                    await route.network.before_sending()
                began = time.monotonic()
                with suppress(*FAILURES):
                    async with asyncio.timeout(limit_s):
                        status = (await route.ask(worker, "POST", "receipts", headers)).status
                    if status < 500:
                        taken = status == 204
                        return
                if (wait_s := patience.after_failure(began, refused=False, untrusted=False)) is None:
                    return
                limit_s = max(limit_s, 2 * (time.monotonic() - began))
                await asyncio.sleep(wait_s)
                worker = await route.other_than(worker)
    finally:
        if not (taken or route.network.abandoned):
            logger.warning(
                "No worker took the receipts of %s, so its latest calls may stay in doubt.", route.base
            )
