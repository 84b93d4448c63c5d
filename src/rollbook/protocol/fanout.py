"""Asking every worker the same thing, with one message for each host.

A host's keeper is already connected to the asker and to its own workers, so nobody waits for a handshake.
But it has to run twice for each question, so an asker that has its own connections uses those.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from rollbook.core.cluster.placement import Share, host_of, keeper_name
from rollbook.protocol import timing
from rollbook.protocol.hush import Step
from rollbook.protocol.messages import (
    Broadcast,
    Declined,
    Gather,
    Gathered,
    Learn,
    Observe,
    Outdated,
    Ping,
    Poll,
    Reopen,
    Reply,
    Unanswered,
)
from rollbook.protocol.ports import Unreachable
from rollbook.protocol.process import Process
from rollbook.protocol.view import View
from rollbook.protocol.waiting import Deferred, Expected, Signal, ask, beside, every, now, running_loop

T = TypeVar("T")
Told = TypeVar("Told", bound=Observe | Poll | Reopen)


def abridged(view: View, request: Broadcast) -> Broadcast:
    if isinstance(request, Ping):
        return request
    run, members = view.abridger.abridge(request.run)
    return replace(request, run=run, members=members)


def completed(view: View, request: Told) -> Told | None:
    """None if this process lacks what was left out."""
    run = view.complete(request.run, request.members)
    return replace(request, run=run, members=b"") if run else None


class Fanout:
    def __init__(
        self,
        process: Process,
        workers: Iterable[str],
        request: Broadcast,
        seconds: float,
        *,
        direct: bool = False,
    ) -> None:
        self._process, self._routes, self._direct = process, process.routes, direct
        self._request, self._abridged = request, abridged(process.view, request)
        self._seconds = seconds
        self._by_host: dict[str, list[str]] = {}
        for worker in workers:
            self._by_host.setdefault(host_of(worker), []).append(worker)
        self._leads = {placement.leader: shard for shard, placement in enumerate(process.view.placements)}
        self._first: dict[str, asyncio.Task[dict[str, Reply]]] = {}
        self._reached: set[str] = set()
        self._late: dict[str, Reply] = {}
        """Answers that came after their tries were over. Each serves for that worker's next."""
        self._answered = Signal()
        for host, members in self._by_host.items():
            self._first |= dict.fromkeys(members, process.crew.spawn(self._gather(host, members)))

    async def replies(self) -> dict[str, Reply | None]:
        return await self.each(lambda _, reply: reply, self.ask)

    async def each(
        self, ends: Callable[[str, Reply], T | None], go_on: Callable[[str], Awaitable[T]]
    ) -> dict[str, T]:
        """What `ends` makes of each worker's first answer. If that is None, what `go_on` gets by `ask`.

        Most first answers are final, and a task for each would be most of a large cluster's checkpoint.
        """
        results: dict[str, T] = {}

        async def of_host(workers: list[str]) -> None:
            for worker, reply in (await self._first[workers[0]]).items():
                if (result := ends(worker, reply)) is not None:
                    results[worker] = result
            if left := [worker for worker in workers if worker not in results]:
                results.update(zip(left, await every(map(go_on, left)), strict=True))

        await every(map(of_host, self._by_host.values()))
        return {worker: results[worker] for workers in self._by_host.values() for worker in workers}

    async def ask(self, worker: str) -> Reply | None:
        """It goes the same way until that once gets no answer, and then to the worker by any route."""
        gathering: Awaitable[dict[str, Reply]] | None = self._first.pop(worker, None)
        if worker in self._reached:
            self._reached.remove(worker)
            gathering = self._gather(host_of(worker), [worker])
        if gathering and (reply := (await gathering).get(worker)):
            if not isinstance(reply, Unanswered | Declined):
                self._reached.add(worker)
            return reply
        return await self._ask_alone(worker)

    async def _ask_alone(self, worker: str) -> Reply | None:
        """An answer to any earlier try counts too, or a worker that is always late would never be heard."""
        asked, failed = now(), False

        def hear(reply: Reply | None) -> None:
            nonlocal failed
            if not (failed := reply is None or type(reply) is Unanswered) and reply:
                self._late[worker] = reply
                self._routes.heard(worker)
            self._answered.fire()

        if worker not in self._late:
            self._routes.post(
                worker, self._request, timing.REPORT, tried := Expected(self._process.crew, hear)
            )
            running_loop().call_later(timing.REPORT, tried.cancel)
            await self._answered.until(lambda: failed or worker in self._late, self._seconds)
        if worker not in self._late:
            await self._routes.missed(worker, asked)
        return self._late.pop(worker, None)

    async def _gather(self, host: str, workers: list[str]) -> dict[str, Reply]:
        if self._direct and not self._routes.is_detoured(workers[0]):
            reply = await _ask_all(self._process, workers, self._request, self._abridged, self._seconds)
            return dict(zip(workers, reply.replies, strict=True))
        if host in self._leads:
            return await self._through_keeper(host, workers)
        # A keeper that leads no shard may be dead or frozen, and nothing else would wait for it.
        with beside(self._through_keeper(host, workers)) as asking:
            await asyncio.wait([asking], timeout=timing.LEADER_SILENCE)
            return asking.result() if asking.done() else {}

    async def _through_keeper(self, host: str, workers: list[str]) -> dict[str, Reply]:
        for request in (self._abridged, self._request):
            asked = Gather(self._leads.get(host), workers, request, self._seconds)
            reply = await self._routes.ask(keeper_name(host), asked, self._seconds + timing.PING)
            if not isinstance(reply, Outdated):
                break
        return dict(zip(workers, reply.replies, strict=True)) if isinstance(reply, Gathered) else {}


