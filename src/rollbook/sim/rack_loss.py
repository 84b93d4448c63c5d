"""A rack goes for good, disks and all, while every worker has calls on every shard."""

import asyncio
from itertools import count, product

from rollbook.core.cluster.placement import host_of, shard_of
from rollbook.sim.agents import Fleet
from rollbook.sim.cluster import Cluster
from rollbook.sim.connection import Connection
from rollbook.sim.faults import Faults
from rollbook.sim.history import NEVER
from rollbook.sim.trainer import Trainer
from rollbook.sim.world import World

WAIT_S = 3.0
COMMIT_S = 15.0
_CALLS_S = 4.0


class RackLoss:
    def __init__(self, world: World, cluster: Cluster, faults: Faults, fleet: Fleet) -> None:
        self._world = world
        self._cluster = cluster
        self._faults = faults
        self._fleet = fleet

    async def run(self, trainer: Trainer, lost: list[str]) -> None:
        """Either calls are timed, or a checkpoint, whose pause would be part of their wait."""
        world, cluster = self._world, self._cluster
        timing_calls, until = world.chance(0.5), world.now + _CALLS_S
        calls: list[asyncio.Task[None]] = []
        doomed: list[asyncio.Task[None]] = []
        for worker, shard in product(cluster.store.run.roster, range(world.shape.shards)):
            spared = host_of(worker) not in lost
            task = world.spawn(self._call(worker, shard, until, WAIT_S if timing_calls and spared else NEVER))
            (calls if spared else doomed).append(task)
        await asyncio.sleep(world.random.uniform(0, _CALLS_S / 4))
        world.note("fault", "the rack of %s is lost for good", lost)
        world.counts["fault.rack_lost"] += 1
        cluster.written_off = lost
        for task in doomed:
            task.cancel()
        for host in lost:
            self._faults.host_off(host)
            cluster.drives[host].swap_for({})
        began = world.now
        while (
            not timing_calls and (checkpoint := await trainer.checkpoint(may_roll=False)).state != "committed"
        ):
            world.note("trainer", "%s", checkpoint.detail)
        if world.now > began + COMMIT_S:
            world.fail("racks", f"No checkpoint committed for {world.now - began:.1f} s after a rack's loss.")
        await asyncio.gather(*calls)

    async def _call(self, worker: str, shard: int, until: float, most_s: float) -> None:
        world, fleet = self._world, self._fleet
        prompts = (fleet.first_prompt() for _ in count())
        prompt = next(each for each in prompts if shard_of(each.rollout, world.shape.shards) == shard)
        while world.now < until:
            connection = fleet.send(prompt, fleet.timeline, worker, marked=False, pinned=False)
            sent_at = connection.exchange.sent_at  # A retry's wait includes all that the first try lost.
            await asyncio.shield(connection.over)
            if connection.exchange.worker != worker and not connection.exchange.read:
                connection = await self._retry_if_shed_into_the_rack(connection, worker)
            call = connection.exchange
            if not call.read:
                world.fail("racks", f"{call} failed outside the lost rack: {call.error}.")
                return
            waited_s = call.admitted_at - sent_at + call.written_at - call.generated_at
            if waited_s > most_s:
                world.fail("racks", f"{call} waited {waited_s:.2f} s outside the lost rack.")
            prompt = fleet.next_prompt(call)
            await asyncio.sleep(world.about(0.3))

    async def _retry_if_shed_into_the_rack(self, first: Connection, worker: str) -> Connection:
        """A late worker redirects first tries, and their taker may go with the rack."""
        sent = first.exchange
        if host_of(sent.worker) not in self._cluster.written_off:
            return first
        retry = self._fleet.send(sent.prompt, sent.timeline, worker, marked=True, pinned=False, count=1)
        await asyncio.shield(retry.over)
        return retry
