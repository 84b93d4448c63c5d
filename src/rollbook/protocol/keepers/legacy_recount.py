"""Counting a shard's rollouts in the background, for a deletion that needs a `Residue`."""

import asyncio
import logging
from typing import TYPE_CHECKING

from rollbook.core.shard.storage.legacy_shares import Residue
from rollbook.protocol import timing
from rollbook.protocol.keepers.log import Log, Unreadable
from rollbook.protocol.keepers.quorum import Deposed
from rollbook.protocol.keepers.rule_failures import Mishap
from rollbook.protocol.waiting import Crew, now

if TYPE_CHECKING:
    from rollbook.protocol.keepers.leader import Leader

logger = logging.getLogger(__name__)

_KEPT_S = 60
"""Long enough to be asked again. A record that it found lost may be put back."""


class Recount:
    def __init__(self, crew: Crew, leader: "Leader", log: Log) -> None:
        self._crew, self._leader, self._log = crew, leader, log
        self._task: asyncio.Task[None] | None = None
        self.done: Residue | None = None

    def start(self) -> None:
        if not self._task or self._task.done():
            self._task = self._crew.spawn(self._run())

    async def _run(self) -> None:
        leader, book = self._leader, self._log.book
        book.shelf.watchers.append((residue := Residue(book)).replaced)
        try:
            while not (await leader.decide(lambda decision: residue.step(decision.lost), copes=True))[1]:
                await asyncio.sleep(timing.UPKEEP / 50)
            self.done, until = residue, now() + _KEPT_S
            while now() < until and not leader.deposed and not residue.outdated:
                await asyncio.sleep(timing.UPKEEP)
        except (Deposed, Unreadable, Mishap) as error:  # The deletion is asked for again.
            logger.warning("Could not count the rollouts of shard %d: %r", leader.shard, error)
        finally:
            self.done = None
            book.shelf.watchers.remove(residue.replaced)
