"""What the keepers alone spend on a call, and how long it waits for them, at fixed rates.

It sends the commands that workers send for 128 KB requests, at random moments, without HTTP or a model.
"""

import argparse
import asyncio
import gc
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from random import Random
from types import SimpleNamespace

import uvloop
from rig.internals import renamed

from rollbook.config import load
from rollbook.core import commands, lineage
from rollbook.core.call import TAKEN, Incarnation, Stamp
from rollbook.core.lineage import Fingerprint, step
from rollbook.core.request import CallRequest
from rollbook.drill import processes
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.settings import Settings
from rollbook.drill.spread import Spread
from rollbook.host.local_config import CONFIG_NAME
from rollbook.protocol.process import Process
from rollbook.protocol.workers.shard_client import ShardClient
from rollbook.server.launch import open_process

HistoryDigest = renamed(lineage, "HistoryDigest", "Mark")

TURNS = 33
GENERATION_S = 0.1
WARM_UP_S = 2


class Load:
    def __init__(self, workers: list[Process], gap_s: float, row_bytes: int, turns: int) -> None:
        self._row, self._turns = bytes(row_bytes), turns
        self.run = run = workers[0].view.run
        self.ledgers = [ShardClient(each, Incarnation(each.name, run.roster[each.name])) for each in workers]
        for worker, ledger in zip(workers, self.ledgers, strict=True):
            worker.view.listeners.append(ledger.observe)
            ledger._slack = SimpleNamespace(gap_s=lambda: gap_s)
        self._random = Random()
        self._idle: list[tuple[str, HistoryDigest | None, int]] = []
        self.waits_s: list[float] = []
        self.finished: list[str] = []
        self.stopping = False

    async def offer(self, calls_per_s: float, seconds: float) -> None:
        due = began = time.monotonic()
        async with asyncio.TaskGroup() as group:
            while (
                due := due + self._random.expovariate(calls_per_s)
            ) < began + seconds and not self.stopping:
                await asyncio.sleep(due - time.monotonic())
                group.create_task(self._call())

    def _next(self) -> tuple[str, HistoryDigest | None, int, bytes]:
        """A rollout, the reply that it quotes, its turn and its row."""
        return *(self._idle.pop(0) if self._idle else (self._random.randbytes(8).hex(), None, 0)), self._row

    def _ledger_for(self, rollout: str) -> ShardClient:
        return self._random.choice(self.ledgers)

    async def _call(self) -> None:
        rollout, quote, turn, row = self._next()
        random, epoch, ledger = self._random, self.run.epoch, self._ledger_for(rollout)
        id, chain = f"chatcmpl-{random.randbytes(20).hex()}", random.randbytes(16)
        digest = HistoryDigest(chain, bytes(8), b"")
        steps = (step("user", chain) + step("assistant", chain)) * turn + step("user", chain)
        request = CallRequest(rollout, Fingerprint(random.randbytes(16), quote, steps))
        draft = commands.Draft(digest, bytes(60), row)

        async def ask(command: commands.Command) -> tuple[commands.Answer, float]:
            began = time.monotonic()
            return await ledger.ask(ledger.shard_of(rollout), command, 0), time.monotonic() - began

        told, arrival_s = await ask(commands.Arrive(id, request, epoch))
        await asyncio.sleep(GENERATION_S * 2 * random.random())
        _, record_s = await ask(commands.Record(rollout, id, draft, Stamp(epoch), told))
        self.waits_s.append(arrival_s + record_s)
        await ask(commands.Settle(rollout, id, TAKEN, "taken"))
        if turn + 1 < self._turns:
            self._idle.append((rollout, digest, turn + 1))
        else:
            await ask(commands.Declare(rollout, epoch, ending="finished"))
            self.finished.append(rollout)


def keeper_pids(cluster: LocalCluster) -> list[int]:
    return [each.pid for each in processes.family(cluster.pid) if each.kind == "keeper"]


def spent(cluster: LocalCluster) -> Counter[str]:
    total: Counter[str] = Counter()
    for pid in keeper_pids(cluster):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            running_ns, _, switches = map(int, (thread / "schedstat").read_text().split())
            total.update(ms=running_ns / 1e6, switches=switches)
            if thread.name != str(pid):
                io = dict(line.split(": ") for line in (thread / "io").read_text().splitlines())
                total.update(thread_ms=running_ns / 1e6, syncs=int(io["syscw"]) / 2)  # And a wake-up.
    return total


@asynccontextmanager
async def loaded_cluster(gap_s: float, row_bytes: int, turns: int = TURNS, watched: int = 1):
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rollbook-keepers-")))
        cluster = LocalCluster(
            directory / "cluster", Settings(hosts=3, workers=watched, processes=1, https=False)
        )
        stack.push_async_callback(cluster.stop)
        await cluster.start()
        config = load(cluster.directory / CONFIG_NAME)
        workers = [
            await stack.enter_async_context(open_process(config, f"{h.name}/w0")) for h in config.hosts
        ]
        for worker in workers:
            await worker.view.refresh()
            stack.callback(worker.crew.spawn(worker.view.follow()).cancel)
        yield cluster, Load(workers, gap_s, row_bytes, turns)


async def main(options: argparse.Namespace) -> None:
    gap_s, row_bytes = options.gap_ms / 1000, round(1000 * options.row_kb)
    async with loaded_cluster(gap_s, row_bytes, watched=options.workers) as (cluster, offered):
        for rate in options.rates:
            await offered.offer(rate, WARM_UP_S)
            before, offered.waits_s = spent(cluster), []
            await offered.offer(rate, options.seconds)
            each = {name: count / len(offered.waits_s) for name, count in (spent(cluster) - before).items()}
            waits = Spread.of(offered.waits_s)
            print(
                f"{rate:5} calls/s: {each['ms']:.2f} ms of CPU a call ({each['thread_ms']:.2f} in threads), "
                f"{each['switches']:.1f} context switches, {each['syncs']:.2f} syncs; "
                f"waits {1000 * waits.p50:.1f} ms, p99 {1000 * waits.p99:.1f}",
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[100, 1000], help="calls a second")
    parser.add_argument("--seconds", type=float, default=6, help="how long each is timed")
    parser.add_argument("--gap-ms", type=float, default=0, help="what the workers allow; 50 if saturated")
    parser.add_argument("--row-kb", type=float, default=9, help="a first call's row has its whole history")
    parser.add_argument("--workers", type=int, default=1, help="on each host. The keepers watch them all")
    gc.disable()  # Its pauses here would count as the keepers'.
    uvloop.run(main(parser.parse_args()))
