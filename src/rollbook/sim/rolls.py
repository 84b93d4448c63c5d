"""The trainer's rolling checkpoints. Each rollout has a snapshot of its own, which may fail or be late."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from rollbook.core.cluster.answers import Late
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import HoldOutcome, OnDoubt, Released
from rollbook.protocol import timing
from rollbook.protocol.control.going_on import GoOn, without_waiting
from rollbook.protocol.control.rolling import Roller
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.agents import Fleet
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import Hold, Image
from rollbook.sim.oracle import live
from rollbook.sim.requests import Gone, Requests, collect
from rollbook.sim.world import World

T = TypeVar("T")

_TRIES = 3
_STILL_UNCUT = ("held", "sending", "working", "in_doubt")


class Over(Exception):
    """The attempt is no longer rolling."""

    def __init__(self, checkpoint: Checkpoint) -> None:
        self.checkpoint = checkpoint


class RollRequests:
    """One roll's requests, each noted for the oracle."""

    def __init__(
        self, world: World, cluster: Cluster, requests: Requests, name: str, on_doubt: OnDoubt = "refuse"
    ) -> None:
        self._world = world
        self._cluster = cluster
        self._requests = requests
        self._on_doubt = on_doubt
        self.name = name
        self.epoch = 0
        self.wait_s: float | None = None
        """If it is set, the holds are for safe points."""

    async def _ask(self, what: str, work: Callable[[Roller], Awaitable[T]]) -> T:
        world, asked_at = self._world, self._world.now

        async def send(after: int, worker: Worker, session: Session) -> T | None:
            try:
                return await work(Roller(worker.process, session, after=after))
            except Late:
                return None

        while True:  # As the client does, it asks again with the new serial.
            answer = await self._requests.ask(
                f"{what} in {self.name} {self.epoch}",
                partial(send, self._cluster.store.run.serial),
                lambda: self.name in world.history.deleted_names,
            )
            if answer is not None:
                break
        if isinstance(answer, Checkpoint):
            live.check_answer(world, answer, asked_at)
            if answer.state != "rolling" or self.epoch not in (0, answer.epoch):
                raise Over(answer)
        return answer

    async def open(self, limit_s: float, hold_limit_s: float | None = None) -> None:
        world, history = self._world, self._world.history
        if self._on_doubt == "cancel":
            history.cancelling_since = min(history.cancelling_since, world.now)
        if self._on_doubt == "keep":
            history.keeping_since = min(history.keeping_since, world.now)
        id = f"{world.random.getrandbits(64):x}" if world.tends("request_ids", 0.8) else None
        opened = await self._ask(
            "open", lambda roller: roller.open(self.name, limit_s, id, hold_limit_s=hold_limit_s)
        )
        self.epoch = opened.epoch
        self.seen = history.pauses[self.epoch]
        self.seen.prepared_at = min(self.seen.prepared_at, world.now)
        world.moment("prepared", "trainer")

    async def uncut(self) -> list[str]:
        async def read(roller: Roller) -> list[str]:
            return [e.rollout for e in await collect(roller.uncut(await roller.find(self.name, self.epoch)))]

        return await self._ask("list the uncut", read)

    async def hold(self, rollouts: list[str]) -> list[HoldOutcome]:
        world = self._world
        for rollout in rollouts:
            self.seen.first_holds.setdefault(rollout, world.now)
        world.history.doubted.update(rollouts if self._on_doubt == "cancel" else ())
        outcomes = await self._ask(
            f"hold {rollouts}",
            lambda roller: roller.hold(self.name, self.epoch, rollouts, self._on_doubt, self.wait_s),
        )
        world.counts.update(f"hold.{each.state}" for each in outcomes)
        for each in outcomes:
            if each.token is not None:
                self.seen.holds.setdefault(each.rollout, []).append(
                    Hold(
                        each.token, world.now, self.seen.timeline, each.life, in_call=self.wait_s is not None
                    )
                )
        return outcomes

    async def hold_again(self, rollout: str) -> None:
        """As a late copy of the request would, with an answer that nobody reads."""
        await self._ask(
            f"hold {rollout} again",
            lambda roller: roller.hold(self.name, self.epoch, [rollout], self._on_doubt, self.wait_s),
        )

    async def release(self, rollouts: dict[str, bool]) -> list[str]:
        """Takes whether each one's snapshot succeeded. Returns those that are cut."""
        world, holds = self._world, {rollout: self.seen.holds[rollout][-1] for rollout in rollouts}
        waiting = self._withheld()
        for hold in holds.values():
            hold.release_asked_at, hold.waiting = world.now, waiting
        released = [Released(rollout, holds[rollout].token, ok) for rollout, ok in rollouts.items()]
        outcomes = await self._ask(
            f"release {released}", lambda roller: roller.release(self.name, self.epoch, released)
        )
        world.counts.update(f"release.{each.state}" for each in outcomes)
        for each in outcomes:
            holds[each.rollout].released_at = world.now
            if each.state == "cut":
                self.seen.cuts[each.rollout] = holds[each.rollout]
        return [each.rollout for each in outcomes if each.state == "cut"]

    def _withheld(self) -> set[str]:
        """The calls whose workers have been told that a hold keeps their replies back."""
        workers = (life.program for life in self._cluster.lives.values())
        sessions = (each.session for each in workers if isinstance(each, Worker))
        return {id for session in sessions if session for id in session.gate.withheld}

    async def commit(self, without: list[str]) -> Checkpoint:
        """It is still `rolling` if some are uncut."""
        seen, metadata, earlier = (
            self.seen,
            b'"%b"' % (b"roll " * (self.epoch % 12)),
            self.seen.commit_asked_at,
        )
        seen.commit_asked_at, seen.without = min(earlier, self._world.now), list(without)

        def commit(roller: Roller, go_on: GoOn | None = None) -> Awaitable[Checkpoint]:
            return roller.commit(self.name, self.epoch, metadata, without, self._on_doubt, go_on=go_on)

        try:
            if self._world.tends("goes_on", 0.8):
                answer = await self._ask(
                    f"commit without {without}, not waiting",
                    lambda roller: without_waiting(roller._session, partial(commit, roller)),
                )
                if answer.reason == "uncut":
                    seen.commit_asked_at = earlier
                    return answer
                await asyncio.sleep(self._world.about(0.05))
            answer = await self._ask(f"commit without {without}", commit)
            seen.commit_asked_at = earlier
        except Over as over:
            answer = over.checkpoint
        if self._on_doubt == "cancel":
            seen.without += [rollout for rollout in answer.doubted if rollout in seen.cuts]
        return answer


