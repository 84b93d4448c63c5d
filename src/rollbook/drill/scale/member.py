"""Any machine but the trainer's. It keeps to the timetable, and then hands its record to the trainer."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.doubts import Doubts
from rollbook.drill.errors import DrillError
from rollbook.drill.record import Attempt, Clock, Doubt, Lag, Usage, Word, Writer
from rollbook.drill.scale.clock import Asker
from rollbook.drill.scale.plan import LEAVING_PER_S, SNAPSHOT_AFTER_S, SNAPSHOT_HOLD_S, Plan
from rollbook.drill.scale.usage import note_usage
from rollbook.drill.traffic.fleet import Fleet, open_fleet

PART = "ROLLBOOK_DRILL_PART"
"""Where the trainer of a run on one machine puts this module's arguments. They include the token."""
DOUBTS_S = 3.0
Part = tuple[Plan, str, list[str], str, str]


async def take_part(
    plan: Plan, me: str, target: Cluster, directory: Path, ancestor: int | None = None
) -> None:
    """A machine that the plan does not name plays no agents, and only reports what its processes use."""
    settings, players, clock = plan.settings, plan.machines[1:], Asker(plan.run, me)
    first = settings.processes * players.index(me) if me in players else 0
    indexes = range(first, first + settings.processes * (me in players))

    def played_here(rollout: str) -> bool:
        return int(rollout.split("-")[-2]) % (settings.processes * len(players)) in indexes

    async with (
        runner.stage(settings, directory, print, target) as (setup, book, _),
        asyncio.TaskGroup() as tasks,
    ):
        setup = replace(setup, run=plan.run, processes=settings.processes * len(players))
        with contextlib.closing(Writer(directory / "clients-usage.jsonl")) as writer:
            async with open_fleet(setup, indexes) as fleet:
                asking = tasks.create_task(clock.keep_asking(plan.machines[0], plan.port))
                noting = tasks.create_task(note_usage(me, writer, ancestor))
                doubts = Doubts(plan.run, book, fleet, writer, played_here) if indexes else None
                await _Agents(plan, fleet, clock, doubts).play(setup.timeline)
            asking.cancel()
            noting.cancel()
    url = f"http://{plan.machines[0]}:{plan.port}/{plan.run}"
    try:
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            body, headers = _on_trainers_clock(directory, me, clock), {"Authorization": target.key(plan.run)}
            await session.put(url, params={"machine": me}, data=body, headers=headers)
    except (aiohttp.ClientError, TimeoutError) as error:
        raise DrillError(f"The trainer did not take this machine's record: {error}") from error


class _Agents:
    def __init__(self, plan: Plan, fleet: Fleet, clock: Asker, doubts: Doubts | None) -> None:
        self._plan, self._fleet, self._clock, self._doubts = plan, fleet, clock, doubts

    async def play(self, timeline: int) -> None:
        plan, fleet = self._plan, self._fleet
        await self._until(plan.start)
        if self._clock.offset_s is None:
            raise DrillError(
                f"By the start, no trainer with the same options had answered at {plan.machines[0]}, "
                f"on UDP port {plan.port}."
            )
        await fleet.start(within_s=plan.settings.profile.cycle_s if plan.ramp_s is None else plan.ramp_s)
        if plan.settings.restores:
            await self._leave(plan.snapshot_pause, SNAPSHOT_HOLD_S)
            await self._until(plan.snapshot_pause + SNAPSHOT_AFTER_S)
            await fleet.snapshot("restored")
            await self._until(plan.first_stop)
            await fleet.stop()
            await self._settle_doubts()
            await self._until(plan.resume)
            await fleet.restore("restored", timeline + 1)
            await fleet.start(within_s=0)
        for due in plan.pauses:
            await self._leave(due, plan.settings.hold_s)
        await self._until(plan.end)
        await fleet.stop()
        await self._settle_doubts()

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
    elif isinstance(event, Word):
        event.began, event.ended = convert(event.began), convert(event.ended)
    elif isinstance(event, Doubt):
        event.seen, event.gone = convert(event.seen), convert(event.gone)
    elif isinstance(event, Lag | Usage):
        event.at = convert(event.at)
    return event


if __name__ == "__main__":
    _plan, _me, _urls, _token, _directory = msgspec.json.decode(os.environ[PART], type=Part)
    asyncio.run(take_part(_plan, _me, Cluster(_urls, _token), Path(_directory), os.getppid()))
