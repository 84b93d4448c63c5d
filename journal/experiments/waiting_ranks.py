"""What eight ranks that wait for endings cost the keepers and workers of an idle cluster with 24 shards."""

import asyncio
import tempfile
from pathlib import Path

from rollbook import AsyncRollbook
from rollbook.drill import processes
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.settings import Settings


async def cores(cluster, seconds=8):
    def spent(kind):
        pids = [each.pid for each in processes.family(cluster.pid) if each.kind == kind]
        return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9

    before = {kind: spent(kind) for kind in ("keeper", "worker")}
    await asyncio.sleep(seconds)
    return {kind: round((spent(kind) - was) / seconds, 3) for kind, was in before.items()}


async def follow(cluster, rank):
    async for _ in AsyncRollbook.from_dir(cluster.directory).follow(part=(rank, 8)):
        pass


async def main(folder):
    cluster = LocalCluster(Path(folder, "cluster"), Settings(hosts=3, workers=1, processes=1))
    await cluster.start()
    try:
        await asyncio.sleep(6)
        print("no reader", await cores(cluster))
        ranks = [asyncio.create_task(follow(cluster, rank)) for rank in range(8)]
        await asyncio.sleep(2)
        print("eight ranks", await cores(cluster))
        assert not any(each.done() for each in ranks), ranks
    finally:
        await cluster.stop()


with tempfile.TemporaryDirectory() as folder:
    asyncio.run(main(folder))
