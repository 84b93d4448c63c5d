"""Waiting for a paused model server to resume, with one question at a time however many calls wait."""

import asyncio
from contextlib import suppress
from weakref import WeakKeyDictionary

from rollbook.adapters.engine_probe import EngineProbe

_ASK_EVERY_S = 0.1


class Pauses:
    def __init__(self) -> None:
        self._asking: WeakKeyDictionary[EngineProbe, asyncio.Task[bool]] = WeakKeyDictionary()

    async def wait_out(self, server: EngineProbe, patience_s: float) -> None:
        """Returns at once if the server does not say that it is paused."""
        with suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while await asyncio.shield(self._question(server)):
                    pass

    def _question(self, server: EngineProbe) -> asyncio.Task[bool]:
        if not (task := self._asking.get(server)) or task.done():
            task = self._asking[server] = asyncio.create_task(_stays_paused(server))
        return task


async def _stays_paused(server: EngineProbe) -> bool:
    if paused := bool(await server.paused()):
        await asyncio.sleep(_ASK_EVERY_S)
    return paused
