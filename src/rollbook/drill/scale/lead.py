"""The trainer's machine. It takes the checkpoints on time, collects the records and reads the ledger back."""

import asyncio
import contextlib
import hmac
import os
import socket
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec.structs import replace

from rollbook.client import Checkpoint, RollbookError
from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.cluster import free_ports
from rollbook.drill.errors import DrillError
from rollbook.drill.readings import few_at_a_time, insist
from rollbook.drill.record import End, Pause, Restore, Row, Save, Start, Writer
from rollbook.drill.samples import MOST_KB
from rollbook.drill.scale import member
from rollbook.drill.scale.clock import Teller
from rollbook.drill.scale.plan import SNAPSHOT_AFTER_S, SNAPSHOT_HOLD_S, Plan
from rollbook.drill.scale.reader import CATCH_UP_S, reading
from rollbook.drill.scale.readings import BulkReadings
from rollbook.drill.snapshots import Taken
from rollbook.drill.traffic.episode import is_outlined
from rollbook.drill.traffic.fleet import Fleet
from rollbook.drill.trainer import ROLL_SPARE_S, Trainer
from rollbook.host.process import child

LOCAL_START_S = 10.0
RECORDS_LIMIT_S = 180.0
REPLIES_READ = 10_000
"""About this many of a timeline's replies are compared with what the agents got."""
SAMPLED_CALLS = 500
"""And the samples of about this many with the stub's tokens: as many of those that it read as of the rest."""
MARGIN_S = 0.5


class _Trainer(Trainer):
    inbox: "_Inbox"

    async def _take_snapshots(self, opened: Checkpoint) -> Taken:
        """The agents' machines take them."""
        assert self.settings.rolling
        return await self.inbox.taken(opened.name, self.settings.rolling.over_s + ROLL_SPARE_S)

    async def _read_soon(self, pause: Pause) -> None:
        """Checkpoints are read once the agents have stopped, so that reading delays no call."""


async def lead(plan: Plan, target: Cluster | None, directory: Path, say: Callable[[str], None]) -> None:
    """Leave the whole record in `directory`. If the plan names no machines, play the agents here too."""
    async with AsyncExitStack() as stack:
        stage = runner.stage(plan.settings, directory, say, target)
        setup, book, cluster = await stack.enter_async_context(stage)
        target = Cluster(setup.workers, setup.token)
        if alone := not plan.machines:
            start = time.time() + LOCAL_START_S
            plan = replace(plan, start=start, machines=("127.0.0.1", "agents"), port=free_ports(1))
            if cluster and plan.readers and not plan.save_to:
                plan = replace(plan, save_to=str(directory.absolute() / "archive"))
        inbox = _Inbox(plan, target, directory)
        await stack.enter_async_context(inbox.open("127.0.0.1" if alone else "0.0.0.0"))
        if alone:
            (directory / "agents").mkdir()
            part: member.Part = plan, "agents", setup.workers, setup.token, str(directory / "agents")
            environment = os.environ | {member.PART: msgspec.json.encode(part).decode()}
            command = sys.executable, "-m", member.__name__
            await stack.enter_async_context(child(command, grace_s=5, own_group=True, env=environment))

        writer = stack.enter_context(contextlib.closing(Writer(directory / record.TRAINER_FILE)))
        hosts = len({host for shard in (await book.status()).shards for host in shard.copies})
        size = {"hosts": hosts, "workers": len(setup.workers) // max(1, hosts), "readers": plan.readers}
        described = msgspec.to_builtins(plan.settings) | size
        writer.write(Start(record.FORMAT, plan.name, plan.start, setup.timeline, described, False))
        failure = None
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
                say=say,
            )
            trainer.inbox = inbox
            try:
                await _Run(plan, trainer, BulkReadings(plan.run, target, writer), inbox, directory).perform()
            except* (DrillError, RollbookError) as errors:
                failure = runner.first_error(errors)
        writer.write(End(time.time(), failure))
        if failure and not inbox.received >= set(plan.machines[1:]):
            raise DrillError(f"{failure} Without every agent's record, nothing can be checked.")


