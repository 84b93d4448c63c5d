"""A worker: it joins the roster, serves calls, and joins again if it is ever fenced."""

import asyncio
import logging

from rollbook.core import run as barrier
from rollbook.core.call import Incarnation
from rollbook.core.commands import ABANDONED, CallPage, ReadAncestry
from rollbook.core.errors import ApiError
from rollbook.core.placement import keeper_name
from rollbook.core.request import CallRequest
from rollbook.protocol import timing
from rollbook.protocol.attempt import ClientLeft
from rollbook.protocol.messages import (
    Alive,
    Declined,
    Evict,
    Inspect,
    KeeperState,
    Observe,
    Ping,
    Polled,
    Reply,
    WorkerRequest,
    WorkerState,
)
from rollbook.protocol.ports import Caller, ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.session import Session
from rollbook.protocol.waiting import ask, now

logger = logging.getLogger(__name__)


class Worker:
    def __init__(self, process: Process) -> None:
        self.process = process
        self._session: Session | None = None
        self._stopping = False

    @property
    def session(self) -> Session | None:
        return self._session if self._session and not self._session.fenced else None

    async def run(self) -> None:
        """Runs until an invariant breaks, which it raises."""
        process = self.process
        process.view.listeners.append(self._observe)
        process.crew.spawn(process.view.follow())
        process.crew.spawn(self._stay_enrolled())
        await process.crew.watch()

    def _observe(self) -> None:
        if self._session:
            self._session.observe()

    async def _stay_enrolled(self) -> None:
        process, view = self.process, self.process.view
        while True:
            await view.changed.until(lambda: view.placements and not self.session)
            try:
                if not await self._is_connected():
                    await asyncio.sleep(timing.HEARTBEAT)
                    continue
                joined = await view.update(lambda run, _: barrier.join(run, process.name))
            except ControlUnavailable:
                continue
            self._session = Session(process, Incarnation(process.name, joined.run.serial))
            view.changed.fire()
            logger.info("Joined as incarnation %d.", joined.run.serial)

    async def _is_connected(self) -> bool:
        """A worker that is cut off would only be fenced again, and refuse a checkpoint each time."""
        process = self.process
        others = [host for host in process.view.run.hosts if host != process.host]
        keeper = keeper_name(process.random.choice(others or [process.host]))
        state = await ask(process.network, keeper, Inspect(), timing.PING_REPLY / 2)
        return isinstance(state, KeeperState) and state.serial <= (await process.view.read()).run.serial

    async def enrolled(self) -> Session:
        if not await self.process.view.changed.until(lambda: self.session, timing.JOIN_PATIENCE):
            raise ApiError(503, "not_joined", "This worker has not joined the cluster yet. Try again.")
        if self._stopping:
            raise _stopping()
        assert self.session
        return self.session

    async def serve(self, request: CallRequest, caller: Caller, waited_s: float = 0.0) -> None:
        """Returns once the reply has been written. Cancelling this says that the client has left."""
        arrived = now() - waited_s
        if (request.timeline or 0) > self.process.view.run.timeline:
            await self._look_for_restore()
        attempt = (await self.enrolled()).start(request, caller, arrived)
        try:
            await attempt.answered
        except asyncio.CancelledError:
            attempt.stop(ClientLeft())
            raise

    async def ancestry(self, rollout: str, call: str, *, from_parent: bool = False) -> list[bytes]:
        """The rows that hold a call's history, oldest first. Raises unless a client may go on from it."""
        ledger = (session := await self.enrolled()).ledger
        query = ReadAncestry(rollout, call, from_parent)
        page = await ledger.ask(ledger.shard_of(rollout), query, session.timeline)
        assert isinstance(page, CallPage)
        return [row.data for row in page.items if row.data]

    async def _look_for_restore(self) -> None:
        """A worker that was cut off has not heard of it, and must not call the new timeline unknown."""
        try:
            await self.process.view.read()
        except ControlUnavailable as error:
            raise ApiError(
                503, "control_unavailable", f"The control store did not answer: {error}"
            ) from error

    async def stop(self) -> None:
        """Turn calls away, and give the sends under way a moment to be settled, so none is left in doubt."""
        self._stopping = True
        if session := self.session:
            session.stop_all(_stopping())
            await session.settled.until(lambda: not session.attempts, timing.STOP)

    async def handle(self, request: WorkerRequest) -> Reply:
        if not isinstance(request, Ping | Evict):
            self.process.view.learn(request.run)
        session = self.session
        if not session:
            return Declined()
        number = session.incarnation.number
        if isinstance(request, Ping | Evict):
            if isinstance(request, Evict) and (attempt := session.attempts.get(request.attempt)):
                attempt.stop(ABANDONED.error())
            return Alive(number)
        if isinstance(request, Observe):
            census = {phase.value: count for phase, count in session.gate.census().items()}
            return WorkerState(number, session.gate.closed, census)
        return Polled(number, await session.poll(request.run.epoch, release=request.release))


def _stopping() -> ApiError:
    return ApiError(503, "worker_stopping", "This worker is stopping. Try another.")
