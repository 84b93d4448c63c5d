"""The trainer's client: it repeats each control request, on any worker, until it has an answer."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any, TypeVar

from rollbook.core.commands import Declare, Row
from rollbook.core.errors import ApiError
from rollbook.core.run import Checkpoint, OnDoubt
from rollbook.protocol.coordinator import Coordinator, NotReached
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.records import Records
from rollbook.protocol.session import Session
from rollbook.protocol.worker import Worker
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import Listing, Pause, Word
from rollbook.sim.oracle import live
from rollbook.sim.world import World

T = TypeVar("T")
_UNKNOWN = object()


class Requests:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster
        self._history = world.history
        self.timeline = 1
        """0 while a restore is under way."""

    async def _ask(self, what: str, work: Callable[[Worker, Session], Awaitable[T]]) -> T:
        """Raises `ApiError` for any status but 200, 503 and a checkpoint's 409."""
        world = self._world
        while True:
            name, answer = self._cluster.pick_worker(), world.loop.create_future()
            world.note("trainer", "asks %s: %s", name, what)
            patience_s = 40 if world.shape.weather == "calm" else world.random.choice((1.5, 4, 12))
            if world.tends("lost_answers", 0.15):
                patience_s = world.about(world.random.choice((0.003, 0.05)))
            world.scheduler.after(world.latency(), self._arrive, name, work, answer)
            timer = world.scheduler.after(patience_s, _give, answer, _UNKNOWN)
            result = await answer
            timer.cancel()
            world.note("trainer", "%s: %.400r", what, "no answer" if result is _UNKNOWN else result)
            if isinstance(result, ApiError):
                live.check_control_error(world, what, result)
                if result.status != 503:
                    raise result
                await asyncio.sleep(0.2)
            elif result is not _UNKNOWN:
                return result  # type: ignore[no-any-return]
            else:
                await asyncio.sleep(world.about(0.03))

    def _arrive(
        self, name: str, work: Callable[[Worker, Session], Awaitable[object]], answer: asyncio.Future[Any]
    ) -> None:
        world = self._world

        async def handle(worker: Worker) -> None:
            try:
                result = await work(worker, await worker.enrolled())
            except NotReached as missed:
                result = missed.checkpoint
            except ControlUnavailable as error:
                result = ApiError(503, "control_unavailable", str(error))
            except ApiError as error:
                result = error
            world.scheduler.after(world.latency(), _give, answer, result)

        if self._cluster.run_on(name, handle):
            self._cluster.lives[name].on_death[answer] = lambda: _give(answer, _UNKNOWN)
        else:
            world.scheduler.after(0.05, _give, answer, _UNKNOWN)

    async def _coordinate(
        self, what: str, work: Callable[[Coordinator], Awaitable[Checkpoint]]
    ) -> Checkpoint:
        checkpoint = await self._ask(what, lambda worker, session: work(Coordinator(worker.process, session)))
        live.check_answer(self._world, checkpoint)
        return checkpoint

    async def prepare(self, name: str, drain_s: float, limit_s: float, on_doubt: OnDoubt) -> Checkpoint:
        if on_doubt == "cancel":
            self._history.cancelling_since = min(self._history.cancelling_since, self._world.now)
        what = f"prepare {name} within {limit_s:g} s, on doubt {on_doubt}"
        id = f"{self._world.random.getrandbits(64):x}" if self._world.tends("request_ids", 0.8) else None
        checkpoint = await self._coordinate(what, lambda c: c.prepare(name, drain_s, limit_s, on_doubt, id))
        if checkpoint.state == "prepared":
            pause = self._history.pauses[checkpoint.epoch]
            pause.prepared_at = min(pause.prepared_at, self._world.now)
            self._world.moment("prepared", "trainer")
        return checkpoint

    async def commit(self, name: str, epoch: int) -> Checkpoint:
        pause = self._history.pauses[epoch]
        pause.commit_asked_at = min(pause.commit_asked_at, self._world.now)
        return await self._coordinate(f"commit {name} {epoch}", lambda c: c.commit(name, epoch, b"{}"))

    async def abort(self, name: str, epoch: int) -> Checkpoint:
        return await self._coordinate(f"abort {name} {epoch}", lambda c: c.abort(name, epoch))

    async def restore(self, name: str) -> int:
        start, self.timeline = self.timeline, 0
        self.timeline = await self._ask(
            f"restore {name}",
            lambda worker, session: Coordinator(worker.process, session).restore(name, start),
        )
        return self.timeline

    async def checkpoints(self) -> list[Checkpoint]:
        found = await self._ask("list checkpoints", lambda worker, _: worker.process.view.checkpoints())
        for checkpoint in found:
            live.check_answer(self._world, checkpoint)
        return found

    async def read_checkpoint(self, pause: Pause) -> None:
        checkpoint = pause.committed
        assert checkpoint
        rows = await self._ask(
            f"rows of {pause.name}",
            lambda _, s: _collect(Records(s).checkpoint_calls(checkpoint, with_data=True)),
        )
        rollouts = await self._ask(
            f"rollouts of {pause.name}", lambda _, s: _collect(Records(s).checkpoint_rollouts(checkpoint))
        )
        live.check_reading(self._world, pause, rows, rollouts)

    async def calls(self, rollout: str | None) -> list[Row]:
        timeline = self.timeline
        rows = await self._ask(
            f"calls of {rollout}", lambda _, s: _collect(Records(s).calls(rollout, with_data=not rollout))
        )
        if timeline and timeline == self.timeline:
            self._history.listings.append(Listing(timeline, rows))
        return rows

    async def declare(self, kind: str, rollout: str, ack: str | None = None) -> None:
        word = Word(kind, rollout, ack, self.timeline, self._world.now)
        self._history.words.append(word)
        command = Declare(
            rollout, 0, ack, abandon=kind == "abandon", request_id=str(len(self._history.words))
        )
        if kind in ("cancel", "finish"):
            command.ending = "cancelled" if kind == "cancel" else "finished"

        async def tell(_: Worker, session: Session) -> str | None:
            # Nothing in these requests names a timeline, so a trainer must let none straddle its restore.
            return await Records(session).declare(command) if self.timeline == word.timeline else None

        try:
            if await self._ask(f"{kind} {rollout} {ack or ''}", tell):
                word.answered_at = self._world.now
                self._world.counts[f"trainer.{kind}"] += 1
        except ApiError as error:
            if error.code != "rollout_ended":
                raise


async def _collect(pages: AsyncIterator[list[T]]) -> list[T]:
    return [item async for page in pages for item in page]


def _give(answer: asyncio.Future[Any], result: object) -> None:
    if not answer.done():
        answer.set_result(result)
