"""Any machine but the trainer's. It keeps to the timetable, and then hands its record to the trainer."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from rollbook.client import AsyncRollbook, Checkpoint, CheckpointRefused, RollbookError
from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.doubts import Doubts
from rollbook.drill.errors import DrillError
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
from rollbook.drill.scale.clock import Asker
from rollbook.drill.scale.plan import LEAVING_PER_S, SNAPSHOT_AFTER_S, SNAPSHOT_HOLD_S, Plan
from rollbook.drill.scale.reader import reading
from rollbook.drill.scale.usage import note_usage
from rollbook.drill.snapshots import RecordedRoll
from rollbook.drill.traffic.fleet import Fleet, open_fleet
from rollbook.drill.trainer import ROLL_SPARE_S, checkpoint_name

PART = "ROLLBOOK_DRILL_PART"
"""Where the trainer of a run on one machine puts this module's arguments. They include the token."""
DOUBTS_S = 3.0
POLL_S = 0.25
Part = tuple[Plan, str, list[str], str, str]


async def take_part(
    plan: Plan, me: str, target: Cluster, directory: Path, ancestor: int | None = None
) -> None:
    """A machine that the plan does not name plays no agents. It may have ranks, and reports its usage."""
    settings, players, clock = plan.settings, plan.machines[1:], Asker(plan.run, me)
    first = settings.processes * players.index(me) if me in players else 0
    indexes = range(first, first + settings.processes * (me in players))

    async def put(what: str, body: AsyncIterator[bytes] | bytes, **about: str) -> None:
        url, key = f"http://{plan.machines[0]}:{plan.port}/{plan.run}/{what}", target.key(plan.run)
        try:
            async with aiohttp.ClientSession(raise_for_status=True) as session:
                await session.put(
                    url, params={"machine": me, **about}, data=body, headers={"Authorization": key}
                )
        except (aiohttp.ClientError, TimeoutError) as error:
            raise DrillError(f"The trainer did not take this machine's {what}: {error}") from error

    @contextlib.asynccontextmanager
    async def ranks(timeline: int) -> AsyncIterator[None]:
        async with reading(plan, me, target, timeline, directory):
            yield
        if me in plan.reading_on:
            await put("read", b"", timeline=str(timeline))

    async with (
        runner.stage(settings, directory, print, target) as (setup, book, _),
        asyncio.TaskGroup() as tasks,
    ):
        setup = replace(setup, run=plan.run, processes=settings.processes * len(players))
        with contextlib.closing(Writer(directory / "clients-usage.jsonl")) as writer:
            async with open_fleet(setup, indexes) as fleet:
                asking = tasks.create_task(clock.keep_asking(plan.machines[0], plan.port))
                noting = tasks.create_task(note_usage(me, writer, ancestor))
                doubts = Doubts(plan.run, book, fleet, writer, fleet.plays) if indexes else None
                rolls = _Rolls(plan, book, fleet, writer, put, plays=bool(indexes))
                await _Agents(plan, fleet, clock, doubts, rolls).play(setup.timeline, ranks)
            asking.cancel()
            noting.cancel()
    await put("record", _on_trainers_clock(directory, me, clock))


@dataclass
class _Rolls:
    """Each machine holds, snapshots and releases its own agents. The trainer opens and commits."""

    plan: Plan
    book: AsyncRollbook
    fleet: Fleet
    writer: Writer
    put: Callable[..., Awaitable[None]]
    plays: bool
    number: int = 0

    async def take_part(self, saved_as: str, *, slow: bool = True) -> list[str]:
        """In the next roll. Returns the rollouts that were cut here."""
        self.number += 1
        if not self.plays:
            return []
        opened = await self.until("rolling")
        roll = RecordedRoll(self.book, opened, self.plan.settings, self.fleet, self.writer)
        with contextlib.suppress(CheckpointRefused):  # The trainer will hear of it too.
            await roll.take_snapshots(saved_as, self._is_ours, slow=slow)
        await self.put("snapshots", msgspec.json.encode(roll.taken), checkpoint=opened.name)
        return [*roll.snapshots]

    def _is_ours(self, rollout: str) -> bool:
        return rollout.startswith(f"{self.plan.run}-") and self.fleet.plays(rollout)

    async def until(self, *states: str) -> Checkpoint:
        """Wait until the present roll is in one of those states, or is over."""
        name = checkpoint_name(self.plan.run, self.number)
        deadline = time.monotonic() + (self.plan.end - self.plan.start) + ROLL_SPARE_S * self.number
        while time.monotonic() < deadline:
            with contextlib.suppress(RollbookError):
                found = await self.book.get_checkpoint(name)
                if found.state in (*states, "committed", "refused", "aborted"):
                    return found
            await asyncio.sleep(POLL_S if self.plays else 1)
        raise DrillError(f"The trainer never got on with {name}.")