def gather(process: Process, request: Gather, share: Share) -> Reply | Deferred[Gathered]:
    view, whole = process.view, request.request
    if not isinstance(whole, Ping):
        if not (found := completed(view, whole)):
            return Outdated()
        view.learn((whole := found).run)  # The asker's next question is for the shards here.
        if not isinstance(whole, Reopen):
            _tell_other_keepers(process, whole, share)
    elif whole.closing:
        process.rush.note(whole.closing, Step.CALLED)
    return _ask_all(process, request.workers, whole, abridged(view, whole), request.seconds)


def _ask_all(
    process: Process, workers: list[str], whole: Broadcast, short: Broadcast, seconds: float
) -> Deferred[Gathered]:
    """It needs no task. Each would add a turn of a busy keeper's loop to every round of a checkpoint."""
    gathered: Deferred[Gathered] = Deferred()
    replies: dict[str, Any] = {}
    expected: dict[str, Expected] = {}

    def post(worker: str, message: Broadcast) -> None:
        expected[worker] = Expected(process.crew, partial(hear, worker))
        process.network.post(worker, message, expected[worker])

    def hear(worker: str, reply: object) -> None:
        if type(reply) is Outdated:
            post(worker, whole)
            return
        replies[worker] = reply or Unanswered()
        if len(replies) == len(workers):
            timer.cancel()
            gathered.give(Gathered([replies[each] for each in workers]))

    def give_up() -> None:
        for each in expected.values():
            each.set_exception(Unreachable("no answer in time"))

    timer = running_loop().call_later(seconds, give_up)
    for worker in workers:
        post(worker, short)
    return gathered


def _tell_other_keepers(process: Process, request: Observe | Poll, share: Share) -> None:
    led = (
        shard for shard, placement in enumerate(process.view.placements) if placement.leader == process.host
    )
    for keeper, shard in {share.keeper_of(shard): shard for shard in led}.items():
        if keeper != share.keeper:
            learn = Learn(shard, *process.view.abridger.abridge(request.run))
            process.crew.spawn(ask(process.network, keeper_name(process.host), learn, timing.PEER))
