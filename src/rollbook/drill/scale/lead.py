"""The trainer's machine. It takes the checkpoints on time, collects the records and reads the ledger back."""

import asyncio
import contextlib
import os
import sys
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rollbook.client import Checkpoint, RollbookError, TimelineEnded
from rollbook.client.cancellation import is_cancelling
from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.cluster import free_ports
from rollbook.drill.errors import DrillError
from rollbook.drill.readings import PATIENCE_S, few_at_a_time, insist
from rollbook.drill.record import End, Pause, Restore, Rewind, Row, Save, Start, Writer
from rollbook.drill.samples import MOST_KB
from rollbook.drill.scale import cues, member
from rollbook.drill.scale.chronicle import stamp
from rollbook.drill.scale.crew import Crew
from rollbook.drill.scale.plan import RESTORE_S, SNAPSHOT_HOLD_S, Plan
from rollbook.drill.scale.reader import reading
from rollbook.drill.scale.readings import BulkReadings
from rollbook.drill.settings import Settings
from rollbook.drill.snapshots import Taken
from rollbook.drill.traffic.episode import is_outlined
from rollbook.drill.traffic.fleet import Fleet
from rollbook.drill.traffic.generator import cancel_all
from rollbook.drill.trainer import ROLL_SPARE_S, Expected, Trainer
from rollbook.drill.witness import Witness
from rollbook.host.process import child

LOCAL_START_S = 10.0
REPLIES_READ = 10_000
"""About this many of a timeline's replies are compared with what the agents got."""
SAMPLED_CALLS = 500
"""And the samples of about this many with the stub's tokens: as many of those that it read as of the rest."""
STATUS_EVERY_S = 1.0
CLOCKS_S = 0.2
"""Far more than the machines' clocks differ by, so that a call's time tells which life it is of."""


class _Trainer(Trainer):
    crew: Crew
    to_restore = False

    async def _take_snapshots(self, opened: Checkpoint) -> Taken:
        """The agents' machines take them."""
        assert self.settings.rolling
        limit_s, whole = self.settings.rolling.over_s + ROLL_SPARE_S, Taken()
        for answer in await self.crew.cue(cues.TakeRoll(opened.name, self.to_restore), limit_s):
            if answer.taken:
                whole.snapshots |= answer.taken.snapshots
                whole.without += answer.taken.without
        return whole

    async def _snapshotted(self, name: str) -> list[str]:
        return [each for answer in await self.crew.cue(cues.NameRollouts()) for each in answer.playing]

    async def _read_soon(self, pause: Pause) -> None:
        """Checkpoints are read once the agents have stopped, so that reading delays no call."""


