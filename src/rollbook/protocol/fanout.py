"""Asking every worker the same thing, with one message for each host.

A host's keeper is already connected to the asker and to its own workers, so nobody waits for a handshake.
"""

import asyncio
from collections.abc import Awaitable, Iterable
from functools import partial
from typing import Any

from rollbook.core.cluster.placement import Share, host_of, keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Broadcast, Declined, Gather, Gathered, Learn, Ping, Reply, Unanswered
from rollbook.protocol.ports import Unreachable
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Deferred, Expected, ask, running_loop


class Fanout:
    def __init__(self, process: Process, workers: Iterable[str], request: Broadcast, seconds: float) -> None:
        self._routes = process.routes
        self._request = request
        self._seconds = seconds
        by_host: dict[str, list[str]] = {}
        for worker in workers:
            by_host.setdefault(host_of(worker), []).append(worker)
        # A keeper that leads no shard may be dead or frozen, and nothing else would wait for it.
        self._leads = {placement.leader: shard for shard, placement in enumerate(process.view.placements)}
        self._first: dict[str, asyncio.Task[dict[str, Reply]]] = {}
        self._reached: set[str] = set()
        for host, members in by_host.items():
            if host in self._leads:
                self._first |= dict.fromkeys(members, process.crew.spawn(self._gather(host, members)))

    async def ask(self, worker: str) -> Reply | None:
        """It goes through the worker's keeper until that once gets no answer, and then to the worker."""
        gathering: Awaitable[dict[str, Reply]] | None = self._first.pop(worker, None)
        if worker in self._reached:
            self._reached.remove(worker)
            gathering = self._gather(host_of(worker), [worker])
        if gathering and (reply := (await gathering).get(worker)):
            if not isinstance(reply, Unanswered | Declined):
                self._reached.add(worker)
            return reply
        return await self._routes.ask(worker, self._request, self._seconds)

    async def _gather(self, host: str, workers: list[str]) -> dict[str, Reply]:
        request = Gather(self._leads[host], workers, self._request, self._seconds)
        reply = await self._routes.ask(keeper_name(host), request, self._seconds + timing.PING)
        return dict(zip(workers, reply.replies, strict=True)) if isinstance(reply, Gathered) else {}


def gather(process: Process, request: Gather, share: Share) -> Deferred[Reply]:
    """It needs no task. Each would add a turn of a busy keeper's loop to every round of a checkpoint."""
    network = process.network
    if not isinstance(request.request, Ping):
        process.view.learn(run := request.request.run)  # The asker's next question is for the shards here.
        for shard, placement in enumerate(process.view.placements):
            if placement.leader == process.host and not share.has(shard):
                process.crew.spawn(ask(network, keeper_name(process.host), Learn(shard, run), timing.PEER))
    gathered: Deferred[Reply] = Deferred()
    replies: dict[str, Any] = {}

    def hear(worker: str, reply: object) -> None:
        replies[worker] = reply or Unanswered()
        if len(replies) == len(expected):
            timer.cancel()
            gathered.give(Gathered([replies[each] for each in request.workers]))

    def give_up() -> None:
        for each in expected.values():
            each.set_exception(Unreachable("no answer in time"))

    expected = {worker: Expected(process.crew, partial(hear, worker)) for worker in request.workers}
    timer = running_loop().call_later(request.seconds, give_up)
    for worker, each in expected.items():
        network.post(worker, request.request, each)
    return gathered
