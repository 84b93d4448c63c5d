"""A new call's wait for an abandoned call's generation, which any worker may have."""

import asyncio
import math

from rollbook.core import commands
from rollbook.core.commands import Draft, Orphan
from rollbook.protocol import timing
from rollbook.protocol.messages import Adopt, Evict, Generated, Gone, Unfinished
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, now, resolve

_TRANSFER_S = 0.2
"""What an answer is allowed before its size is known."""


class Adoption:
    def __init__(self, process: Process, orphan: Orphan, call: str) -> None:
        self._process, self._orphan, self._named = process, orphan, orphan
        self._answered: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._granted = False
        self.heard_at = now()
        """When that worker last said that it had the generation."""
        self.generating_at = -math.inf
        """When it last said that the model was still at work."""
        self.draft = process.crew.spawn(self._find(call))
        """As the abandoned call would have recorded it, or None if it is lost. Cancelling this stops it."""
        self.draft.add_done_callback(self._end)

    async def granted(self) -> bool:
        """Whether that worker still had the generation."""
        await self._answered
        return self._granted

    async def _find(self, call: str) -> Draft | None:
        draft = await self._collect(call)
        if self._granted or not self._orphan.behind:
            return draft
        self._evict()
        self._orphan = self._orphan.behind
        return await self._collect(call)

    async def _collect(self, call: str) -> Draft | None:
        process, source, worker = self._process, self._orphan.call, self._orphan.worker
        transfer_s = _TRANSFER_S
        # The news that it has joined may be on its way.
        await process.view.changed.until(lambda: worker in process.view.run.roster, 2 * timing.PING)
        while worker in process.view.run.roster and now() - self.heard_at < timing.ADOPTION_SILENCE:
            wait_s = timing.ADOPTION_POLL if self._granted else 0
            asked = Adopt(source, call, wait_s, transfer_s)
            reply = await process.routes.ask(worker, asked, timing.PEER + wait_s + transfer_s)
            if reply is None:
                await asyncio.sleep(timing.HEARTBEAT)
                continue
            if isinstance(reply, Gone):
                process.view.learn(reply.run)
            if not isinstance(reply, Generated | Unfinished):
                break
            self.heard_at, self._granted = now(), True
            resolve(self._answered)
            if isinstance(reply, Generated):
                return reply.draft
            if not reply.transfer_s:
                self.generating_at = self.heard_at
            transfer_s = max(transfer_s, reply.transfer_s)
        return None

    def _end(self, _: object) -> None:
        resolve(self._answered)
        if self._granted or self._orphan is self._named:  # Or it may be another call's.
            self._evict()

    def _evict(self) -> None:
        """Telling that worker only saves time, since an orphan that nobody asks for expires."""
        process, source, worker = self._process, self._orphan.call, self._orphan.worker
        process.crew.spawn(ask(process.network, worker, Evict(source, commands.UNWANTED), timing.PEER))
