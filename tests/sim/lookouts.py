"""Workers that watch scripted model servers, on the simulator's clock."""

import asyncio
import math
from collections import Counter
from functools import wraps
from random import Random
from types import SimpleNamespace

from rollbook.core.engine_queues import EngineQueue
from rollbook.core.worker.engines import Sighting
from rollbook.core.worker.loads import Loads, Visit
from rollbook.protocol.waiting import Crew, now
from rollbook.protocol.workers.engine_monitor import EngineMonitor, Sign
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

    models, version, unlabelled, flawed = (), None, False, ""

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

    async def weight_version(self):
        return self.version

    async def flaw(self):
        return self.flawed if self.state == "well" else None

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
        self.lookouts, view, self.admits = {}, SimpleNamespace(run=self.run), False
        for name in names:
            process = SimpleNamespace(name=name, view=view, network=self, crew=Crew(), random=Random(name))
            self.lookouts[name] = EngineMonitor(
                process, self, UPDATE_PATIENCE_S, admits_any=lambda: self.admits
            )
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


class Fleet:
    """Each of its workers has loads of its own."""

    def __init__(self, workers, servers, seed=0):
        self.random, self.engine_queues = (
            Random(seed),
            [EngineQueue(f"s{number}") for number in range(servers)],
        )
        names, probes = [f"w{n}" for n in range(workers)], {url: Server(url) for url, _ in self.engine_queues}
        self.run = SimpleNamespace(
            first_worker="w0", roster=names, weight_version=None, served_as=None, pause=None
        )
        self.loads, self.lookouts, self.cut_off = {}, {}, set()
        for name in names:
            random, view = Random(f"{seed} {name}"), SimpleNamespace(run=self.run)
            loads = self.loads[name] = Loads(random)
            loads.offer_only(self.engine_queues)
            pool = SimpleNamespace(
                loads=loads, report_loads=loads.report, probes=probes.copy, sightings=list, obey=len
            )
            process = SimpleNamespace(name=name, view=view, network=self, crew=Crew(), random=random)
            self.lookouts[name] = EngineMonitor(process, pool, 300)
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
        for engine_queue, count in zip(self.engine_queues, calls, strict=False):
            for _ in range(count):
                self.arrive(worker).told(engine_queue)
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
        return [placed[engine_queue] for engine_queue in self.engine_queues]

    async def play(self, turns):
        """One whole rollout, with each call at a random worker. Returns its engine queue."""
        home = None
        for _ in range(turns):
            (visit := self.arrive()).told(home)
            await asyncio.sleep(self.random.uniform(3, 5) / turns)
            visit.end()
            home = visit.home
        return home

    async def steps(self, count, rollouts, turns):
        """Each starts as the one before ends. Returns how many of the last one's each server got."""
        for _ in range(count):
            homes = await asyncio.gather(*(self.play(turns) for _ in range(rollouts)))
        return [*map(homes.count, self.engine_queues)]

    async def flow(self, count, rollouts, turns):
        """The same with no barrier: each rollout starts as another ends."""
        lanes = await asyncio.gather(*(self.steps(count, 1, turns) for _ in range(rollouts)))
        return [*map(sum, zip(*lanes, strict=True))]

    def shown(self):
        return {load.engine_queue.server: load.calls for load in self.lookouts["w1"].loads}
