"""Counting a shard's rollouts in the background, for a deletion that needs a `Residue`."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from rollbook.core.shard.storage.legacy_shares import Residue
from rollbook.protocol import timing
from rollbook.protocol.keepers.copy import Unreadable
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.quorum import Deposed
from rollbook.protocol.keepers.rule_failures import RuleFailure
from rollbook.protocol.waiting import Crew, now

logger = logging.getLogger(__name__)

_KEPT_S = 60
"""Long enough to be asked again. A record that it found lost may be put back."""


class LegacyRecount:
    def __init__(
        self,
        crew: Crew,
        shard: int,
        log: Log,
        step: Callable[[Residue], Awaitable[bool]],
        deposed: Callable[[], bool],
    ) -> None:
        """`step` counts some more, and says whether that was the last."""
        self._crew, self._shard, self._log, self._step, self._deposed = crew, shard, log, step, deposed
        self._task: asyncio.Task[None] | None = None
        self.done: Residue | None = None

    def start(self) -> None:
        if not self._task or self._task.done():
            self._task = self._crew.spawn(self._run())

    async def _run(self) -> None:
        book = self._log.book
        book.disk_index.watchers.append((residue := Residue(book)).replaced)
        try:
            while not await self._step(residue):
                await asyncio.sleep(timing.UPKEEP / 50)
            self.done, until = residue, now() + _KEPT_S
            while now() < until and not self._deposed() and not residue.outdated:
                await asyncio.sleep(timing.UPKEEP)
        except (Deposed, Unreadable, RuleFailure) as error:  # The deletion is asked for again.
            logger.warning("Could not count the rollouts of shard %d: %r", self._shard, error)
        finally:
            self.done = None
            book.disk_index.watchers.remove(residue.replaced)
