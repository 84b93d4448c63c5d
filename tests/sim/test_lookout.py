"""The watch on the model servers, with scripted servers and the simulator's clock."""

import asyncio
import math
from collections import Counter
from functools import wraps
from random import Random
from types import SimpleNamespace

import pytest

from rollbook.core.worker.engines import Sighting
from rollbook.core.worker.loads import Loads
from rollbook.protocol.waiting import Crew, now
from rollbook.protocol.workers.engine_monitor import Lookout, Sign
from rollbook.sim.loop import Loop, Scheduler

UPDATE_PATIENCE_S = 300


def in_virtual_time(test):
    @wraps(test)
    def run(**arguments):
        scheduler = Scheduler(0)
        task = Loop(scheduler).create_task(test(**arguments))
        task.add_done_callback(lambda _: setattr(scheduler, "stopped", True))
        scheduler.run()
        task.result()

    return run


class Server:
    """`state` is well, frozen, stuck (it generates nothing), broken (and says so), paused or refusing.

    A lame one has a rank that is stuck.
    """

    models = ()

    def __init__(self, url):
        self.url, self.state, self.asked = url, "well", Counter()
        self.waited_on, self.replying, self.longest_s = True, False, 0.0
        self.verdict, self.ever, self.has_metrics = None, set(), True

    async def _unless(self, *states, for_s):
        """Whether it is out of those states within that long."""
        until = now() + for_s
        while self.state in states and now() < until:
            await asyncio.sleep(0.1)
        return self.state not in states

    async def ping(self):
        self.asked["ping"] += 1
        return (
            ("unreachable", "refuses") if self.state == "refusing" else await self._unless("frozen", for_s=4)
        )

    async def paused(self):
        return self.state == "paused" if await self._unless("frozen", for_s=2) else None

    async def count_ranks(self):
        return 0

    async def has_hung_rank(self):
        return self.state == "lame"

    async def counting(self):
        await asyncio.sleep(1)
        return (
            self.state == "well" and self.waited_on if self.has_metrics and self.state != "frozen" else None
        )

    async def progress(self):
        self.asked["progress"] += 1
        if self.state == "broken":
            return Sign.FAILED
        return Sign.PROGRESS if await self._unless("frozen", "stuck", "paused", for_s=25) else Sign.NONE

    def sighting(self):
        replied_s = 0.01 if self.replying and self.state == "well" else math.inf
        return Sighting(self.url, replied_s, 0.0 if self.waited_on else math.inf, self.longest_s)


class Cluster:
    def __init__(self, workers=3, servers=2):
        self.servers = [Server(f"s{number}") for number in range(servers)]
        self.loads = Loads(Random(0))
        self.report_loads = self.loads.report
        names = [f"w{number}" for number in range(workers)]
        self.run = SimpleNamespace(
            first_worker="w0", roster=names, weight_version=None, served_as=None, pause=None
        )
        self.lookouts, view = {}, SimpleNamespace(run=self.run)
        for name in names:
            process = SimpleNamespace(name=name, view=view, network=self, crew=Crew(), random=Random(name))
            self.lookouts[name] = Lookout(process, self, UPDATE_PATIENCE_S)
            self.lookouts[name].start()

    def call(self, peer, request):
        answer = asyncio.get_running_loop().create_future()
        answer.set_result(self.lookouts[peer].hear(request))
        return answer

    def probes(self):
        return {server.url: server for server in self.servers}

    def sightings(self):
        return [server.sighting() for server in self.servers]

    def obey(self, verdicts):
        for server, health in zip(self.servers, verdicts, strict=True):
            server.verdict = "moved" if health.move else health.state
            server.ever |= {server.verdict} - {"unknown"}

    async def after(self, seconds, *states):
        """Puts the servers in these states, and gives the verdicts that long afterwards."""
        for server, state in zip(self.servers, states, strict=False):
            server.state = state
        await asyncio.sleep(seconds)
        return [server.verdict for server in self.servers]


@pytest.mark.parametrize(("state", "shunned_s", "moved_s"), [("frozen", 6, 13), ("stuck", 9, 25)])
@in_virtual_time
async def test_a_hung_server_is_shunned_then_loses_its_calls_and_then_recovers(state, shunned_s, moved_s):
    cluster = Cluster()
    assert await cluster.after(30) == ["ok", "ok"]
    assert await cluster.after(shunned_s, state) == ["hung", "ok"]
    assert await cluster.after(moved_s - shunned_s) == ["moved", "ok"]
    cluster.servers[0].waited_on = False
    assert await cluster.after(100) in (["hung", "ok"], ["moved", "ok"])
    assert await cluster.after(4, "well") == ["ok", "ok"]


