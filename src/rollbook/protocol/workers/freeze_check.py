"""A worker that stood still for long may have been dropped from the roster, and not have heard yet."""

import asyncio
from contextlib import suppress

from rollbook.protocol import timing
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now, until_tick

_LONG_S = timing.WORKER_SILENCE - 2 * timing.PING


class FreezeCheck:
    def __init__(self, view: View) -> None:
        self._view = view
        self._ran_at = self._woke_at = self._checked_at = now()

    async def run(self) -> None:
        while True:
            self._tick()
            await asyncio.sleep(until_tick(timing.PING))

    async def check(self) -> None:
        """Read the roster if it has not been read since such a stop. A health probe cannot wait long."""
        self._tick()
        if self._woke_at > self._checked_at:
            woke_at = self._woke_at
            with suppress(ControlUnavailable, TimeoutError):
                async with asyncio.timeout(timing.PING_REPLY):
                    await self._view.read()
            self._checked_at = max(self._checked_at, woke_at)

    def _tick(self) -> None:
        if now() > self._ran_at + _LONG_S:
            self._woke_at = now()
        self._ran_at = now()