class _Agents:
    def __init__(self, plan: Plan, fleet: Fleet, clock: Asker, doubts: Doubts | None, rolls: _Rolls) -> None:
        self._plan, self._fleet, self._clock, self._doubts, self._rolls = plan, fleet, clock, doubts, rolls

    async def play(self, timeline: int, ranks: Callable[[int], AbstractAsyncContextManager[None]]) -> None:
        plan, fleet = self._plan, self._fleet
        await self._until(plan.start)
        if self._clock.offset_s is None:
            raise DrillError(
                f"By the start, no trainer with the same options had answered at {plan.machines[0]}, "
                f"on UDP port {plan.port}."
            )
        await fleet.start(within_s=plan.settings.profile.cycle_s if plan.ramp_s is None else plan.ramp_s)
        if plan.settings.restores:
            async with ranks(timeline):
                listed = await self._snapshot_to_restore()
                await self._until(plan.first_stop)
                await fleet.stop()
                await self._settle_doubts()
            await self._until(plan.resume)
            await fleet.restore(
                "restored", timeline := timeline + 1, listed, None if plan.settings.rolling else ()
            )
            if self._doubts:
                self._doubts.hear_of_restore()
            await fleet.start(within_s=0)
        async with ranks(timeline):
            await self._play_timed()

    async def _play_timed(self) -> None:
        plan, fleet = self._plan, self._fleet
        for due in plan.pauses:
            if plan.settings.rolling:
                await self._until(due)
                await self._rolls.take_part("timed")
            else:
                await self._leave(due, plan.settings.hold_s)
        if plan.settings.rolling:
            await self._rolls.until()
            await asyncio.sleep(plan.settings.play_s)
        await self._until(plan.end)
        await fleet.stop()
        await self._settle_doubts()

    async def _snapshot_to_restore(self) -> list[str] | None:
        """Returns the rollouts to resume, unless that is all of them."""
        plan = self._plan
        if plan.settings.rolling:
            await self._until(plan.snapshot_pause)
            return await self._rolls.take_part("restored", slow=False)
        await self._leave(plan.snapshot_pause, SNAPSHOT_HOLD_S)
        await self._until(plan.snapshot_pause + SNAPSHOT_AFTER_S)
        await self._fleet.snapshot("restored")
        return None

    async def _settle_doubts(self) -> None:
        """A crowd can lose a client's acknowledgement, and only the agent's machine knows what it took."""
        if self._doubts:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DOUBTS_S):
                    await self._doubts.clear()

    async def _leave(self, due: float, hold_s: float) -> None:
        """Some give up all through the pause, and a little beyond, to race the reopening."""
        ways, span_s = [way for way in self._plan.settings.profile.ways if way != "deaf"], hold_s + 0.5
        await self._until(due - DOUBTS_S)
        await self._settle_doubts()
        await self._until(due)
        await self._fleet.leave(LEAVING_PER_S * span_s, span_s, ways)

    async def _until(self, at: float) -> None:
        while (left_s := at - time.time() - (self._clock.offset_s or 0)) > 0:
            await asyncio.sleep(min(left_s, 1))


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
    _plan, _me, _urls, _token, _directory = msgspec.json.decode(os.environ[PART], type=Part)
    asyncio.run(take_part(_plan, _me, Cluster(_urls, _token), Path(_directory), os.getppid()))