@in_virtual_time
async def test_an_idle_server_is_examined_before_calls_are_moved_to_it():
    cluster = Cluster(servers=3)
    for server in cluster.servers[1:]:
        server.waited_on = False
    assert await cluster.after(100, "stuck", "stuck", "stuck") == ["hung", "hung", "hung"]
    assert await cluster.after(15, "stuck", "stuck", "well") == ["moved", "moved", "ok"]


@in_virtual_time
async def test_long_generations_are_never_doubted():
    cluster = Cluster()
    await cluster.after(1000)
    assert all(server.ever == {"ok"} for server in cluster.servers)


@in_virtual_time
async def test_where_generations_are_long_a_server_that_may_be_full_keeps_its_calls_for_longer():
    cluster = Cluster()
    cluster.servers[1].longest_s = 50
    assert await cluster.after(70, "stuck") == ["hung", "ok"]
    assert await cluster.after(15) == ["moved", "ok"]
    await cluster.after(5, "well")
    assert await cluster.after(25, "broken") == ["moved", "ok"]


@in_virtual_time
async def test_a_server_that_refuses_connections_may_finish_its_generations():
    assert await Cluster().after(100, "refusing") == ["unreachable", "ok"]


@in_virtual_time
async def test_a_paused_server_is_not_hung_until_no_update_could_take_that_long():
    cluster = Cluster()
    assert await cluster.after(UPDATE_PATIENCE_S - 1, "paused") == ["paused", "ok"]
    assert cluster.servers[0].ever <= {"ok", "paused"}
    assert await cluster.after(20) == ["moved", "ok"]


@pytest.mark.parametrize(("state", "verdict"), [("stuck", "paused"), ("frozen", "hung")])
@in_virtual_time
async def test_an_update_that_no_server_admits_to_and_that_ends_on_each_in_turn_moves_nothing(state, verdict):
    cluster = Cluster()
    await cluster.after(30)
    await cluster.after(1, state, state)
    cluster.run.weight_version = "2"
    assert await cluster.after(100) == [verdict, verdict]
    await cluster.after(8, "well")
    assert await cluster.after(4, "well", "well") == ["ok", "ok"]
    assert all(server.ever == {"ok", verdict} for server in cluster.servers)


@in_virtual_time
async def test_no_generation_is_asked_for_in_a_checkpoints_pause():
    cluster = Cluster()
    cluster.run.pause = object()
    assert await cluster.after(28, "frozen") == ["hung", "ok"]
    assert not any(server.asked["progress"] for server in cluster.servers)


@in_virtual_time
async def test_a_server_that_generates_nothing_is_found_out_in_a_checkpoints_pause():
    cluster = Cluster(servers=5)
    cluster.run.pause, cluster.servers[3].has_metrics = object(), False
    await cluster.after(2)
    cluster.servers[4].waited_on = False
    assert await cluster.after(12, "stuck", "well", "paused") == ["hung", "ok", "paused", "ok", "ok"]
    assert await cluster.after(4, "well", "well", "well") == ["ok"] * 5
    assert not any(server.asked["progress"] for server in cluster.servers)


@in_virtual_time
async def test_the_next_watcher_does_not_give_a_hung_server_its_rollouts_back():
    cluster = Cluster()
    await cluster.after(30, "stuck")
    cluster.servers[0].ever, cluster.servers[0].waited_on = set(), False
    cluster.run.first_worker = "w1"
    await cluster.after(30)
    assert "ok" not in cluster.servers[0].ever
    assert await cluster.after(4, "well") == ["ok", "ok"]


@pytest.mark.parametrize("workers", [64, 1024])
@in_virtual_time
async def test_the_load_on_a_server_does_not_grow_with_the_workers(workers):
    cluster, seconds = Cluster(workers), 20
    busy, quiet = cluster.servers
    busy.replying = True
    assert await cluster.after(seconds) == ["ok", "ok"]
    assert busy.asked.total() <= 2
    assert quiet.asked["ping"] <= seconds and quiet.asked["progress"] <= seconds / 2


@in_virtual_time
async def test_every_worker_reports_a_verdict_as_soon_as_one_does():
    cluster = Cluster()
    await cluster.after(30)
    cluster.servers[0].state, seen = "frozen", set()
    for _ in range(100):
        await asyncio.sleep(0.1)
        seen.add(tuple([(await each.latest())[0].state for each in cluster.lookouts.values()]))
    assert seen == {("ok",) * 3, ("hung",) * 3}
