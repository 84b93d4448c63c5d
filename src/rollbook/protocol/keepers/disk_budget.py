"""Whether a leader's own work fits on the disks that it writes to.

A level travels too slowly to stop work that writes megabytes a second, and work that stops halfway keeps its
room. So each piece of work is compared with a fresh measurement before it starts.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from rollbook.core.cluster import space
from rollbook.core.cluster.placement import Placement
from rollbook.core.limits import MIB
from rollbook.protocol import timing
from rollbook.protocol.process import Process
from rollbook.protocol.room import gauge
from rollbook.protocol.waiting import every, now

TURN_S = 30.0
"""How long compaction waits for another shard's turn, whose leader may have died."""


class NoRoom(Exception):
    pass


def _is_small(size: float, working: float, process: Process, host: str) -> bool:
    """Whether every copy on that host could take so much at once, and leave half."""
    return 2 * size * sum(host in each.members for each in process.view.placements) <= working


class Filling:
    """What a learner may be sent. It never takes its host to `full`, unless it was only a little behind."""

    def __init__(self, process: Process, shard: int, host: str, *, returning: bool) -> None:
        self._process, self._shard, self._host, self._returning = process, shard, host, returning
        self.starved = False
        self._left, self._until = 0.0, -math.inf

    async def allows(self, start: int, end: int) -> bool:
        """Whether more may be sent to a copy that lacks this part of the log."""
        process, host = self._process, self._host
        placement = process.view.placements[self._shard]
        if space.stays_out(process.view.run, placement, host):
            self.starved = True
            return False
        if now() > self._until or (self._left <= 0 and not self.starved):
            if not (room := await gauge(process, host, self._shard, start)):
                return False
            small = self._returning and _is_small(end - start, room.working, process, host)
            self.starved = end - start > max(room.spare, 0) and not small
            learners = sum(each.learner == host for each in process.view.placements)
            self._left = (end - start if small else 0) + max(room.spare, 0) / max(learners, 1)
            self._until = now() + timing.SPACE
        return not self.starved

    def sent(self, size: int) -> None:
        self._left -= size


class DiskBudget:
    """The room that compaction borrows: it copies what is alive in a segment before that can be dropped.

    If a host lacks the room for all its shards to do so at once, they take turns, through their placements.
    """

    def __init__(self, process: Process, shard: int) -> None:
        self._process, self._shard = process, shard
        self._outwaited: dict[int, int] = {}
        """The placements' serials, of turns that have lasted too long."""

    @property
    def _placement(self) -> Placement:
        return self._process.view.placements[self._shard]

    def _turns(self) -> dict[int, int]:
        hosts = set(self._placement.voters)
        return {
            shard: each.serial
            for shard, each in enumerate(self._process.view.placements)
            if each.compacting and shard != self._shard and not hosts.isdisjoint(each.voters)
            if self._outwaited.get(shard) != each.serial
        }

    async def await_others(self) -> None:
        while not self._placement.compacting and (turns := self._turns()):
            if not await self._process.view.changed.until(lambda: self._turns() != turns, TURN_S):
                self._outwaited |= turns

    async def admit(self, owed: dict[str, int], most: int, exact: Callable[[], Awaitable[int]]) -> bool:
        """Whether to start copying now. Raises `NoRoom` if waiting for a turn would not help.

        `owed` is what each voter that answers has yet to write. The copies take `most` at the most, and
        `exact` works out how much.
        """
        process, size = self._process, most
        await self.await_others()
        rooms = dict(zip(owed, await every(gauge(process, host, self._shard) for host in owed), strict=True))
        working = {host: room.working - owed[host] for host, room in rooms.items() if room}
        if len(working) < len(owed):
            return False

        def small() -> bool:
            return all(_is_small(size, room, process, host) for host, room in working.items())

        size = most if small() else await exact()
        tightest = min(working, key=working.__getitem__)
        if size > working[tightest]:
            raise NoRoom(
                f"host {tightest} needs {(size - working[tightest]) / MIB:,.1f} MiB more room for compaction "
                "to go on. Add space, or delete the oldest rollouts and their checkpoints"
            )
        if small() or self._placement.compacting:
            return True
        if not self._turns() and await self._note_turn(compacting=True):
            await asyncio.sleep(timing.UPKEEP)  # The others finish their steps, and then it measures again.
        return False

    async def end_turn(self) -> None:
        if self._placement.compacting:
            await self._note_turn(compacting=False)

    async def _note_turn(self, *, compacting: bool) -> bool:
        old, view = self._placement, self._process.view
        if old.leader != self._process.host:
            return False
        return bool(await view.place(self._shard, old, replace(old, compacting=compacting), alone=compacting))
