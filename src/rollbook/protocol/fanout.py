"""Asking every worker the same thing, with one message for each host.

A host's keeper is already connected to the asker and to its own workers, so nobody waits for a handshake.
"""

import asyncio
from collections.abc import Iterable

from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Broadcast, Gather, Gathered, Ping, Reply, Unanswered
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every


class Fanout:
    def __init__(self, process: Process, workers: Iterable[str], request: Broadcast, seconds: float) -> None:
        self._routes = process.routes
        self._request = request
        self._seconds = seconds
        by_host: dict[str, list[str]] = {}
        for worker in workers:
            by_host.setdefault(host_of(worker), []).append(worker)
        # A keeper that leads no shard may be dead or frozen, and nothing else would wait for it.
        leaders = {placement.leader for placement in process.view.placements}
        self._first: dict[str, asyncio.Task[dict[str, Reply]]] = {}
        for host, members in by_host.items():
            if host in leaders:
                self._first |= dict.fromkeys(members, process.crew.spawn(self._gather(host, members)))

    async def ask(self, worker: str) -> Reply | None:
        """The answer that its keeper got. From the second time on, the worker itself is asked."""
        if (first := self._first.pop(worker, None)) and (reply := (await first).get(worker)):
            return reply
        return await self._routes.ask(worker, self._request, self._seconds)

    async def _gather(self, host: str, workers: list[str]) -> dict[str, Reply]:
        request = Gather(workers, self._request, self._seconds)
        reply = await self._routes.ask(keeper_name(host), request, self._seconds + timing.PING)
        return dict(zip(workers, reply.replies, strict=True)) if isinstance(reply, Gathered) else {}


async def gather(process: Process, request: Gather) -> Gathered:
    network = process.network
    if not isinstance(request.request, Ping):
        process.view.learn(request.request.run)  # The asker's next question is for the shards here.
    replies = await every(
        ask(network, worker, request.request, request.seconds) for worker in request.workers
    )
    return Gathered([reply or Unanswered() for reply in replies])
