"""The trainer's client: it repeats each control request, on any worker, until it has an answer."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Generic, TypeVar

from msgspec import structs

from rollbook.core.cluster.answers import Late
from rollbook.core.cluster.retention import Outcome, Target
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import Declare, ListDoubts, OnDoubt, Row
from rollbook.core.errors import ApiError
from rollbook.protocol.control import records, restoring
from rollbook.protocol.control.announcements import set_weights
from rollbook.protocol.control.coordinator import Coordinator, NotReached
from rollbook.protocol.control.going_on import without_waiting
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.control.retention import CheckpointDeleter, RolloutDeleter
from rollbook.protocol.control.sample_reader import SampleReader
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim import samples
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import NEVER, Harvested, Listing, Pause, Word, Yield
from rollbook.sim.oracle import live
from rollbook.sim.world import World

T = TypeVar("T")
_UNKNOWN = object()
_GONE = ("unknown_checkpoint", "checkpoint_deleted", "not_committed", "rollout_deleted")


class Gone(Exception):
    pass


Handler = Callable[[Worker, Session], Awaitable[T]]


@dataclass
class OnArrival(Generic[T]):
    """A request whose handling depends on when it reached the host, by that host's clock."""

    handler: Callable[[float], Handler[T]]


Work = Handler[T] | OnArrival[T]


