"""The trainer's handle on the generator's processes."""

import asyncio
import contextlib
import sys
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator, Sequence
from typing import Any

import msgspec

from rollbook.drill.errors import DrillError
from rollbook.drill.record import Way
from rollbook.drill.traffic import generator
from rollbook.drill.traffic.episode import agent_of
from rollbook.drill.traffic.generator import NewLife, Setup


class Fleet:
    """Every method gives an order to the processes. `generator.Generator` says what each does."""

    def __init__(self, processes: list[Process], timeline: int, first: int = 0, in_all: int = 1) -> None:
        """These are the processes from number `first` on, among `in_all` on all machines."""
        self._processes, self.timeline, self.first, self._in_all = processes, timeline, first, in_all
        self._turns = {process: asyncio.Lock() for process in processes}
        self.playing, self.has_agents = False, bool(processes)

    async def start(self, within_s: float | None = None) -> None:
        self.playing = True
        await self._order("start", within_s=within_s)

    async def stop(self) -> None:
        self.playing = False
        await self._order("stop")

    async def halt(self, in_all: int) -> list[str]:
        return await self._gather("halt", in_all=in_all)

    async def revive(self, name: str, lives: dict[str, NewLife]) -> None:
        await self._order("revive", name=name, lives=lives)

    async def route(self, workers: Sequence[str]) -> None:
        await self._order("route", workers=workers)

    async def freeze(self, share: float) -> None:
        await self._order("freeze", share=share)

    async def freeze_after_a_reset(self, but_for: Sequence[str]) -> dict[str, str]:
        frozen = await self._order("freeze_after_a_reset", but_for=but_for)
        return {call: rollout for each in frozen for call, rollout in each.items()}

    async def move_to(self, cluster: str) -> None:
        await self._order("move_to", cluster=cluster)

    async def thaw(self) -> None:
        await self._order("thaw")

    async def snapshot(self, name: str, failing: float = 0) -> list[str]:
        return await self._gather("snapshot", name=name, failing=failing)

    async def snapshotted(self, name: str) -> list[str]:
        return await self._gather("snapshotted", name=name)

    def plays(self, rollout: str) -> bool:
        return 0 <= self._place_of(rollout) < len(self._processes)

    async def snapshot_one(
        self, name: str, rollout: str, seconds: float, *, freezes: bool, drops: bool, way: Way | None
    ) -> bool:
        how = {"name": name, "rollout": rollout, "seconds": seconds, "freezes": freezes, "drops": drops}
        return bool(await self._ask(self._processes[self._place_of(rollout)], "snapshot_one", way=way, **how))

    def _place_of(self, rollout: str) -> int:
        return agent_of(rollout) % self._in_all - self.first

    async def restore(
        self, name: str, timeline: int, listed: Sequence[str] | None = None, ended: Sequence[str] | None = ()
    ) -> None:
        self.timeline = timeline
        await self._order("restore", name=name, timeline=timeline, listed=listed, ended=ended)

    async def leave(self, share: float, within_s: float, ways: Sequence[Way]) -> None:
        await self._order("leave", share=share, within_s=within_s, ways=ways)

    async def has_taken(self, call: str) -> bool:
        return any(await self._order("has_taken", call=call))

    async def vanished(self) -> list[str]:
        return await self._gather("vanished")

    async def hang_up(self, rollout: str) -> None:
        await self._order("hang_up", rollout=rollout)

    async def replies(self) -> int:
        return sum(await self._order("replies"))

    async def token_samples(self) -> list[str]:
        return await self._gather("token_samples")

    async def _gather(self, name: str, /, **arguments: Any) -> list[str]:
        return [rollout for rollouts in await self._order(name, **arguments) for rollout in rollouts]

    async def _order(self, name: str, /, **arguments: Any) -> list[Any]:
        return await asyncio.gather(*(self._ask(process, name, **arguments) for process in self._processes))

    async def _ask(self, process: Process, name: str, /, **arguments: Any) -> Any:
        # Shielded: an answer left unread by a cancelled caller would be taken for the next order's.
        if not (line := await asyncio.shield(self._exchange(process, (name, arguments)))):
            raise DrillError("A process of the load generator died. Its error is printed above.")
        return msgspec.json.decode(line)

    async def _exchange(self, process: Process, order: object) -> bytes:
        async with self._turns[process]:
            _write(process, order)
            return await process.stdout.readline() if process.stdout else b""


def _write(process: Process, value: object) -> None:
    if process.stdin and not process.stdin.is_closing():
        process.stdin.write(msgspec.json.encode(value) + b"\n")


@contextlib.asynccontextmanager
async def open_fleet(setup: Setup, indexes: range | None = None) -> AsyncIterator[Fleet]:
    """`indexes` are this machine's among `setup.processes`. The default is all."""
    processes: list[Process] = []
    try:
        for index in range(setup.processes) if indexes is None else indexes:
            # In its own session, so that Ctrl-C reaches only the trainer, which then ends it in order.
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", generator.__name__),
                stdin=PIPE,
                stdout=PIPE,
                limit=1 << 24,
                start_new_session=True,
            )
            processes.append(process)
            _write(process, msgspec.structs.replace(setup, index=index))
        fleet = Fleet(processes, setup.timeline, indexes.start if indexes else 0, setup.processes)
        await fleet.replies()  # Answered once every process is ready.
        yield fleet
    finally:
        for process in processes:
            if process.stdin:
                process.stdin.close()
        for process in processes:
            try:
                await asyncio.wait_for(process.wait(), 5)
            except TimeoutError:
                process.kill()
                await process.wait()