class Roll:
    def __init__(self, world: World, requests: Requests, fleet: Fleet, roll: RollRequests) -> None:
        self._world = world
        self._requests = requests
        self._fleet = fleet
        self._roll = roll
        self._snapshots: dict[str, list[Image]] = {}
        self._without: list[str] = []

    async def run(self) -> Checkpoint | None:
        """None if the trainer walked away."""
        world, roll, shape = self._world, self._roll, self._world.shape
        try:
            limit_s = 600 if shape.weather == "calm" else min(2 + 4 * shape.pause_limit_s, 35)
            hold_limit_s = None
            if world.tends("hold_limits", 0.8):
                hold_limit_s = min(limit_s, shape.pause_limit_s * world.random.choice([0.3, 2, 4]))
            if world.tends("safe_points", 0.8):
                roll.wait_s = min(8, shape.think_s * world.random.choice([0, 0.5, 3]))
            await roll.open(limit_s, hold_limit_s)
            await asyncio.sleep(self._moment_s())  # It saves its own state.
            left = await roll.uncut()
            world.random.shuffle(left)
            hasty = left and world.tends("hasty_commits", 0.3)
            if hasty and (early := await roll.commit([])).state != "rolling":
                return self._concluded(early)
            await self._snapshot_all(
                left + [a.prompt.rollout for a in self._fleet.agents if a.prompt.rollout not in left][:1]
            )
            if world.tends("walk_away", 0.2):
                return None
            if world.tends("abort", 0.15):
                return await self._requests.abort(roll.name, roll.epoch)
            await self._redo_a_cut()
            if (checkpoint := await roll.commit(self._without)).reason == "uncut":
                world.fail("uncut", f"Every rollout was dealt with, and yet: {checkpoint.detail}")
            return self._concluded(checkpoint)
        except Over as over:
            return over.checkpoint

    def _concluded(self, checkpoint: Checkpoint) -> Checkpoint:
        if (checkpoint.state, checkpoint.epoch) == ("committed", self._roll.epoch):
            kept = (each for id, each in self._snapshots.items() if id not in self._roll.seen.without)
            self._world.history.snapshots[checkpoint.epoch] = [image for each in kept for image in each]
            self._world.counts.update({"roll.committed": 1, "roll.held_rows": checkpoint.counts.held})
        return checkpoint

    def _moment_s(self) -> float:
        world = self._world
        return min(world.about(world.shape.generate_s / 2), 3) if world.habits else 0

    async def _snapshot_all(self, left: list[str]) -> None:
        world = self._world

        async def work() -> None:
            with suppress(Over, Gone):  # The next request finds that out again.
                while left:
                    await self._snapshot(
                        [left.pop() for _ in range(min(len(left), world.random.randint(1, 3)))]
                    )

        for task in [world.spawn(work()) for _ in range(world.random.randint(1, 4))]:
            await task

    async def _snapshot(self, rollouts: list[str]) -> None:
        world, roll = self._world, self._roll
        for _ in range(_TRIES):
            outcomes = await roll.hold(rollouts)
            rollouts = [each.rollout for each in outcomes if each.state in _STILL_UNCUT]
            if held := [each.rollout for each in outcomes if each.state == "held"]:
                taken, failed = await self._take(held)
                if world.tends("walk_away", 0.03):
                    break
                failed += [id for id in held if world.tends("without", 0.25)]
                for rollout in await roll.release({id: id not in failed for id in held}):
                    self._snapshots[rollout] = [each for each in taken if each.task.rollout == rollout]
                    rollouts.remove(rollout)
            if not rollouts:
                return
            await asyncio.sleep(self._moment_s())
        self._without += rollouts

    def _is_in_its_held_life(self, rollout: str) -> bool:
        hold = self._roll.seen.holds[rollout][-1]
        known = self._requests.lives.get((hold.timeline, rollout), 1)
        return known == hold.life and rollout not in self._fleet.rewinding

    async def _take(self, rollouts: list[str]) -> tuple[list[Image], list[str]]:
        """Also returns the rollouts that could have no snapshot."""
        world = self._world
        await asyncio.sleep(self._moment_s())
        thaw = self._fleet.freeze(rollouts if world.tends("freezes", 0.6) else [])
        taken = self._fleet.snapshot(), list(self._fleet.rewinding)
        self._fleet.drop_connections(list(filter(self._is_in_its_held_life, rollouts)))
        late = world.tends("late_snapshots", 0.15)
        await asyncio.sleep(
            min(1.5 * timing.HOLD_LAPSE, 2 * world.shape.duration_s) if late else self._moment_s()
        )
        thaw()
        if late and world.chance(0.5):
            await self._roll.hold_again(rollouts[0])
        await asyncio.sleep(self._moment_s())
        return taken

    async def _redo_a_cut(self) -> None:
        """An upload has failed after the release. Holding it again does nothing, so it goes in `without`."""
        world, cut = self._world, list(self._snapshots)
        if cut and world.tends("without", 0.5):
            rollout = world.random.choice(cut)
            del self._snapshots[rollout]
            await self._snapshot([rollout])
            self._without += [] if rollout in self._snapshots else [rollout]
