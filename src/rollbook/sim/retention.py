"""The trainer's housekeeping: following endings, deleting rollouts and checkpoints, and asking too late."""

import asyncio
from collections.abc import Coroutine, Iterator
from typing import Any

from rollbook.sim.agents import Fleet
from rollbook.sim.history import NEVER, Pause
from rollbook.sim.readers import Readers
from rollbook.sim.requests import Requests
from rollbook.sim.world import World


class Housekeeper:
    def __init__(self, world: World, requests: Requests, fleet: Fleet) -> None:
        self._world = world
        self._requests = requests
        self._fleet = fleet

    def chores(self) -> Iterator[Coroutine[Any, Any, None]]:
        habits = self._world.habits
        if "deletes" in habits:
            yield self._delete_rollouts()
            yield self._delete_rollouts()  # They meet on the same rollouts.
        if "prunes" in habits:
            yield self._delete_checkpoints()
        if "follows" in habits:
            yield self._follow()

    async def _rest(self, times: int) -> None:
        await asyncio.sleep(self._world.about(self._world.shape.duration_s / times))

    async def _delete_rollouts(self) -> None:
        world, requests, fleet = self._world, self._requests, self._fleet
        while True:
            await self._rest(8)
            if not world.history.exchanges or not (timeline := requests.timeline):
                continue
            rollout = world.random.choice(list({each.prompt.rollout: 0 for each in world.history.exchanges}))
            if world.chance(0.85):
                await requests.declare(world.random.choice(("finish", "cancel")), rollout)
            if world.chance(0.3):
                await self._rest(16)  # It may leave memory, or a checkpoint may come between.
            deleted = requests.timeline == timeline and await requests.delete_rollout(rollout)
            if deleted and fleet.agents and world.chance(0.5):
                fleet.reuse(rollout)

    async def _delete_checkpoints(self) -> None:
        world, requests = self._world, self._requests
        while True:
            await self._rest(5)
            kept = world.history.kept()
            await self._read(kept)
            if kept and world.chance(0.4):
                await requests.keep_last(world.random.randint(1, 2))
            elif kept:
                await requests.delete_checkpoint(world.random.choice(kept))

    async def _read(self, pauses: list[Pause]) -> None:
        """The oracle can judge only what was read in time."""
        for pause in pauses:
            if pause.rows is None and pause.deleted_at == NEVER:
                await self._requests.read_checkpoint(pause)

    async def _follow(self) -> None:
        while True:
            await self._rest(10)
            await Readers(self._world, self._requests).step()
