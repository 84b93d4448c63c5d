"""Telling the cluster which replies the agent has read.

A call is not delivered until its receipt comes. That rides on the next call if one follows at once.
"""

import asyncio
import logging
from collections.abc import Collection
from contextlib import suppress

from rollbook.agent.failover import Request, Unreachable, fail_over
from rollbook.agent.route import Route
from rollbook.relay.caller import Moved
from rollbook.relay.retrying import FLUSH_S, RECEIPTS, RECEIPTS_AT_ONCE, RIDE_WAIT_S

logger = logging.getLogger(__name__)


def spelled(receipts: Collection[str]) -> str:
    return ",".join(receipts) or "none"


class Outbox:
    def __init__(self) -> None:
        self._waiting: dict[Route, list[str]] = {}
        self._timers: dict[Route, asyncio.TimerHandle] = {}
        self._sending: dict[asyncio.Task[None], Route] = {}

    def add(self, route: Route, receipts: list[str]) -> None:
        if receipts:
            self._waiting.setdefault(route, []).extend(receipts)
            if route not in self._timers:
                self._timers[route] = asyncio.get_running_loop().call_later(RIDE_WAIT_S, self._send, route)

    def take(self, route: Route) -> list[str]:
        """For a call to carry. It must add them again unless it gets a reply."""
        if timer := self._timers.pop(route, None):
            timer.cancel()
        receipts = self._waiting.pop(route, [])
        self.add(route, receipts[RECEIPTS_AT_ONCE:])
        return receipts[:RECEIPTS_AT_ONCE]

    async def flush(self, routes: Collection[Route] | None = None) -> None:
        for route in [route for route in self._waiting if routes is None or route in routes]:
            self._send(route)
        if sending := [task for task, route in self._sending.items() if routes is None or route in routes]:
            for late in (await asyncio.wait(sending, timeout=FLUSH_S))[1]:
                late.cancel()

    def _send(self, route: Route) -> None:
        while receipts := self.take(route):
            self._sending[task := asyncio.create_task(_deliver(route, receipts))] = route
            task.add_done_callback(self._sending.pop)


async def _deliver(route: Route, receipts: list[str]) -> None:
    headers = dict(route.key) | {RECEIPTS: spelled(receipts)}
    answer = None
    try:
        with suppress(Unreachable, Moved):
            if route.network.before_sending:
                await route.network.before_sending()
            answer = await fail_over(route, Request("POST", f"{route.base}/v1/receipts", headers, b""))
    finally:
        if (not answer or answer.status != 204) and not route.network.abandoned:
            logger.warning(
                "No worker took the receipts of %s, so its latest calls may stay in doubt.", route.base
            )
