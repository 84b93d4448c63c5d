"""Proof that an open request's client still waits for it, which the shard needs for a safe point.

A connection may have been dropped in silence, and its agent be acting on a retry's reply. That is ruled out
once the client's kernel has been heard on the connection after the rollout's replies stopped.
"""

import asyncio
import math
from collections import defaultdict

from rollbook.core import commands
from rollbook.protocol import timing
from rollbook.protocol.messages import CheckClients, ClientsHeard
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import every, now


class ClientCheck:
    """Lasts through one wait for the holds of one shard."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._stopped_by: dict[int, float] = {}
        """For each hold's token, a time at which it had surely begun."""
        self._until = math.inf

    @property
    def has_time(self) -> bool:
        """Clients get their time to answer, however short the wait for a call is."""
        return now() < self._until

    async def heard(self, holds: commands.Holds) -> dict[str, int]:
        """For the next `Hold`. Returns after a short wait, even if some are not heard."""
        self._until = min(self._until, now() + timing.KEEP_ALIVE + timing.PROBE)
        tokens, by_worker = dict[str, int](), defaultdict[str, dict[str, float]](dict)
        for each in holds.outcomes:
            if each.token is None:
                continue
            since = self._stopped_by.setdefault(each.token, now() - holds.waited_s / timing.CLOCK_RATIO)
            for worker, attempt in each.unheard:
                tokens[attempt], by_worker[worker][attempt] = each.token, (now() - since) / timing.CLOCK_RATIO
        found = await every(self._ask(*each) for each in by_worker.items())
        return {attempt: tokens[attempt] for attempts in found for attempt in attempts}

    async def _ask(self, worker: str, within_s: dict[str, float]) -> list[str]:
        reply = await self._process.routes.ask(worker, CheckClients(within_s), timing.PEER)
        if isinstance(reply, ClientsHeard):
            return reply.attempts
        await asyncio.sleep(timing.HEARTBEAT)
        return []
