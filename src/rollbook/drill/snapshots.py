"""A rolling checkpoint's snapshots, taken through the trainer's client. Each hold goes in the record."""

import asyncio
import math
import random
import time
from collections.abc import Callable, Iterable

from msgspec import Struct

from rollbook.client import AsyncRollbook, Checkpoint, Hold, Roll
from rollbook.client.steps import When
from rollbook.drill import record
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.fleet import Fleet

FAILS_AGAIN = 0.5
"""The chance that a failed snapshot fails at its next try too. So a quarter of them end in `without`."""
ROOM = 2
"""How many times more snapshots may run at once than the pace needs."""


class Taken(Struct):
    """What the trainer commits."""

    snapshots: dict[str, str | None] = {}
    without: list[str] = []


class SnapshotFailed(Exception):
    pass


class RecordedRoll(Roll):
    """One machine's part in a roll that is open."""

    def __init__(
        self, book: AsyncRollbook, opened: Checkpoint, settings: Settings, fleet: Fleet, writer: record.Writer
    ) -> None:
        super().__init__(book, opened.name, on_doubt=settings.on_doubt, opened=opened)
        self._settings, self._fleet, self._writer = settings, fleet, writer
        self._held: dict[str, record.Hold] = {}
        self._failed: set[str] = set()

    async def take_snapshots(self, saved_as: str, only: Callable[[str], bool], *, slow: bool = True) -> None:
        """First the trainer saves its own state, which is what each agent is playing."""
        settings, rolling = self._settings, self._settings.rolling
        assert rolling
        rng = random.Random(f"{settings.seed}/{self.name.rpartition('-')[2]}/{self._fleet.first}")
        ways = [way for way in settings.profile.ways if way != "deaf"]

        async def snapshot(rollout: str) -> str:
            hold = self._held[rollout]
            seconds = settings.hold_s * rng.uniform(0.75, 1.25)
            seconds = rolling.slow_s if slow and rng.random() < rolling.slow else seconds
            freezes = rng.random() >= rolling.running
            hold.dropped = freezes and rng.random() < rolling.dropping
            way = rng.choice(ways) if rng.random() < settings.leave else None
            hold.has_agent = await self._fleet.snapshot_one(
                saved_as, rollout, seconds, freezes=freezes, drops=hold.dropped, way=way
            )
            await asyncio.sleep(seconds)
            if rng.random() < (FAILS_AGAIN if rollout in self._failed else rolling.failing):
                self._failed.add(rollout)
                raise SnapshotFailed("as planned")
            hold.snapshot = record.digest(rollout, hold.began)
            return hold.snapshot

        await self._fleet.snapshot(saved_as)
        at_once = math.ceil(ROOM * settings.profile.rollouts * settings.hold_s / rolling.over_s) + 8
        when: When = "now" if rolling.wait_s is None else "in_call"
        try:
            await self.each(
                snapshot, at_once=at_once, over_s=rolling.over_s, only=only, when=when, wait_s=rolling.wait_s
            )
        finally:
            while self._held:
                self._writer.write(self._held.popitem()[1])

    async def _let_go(self, rollouts: list[str]) -> None:
        """Being cancelled stands for being lost, and a lost trainer releases nothing."""

    @property
    def taken(self) -> Taken:
        return Taken(self.snapshots, self.without)

    async def hold(
        self, rollouts: Iterable[str], *, when: When = "now", wait_s: float | None = None
    ) -> list[Hold]:
        (rollout,) = rollouts
        self._held[rollout] = noted = record.Hold(
            self.name, rollout, began=time.time(), in_call=when == "in_call"
        )
        (hold,) = await super().hold([rollout], when=when, wait_s=wait_s)
        noted.answered, noted.state = time.time(), hold.state
        if hold.state != "held":
            self._writer.write(self._held.pop(rollout))
        return [hold]

    async def release(self, holds: Iterable[Hold], *, ok: bool = True) -> list[Hold]:
        (hold,) = holds
        noted = self._held[hold.rollout]
        noted.released, noted.ok = time.time(), ok
        (released,) = await super().release([hold], ok=ok)
        noted.ended, noted.outcome = time.time(), released.state
        self._writer.write(self._held.pop(hold.rollout))
        return [released]
