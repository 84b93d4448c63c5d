"""An operator who adds, drains and removes hosts at any moment, and changes their mind."""

import asyncio
from contextlib import suppress

from rollbook.core.errors import ApiError
from rollbook.protocol.control import hosts
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.cluster import Cluster
from rollbook.sim.world import World


class Operator:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster

    async def run(self) -> None:
        world, cluster = self._world, self._cluster
        while world.shape.changes_hosts:
            await asyncio.sleep(world.about(world.shape.duration_s / 12))
            host, run = world.random.choice(cluster.hosts), cluster.store.run
            if unnamed := self._unnamed():
                self.ask("add", world.random.choice(unnamed))
            elif host not in run.draining:
                self.ask("drain" if host in run.hosts else "add", host)
            elif world.chance(0.2):
                self.ask("add", host)
            elif not any(host in placement.members for placement in cluster.store.placements.values()):
                await self._retire(host)

    def _unnamed(self) -> list[str]:
        run = self._cluster.store.run
        return [host for host in run.hosts if host in self._world.shape.rack_names and host not in run.racks]

    async def name_racks(self) -> None:
        while unnamed := self._unnamed():
            self.ask("add", unnamed[0])
            await asyncio.sleep(0.3)

    def ask(self, verb: str, host: str) -> None:
        """Once, on any worker. It may be refused, lost, or take effect much later."""
        world = self._world

        async def request(worker: Worker) -> None:
            view = worker.process.view
            with suppress(ApiError, ControlUnavailable):
                if verb == "add":
                    await hosts.add(view, host, (host, 1), 1, rack=world.shape.rack_names.get(host))
                elif verb == "drain":
                    await hosts.drain(view, host, fewer_copies=world.shape.resizes)
                else:
                    await getattr(hosts, verb)(view, host)
                world.counts[f"operator.{verb}"] += 1

        world.note("operator", "%s %s", verb, host)
        self._cluster.run_on(self._cluster.pick_worker(), request)

    async def _retire(self, host: str) -> None:
        """Its processes then start again, as under a service manager. They must wait to be added."""
        cluster = self._cluster
        if self._world.shape.weather == "calm":
            return  # Its workers may have calls open.
        for name in cluster.on(host):
            cluster.kill(name)
        await asyncio.sleep(1)
        self.ask("remove", host)
        await asyncio.sleep(self._world.about(0.1))
        for name in cluster.on(host):
            cluster.start(name)
