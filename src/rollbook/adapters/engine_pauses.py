"""Waiting for a paused model server to resume, with one question at a time however many calls wait."""

import asyncio
from contextlib import suppress
from weakref import WeakKeyDictionary

from rollbook.adapters.engine_pool import Member

_ASK_EVERY_S = 0.1


class Pauses:
    def __init__(self) -> None:
        self._asking: WeakKeyDictionary[Member, asyncio.Task[bool | None]] = WeakKeyDictionary()

    async def wait_out(self, server: Member, patience_s: float) -> bool:
        """Waits while the server is listed and says that it is paused. True if it was seen to resume."""
        was_paused = False
        with suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while not server.draining:
                    if not (paused := await asyncio.shield(self._question(server))):
                        return was_paused and paused is False
                    was_paused = True
        return False

    def _question(self, server: Member) -> asyncio.Task[bool | None]:
        if not (task := self._asking.get(server)) or task.done():
            task = self._asking[server] = asyncio.create_task(_stays_paused(server))
        return task


async def _stays_paused(server: Member) -> bool | None:
    if paused := await server.probe.paused():
        await asyncio.sleep(_ASK_EVERY_S)
    return paused