class Requests:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster
        self._history = world.history
        self.timeline = 1
        """0 while a restore is under way."""
        self.lives: dict[tuple[int, str], int] = {}
        """By timeline and rollout, once it has been rewound."""
        self._metadata: dict[int, list[bytes]] = {}
        self._promised: set[int] = set()
        self._coordinator = ""
        """The worker that last began a prepare."""

    @property
    def rolling(self) -> bool:
        return bool(self._cluster.store.run.rolling)

    async def ask(self, what: str, work: Work[T], gone: Callable[[], bool] = bool) -> T:
        """Raises `ApiError` for any status but 200, 503 and a checkpoint's 409.

        Raises `Gone` if the error says that the subject was deleted, and `gone` that it may have been.
        """
        world = self._world
        while True:
            name, answer = self._pick(what), world.loop.create_future()
            asked_at = world.now
            world.note("trainer", "asks %s: %s", name, what)
            patient = world.shape.weather == "calm" or self._cluster.written_off  # Or it would be timed too.
            patience_s = 40 if patient else world.random.choice((1.5, 4, 12))
            if world.tends("lost_answers", 0.15):
                patience_s = world.about(world.random.choice((0.003, 0.05)))
            world.scheduler.after(world.latency(), self._arrive, name, work, answer)
            timer = world.scheduler.after(patience_s, _give, answer, _UNKNOWN)
            result = await answer
            timer.cancel()
            world.note("trainer", "%s: %.400r", what, "no answer" if result is _UNKNOWN else result)
            if isinstance(result, ApiError):
                if result.code in _GONE and gone():
                    world.counts[f"gone.{result.code}"] += 1
                    raise Gone
                destroyed = live.destroyed_shards(world, result, self._cluster.drives.values())
                if not any(result.message.startswith(f"Shard {shard} ") for shard in destroyed):
                    live.check_control_error(world, what, result, asked_at)
                    if result.status != 503:
                        raise result
                await asyncio.sleep(0.2)
            elif result is not _UNKNOWN:
                return result  # type: ignore[no-any-return]
            else:
                await asyncio.sleep(world.about(0.03))

    def _pick(self, what: str) -> str:
        """A client mostly keeps to one worker, whose look ahead then serves a prepare that names."""
        if not what.startswith("prepare"):
            return self._cluster.pick_worker()
        known = self._coordinator in self._cluster.store.run.roster
        if not (known and what.endswith(", naming") and self._world.chance(0.8)):
            self._coordinator = self._cluster.pick_worker()
        return self._coordinator

    def send_late(self, work: Work[Any], delay_s: float) -> None:
        """Once, and nobody waits for the answer."""
        worker, answer = self._cluster.pick_worker(), self._world.loop.create_future()
        self._world.scheduler.after(delay_s, self._arrive, worker, work, answer)

    def _arrive(self, name: str, work: Work[Any], answer: asyncio.Future[Any], queued_s: float = 0) -> None:
        world, life = self._world, self._cluster.lives.get(name)
        handler = work.handler(life.loop.time() if life else 0) if isinstance(work, OnArrival) else work

        async def handle(worker: Worker) -> None:
            if queued_s:
                await asyncio.sleep(queued_s)
            try:
                result = await handler(worker, await worker.enrolled())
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
        self, what: str, name: str, work: Callable[[Coordinator], Awaitable[Checkpoint]]
    ) -> Checkpoint:
        return await self._step(what, name, lambda w, session: work(Coordinator(w.process, session)))

    async def _step(self, what: str, name: str, work: Handler[Checkpoint]) -> Checkpoint:
        asked_at = self._world.now
        checkpoint = await self.ask(what, work, lambda: name in self._history.deleted_names)
        live.check_answer(self._world, checkpoint, asked_at)
        return checkpoint

    async def prepare(
        self, name: str, drain_s: float, limit_s: float, on_doubt: OnDoubt, *, naming: bool = False
    ) -> Checkpoint:
        if on_doubt == "cancel":
            self._history.cancelling_since = min(self._history.cancelling_since, self._world.now)
        if on_doubt == "keep":
            self._history.keeping_since = min(self._history.keeping_since, self._world.now)
        what = f"prepare {name} within {limit_s:g} s, on doubt {on_doubt}"
        id = f"{self._world.random.getrandbits(64):x}" if self._world.tends("request_ids", 0.8) else None
        if ahead := self._world.tends("generates_ahead", 0.7):
            what += ", generating ahead"
        answers: list[tuple[Checkpoint, list[str]]] = []

        async def prepare(coordinator: Coordinator) -> Checkpoint:
            found = await coordinator.prepare(
                name, drain_s, limit_s, on_doubt, id, ahead=ahead, naming=naming
            )
            answer = structs.replace(found)  # Each try names its own, and only one answer is heard.
            answers.append((answer, coordinator.sending))
            return answer

        checkpoint = await self._coordinate(what + ", naming" * naming, name, prepare)
        if checkpoint.state == "prepared":
            pause = self._history.pauses[checkpoint.epoch]
            if pause.prepared_at == NEVER:
                sending = (each for answer, own in answers if answer is checkpoint for each in own)
                pause.quiet_at = dict.fromkeys(sending, NEVER)
            pause.prepared_at = min(pause.prepared_at, self._world.now)
            self._world.moment("prepared", "trainer")
        return checkpoint

    async def reopen(self, name: str, epoch: int, rollouts: list[str], *, admit: bool) -> bool:
        """Returns whether the pause is still on."""
        world, pause = self._world, self._history.pauses[epoch]
        pause.admits |= admit
        pause.reopened_at = dict.fromkeys(rollouts, world.now) | pause.reopened_at
        wait = not (rollouts and world.tends("goes_on", 0.8))
        answer: Checkpoint | list[str] | None = await self.ask(
            f"reopen {name} {epoch} for {rollouts}",
            lambda w, s: Coordinator(w.process, s).reopen_for(name, epoch, rollouts, admit=admit, wait=wait),
            lambda: name in self._history.deleted_names,
        )
        for rollout in pause.quiet_at.keys() - answer if isinstance(answer, list) else ():
            pause.quiet_at[rollout] = min(pause.quiet_at[rollout], world.now)
        return not isinstance(answer, Checkpoint)

    async def commit(
        self, name: str, epoch: int, without: Sequence[str] = (), *, wait: bool = True
    ) -> Checkpoint:
        pause = self._history.pauses[epoch]
        pause.without += [rollout for rollout in without if rollout not in pause.without]
        pause.commit_asked_at = min(pause.commit_asked_at, self._world.now)
        sent = self._metadata.setdefault(epoch, [])
        if epoch in self._promised:  # The trainer has gone on, so none of these tries' may win.
            sent = list(sent)

        def commit(worker: Worker, session: Session) -> Awaitable[Checkpoint]:
            """Each try has other metadata, of which one must win whole."""
            sent.append(b'"%b"' % (f"{epoch}/{len(sent)} ".encode() * (1 + 5 * (epoch % 4))))
            whole = partial(Coordinator(worker.process, session).commit, name, epoch, sent[-1], without)
            return whole() if wait else without_waiting(session, lambda then: whole(go_on=then))

        what = f"commit {name} {epoch} without {without}" + ", not waiting" * (not wait)
        if (found := await self._step(what, name, commit)).is_open and not wait:
            self._promised.add(epoch)
        return found

    async def set_weights(self, version: str) -> None:
        timeline = self.timeline
        await self.ask(
            f"set the weights to {version}", lambda w, _: set_weights(w.process, version, version, timeline)
        )

    async def abort(self, name: str, epoch: int) -> Checkpoint:
        return await self._coordinate(f"abort {name} {epoch}", name, lambda c: c.abort(name, epoch))

    async def restore(self, name: str, reload: Callable[[], Awaitable[None]] | None = None) -> int:
        """With `reload` it never gives up, since a late try could land once the checkpoint is back."""
        start, self.timeline = self.timeline, 0
        while reload:
            with suppress(Gone):
                return await self._restore(name, start)
            await reload()
        try:
            return await self._restore(name, start)
        except Gone:
            self.timeline = start
            raise

    async def _restore(self, name: str, start: int, id: str | None = None) -> int:
        """It sends an id only once it is told to, for which some try must have been refused."""

        async def restore(worker: Worker, session: Session) -> int | None:
            try:
                return await restoring.restore(worker.process, session.ledger, name, start, None, id)
            except Late:
                if name not in self._history.deleted_names:
                    raise
                return None

        timeline: int | None = await self.ask(
            f"restore {name}",
            restore,
            lambda: name in self._history.deleted_names and self._cluster.store.run.timeline == start,
        )
        self.timeline = timeline or await self._restore(name, start, f"at {self._world.now}")
        return self.timeline

    async def delete_checkpoint(self, pause: Pause) -> None:
        assert pause.committed
        pause.doomed, target = True, Target(pause.name, pause.committed.epoch)
        await self.ask(f"delete {pause.name}", lambda worker, _: _deleter(worker).delete(target))
        if pause.deleted_at == NEVER:
            self._world.fail("deleted", f"{pause.name} is still there after its deletion was answered.")

    async def keep_last(self, count: int) -> None:
        self._history.keeping_last = min(self._history.keeping_last, count)
        await self.ask(f"keep the last {count}", lambda worker, _: _deleter(worker).keep_last(count, ""))

    async def delete_rollout(self, rollout: str) -> bool:
        word = Word("delete", rollout, None, self.timeline, self._world.now)
        self._history.deletions.append(word)

        async def tell(worker: Worker, session: Session) -> list[Outcome]:
            deleter = RolloutDeleter(Shards(session))
            return await deleter.delete([rollout], dry_run=False) if self.timeline == word.timeline else []

        for outcome in await self.ask(f"delete {rollout}", tell):
            self._world.counts[f"trainer.delete.{outcome.reason or outcome.state}"] += 1
            if outcome.state == "deleted":
                word.answered_at = self._world.now
                self._world.counts["trainer.delete.in_a_pause"] += bool(self._cluster.store.run.pause)
        return word.answered_at < NEVER

    async def pad_logs(self, entries: int) -> None:
        await self.ask(
            "pad the logs",
            lambda _, s: every(
                s.ledger.ask(shard, ListDoubts(), 0) for shard in [*s.ledger.shards] * entries
            ),
        )

    async def checkpoints(self) -> list[Checkpoint]:
        found = await self.ask("list checkpoints", lambda worker, _: worker.process.view.checkpoints())
        for checkpoint in found:
            live.check_answer(self._world, checkpoint)
        return found

    async def read_checkpoint(self, pause: Pause) -> None:
        checkpoint = pause.committed
        assert checkpoint
        if pause.archived:
            return

        async def read(what: str, work: Callable[[Shards], Awaitable[T]]) -> T:
            return await self.ask(
                f"{what} of {pause.name}", lambda _, s: work(Shards(s)), lambda: pause.deleted_at < NEVER
            )

        with suppress(Gone):
            contents = live.Contents(
                await read(
                    "rows", lambda s: collect(records.checkpoint_calls(s, checkpoint, with_data=True))
                ),
                await read("rollouts", lambda s: collect(records.checkpoint_rollouts(s, checkpoint))),
                await read("unconfirmed calls", lambda s: unconfirmed_calls(s, checkpoint)),
                await read("samples", lambda s: checkpoint_samples(s, checkpoint)),
            )
            live.check_reading(self._world, pause, contents)
            filled = await self.ask(
                f"metadata of {pause.name}",
                lambda worker, _: Metadata(worker).fill(checkpoint),
                lambda: pause.deleted_at < NEVER,
            )
            self._world.counts["checkpoint.attachment_read"] += bool(checkpoint.attached)
            if filled.metadata not in self._metadata.get(checkpoint.epoch, [filled.metadata]):
                self._world.fail("immutable", f"{pause.name} has metadata that no commit of it had.")

    async def read_samples(self, rollout: str | None) -> None:
        """Of the live run."""
        timeline, asked_at = self.timeline, self._world.now
        lenient = self._world.tends("trains_unproven", 0.4)

        async def read(_: Worker, session: Session) -> dict[str, Yield]:
            await (shards := Shards(session)).require_timeline(timeline)
            harvest = SampleReader(shards, train_unproven=lenient)
            outlines = harvest.outlines_of([rollout]) if rollout else harvest.outlines(None)
            return await samples.build(harvest, outlines, None)

        with suppress(
            Gone, ApiError
        ):  # A restore has ended the timeline. Any other error has failed the run.
            if timeline:
                found = await self.ask(f"samples of {rollout}", read, lambda: self._may_be_deleted(rollout))
                self._history.harvests.append(Harvested(timeline, asked_at, self._world.now, found, lenient))

    def _may_be_deleted(self, rollout: str | None) -> bool:
        return any(rollout in (None, each.rollout) for each in self._history.deletions)

    async def calls(self, rollout: str | None) -> list[Row]:
        timeline, asked_at = self.timeline, self._world.now
        rows = await self.ask(
            f"calls of {rollout}",
            lambda _, s: collect(records.calls(Shards(s), rollout, with_data=not rollout)),
        )
        if timeline and timeline == self.timeline:
            self._history.listings.append(Listing(timeline, rows, asked_at, self._world.now))
        return rows

    def word(self, kind: str, rollout: str, ack: str | None = None) -> Word:
        """About the life that the rollout is known to be in."""
        life = self.lives.get((self.timeline, rollout), 1)
        return Word(kind, rollout, ack, self.timeline, self._world.now, life=life)

    async def declare(self, kind: str, rollout: str, ack: str | None = None) -> None:
        await self.say(self.word(kind, rollout, ack))

    async def say(self, word: Word) -> None:
        tell = self._telling(word, pinned=self._world.chance(0.7))
        with suppress(Gone):
            try:
                if await self.ask(str(word), tell, lambda: self._may_be_deleted(word.rollout)):
                    word.answered_at = self._world.now
                    self._world.counts[f"trainer.{word.kind}"] += 1
            except ApiError as error:  # Any that a trainer should not get has failed the run.
                word.refusal = error.code
                self._world.counts[f"trainer.refused.{error.code}"] += 1
        if word.refusal == "agent_unknown":
            if word.ack or word.latest or word.agent or word.one_agent or word.timeline == word.life == 1:
                self._world.fail("error", f"{word} was refused, though it can be for only one agent.")
            await self.say(replace(word, kind="cancel", asked_at=self._world.now, refusal=None))

    def declare_late(self, kind: str, rollout: str, delay_s: float, *, pinned: bool) -> None:
        """Once, and nobody waits for the answer. One that names no timeline is held up inside its host."""
        world, tell = self._world, self._telling(self.word(kind, rollout), pinned=pinned)
        world.note("trainer", "sends %s %s, pinned %s", kind, rollout, pinned)
        if pinned:
            self.send_late(tell, delay_s)
        else:
            self._arrive(self._cluster.pick_worker(), tell, world.loop.create_future(), delay_s)

    def _telling(self, word: Word, *, pinned: bool) -> Work[object]:
        self._history.words.append(word)
        command = Declare(
            word.rollout,
            0,
            word.ack,
            abandon=word.kind == "abandon",
            request_id=str(len(self._history.words)),
            life=word.life,
            used=word.used,
            latest=bool(word.latest),
            one_agent=word.one_agent,
            agent=word.agent,
        )
        if word.ends:
            command.ending = "cancelled" if word.kind == "cancel" else "finished"

        async def obey(worker: Worker, session: Session, arrived: float) -> object:
            shards = Shards(session)
            if pinned:
                await shards.require_timeline(word.timeline)
            else:
                worker.require_present(arrived)
            return await records.declare(shards, command)

        def arrive(now: float) -> Handler[object]:
            # Nothing can date one that names no timeline and is still on its way, so a trainer lets none be.
            sent = word.timeline and (pinned or self.timeline == word.timeline)
            return partial(obey, arrived=now) if sent else lambda *_: asyncio.sleep(0)

        return OnArrival(arrive)


async def unconfirmed_calls(shards: Shards, checkpoint: Checkpoint) -> list[tuple[str, str]]:
    found = await collect(records.checkpoint_rollouts(shards, checkpoint, unconfirmed=True))
    return [(call, each.rollout) for each in found for call in each.unconfirmed]


async def checkpoint_samples(shards: Shards, checkpoint: Checkpoint) -> dict[str, Yield]:
    harvest = SampleReader(shards)
    return await samples.build(harvest, harvest.outlines(checkpoint), checkpoint.scope)


def _deleter(worker: Worker) -> CheckpointDeleter:
    return CheckpointDeleter(worker.process.view, dry_run=False)


async def collect(pages: AsyncIterator[list[T]]) -> list[T]:
    return [item async for page in pages for item in page]


def _give(answer: asyncio.Future[Any], result: object) -> None:
    if not answer.done():
        answer.set_result(result)
