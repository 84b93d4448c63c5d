"""Any machine but the trainer's. It follows the trainer's cues, and then hands over its record."""

import asyncio
import contextlib
import errno
import itertools
import os
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager
from functools import partial
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec
from msgspec.structs import replace

from rollbook.client import AsyncRollbook, CheckpointRefused, RollbookError
from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.doubts import Doubts
from rollbook.drill.errors import DrillError
from rollbook.drill.readings import insist
from rollbook.drill.record import (
    Attempt,
    Clock,
    Deletion,
    Doubt,
    Followed,
    Hold,
    Lag,
    Listing,
    Usage,
    Word,
    Writer,
)
from rollbook.drill.scale import cues
from rollbook.drill.scale.clock import Asker
from rollbook.drill.scale.plan import LEAVING_PER_S, Plan
from rollbook.drill.scale.reader import reading
from rollbook.drill.scale.usage import note_usage
from rollbook.drill.snapshots import RecordedRoll, Taken
from rollbook.drill.traffic.fleet import Fleet, open_fleet

PART = "ROLLBOOK_DRILL_PART"
"""Where the trainer of a run on one machine puts this module's arguments. They include the token."""
DOUBTS_S = 20.0
POLL_S = 0.5
TRAINER_LOST_S = 120.0
SAVED_AS = "restored"
Part = tuple[Plan, str, list[str], str, str | None, str]


async def take_part(
    plan: Plan, me: str, target: Cluster, directory: Path, ancestor: int | None = None
) -> None:
    """A machine that the plan does not name plays no agents. It may have ranks, and reports its usage."""
    settings, players, clock = plan.settings, plan.machines[1:], Asker(plan.run, me)
    first = settings.processes * players.index(me) if me in players else 0
    indexes = range(first, first + settings.processes * (me in players))

    async with (
        runner.stage(settings, directory, print, target) as (setup, _, _),
        asyncio.TaskGroup() as tasks,
    ):
        setup = replace(setup, run=plan.run, processes=settings.processes * len(players))
        trainer = _Line(plan, me, target.key(plan.run))
        # Each machine begins at another worker, or one would settle every doubt.
        own = len(target.urls) * first // setup.processes
        urls = [*target.urls[own:], *target.urls[:own]]
        book = AsyncRollbook(urls, target.token, timeout_s=runner.REQUEST_TIMEOUT_S, ca=target.ca)
        with contextlib.closing(Writer(directory / "clients-usage.jsonl")) as writer:
            async with open_fleet(setup, indexes) as fleet:
                beside = [
                    tasks.create_task(clock.keep_asking(plan.machines[0], plan.port)),
                    tasks.create_task(note_usage(me, writer, ancestor)),
                ]
                await _until_answered(plan, clock)
                ranks = partial(reading, plan, me, target, directory=directory)
                agents = _Agents(plan, book, fleet, writer, trainer, ranks)
                if indexes:
                    beside.append(tasks.create_task(agents.watch_doubts()))
                await agents.follow_cues()
                for task in beside:
                    task.cancel()
                await asyncio.wait(beside)
    await trainer.ask("PUT", "record", lambda: _on_trainers_clock(directory, me, clock))


async def _until_answered(plan: Plan, clock: Asker) -> None:
    while clock.offset_s is None:
        if time.time() > plan.start:
            raise DrillError(
                f"By the start, no trainer with the same options had answered at {plan.machines[0]}, "
                f"on UDP port {plan.port}."
            )
        await asyncio.sleep(0.05)


class _Line:
    """To the trainer's port. Every request is safe to repeat."""

    def __init__(self, plan: Plan, me: str, key: str) -> None:
        self._url, self._me = f"http://{plan.machines[0]}:{plan.port}/{plan.run}", me
        self._request = partial(
            aiohttp.request,
            headers={"Authorization": key},
            raise_for_status=True,
            timeout=aiohttp.ClientTimeout(sock_connect=5, sock_read=30),
        )

    async def ask(self, method: str, what: str, body: Callable[[], object] = bytes, number: int = 0) -> bytes:
        deadline, about = time.monotonic() + TRAINER_LOST_S, {"machine": self._me, "number": str(number)}
        while True:
            try:
                async with self._request(method, f"{self._url}/{what}", params=about, data=body()) as answer:
                    return await answer.read()
            except (aiohttp.ClientError, TimeoutError) as error:
                if time.monotonic() > deadline or getattr(error, "errno", None) == errno.ECONNREFUSED:
                    raise DrillError(f"The trainer has gone: {error}") from error
            await asyncio.sleep(POLL_S)


