"""What keepers spend in a steady run, upkeep and all, and how soon they then fill an empty copy.

    python benchmarks/steady_keepers.py
    PYTHONPATH=../old/src python benchmarks/steady_keepers.py    # Beside it, for another checkout.

Three hosts have two shards, each with its load at 100,000 rollouts. The commands are those of `keepers.py`.
Rollouts are deleted as they end, and the first ones begin part-way, with their histories.
"""

import argparse
import asyncio
import gc
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random

import uvloop
from keepers import TURNS, Load
from rig import checkouts

import rollbook
from rollbook.config import load
from rollbook.core import commands
from rollbook.drill import processes
from rollbook.drill.cluster import free_ports
from rollbook.server.launch import open_process

SHARDS, FIRST_ROWS = 2, 4


class Steady(Load):
    def __init__(self, workers, row_bytes, rollouts):
        super().__init__(workers, 0, row_bytes, TURNS)
        self._rollouts, self._begun, self._random = rollouts, 0, Random(1)

    def _next(self):
        if len(self._idle) >= self._rollouts:
            return *self._idle.pop(self._random.randrange(self._rollouts // 2)), self._row
        self._begun += 1
        turn = self._random.randrange(TURNS) if self._begun < self._rollouts else 0
        return self._random.randbytes(8).hex(), None, turn, self._row * (FIRST_ROWS + turn)

    def _ledger_for(self, rollout):
        return self.ledgers[self.ledgers[0].shard_of(rollout)]

    async def delete_what_ends(self):
        while True:
            await asyncio.sleep(0.5)
            ended, self.finished, epoch = self.finished, [], self.run.epoch
            asks = [(self._ledger_for(each), commands.Delete(each, epoch, epoch)) for each in ended]
            await asyncio.gather(*(to.ask(to.shard_of(each.rollout), each, 0) for to, each in asks))


def written(ledger):
    """Where the logs end, and what their files take."""
    ends, size = Counter(), 0
    for path in ledger.glob("*.log"):
        shard, _, start = path.stem.partition(".")
        length = path.stat().st_size if path.exists() else 0
        ends[shard], size = max(ends[shard], int(start or 0) + length), size + length
    return ends.total(), size


def say(traffic, what):
    p50, p99 = (checkouts.quantile_ms(traffic.waits_s, share) for share in (0.5, 0.99))
    print(f"{what}; waits {p50:.1f} ms, p99 {p99:.1f}", flush=True)


async def freeze_a_leader(nodes, view, traffic):
    """The third copy is frozen next, so that calls wait until the late leader's follows."""

    async def freeze(host, seconds):
        (keeper,) = (each.pid for each in processes.family(nodes[host].pid) if each.kind == "keeper")
        os.kill(keeper, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        os.kill(keeper, signal.SIGCONT)

    await freeze(late := view.placements[0].leader, 1.5)
    (third,) = nodes.keys() - {late, view.placements[0].leader}
    frozen, began = asyncio.create_task(freeze(third, 4)), time.monotonic()
    await traffic.ledgers[0].ask(0, commands.ListDoubts(), 0)
    print(f"A late leader's copy counted again after {time.monotonic() - began:.2f} s", flush=True)
    await frozen
    await asyncio.sleep(15)


async def main(options):
    async with AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rollbook-keepers-")))
        settings = checkouts.on_loopback(
            folder, "chat", free_ports(31), tls=True, shards=SHARDS, quarantine_s=0
        )
        hosts, checkout = [each["name"] for each in settings["hosts"]], Path(rollbook.__file__).parents[2]

        def start(host):
            return stack.enter_context(checkouts.node(checkout, folder, host, folder / host))

        nodes = list(map(start, hosts))
        checkouts.until_healthy(settings)
        config = load(folder / "rollbook.toml")
        workers = [
            await stack.enter_async_context(open_process(config, f"{host}/w0")) for host in hosts[:SHARDS]
        ]
        for worker in workers:
            await worker.view.refresh()
            stack.callback(worker.crew.spawn(worker.view.follow()).cancel)
        traffic, ledger = (
            Steady(workers, 1000 * options.row_kb, options.rollouts),
            config.host_dir("h0") / "ledger",
        )
        stack.callback(asyncio.create_task(traffic.delete_what_ends()).cancel)

        def spent():
            return sum(checkouts.usage(each.pid)["keeper.cpu_s"] for each in nodes), written(ledger)[0]

        await traffic.offer(options.rate, options.warm)
        for _ in range(options.spans):
            before, traffic.waits_s = spent(), []
            await traffic.offer(options.rate, options.seconds)
            cpu_s, size = (
                (new - old) / len(traffic.waits_s) for new, old in zip(spent(), before, strict=True)
            )
            disk = f"{written(ledger)[1] / 1e6:.0f} MB on a disk"
            say(traffic, f"{1000 * cpu_s:.2f} ms of CPU and {size / 1000:.1f} KB of log a call, {disk}")

        offering = asyncio.create_task(traffic.offer(options.rate, 300))
        for _ in range(options.freezes):
            await freeze_a_leader(dict(zip(hosts, nodes, strict=True)), workers[0].view, traffic)
        await asyncio.to_thread(checkouts.kill, nodes[2])
        await asyncio.to_thread(shutil.rmtree, config.host_dir("h2") / "ledger")
        placements = workers[0].view.placements
        await workers[0].view.changed.until(lambda: all(each.learner for each in placements))
        start("h2")
        while not any((config.host_dir("h2") / "ledger").glob("*.log")):
            await asyncio.sleep(0.02)
        began, size, traffic.waits_s = time.monotonic(), written(ledger)[1], []
        await workers[0].view.changed.until(
            lambda: not any(each.learner for each in workers[0].view.placements)
        )
        say(traffic, f"Filling {size / 1e6:.0f} MB took {time.monotonic() - began:.1f} s")
        traffic.stopping = True
        await offering


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=int, default=400, help="calls a second")
    parser.add_argument("--rollouts", type=int, default=3200, help="running at once")
    parser.add_argument("--row-kb", type=int, default=12)
    parser.add_argument("--warm", type=float, default=60)
    parser.add_argument("--seconds", type=float, default=40, help="of each span that is timed")
    parser.add_argument("--spans", type=int, default=3)
    parser.add_argument("--freezes", type=int, default=0, help="of a leader, after the spans")
    gc.disable()  # Its pauses here would count as the keepers'.
    uvloop.run(main(parser.parse_args()))
