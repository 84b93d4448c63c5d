"""What calls, commits, aborts and `keep_last` cost on etcd, with three checkpoints and with a six-day run's.

Each checkpoint's metadata has a snapshot id for every rollout.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
import uuid
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from rollbook.client import AsyncRollbook
from rollbook.drill import footprint
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.settings import Settings

CALL = {"model": "stub", "messages": [{"role": "user", "content": "Hi."}], "max_tokens": 4}


class Run:
    def __init__(self, cluster: LocalCluster, args: argparse.Namespace) -> None:
        self.cluster, self.args, self.step = cluster, args, 0
        self.token = json.loads((cluster.directory / "cluster.json").read_text())["token"]
        self.book = AsyncRollbook(cluster.workers[0], self.token)
        self.snapshots = {
            f"swe-task-{n:0{args.digits}}-sample-3": str(uuid.uuid4()) for n in range(args.rollouts)
        }
        self.ms = defaultdict(list)

    @contextmanager
    def timed(self, what: str):
        began = time.perf_counter()
        yield
        self.ms[what].append(1000 * (time.perf_counter() - began))

    async def commit(self, *, bare: bool = False) -> None:
        self.step += 1
        name, kind = f"step-{self.step}", "bare_" * bare
        value = {"step": self.step, "snapshots": {} if bare else self.snapshots}
        metadata = msgspec.Raw(msgspec.json.encode(value))
        epoch = (await self.book.prepare(name)).epoch
        with self.timed(f"{kind}commit"):
            committed = await self.book.commit(name, epoch=epoch, metadata=metadata)
        self.ms[f"{kind}closed"].append(1000 * committed.stall.closed_s)

    async def call_for_ever(self) -> None:
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {self.token}"}) as session:
            while True:
                url = f"{self.cluster.workers[0]}/r/{uuid.uuid4().hex}/v1/chat/completions"
                with self.timed("call"):
                    async with session.post(url, json=CALL, raise_for_status=True) as response:
                        await response.read()
                await asyncio.sleep(0.01)

    async def measure(self, kept: int) -> None:
        """Each round is a trainer's: a checkpoint, an abort, and `keep_last`, which deletes one."""
        while len([each async for each in self.book.checkpoints(metadata=False)]) < kept:
            for _ in range(1 if kept - self.step < 50 else 50):
                await self.commit()
        self.ms.clear()
        calling = asyncio.create_task(self.call_for_ever())
        for _ in range(self.args.rounds):
            await self.commit()
            await asyncio.sleep(0.5)
            epoch = (await self.book.prepare("aborted")).epoch
            with self.timed("abort"):
                await self.book.abort("aborted", epoch=epoch)
            await self.book.delete_checkpoints(["aborted"])
            with self.timed("keep_last"):
                await self.book.keep_last(kept)
            await asyncio.sleep(0.5)
        calling.cancel()
        for _ in range(self.args.rounds):
            await self.commit(bare=True)
            await self.book.delete_checkpoints([f"step-{self.step}"])
        with self.timed("first_keep_last_of_a_worker"):
            await AsyncRollbook(self.cluster.workers[-1], self.token).keep_last(kept)
        with self.timed("list_without_metadata"):
            last = [each async for each in self.book.checkpoints(metadata=False)][-1]
        with self.timed("get"):
            assert (await self.book.get_checkpoint(last.name)).metadata["snapshots"] == self.snapshots
        figures = {
            "checkpoints": kept,
            "metadata_mb": round(len(msgspec.json.encode(self.snapshots)) / 1e6, 1),
        }
        figures |= {f"{what}_ms": round(statistics.median(ms), 1) for what, ms in self.ms.items()}
        figures["call_p99_ms"] = round(statistics.quantiles(self.ms["call"], n=100)[-1], 1)
        figures["call_max_ms"] = round(max(self.ms["call"]), 1)
        for what, folder in ("ledger", "ledger"), ("etcd", "etcd/member/snap"):
            size = footprint.bytes_under(Path(self.cluster.hosts[0].dir) / folder)
            figures[f"{what}_mb"] = round(size / 1e6, 1)
        print(json.dumps(figures), flush=True)


async def main(directory: Path, args: argparse.Namespace) -> None:
    cluster = LocalCluster(
        directory, Settings(hosts=args.hosts, workers=1, processes=1, control="etcd", https=False)
    )
    try:
        await cluster.start()
        run = Run(cluster, args)
        for kept in args.checkpoints:
            await run.measure(kept)
    finally:
        await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkpoints", type=int, nargs="+", default=[3, 864], help="in rising order")
    parser.add_argument("--rollouts", type=int, default=40_000)
    parser.add_argument("--digits", type=int, default=16, help="in a rollout's id")
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=20)
    with tempfile.TemporaryDirectory(prefix="rollbook-checkpoints-") as folder:
        uvloop.run(main(Path(folder) / "run", parser.parse_args()))
