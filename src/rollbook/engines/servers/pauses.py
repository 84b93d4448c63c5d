"""Waiting for a paused model server to resume, with one question at a time however many calls wait."""

import asyncio
import math
import random
from contextlib import suppress
from weakref import WeakKeyDictionary

from rollbook.core.worker.engines import STEADY_S
from rollbook.engines.servers.pool import Member, Pool
from rollbook.protocol.waiting import now

_ASK_EVERY_S = 0.1


class Pauses:
    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._asking: WeakKeyDictionary[Member, asyncio.Task[bool | None]] = WeakKeyDictionary()

    async def wait_out(self, url: str, patience_s: float) -> tuple[str | None, float]:
        """Waits while that server is listed and paused. Returns one seen to run, or else the time lost.

        Others count only after a while: one that is about to pause would hold a request through the update,
        and the first to resume would get the whole fleet's.
        """
        began, was_paused, resumed_elsewhere = now(), False, math.inf
        with suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while server := self._pool.listed.get(url):
                    paused = await asyncio.shield(self._question(server))
                    if was_paused and paused is False:
                        return url, 0
                    if not paused:
                        break
                    was_paused = True
                    if now() - began > STEADY_S and (other := await self._running()):
                        resumed_elsewhere = min(resumed_elsewhere, now())
                        if now() - resumed_elsewhere > STEADY_S:
                            return other, 0
        return None, now() - began if was_paused else 0

    async def _running(self) -> str | None:
        """Any one, at random, so that a paused server's calls spread over the rest."""
        url, server = random.choice(list(self._pool.listed.items()))
        return url if not server.shunned and await asyncio.shield(self._question(server)) is False else None

    def _question(self, server: Member) -> asyncio.Task[bool | None]:
        if not (task := self._asking.get(server)) or task.done():
            task = self._asking[server] = asyncio.create_task(_stays_paused(server))
        return task


async def _stays_paused(server: Member) -> bool | None:
    if paused := await server.probe.paused():
        await asyncio.sleep(_ASK_EVERY_S)
    return paused