class _Inbox:
    """The trainer's port. It tells the time over UDP, and takes what each machine reports over HTTP."""

    def __init__(self, plan: Plan, target: Cluster, directory: Path) -> None:
        self._plan, self._key, self._directory = plan, target.key(plan.run), directory
        self.target = target
        self.clock = Teller(plan.run)
        self.received: set[str] = set()
        self._read: dict[int, set[str]] = defaultdict(set)
        self._taken: dict[str, dict[str, Taken]] = defaultdict(dict)

    @contextlib.asynccontextmanager
    async def open(self, address: str) -> AsyncIterator[None]:
        app, port = web.Application(), self._plan.port
        app.router.add_put(f"/{self._plan.run}/record", self._receive)
        app.router.add_put(f"/{self._plan.run}/snapshots", self._receive_snapshots)
        app.router.add_put(f"/{self._plan.run}/read", self._receive_read)
        server, loop = web.AppRunner(app, access_log=None, shutdown_timeout=1), asyncio.get_running_loop()
        async with AsyncExitStack() as stack:
            await server.setup()
            stack.push_async_callback(server.cleanup)
            try:
                await web.TCPSite(server, address, port).start()
                await loop.create_datagram_endpoint(
                    lambda: self.clock, (address, port), family=socket.AF_INET
                )
            except OSError as error:
                raise DrillError(f"Cannot listen on port {port}: {error.strerror}.") from error
            stack.callback(self.clock.transport.close)
            yield

    async def taken(self, checkpoint: str, within_s: float) -> Taken:
        """Once every machine of agents has done its part in that roll."""
        reports, deadline = self._taken[checkpoint], time.monotonic() + within_s
        while silent := set(self._plan.machines[1:]) - reports.keys():
            if time.monotonic() > deadline:
                raise DrillError(f"{', '.join(sorted(silent))} never finished the snapshots of {checkpoint}.")
            await asyncio.sleep(0.05)
        return Taken(
            {rollout: each for report in reports.values() for rollout, each in report.snapshots.items()},
            [rollout for report in reports.values() for rollout in report.without],
        )

    async def until_read(self, timeline: int) -> None:
        """Until the other machines' ranks have stopped, so that nothing is deleted during an audit."""
        deadline = time.monotonic() + 2 * CATCH_UP_S
        while silent := set(self._plan.reading_on) - {self._plan.machines[0]} - self._read[timeline]:
            if time.monotonic() > deadline:
                raise DrillError(f"The ranks on {', '.join(sorted(silent))} never stopped.")
            await asyncio.sleep(0.05)

    async def _receive_read(self, request: web.Request) -> web.Response:
        machine = self._sender(request)
        self._read[int(request.query["timeline"])].add(machine)
        return web.Response()

    def _sender(self, request: web.Request) -> str:
        machine, key = request.query.get("machine", ""), request.headers.get("Authorization", "")
        if not key.isascii() or not hmac.compare_digest(key, self._key) or machine not in self.clock.machines:
            raise web.HTTPForbidden
        return machine

    async def _receive_snapshots(self, request: web.Request) -> web.Response:
        machine = self._sender(request)
        report = msgspec.json.decode(await request.content.read(), type=Taken)
        self._taken[request.query["checkpoint"]][machine] = report
        return web.Response()

    async def _receive(self, request: web.Request) -> web.Response:
        machine = self._sender(request)
        unfinished = self._directory / f"clients-{record.digest(machine)}.part"
        with unfinished.open("wb") as file:
            async for chunk in request.content.iter_any():
                file.write(chunk)
        unfinished.rename(unfinished.with_suffix(".jsonl"))
        self.received.add(machine)
        return web.Response()


