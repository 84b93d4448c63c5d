"""An operator who runs `rollbook verify` under faults. It must blame no sound disk, and miss no damage."""

import asyncio

from rollbook.core.shard.storage.census import Finding
from rollbook.protocol.control.verification import Verification
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.cluster import Cluster
from rollbook.sim.requests import Requests
from rollbook.sim.world import World


class Inspector:
    def __init__(self, world: World, cluster: Cluster, requests: Requests) -> None:
        self._world = world
        self._cluster = cluster
        self._requests = requests

    async def run(self) -> None:
        world = self._world
        while "verifies" in world.habits:
            await asyncio.sleep(world.about(world.shape.duration_s / 4))
            await self.verify(world.random.choice((1e6, 1e7, 1e9)))

    async def verify(self, bytes_per_s: float = 1e9) -> list[Finding]:
        async def work(worker: Worker, _: Session) -> list[Finding]:
            found: list[Finding] = []
            async for step in Verification(worker.process, bytes_per_s).run():
                found += map(self._judged, step.findings)
            return found

        findings = await self._requests.ask("verify", work)
        self._world.counts["verify.ended"] += 1
        return findings

    def _judged(self, finding: Finding) -> Finding:
        """No fault of the simulator's leaves wrong contents under a sound checksum."""
        world, drives = self._world, self._cluster.drives
        world.counts[f"verify.{finding.kind}.{finding.outcome}"] += 1
        damaged = finding.kind == "log" and finding.host and drives[finding.host].ever_faulty
        unreadable = finding.outcome == "unchecked" and world.shape.weather != "calm"
        if not damaged and not unreadable:
            world.fail("verify", f"A sound copy is blamed: {finding}")
        return finding