class _Agents:
    def __init__(
        self,
        plan: Plan,
        book: AsyncRollbook,
        fleet: Fleet,
        writer: Writer,
        trainer: _Line,
        ranks: Callable[[int], AbstractAsyncContextManager[None]],
    ) -> None:
        self._plan, self._book, self._fleet, self._writer = plan, book, fleet, writer
        self._trainer, self._ranks, self._reading = trainer, ranks, contextlib.AsyncExitStack()
        self._doubts = Doubts(plan.run, book, fleet, writer, fleet.plays)
        self._cut: list[str] | None = None
        """The rollouts to resume, unless that is all of them."""

    async def follow_cues(self) -> None:
        async with self._reading:
            for number in itertools.count():
                while not (given := await self._trainer.ask("GET", "cue", number=number)):
                    pass
                if isinstance(cue := msgspec.json.decode(given, type=cues.Cue), cues.Finish):
                    return
                answer = partial(msgspec.json.encode, await self._do(cue))
                await self._trainer.ask("PUT", "answer", answer, number)

    async def watch_doubts(self) -> NoReturn:
        """Only an agent's own machine knows what it took."""
        while True:
            await asyncio.sleep(POLL_S)
            if any(map(self._is_ours, msgspec.json.decode(await self._trainer.ask("GET", "doubted")))):
                await self._doubts.clear()

    async def _do(self, cue: cues.Cue) -> cues.Answer:
        fleet, settings = self._fleet, self._plan.settings
        match cue:
            case cues.Play():
                await fleet.start(cue.within_s)
                await self._reading.enter_async_context(self._ranks(cue.timeline))
            case cues.Leave():  # All through the pause, and a little beyond, to race the reopening.
                ways, span_s = [way for way in settings.profile.ways if way != "deaf"], cue.hold_s + 0.5
                await fleet.leave(LEAVING_PER_S * span_s, span_s, ways)
            case cues.Snapshot():
                await fleet.snapshot(SAVED_AS)
            case cues.NameRollouts():
                await fleet.snapshot("timed")
                return cues.Answer(playing=await fleet.snapshotted("timed"))
            case cues.TakeRoll() if fleet.has_agents:
                return cues.Answer(taken=await self._take_roll(cue))
            case cues.Halt():
                return cues.Answer(halted=await fleet.halt(cue.rollouts))
            case cues.Revive():
                lives = {rollout: each for rollout, each in cue.lives.items() if fleet.plays(rollout)}
                self._doubts.lives = {rollout: life for rollout, (_, life, _) in lives.items()}
                await fleet.revive(SAVED_AS, lives)
            case cues.Stop():
                await fleet.stop()
                await self._settle_doubts()
                await self._reading.aclose()
            case cues.PutBack():
                await fleet.restore(SAVED_AS, cue.timeline, self._cut, None if settings.rolling else ())
                self._doubts.hear_of_restore()
        return cues.Answer()

    async def _take_roll(self, cue: cues.TakeRoll) -> Taken | None:
        roll = None
        try:
            opened = await insist(partial(self._book.get_checkpoint, cue.checkpoint))
            roll = RecordedRoll(self._book, opened, self._plan.roll_settings, self._fleet, self._writer)
            saved_as = SAVED_AS if cue.to_restore else "timed"
            await roll.take_snapshots(saved_as, self._is_ours, slow=not cue.to_restore)
        except RollbookError as error:  # The trainer's commit is then refused.
            if not (self._plan.settings.outside_faults or isinstance(error, CheckpointRefused)):
                raise
            print(f"The snapshots of {cue.checkpoint} broke off: {error}", file=sys.stderr)
        if roll and cue.to_restore:
            self._cut = [*roll.snapshots]
        return roll.taken if roll else None

    def _is_ours(self, rollout: str) -> bool:
        return rollout.startswith(f"{self._plan.run}-") and self._fleet.plays(rollout)

    async def _settle_doubts(self) -> None:
        if self._fleet.has_agents:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DOUBTS_S):
                    await self._doubts.clear()


async def _on_trainers_clock(directory: Path, me: str, clock: Asker) -> AsyncIterator[bytes]:
    convert, error_s = clock.converter()
    encode = msgspec.json.Encoder().encode_lines
    yield encode([Clock(me, error_s)])
    for path in directory.glob("clients-*.jsonl"):
        yield encode([_converted(event, convert) for event in record.read(path)])


def _converted(event: record.Event, convert: Callable[[float], float]) -> record.Event:
    if isinstance(event, Attempt):
        times = event.sent, event.ended, event.gave_up, event.arrived
        event.sent, event.ended, event.gave_up, event.arrived = map(convert, times)
    elif isinstance(event, Word | Deletion):
        event.began, event.ended = convert(event.began), convert(event.ended)
    elif isinstance(event, Hold):
        times = event.began, event.answered, event.released, event.ended
        event.began, event.answered, event.released, event.ended = map(convert, times)
    elif isinstance(event, Doubt):
        event.seen, event.gone = convert(event.seen), convert(event.gone)
    elif isinstance(event, Followed):
        event.rollouts = {rollout: convert(at) for rollout, at in event.rollouts.items()}
        event.caught_up = convert(event.caught_up)
    elif isinstance(event, Lag | Listing | Usage):
        event.at = convert(event.at)
    return event


if __name__ == "__main__":
    _plan, _me, _urls, _token, _ca, _directory = msgspec.json.decode(os.environ[PART], type=Part)
    asyncio.run(take_part(_plan, _me, Cluster(_urls, _token, _ca), Path(_directory), os.getppid()))
