"""Where many workers place new rollouts, with their real reports and the simulator's clock."""

import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from rollbook.core.spots import Spot
from rollbook.core.worker.loads import Loads, Visit
from rollbook.protocol.waiting import Crew
from rollbook.protocol.workers.engine_monitor import Lookout
from tests.sim.test_lookout import Server, in_virtual_time


class Fleet:
    def __init__(self, workers, servers, seed=0):
        self.random, self.spots = Random(seed), [Spot(f"s{number}") for number in range(servers)]
        names, probes = [f"w{n}" for n in range(workers)], {url: Server(url) for url, _ in self.spots}
        self.run = SimpleNamespace(
            first_worker="w0", roster=names, weight_version=None, served_as=None, pause=None
        )
        self.loads, self.lookouts, self.cut_off = {}, {}, set()
        for name in names:
            random, view = Random(f"{seed} {name}"), SimpleNamespace(run=self.run)
            loads = self.loads[name] = Loads(random)
            loads.offer_only(self.spots)
            pool = SimpleNamespace(
                loads=loads, report_loads=loads.report, probes=probes.copy, sightings=list, obey=len
            )
            process = SimpleNamespace(name=name, view=view, network=self, crew=Crew(), random=random)
            self.lookouts[name] = Lookout(process, pool, 300)
            self.lookouts[name].start()

    def call(self, peer, request):
        answer = asyncio.get_running_loop().create_future()
        if request.worker not in self.cut_off:
            answer.set_result(self.lookouts[peer].hear(request))
        return answer

    def arrive(self, worker=None):
        return Visit(self.loads[worker or self.random.choice(self.run.roster)])

    async def keep_busy(self, *calls, worker=None):
        """With that many calls of older rollouts on each server."""
        for spot, count in zip(self.spots, calls, strict=False):
            for _ in range(count):
                self.arrive(worker).told(spot)
        await asyncio.sleep(3)

    async def start(self, rollouts, over_s=0.0, *, brief=False):
        """Returns how many each server got. With no time, all arrive before any shard has answered."""
        placed, visits = Counter(), (self.arrive() for _ in range(rollouts))
        for visit in visits if over_s else list(visits):
            visit.told(None)
            placed[visit.home] += 1
            if brief:
                visit.end()
            await asyncio.sleep(over_s / rollouts)
        return [placed[spot] for spot in self.spots]

    def shown(self):
        return {load.spot.server: load.calls for load in self.lookouts["w1"].loads}


@pytest.mark.parametrize("workers", [1, 4, 12])
@in_virtual_time
async def test_rollouts_that_start_one_at_a_time_avoid_a_busy_server(workers):
    fleet = Fleet(workers, 4)
    await fleet.keep_busy(19)
    busy, *idle = await fleet.start(60, 1, brief=True)
    assert busy == 0 and min(idle) >= 14


@pytest.mark.parametrize("workers", [1, 16, 128])
@pytest.mark.parametrize("over_s", [0, 2, 20])
@in_virtual_time
async def test_a_burst_fills_an_idle_server_only_to_the_level_of_the_others(workers, over_s):
    fleet, before = Fleet(workers, 8), [0, *[100] * 7]
    await fleet.keep_busy(*before)
    after = [*map(sum, zip(before, await fleet.start(900, over_s), strict=True))]
    assert min(after) >= 170 and max(after) <= 230


@in_virtual_time
async def test_workers_that_place_one_rollout_each_do_not_all_pick_the_same_server():
    fleet = Fleet(128, 8)
    await fleet.keep_busy(9, *[10] * 7)
    assert max(await fleet.start(128)) <= 32


@in_virtual_time
async def test_rollouts_that_are_all_in_their_tools_do_not_gather_on_one_server():
    fleet = Fleet(4, 2)
    await fleet.keep_busy(6)
    assert max(await fleet.start(400, 10, brief=True)) <= 230


@in_virtual_time
async def test_loads_outlast_their_watcher_and_not_their_worker():
    fleet = Fleet(3, 2)
    await fleet.keep_busy(5, 0, worker="w1")
    await fleet.keep_busy(2, 9, worker="w2")
    assert fleet.shown() == {"s0": 7, "s1": 9}
    fleet.run.first_worker = "w1"
    await asyncio.sleep(3)
    assert fleet.shown() == {"s0": 7, "s1": 9}
    fleet.cut_off.add("w2")
    await asyncio.sleep(7)
    assert fleet.shown() == {"s0": 5}


@in_virtual_time
async def test_nothing_is_remembered_of_calls_that_are_long_over():
    fleet = Fleet(3, 2)
    await fleet.start(20, 4, brief=True)
    assert fleet.shown() == {"s0": 0, "s1": 0}
    await asyncio.sleep(35)
    assert fleet.shown() == {}