async def lead(plan: Plan, target: Cluster | None, directory: Path, say: Callable[[str], None]) -> None:
    """Leave the whole record in `directory`. If the plan names no machines, play the agents here too."""
    async with AsyncExitStack() as stack:
        stage = runner.stage(plan.settings, directory, say, target)
        setup, book, cluster = await stack.enter_async_context(stage)
        target = Cluster(setup.workers, setup.token, setup.ca)
        if alone := not plan.machines:
            start = time.time() + LOCAL_START_S
            plan = replace(plan, start=start, machines=("127.0.0.1", "agents"), port=free_ports(1))
            if cluster and plan.readers and not plan.save_to:
                plan = replace(plan, save_to=str(directory.absolute() / "archive"))
        crew = Crew(plan, target, directory)
        await stack.enter_async_context(crew.open("127.0.0.1" if alone else "0.0.0.0"))
        if alone:
            (directory / "agents").mkdir()
            part: member.Part = (
                plan,
                "agents",
                setup.workers,
                setup.token,
                setup.ca,
                str(directory / "agents"),
            )
            environment = os.environ | {member.PART: msgspec.json.encode(part).decode()}
            command = sys.executable, "-m", member.__name__
            await stack.enter_async_context(child(command, grace_s=5, own_group=True, env=environment))

        writer = stack.enter_context(contextlib.closing(Writer(directory / record.TRAINER_FILE)))
        hosts = len({host for shard in (await book.status()).shards for host in shard.copies})
        size = {"hosts": hosts, "workers": len(setup.workers) // max(1, hosts), "readers": plan.readers}
        described = msgspec.to_builtins(plan.settings) | size
        writer.write(Start(record.FORMAT, plan.name, plan.start, setup.timeline, described))
        async with asyncio.TaskGroup() as tasks:
            trainer = _Trainer(
                run=plan.run,
                settings=plan.settings,
                book=book,
                target=target,
                fleet=Fleet([], setup.timeline),
                writer=writer,
                timeline=setup.timeline,
                cluster=None,
                tasks=tasks,
                say=lambda message: say(f"{stamp(time.time(), plan.start)}  {message}"),
            )
            trainer.crew = crew
            failure = await _Run(plan, trainer, target, directory).perform()
        writer.write(End(time.time(), failure))
        if failure and not crew.received >= set(plan.machines[1:]):
            raise DrillError(f"{failure} Without every agent's record, nothing can be checked.")


class _Run:
    def __init__(self, plan: Plan, trainer: _Trainer, target: Cluster, directory: Path) -> None:
        self._plan, self._trainer, self._crew = plan, trainer, trainer.crew
        self._target, self._directory = target, directory
        self._readings = BulkReadings(plan.run, target, trainer.writer)
        self._failures: list[str] = []

    async def perform(self) -> str | None:
        """Returns the first failure."""
        plan, trainer, crew = self._plan, self._trainer, self._crew
        trainer.say(f"Agents start in {plan.start - time.time():.0f} s, for {plan.end - plan.start:.0f} s")
        due = (f"{'roll' if how.rolling else 'pause'} {at - plan.start:+.0f} s" for at, how in plan.timed)
        trainer.say(f"The timed checkpoints are due: {', '.join(due)}")
        await asyncio.sleep(plan.start - time.time())
        if silent := crew.needed - crew.clock.machines:
            return f"Not ready at the start, or given other options: {', '.join(sorted(silent))}."
        async with asyncio.TaskGroup() as tasks:
            playing = tasks.create_task(self._play())
            if plan.save_to:
                tasks.create_task(self._save_each(plan.save_to, playing))
            await playing
            with self._going_on():
                await crew.collect()
                trainer.say(f"Got the records of {len(crew.received)} machines")
                await self._read_back()
                await trainer.readings.catalogue()
        return next(iter(self._failures), None)

    @contextlib.contextmanager
    def _going_on(self) -> Iterator[None]:
        """A step that fails makes the run fail, but the rest is still worth doing and checking."""
        try:
            yield
        except* (DrillError, RollbookError) as errors:
            self._failures.append(runner.first_error(errors))
            self._trainer.say(f"Failed: {self._failures[-1]}")

    async def _play(self) -> None:
        plan, play_s = self._plan, self._plan.settings.play_s
        ramp_s, flow_s = plan.settings.profile.cycle_s if plan.ramp_s is None else plan.ramp_s, 0.0
        with self._going_on():
            if plan.settings.restores:
                await self._restore(await self._play_first_timeline(ramp_s))
                ramp_s, flow_s = 0, plan.rewarm_s
            async with self._playing(ramp_s):
                for due, settings in plan.timed:
                    await _until(due, flow_s)
                    await self._checkpoint(settings)
                    flow_s = play_s
                await _until(plan.end, play_s)

    async def _play_first_timeline(self, ramp_s: float) -> Pause:
        plan, settings = self._plan, self._plan.settings
        async with self._playing(ramp_s):
            await _until(plan.snapshot_pause)
            how = settings if settings.rolling else replace(settings, hold_s=SNAPSHOT_HOLD_S, early="no")
            pause = await self._checkpoint(how, to_restore=True)
            if plan.rewinds:
                await _until(plan.rewind, settings.play_s)
                with self._going_on():
                    await self._rewind(pause)
            await _until(plan.first_stop, settings.play_s)
        return pause

    @contextlib.asynccontextmanager
    async def _playing(self, ramp_s: float) -> AsyncIterator[None]:
        """Leaving waits for every machine's ranks to stop, so that nothing is deleted during an audit."""
        plan, trainer = self._plan, self._trainer
        watching = [asyncio.create_task(self._watch_doubts())]
        async with AsyncExitStack() as stack:
            stack.push_async_callback(cancel_all, watching)
            if plan.settings.outside_faults:
                witness = Witness(self._target, trainer.writer, trainer.say)
                watching.append(asyncio.create_task(witness.watch()))
            ranks = reading(plan, plan.machines[0], self._target, trainer.timeline, self._directory)
            await stack.enter_async_context(ranks)
            await self._crew.cue(cues.Play(trainer.timeline, ramp_s))
            stack.push_async_callback(self._stop_unless_interrupted)
            yield
        trainer.say("The agents and the ranks have stopped")

    async def _stop_unless_interrupted(self) -> None:
        if not is_cancelling():
            await self._crew.cue(cues.Stop())

    async def _watch_doubts(self) -> None:
        while True:
            await asyncio.sleep(STATUS_EVERY_S)
            with contextlib.suppress(RollbookError):
                self._crew.doubted = [each.rollout for each in (await self._trainer.book.status()).in_doubt]

    async def _checkpoint(self, settings: Settings, *, to_restore: bool = False) -> Pause:
        """Try until it commits. With outside faults, each refusal must later be found to lie near one."""
        trainer, deadline = self._trainer, time.monotonic() + PATIENCE_S
        trainer.settings, trainer.to_restore = settings, to_restore
        expect: Expected = "any" if settings.outside_faults else "committed"

        async def snapshot(_: Trainer) -> None:
            if to_restore and not settings.rolling:
                await asyncio.sleep(settings.hold_s / 2)  # A busy generator has yet to read its last replies.
                await self._crew.cue(cues.Snapshot())

        if not settings.rolling:
            await self._crew.cue(cues.Leave(settings.hold_s))
        while (pause := await trainer.try_checkpoint(expect=expect, prepared=snapshot)).state != "committed":
            if time.monotonic() > deadline:
                raise DrillError(f"Checkpoint {pause.name} was {pause.state}: {pause.reason}: {pause.detail}")
            await asyncio.sleep(1)
        opening_s, commit_s = (pause.prepared or 0) - pause.began, pause.ended - (pause.released or 0)
        trainer.say(f"It began in {opening_s:.3f} s, and committed in {commit_s:.3f} s")
        return pause

    async def _save_each(self, location: str, playing: asyncio.Task[None]) -> None:
        """One at a time, in order, until one fails."""
        trainer, done = self._trainer, 0
        with self._going_on():
            while done < len(trainer.committed) or not playing.done():
                for pause in trainer.committed[done:]:
                    await self._save(pause.name, location)
                    done += 1
                await asyncio.wait([playing], timeout=0.2)

    async def _save(self, name: str, location: str) -> None:
        trainer, began = self._trainer, time.time()
        save = partial(trainer.book.save, name, location)
        try:
            saved = await insist(save)
        except TimelineEnded:  # It met the restore.
            await asyncio.sleep(RESTORE_S)
            saved = await insist(save)
        trainer.writer.write(Save(name, began, time.time(), saved.new_bytes))
        trainer.say(f"Saved {name} in {time.time() - began:.1f} s: {saved.new_bytes / 1e6:,.0f} MB new")

    async def _rewind(self, pause: Pause) -> None:
        trainer, halted = self._trainer, await self._crew.cue(cues.Halt(self._plan.rewinds))
        lives = {rollout: 1 for answer in halted for rollout in answer.halted}
        await asyncio.sleep(CLOCKS_S)
        began = time.time()
        answers = await trainer.outlast_faults(partial(trainer.book.rewind, lives, to=pause.name))
        ended, states = time.time(), {each.rollout: str(each.state) for each in answers}
        trainer.writer.write(Rewind(pause.name, trainer.timeline, began, ended, states))
        trainer.say(f"Rewound in {ended - began:.3f} s: {dict(Counter(states.values()))}")
        await asyncio.sleep(began + CLOCKS_S - time.time())
        await self._crew.cue(cues.Revive({e.rollout: (e.state, e.life, e.key) for e in answers}))

    async def _restore(self, pause: Pause) -> None:
        plan, trainer = self._plan, self._trainer
        await asyncio.sleep(1)
        await self._read_back()
        await _until(plan.restore)
        began, restore = time.time(), partial(trainer.book.restore, from_timeline=trainer.timeline)
        trainer.timeline = await trainer.outlast_faults(partial(restore, pause.name))
        trainer.writer.write(Restore(pause.name, trainer.timeline, began, time.time()))
        trainer.say(f"Restored {pause.name} in {time.time() - began:.3f} s")
        await _until(plan.resume, RESTORE_S)
        await self._crew.cue(cues.PutBack(trainer.timeline))

    async def _read_back(self) -> None:
        trainer, timeline, began = self._trainer, self._trainer.timeline, time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._readings.checkpoints(trainer.committed))
            for pause in trainer.committed:
                tasks.create_task(trainer.readings.register(pause.name))
            rows = (await self._readings.audit(timeline)).rows
            trainer.say(f"Read the ledger's {len(rows):,} rows in {time.monotonic() - began:.1f} s")
        trainer.say(f"Read {len(trainer.committed)} checkpoints")
        chosen = _rollouts_with(REPLIES_READ, rows)
        await few_at_a_time([partial(trainer.readings.replies, timeline, each) for each in chosen], 16)
        profile = trainer.settings.profile
        kinds: dict[bool, list[Row]] = defaultdict(list)
        for row in rows:
            kinds[is_outlined(row.rollout, profile)].append(row)
        sampled = {rollout for kind in kinds.values() for rollout in _rollouts_with(SAMPLED_CALLS, kind)}
        theirs = [row for row in rows if row.rollout in sampled]
        samples = await trainer.samples.of_run(timeline, theirs, MOST_KB)
        samples.unread = len({row.rollout for row in rows}) - len(samples.rollouts)
        trainer.writer.write(samples)
        trainer.say("Read some rollouts' replies and samples")


async def _until(due: float, planned_s: float = 0) -> None:
    """A run that is late still waits for most of the time that was planned before this step."""
    await asyncio.sleep(max(due - time.time(), 0.75 * planned_s))


def _rollouts_with(calls: int, rows: list[Row]) -> list[str]:
    """An even share of the rollouts, which has about that many of the rows."""
    return sorted({row.rollout for row in rows})[:: 1 + len(rows) // calls]