class _Run:
    def __init__(
        self, plan: Plan, trainer: Trainer, readings: BulkReadings, inbox: _Inbox, directory: Path
    ) -> None:
        self._plan, self._trainer, self._readings, self._inbox = plan, trainer, readings, inbox
        self._directory = directory

    async def perform(self) -> None:
        plan, trainer = self._plan, self._trainer
        trainer.say(f"Agents start in {plan.start - time.time():.0f} s, for {plan.end - plan.start:.0f} s")
        await asyncio.sleep(plan.start - time.time())
        if silent := {*plan.machines, *plan.reading_on} - {plan.machines[0]} - self._inbox.clock.machines:
            raise DrillError(f"Not ready at the start, or given other options: {', '.join(sorted(silent))}.")
        async with asyncio.TaskGroup() as tasks:
            playing = tasks.create_task(self._play())
            if plan.save_to:
                await self._save_each(plan.save_to, playing)
        await self._collect()
        await self._read_back()
        await trainer.readings.catalogue()
        if len(trainer.committed) < len(plan.pauses) + bool(plan.settings.restores):
            raise DrillError("Some checkpoints were refused, or had no time left.")

    async def _play(self) -> None:
        plan, trainer = self._plan, self._trainer
        if plan.settings.restores:
            await self._restore()
        async with self._ranks():
            for due in plan.pauses:
                await asyncio.sleep(due - time.time())
                if plan.settings.rolling:
                    await trainer.try_roll()
                    await asyncio.sleep(plan.settings.play_s)
                elif time.time() + plan.settings.hold_s < plan.end:
                    await trainer.try_checkpoint()
            await asyncio.sleep(plan.end - time.time())

    @contextlib.asynccontextmanager
    async def _ranks(self) -> AsyncIterator[None]:
        plan, timeline = self._plan, self._trainer.timeline
        async with reading(plan, plan.machines[0], self._inbox.target, timeline, self._directory):
            yield
        await self._inbox.until_read(timeline)

    async def _save_each(self, location: str, playing: asyncio.Task[None]) -> None:
        """One at a time, in order."""
        trainer, saved = self._trainer, 0
        while saved < len(trainer.committed) or not playing.done():
            for pause in trainer.committed[saved:]:
                began, saved = time.time(), saved + 1
                await insist(partial(trainer.book.save, pause.name, location))
                trainer.writer.write(Save(pause.name, began, time.time()))
            await asyncio.wait([playing], timeout=0.2)

    async def _checkpoint_to_restore(self) -> Pause:
        plan, trainer = self._plan, self._trainer
        await asyncio.sleep(plan.snapshot_pause - time.time())
        pause = await trainer.try_checkpoint(hold_s=SNAPSHOT_HOLD_S)
        if pause.state != "committed":
            raise DrillError(f"The checkpoint to restore was {pause.state}: {pause.reason}: {pause.detail}")
        if pause.rolling and pause.ended > plan.first_stop:
            raise DrillError("The roll to restore ended after the agents had stopped.")
        if (
            not pause.rolling
            and (pause.prepared or pause.ended) > plan.snapshot_pause + SNAPSHOT_AFTER_S - MARGIN_S
        ):
            raise DrillError("The prepare answered too late for the agents' snapshots.")
        return pause

    async def _restore(self) -> None:
        plan, trainer = self._plan, self._trainer
        async with self._ranks():
            pause = await self._checkpoint_to_restore()
            await asyncio.sleep(plan.first_stop - time.time())
        await asyncio.sleep(plan.first_stop + 1 - time.time())
        await self._read_back()
        if (late_s := time.time() - plan.restore) > 0:
            raise DrillError(
                f"Reading the ledger ended {late_s:.0f} s after the restore was due. Raise --audit."
            )
        await asyncio.sleep(plan.restore - time.time())
        began = time.time()
        trainer.timeline = await trainer.book.restore(pause.name, from_timeline=trainer.timeline)
        trainer.writer.write(Restore(pause.name, trainer.timeline, began, time.time()))
        if time.time() > plan.resume - MARGIN_S:
            raise DrillError(f"The restore took {time.time() - began:.1f} s, and the agents did not wait.")
        trainer.say(f"Restored {pause.name}")

    async def _collect(self) -> None:
        inbox, deadline = self._inbox, time.monotonic() + RECORDS_LIMIT_S
        while missing := inbox.clock.machines - inbox.received:
            if time.monotonic() > deadline:
                raise DrillError(f"No record came from {', '.join(sorted(missing))}.")
            await asyncio.sleep(0.1)
        self._trainer.say(f"Got the records of {len(inbox.received)} machines")

    async def _read_back(self) -> None:
        trainer, timeline, began = self._trainer, self._trainer.timeline, time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._readings.checkpoints(trainer.committed))
            for roll in trainer.committed if trainer.settings.rolling else ():
                tasks.create_task(trainer.readings.register(roll.name))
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


def _rollouts_with(calls: int, rows: list[Row]) -> list[str]:
    """An even share of the rollouts, which has about that many of the rows."""
    return sorted({row.rollout for row in rows})[:: 1 + len(rows) // calls]
