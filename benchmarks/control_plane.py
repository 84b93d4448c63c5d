"""Counts what a large cluster's control plane does, in the simulator: messages, store operations and CPU.

    python benchmarks/control_plane.py --hosts 64 --workers 16 --keepers 3

The workers and keepers are the real ones, and serve no calls. CPU is that of their own callbacks, with
messages encoded and decoded but no socket, TLS or JSON.
"""

import argparse
import asyncio
import cProfile
import pstats
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from statistics import median
from unittest.mock import patch

from rollbook.core.cluster import balance
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.status import cluster_status
from rollbook.sim import control, network
from rollbook.sim.cluster import Cluster
from rollbook.sim.faults import Faults
from rollbook.sim.loop import Loop
from rollbook.sim.run import play
from rollbook.sim.world import World

RACKS = "abcd"
QUIET = {"weather": "faulty", "faults": (), "habits": (), "hasty": False, "churns": False, "lag_s": 0.0005}
QUIET |= {"small_buffers": False, "long_turns": False, "changes_hosts": False, "spares": 0, "clock_skew": 0}
QUIET |= {"latency_s": 0.0002, "sync_s": 0.001, "move_bytes_per_s": 1e9, "names_racks_late": False}


class Meter:
    def __init__(self, stack, profiled, processes):
        self.processes, self.profile, self.profiled_loops = processes, None, set()
        self.counts, self.sizes, self.cpu_s, self.profiled = Counter(), Counter(), Counter(), profiled
        encode, run, read = network._encode, Loop.run, control.Store.read
        swap, wait = control.Store.swap, control.Client.wait

        def encoded(message):
            data, kind = encode(message), type(message).__name__
            self.note(f"{kind} {type(message.command).__name__}" if kind == "Ask" else kind, len(data))
            return data

        def timed(loop):
            began = time.thread_time()
            if self.profile and loop in self.profiled_loops:
                self.profile.runcall(run, loop)
            else:
                run(loop)
            self.cpu_s[loop] += time.thread_time() - began

        def noted(kind, snapshot):
            if snapshot:
                self.note(kind, sum(len(item.value) for item in snapshot.items.values()))
            return snapshot

        def swapped(store, expect, put):
            version = swap(store, expect, put)
            size = sum(len(value or b"") for value in put.values())
            self.note("store: write" if version else "store: failed write", size)
            return version

        async def watched(client, *arguments):
            return noted("store: watched", await wait(client, *arguments))

        for owner, name, stand_in in (
            (network, "_encode", encoded),
            (Loop, "run", timed),
            (control.Store, "read", lambda *arguments: noted("store: read", read(*arguments))),
            (control.Store, "swap", swapped),
            (control.Client, "wait", watched),
        ):
            stack.enter_context(patch.object(owner, name, stand_in))

    def note(self, kind, size):
        self.counts[kind] += 1
        self.sizes[kind] += size

    @contextmanager
    def of(self, what, world, cluster):
        for counter in (self.counts, self.sizes, self.cpu_s):
            counter.clear()
        began, self.profile = world.now, cProfile.Profile() if what == self.profiled else None
        self.profiled_loops = {life.loop for name, life in cluster.lives.items() if self.processes in name}
        yield
        print(f"\n{what}: {world.now - began:.3f} simulated seconds")
        for role in "kw":
            spent = [self.cpu_s[life.loop] for name, life in cluster.lives.items() if f"/{role}" in name]
            figures = (1000 * figure(spent) for figure in (median, max, sum))
            print("  {} CPU, ms: median {:.1f}, most {:.1f}, in all {:.0f}".format(role, *figures))
        stored = [kind for kind in self.sizes if kind.startswith("store")]
        for kind in dict.fromkeys(
            [*stored, *dict(self.sizes.most_common(6)), *dict(self.counts.most_common(4))]
        ):
            print(f"  {kind:24} {self.counts[kind]:9,} {self.sizes[kind] / 1e6:10.2f} MB", flush=True)
        if self.profile:
            pstats.Stats(self.profile).sort_stats("cumulative").print_stats(45)


async def until(holds):
    while not holds():
        await asyncio.sleep(0.05)


async def on(cluster, name, work):
    results = []

    async def carry(worker):
        results.append(await work(worker))

    cluster.run_on(name, carry)
    while not results:
        await asyncio.sleep(0.001)
    return results[0]


async def story(world, meter, phases):
    cluster = Cluster(world)
    first, store = cluster.workers[0], cluster.store

    async def checkpoint(worker):
        prepared = await Coordinator(worker.process, worker.session).prepare(str(world.now), 0, 28, "refuse")
        await Coordinator(worker.process, worker.session).commit(prepared.name, prepared.epoch, b"{}")

    def settled():
        return not cluster.problem() and balance.settled(store.run, list(store.placements.values()))

    with meter.of("start", world, cluster):
        for name in cluster.processes:
            cluster.start(name)
        await until(settled)
    await asyncio.sleep(1)
    if "idle" in phases:
        with meter.of("idle", world, cluster):
            await asyncio.sleep(1)
    if "checkpoint" in phases:
        with meter.of("checkpoint", world, cluster):
            await on(cluster, first, checkpoint)
            await asyncio.sleep(0.01)
    if "status" in phases:
        with meter.of("status", world, cluster):
            await on(cluster, first, lambda worker: cluster_status(worker, world.shape.workers))
    if "rack" in phases:
        with meter.of("rack", world, cluster):
            for host in cluster.rack_with(cluster.hosts[-1]):
                Faults(world, cluster).host_off(host)
            await until(lambda: not cluster.problem())
    world.scheduler.stopped = True


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--hosts", type=int, default=64)
    parser.add_argument("--workers", type=int, default=16, help="On each host.")
    parser.add_argument("--keepers", type=int, default=1, help="At most, on each host.")
    parser.add_argument("--shards", type=int, default=128)
    phases = ["idle", "checkpoint", "status", "rack"]
    parser.add_argument("--phases", nargs="*", choices=phases, default=phases)
    parser.add_argument("--profile", choices=phases)
    parser.add_argument("--of", default="h0/w0", help="Profile the processes with this in their names.")
    given = parser.parse_args()
    world = World(0, tracing=False)
    world.shape = replace(
        world.shape,
        **QUIET | {name: getattr(given, name) for name in ("hosts", "workers", "keepers", "shards")},
        racks=(RACKS * given.hosts)[: given.hosts],
        rebuild_after_s=5,
        quarantine_s=0,
    )
    with ExitStack() as stack:
        meter = Meter(stack, given.profile, given.of)
        play(world, lambda: story(world, meter, given.phases), None)
    if world.failure:
        raise SystemExit(world.failure.message)


if __name__ == "__main__":
    main()
