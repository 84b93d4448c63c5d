"""Joining the roster. A keeper writes many joins at once, since all of them contend for one record."""

import asyncio
import logging

from rollbook.core.call import Incarnation
from rollbook.core.cluster import hosts
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.cluster.run import Change, Run
from rollbook.protocol import timing
from rollbook.protocol.messages import Declined, Enrol, Enrolled, Inspect, KeeperState
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View
from rollbook.protocol.waiting import ask

logger = logging.getLogger(__name__)


def _registrars(view: View, own: str) -> list[str]:
    """The other hosts, but for any that have been added and may not run yet."""
    if hosts.stands_alone(view.run, view.placements, own):
        return [own]
    known = hosts.may_run(view.run).union(*(each.voters for each in view.placements))
    return [host for host in view.run.hosts if host != own and host in known] or [own]


async def enrol(process: Process) -> Incarnation | None:
    keeper = keeper_name(process.random.choice(_registrars(process.view, process.host)))
    # This is soon answered, so a silent keeper costs less than it would in the join itself.
    if not isinstance(await ask(process.network, keeper, Inspect(), timing.PING_REPLY / 2), KeeperState):
        return None
    run = process.view.run  # If it is stale, the keeper declines, and news soon mends that.
    reply = await ask(process.network, keeper, Enrol(process.name, run.cluster, run.serial), timing.PEER)
    if not isinstance(reply, Enrolled):
        return None
    process.view.learn(reply.run)
    process.view.fresh = False
    return Incarnation(process.name, reply.run.roster[process.name])


class Registrar:
    """Each incarnation is given to one request, so that no two lives of a worker share one."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._waiting: dict[str, tuple[Enrol, asyncio.Future[Enrolled | Declined]]] = {}
        self._writing = False
        self._trouble = Trouble(logger, "Enrolling workers")

    async def enrol(self, request: Enrol) -> Enrolled | Declined:
        view = self._process.view
        if request.worker in self._waiting or request.cluster != view.run.cluster or view.doubt:
            return Declined()
        answer = asyncio.get_running_loop().create_future()
        self._waiting[request.worker] = request, answer
        if not self._writing:
            self._writing = True
            self._process.crew.spawn(self._write_all())
        reply: Enrolled | Declined = await answer
        return reply

    async def _write_all(self) -> None:
        while self._waiting:
            await self._write()
        self._writing = False

    async def _write(self) -> None:
        joining: list[str] = []
        considered = list(self._waiting)
        written: Run | None = None

        def decide(run: Run, _: object) -> Change | None:
            # Those that came while an earlier try lost go in this one.
            considered[:] = self._waiting
            joining[:] = [w for w in considered if barrier.may_join(run, w, self._waiting[w][0].serial)]
            return barrier.join(run, joining)

        with self._trouble.catching(ControlUnavailable):
            written = (await self._process.view.update(decide)).run
        for worker in considered:
            _, answer = self._waiting.pop(worker)
            answer.set_result(Enrolled(written) if written and worker in joining else Declined())
