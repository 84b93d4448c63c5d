"""The trainer: it checkpoints, restores, rewinds and ends rollouts, and may walk away or have a rival."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import OnDoubt
from rollbook.sim.agents import Fleet
from rollbook.sim.archives import Archives
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import Pause, Start
from rollbook.sim.reopening import commit_and_go_on, snapshot_each
from rollbook.sim.requests import Gone, Requests
from rollbook.sim.retention import Housekeeper
from rollbook.sim.rewinds import Rewinder
from rollbook.sim.rolls import Roll, RollRequests
from rollbook.sim.sandbox import Sandbox
from rollbook.sim.world import World


class Trainer:
    def __init__(
        self, world: World, cluster: Cluster, requests: Requests, fleet: Fleet, archives: Archives
    ) -> None:
        self._world = world
        self._cluster = cluster
        self._requests = requests
        self._fleet = fleet
        self._archives = archives
        self._snapshots = world.history.snapshots
        self._round = 1000 if world.resumed_from else 0
        self._busy = True
        self._main: asyncio.Task[Any] | None = None
        self._rewinding: asyncio.Task[Any] | None = None
        self._others: list[asyncio.Task[Any]] = []

    def start(self) -> None:
        world = self._world
        if world.resumed_from:
            self._main = world.spawn(self._inherit(*self._snapshots))
        else:
            self._fleet.fill()
            self._main = world.spawn(self._train())
            self._start_chores()

    async def _inherit(self, epoch: int) -> None:
        await self._load_and_restore(epoch)
        self._world.counts["archive.inherited"] += 1
        if self._busy:
            self._start_chores()
            await self._train()

    def _start_chores(self) -> None:
        world = self._world
        if "words" in world.habits:
            self._others.append(world.spawn(self._manage_rollouts()))
        if "reports" in world.habits:
            self._others.append(world.spawn(self._report_endings()))
        if "rival" in world.habits:
            self._others.append(world.spawn(self._meddle()))
        if "rewinds" in world.habits:
            rewinder = Rewinder(world, self._requests, self._fleet)
            self._rewinding = world.spawn(rewinder.run(lambda: self._busy))
        self._others += map(world.spawn, Housekeeper(world, self._requests, self._fleet).chores())
        self._others += map(world.spawn, self._archives.chores())

    async def stop(self) -> None:
        """Returns once the checkpoint, restore or rewind under way has been seen through."""
        self._busy = False
        for task in self._others:
            task.cancel()
        for task in filter(None, (self._main, self._rewinding)):
            await task

    async def _train(self) -> None:
        world = self._world
        while self._busy:
            await asyncio.sleep(0 if world.chance(0.15) else world.about(world.shape.duration_s / 12))
            if self._busy:
                await self.checkpoint()
            kept = world.history.kept()
            restorable = [epoch for epoch in self._snapshots if world.history.pauses[epoch] in kept]
            if restorable and world.chance(0.3):
                await self._requests.read_checkpoint(world.history.pauses[world.random.choice(restorable)])
            if restorable and world.tends("restore", 0.7 if "relapses" in world.habits else 0.3):
                await self._restore(restorable[-1] if world.chance(0.7) else world.random.choice(restorable))
            if restorable and world.tends("archives", 0.5):
                await self._archives.save(world.history.pauses[restorable[-1]])
            saved = [epoch for epoch in self._snapshots if world.history.pauses[epoch].saved_to]
            if saved and world.tends("archives", 0.5):
                await self._load_and_restore(world.random.choice(saved[-3:]))

    async def _load_and_restore(self, epoch: int) -> None:
        world = self._world
        await self._archives.load(world.history.pauses[epoch])
        if (self._requests.timeline == 1 and world.resumed_from) or world.chance(0.75):
            await self._restore(epoch)
            world.counts["archive.restored"] += 1

    async def checkpoint(self, *, may_roll: bool = True) -> Checkpoint:
        world = self._world
        if may_roll and "rolls" in world.shape.habits and world.chance(0.7):
            return await self._checkpoint(rolling=True)
        if not world.tends("freezes", 0.6):
            return await self._checkpoint()
        thaw = self._fleet.freeze()
        await asyncio.sleep(min(world.about(2 * world.shape.generate_s), 10))
        checkpoint = await self._checkpoint()
        thaw()
        return checkpoint

    async def _checkpoint(self, *, rolling: bool = False) -> Checkpoint:
        while True:
            with suppress(Gone):  # A deletion took the attempt's record before its answer was repeated.
                if checkpoint := await self._attempt(rolling=rolling):
                    return checkpoint

    async def _attempt(self, *, rolling: bool) -> Checkpoint | None:
        world, requests, limit_s = self._world, self._requests, self._world.shape.pause_limit_s
        self._round += 1
        name = f"c{self._round}"
        on_doubt: OnDoubt = "cancel" if world.tends("cancel_doubts", 0.6) else "refuse"
        on_doubt = "keep" if world.tends("keep_doubts", 0.6) else on_doubt
        if rolling:
            roll = RollRequests(world, self._cluster, requests, name, on_doubt)
            if not (checkpoint := await Roll(world, requests, self._fleet, roll).run()):
                return None
        else:
            drain_s = world.random.uniform(0, 0.3) if world.tends("drain", 0.3) else 0
            one_by_one = self._busy and world.tends("reopens", 0.8)
            checkpoint = await requests.prepare(
                name, drain_s, limit_s, on_doubt, naming=one_by_one and world.chance(0.7)
            )
            if checkpoint.state == "prepared":
                checkpoint = await self._use_pause(checkpoint, one_by_one=one_by_one)
        world.counts[
            f"checkpoint.{checkpoint.state}" + (f".{checkpoint.reason}" if checkpoint.reason else "")
        ] += 1
        if checkpoint.state == "refused":
            self._round -= world.chance(0.3)  # A refused name may be prepared again.
            await self.settle_doubts(checkpoint.doubted)
            await asyncio.sleep(0.1)
        return checkpoint

    async def _use_pause(self, prepared: Checkpoint, *, one_by_one: bool = False) -> Checkpoint:
        world, shape = self._world, self._world.shape
        await asyncio.sleep(min(world.about(shape.generate_s / 2), 10) if self._busy else 0)
        if not one_by_one:
            taken = self._fleet.snapshot()
            self._fleet.drop_connections()
        elif (images := await snapshot_each(world, self._requests, self._fleet, prepared)) is None:
            return await self._requests.abort(prepared.name, prepared.epoch)
        else:
            taken = images
        failed = [each.task.rollout for each in taken if world.tends("without", 0.15)] + self._fleet.rewinding
        failed += [word.rollout for word in world.history.words[-1:] if world.tends("without", 0.2)]
        self._snapshots[prepared.epoch] = [each for each in taken if each.task.rollout not in failed]
        mean_s = 1.5 if world.chance(0.1) else shape.generate_s / 2
        await asyncio.sleep(min(world.about(mean_s), 10) if self._busy else 0)
        if world.tends("walk_away", 0.6 if shape.duration_s > shape.pause_limit_s > 20 else 0.25):
            if world.chance(0.4):
                return prepared
            began_at = world.history.pauses[prepared.epoch].began_at
            await asyncio.sleep(began_at + shape.pause_limit_s + world.random.uniform(-0.05, 0.1) - world.now)
        if world.tends("abort", 0.15):
            return await self._requests.abort(prepared.name, prepared.epoch)
        failed = list(dict.fromkeys(failed))
        if self._busy and world.tends("goes_on", 0.8):
            return await commit_and_go_on(world, self._requests, prepared, failed)
        return await self._requests.commit(prepared.name, prepared.epoch, failed)

    async def settle_doubts(self, rollouts: Iterable[str]) -> None:
        """Do as a refusal advises: ack what the agents have, and abandon the rest."""
        requests = self._requests
        for rollout in rollouts:
            doubts = [row.id for row in await requests.calls(rollout) if row.fate == "in_doubt"]
            for call in doubts:
                if self._has_used(rollout, call):
                    await requests.declare("ack", rollout, call)
            if not all(self._has_used(rollout, call) for call in doubts):
                await requests.declare("abandon", rollout)

    def _has_used(self, rollout: str, call: str) -> bool:
        sandbox = self._fleet.sandboxes.get(rollout)
        return bool(sandbox and call in sandbox.used)

    async def _restore(self, epoch: int) -> None:
        world, fleet, base = self._world, self._fleet, self._world.history.pauses[epoch]
        if base.rows is None and "prunes" in world.shape.habits:
            await self._requests.read_checkpoint(base)
        reload = partial(self._archives.load, base) if base.archived else None
        running = [agent.prompt.rollout for agent in fleet.agents]
        self._send_late_words([image.task.rollout for image in self._snapshots[epoch]])
        go_on = fleet.stop_for_restore()
        await asyncio.sleep(0.05)
        try:
            go_on(await self._requests.restore(base.name, reload))
        except Gone:
            del self._snapshots[epoch]  # A late try could land if it were loaded again.
            go_on(fleet.timeline)
            if self._busy:
                fleet.fill()
            return
        world.history.starts[fleet.timeline] = Start(base, world.now)
        world.counts["trainer.restore"] += 1
        if not self._busy:
            return
        for image in self._snapshots[epoch]:
            fleet.resume(image)
        for rollout in base.without:
            if world.chance(0.3):
                fleet.reuse(rollout)
        world.counts["roll.restored"] += base.rolling
        if "rolls" in world.habits:
            self._start_again(base, running)
        for word in world.history.deletions[-3:]:
            if world.chance(0.5):
                fleet.reuse(word.rollout)
        for word in world.history.words if base.archived else ():
            if world.chance(0.3):  # Its rollout may be among those that are still to be loaded.
                fleet.reuse(word.rollout)
        fleet.fill()

    def _start_again(self, base: Pause, rollouts: list[str]) -> None:
        """Those that the checkpoint lacks get their old ids, perhaps only once the next roll is open."""
        world, timeline = self._world, self._fleet.timeline

        def start(rollout: str) -> None:
            if self._busy and self._fleet.agents and self._requests.timeline == timeline:
                self._fleet.reuse(rollout)

        for rollout in rollouts:
            if rollout not in base.cuts and rollout not in (base.rollouts or ()) and world.chance(0.4):
                world.scheduler.after(world.about(world.shape.duration_s / 12), start, rollout)

    def _send_late_words(self, rollouts: list[str]) -> None:
        """What a trainer sent as it died comes after the restore."""
        world = self._world
        for rollout in rollouts:
            if world.tends("late_words", 0.2):
                kind = world.random.choice(("finish", "cancel", "abandon"))
                self._requests.declare_late(kind, rollout, world.about(0.5), pinned=world.chance(0.5))

    async def _report_endings(self) -> None:
        """End each rollout whose agent has gone, mostly naming the last reply that it used, and learn."""
        world, requests, gone = self._world, self._requests, self._fleet.gone
        while True:
            await asyncio.sleep(world.about(world.shape.duration_s / 30))
            while gone:
                if (sandbox := gone.pop(0)).timeline == requests.timeline:
                    await self._end(world.random.choice(("finish", "finish", "cancel")), sandbox)
                    await requests.read_samples(sandbox.rollout)

    async def _end(self, kind: str, sandbox: Sandbox) -> None:
        """It says some of what it knows, and nothing false. If that is refused, it names no call."""
        world, requests = self._world, self._requests
        word = replace(requests.word(kind, sandbox.rollout), life=sandbox.life)
        word.one_agent = sandbox.alone and world.tends("one_agent", 0.7)
        if sandbox.sender and len(world.history.words) % 2:
            word.agent = sandbox.sender.name
        bare = replace(word)
        if sandbox.has_exited and world.tends("latest", 0.6):
            word.latest = sandbox.last_call
        elif world.chance(0.75):
            word.ack = sandbox.last_call
        if world.tends("used", 0.3):
            share = world.random.choice((0.3, 1))
            word.used = tuple(call for call in sandbox.used if world.chance(share))
        await requests.say(word)
        if word.refusal in ("latest_unknown", "unknown_call", "already_ended"):
            await requests.say(replace(bare, asked_at=world.now))

    async def _manage_rollouts(self) -> None:
        world, requests = self._world, self._requests
        while True:
            await asyncio.sleep(world.about(world.shape.duration_s / 8))
            if not self._fleet.agents or not requests.timeline:
                continue
            agent = world.random.choice(self._fleet.agents)
            rollout = agent.prompt.rollout
            kind = world.random.choice(("abandon", "cancel", "finish", "ack", "list", "samples"))
            if kind == "list":
                await requests.calls(rollout if world.chance(0.7) else None)
            elif kind == "samples":
                await requests.read_samples(rollout if world.chance(0.7) else None)
            elif kind == "abandon":
                await requests.declare(kind, rollout)
            elif kind != "ack":
                await self._end(kind, agent.sandbox)
            elif agent.sandbox.last_call:
                await requests.declare(kind, rollout, agent.sandbox.last_call)

    async def _meddle(self) -> None:
        """A second trainer, which uses the first one's checkpoint name as often as its own."""
        world, requests, rounds = self._world, self._requests, self._round
        while True:
            await asyncio.sleep(world.about(world.shape.duration_s / 8))
            rounds += 1
            name = f"c{self._round}" if world.chance(0.6) else f"rival{rounds}"
            with suppress(Gone):
                checkpoint = await requests.prepare(name, 0, world.shape.pause_limit_s, "refuse")
                if checkpoint.state == "prepared":
                    await asyncio.sleep(world.about(0.1))
                    # It never commits the other's attempt, whose snapshots may not be done.
                    own = name.startswith("rival") and world.chance(0.7)
                    await (requests.commit if own else requests.abort)(name, checkpoint.epoch)
