"""Times a checkpoint's rounds in the simulator, on hosts that lose time in bursts as shared VMs do.

    python benchmarks/rounds.py                 # a worker's share of 4,000 rollouts, on 16 hosts
    python benchmarks/rounds.py --hosts 64 --workers 16 --keepers 1 --shards 128 --calls 0

The workers and keepers are the real ones, and time is simulated, so a busy machine changes no figure.
It is a model: each callback costs the same, and there is no HTTP. See journal/standing-watch.md.
"""

import argparse
import asyncio
from collections import defaultdict
from dataclasses import replace
from functools import partial
from random import Random
from statistics import mean, median
from unittest.mock import patch

from control_plane import QUIET, on, until

from rollbook.core.cluster import balance
from rollbook.core.cluster.placement import host_of
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.going_on import after_any_left_running, without_waiting
from rollbook.protocol.control.witnesses import leave_evidence
from rollbook.protocol.rounds import recording
from rollbook.sim.agents import Fleet
from rollbook.sim.cluster import Cluster
from rollbook.sim.disk import Drive
from rollbook.sim.history import NEVER
from rollbook.sim.run import play
from rollbook.sim.world import World

ONE_WAY_S, STORE_S, SYNC_S, CALLBACK_S, BURST_S = 0.00125, 0.0035, 0.0015, 0.00004, 0.012
LEAST_STOLEN, MOST_STOLEN = 0.06, 0.5
GENERATION_S = 0.2
LAST_BATCH_S, PLAIN_HOLD_S = 0.12, 3.0
"""For this long before the commit, calls are kept waiting. With `each`, the others have gone on."""


class Neighbours:
    """While they are busy, each process of a host is stopped for that host's share of the time."""

    def __init__(self, world, cluster):
        self._after, self._cluster, self._busy = world.scheduler.after, cluster, None

    def come(self, seed):
        self._busy = random = Random(seed)
        spread = MOST_STOLEN - LEAST_STOLEN
        shares = {host: LEAST_STOLEN + spread * random.random() ** 3 for host in self._cluster.hosts}
        for name, life in self._cluster.lives.items():
            self._rest(random, life.loop, shares[host_of(name)])

    def go(self):
        self._busy = None

    def _rest(self, random, loop, share):
        self._after(random.expovariate(share / (1 - share) / BURST_S), self._steal, random, loop, share)

    def _steal(self, random, loop, share):
        if self._busy is random:
            loop.freeze()
            self._after(seconds := random.expovariate(1 / BURST_S), loop.thaw)
            self._after(seconds, self._rest, random, loop, share)


async def call(world, fleet, workers, rate, exchanges):
    while rate:
        await asyncio.sleep(world.about(1 / rate))
        sent = fleet.send(fleet.first_prompt(), 1, world.random.choice(workers), marked=False, pinned=False)
        sent.generate_s = GENERATION_S
        exchanges.append(sent.exchange)


async def prepare(name, naming, worker):
    worker.expect_pause()
    return await Coordinator(worker.process, worker.session).prepare(name, 0, 28, "refuse", naming=naming)


async def commit(prepared, waits, worker):
    whole = partial(Coordinator(worker.process, worker.session).commit, prepared.name, prepared.epoch, b"{}")
    if not waits:
        await without_waiting(worker.session, lambda then: whole(go_on=then))
        return
    await after_any_left_running(worker.session)
    await whole()
    await leave_evidence(worker.process, worker.session.ledger, of_a_commit=True)


async def story(world, given, figures):
    cluster = Cluster(world)
    cluster.store.delay = lambda: STORE_S * world.random.uniform(0.6, 1.4)
    cluster.network.slow_hosts = dict.fromkeys(cluster.hosts, ONE_WAY_S / 2)
    for name in cluster.processes:
        cluster.start(name)
    store, fleet, neighbours = cluster.store, Fleet(world, cluster), Neighbours(world, cluster)
    await until(lambda: not cluster.problem() and balance.settled(store.run, [*store.placements.values()]))
    for life in cluster.lives.values():
        life.loop.step_s = CALLBACK_S

    async def timed(noted, step, work):
        async def recorded(worker):
            with recording() as rounds:
                found = await work(worker)
            for each in rounds:
                noted[f"  {step}: {each.name}"] += each.seconds
            return found

        began = world.now
        found = await on(cluster, cluster.workers[0], recorded)
        noted[step] = world.now - began
        return found

    for number in range(-1, given.checkpoints):  # The first is not counted.
        for kind in given.kinds:
            noted, exchanges = defaultdict(float), []
            calling = world.spawn(call(world, fleet, cluster.workers, given.calls, exchanges))
            await asyncio.sleep(1.5 * GENERATION_S)
            neighbours.come(1000 * given.seed + number)
            await asyncio.sleep(0.05)
            prepared = await timed(noted, "prepare", partial(prepare, f"{kind}{number}", kind == "each"))
            if kind == "plain" and given.calls:
                neighbours.go()
                await asyncio.sleep(PLAIN_HOLD_S)
                neighbours.come(1000 * given.seed + number)
            await asyncio.sleep(LAST_BATCH_S)
            released = world.now
            await timed(noted, "commit", partial(commit, prepared, kind == "plain"))
            await until(lambda: not store.run.pause)
            await asyncio.sleep(0.1)
            calling.cancel()
            neighbours.go()
            waits = [each.taken_at for each in exchanges if each.ready_at < released < each.taken_at]
            waits += [each.admitted_at for each in exchanges if each.arrived_at < released < each.admitted_at]
            assert NEVER not in waits, "A call was left waiting."
            noted["the last call goes on"] = max(waits, default=released) - released
            noted["stall"] = noted["prepare"] + max(noted["commit"], noted["the last call goes on"])
            figures[kind] += [noted] * (number >= 0)
            await asyncio.sleep(
                2 + world.random.random() / 2
            )  # Calls stand aside for a checkpoint only after such a rest.
    world.scheduler.stopped = True


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    sizes = {"hosts": 16, "workers": 4, "keepers": 1, "shards": 32}
    for name, default in (sizes | {"calls": 500, "checkpoints": 20, "seed": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--kinds", nargs="+", choices=["each", "plain"], default=["each", "plain"])
    given, figures = parser.parse_args(), defaultdict(list)
    world = World(given.seed, tracing=False)
    shape = QUIET | {name: getattr(given, name) for name in sizes} | {"racks": "", "quarantine_s": 0}
    world.shape = replace(world.shape, **shape | {"latency_s": 0.00005, "sync_s": SYNC_S})
    world.scheduler._lag_s = 0
    world.habits.clear()
    with patch.object(
        Drive, "synced", lambda *_, **__: True
    ):  # The oracle's search would be most of the run.
        play(world, lambda: story(world, given, figures), None)
    if world.failure:
        raise SystemExit(world.failure.message)
    for kind, runs in figures.items():
        print(f"\n{kind}, in ms: the mean, the median and the worst")
        for row in dict.fromkeys(row for noted in runs for row in noted):
            values = [1000 * noted[row] for noted in runs]
            print(f"  {row:28} {mean(values):6.0f} {median(values):6.0f} {max(values):6.0f}")


if __name__ == "__main__":
    main()
