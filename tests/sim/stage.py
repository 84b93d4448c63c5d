"""The simulator's cluster under a script, for faults that are too exact to leave to chance."""

import asyncio
import os
from dataclasses import replace
from random import Random

import pytest

from rollbook.core.cluster.quarantine import USUAL_S
from rollbook.core.commands import Settle
from rollbook.core.errors import ApiError
from rollbook.protocol.control.coordinator import Coordinator, NotReached
from rollbook.sim.agents import Fleet
from rollbook.sim.books import Fold, check_rest, whole_log
from rollbook.sim.cluster import Cluster
from rollbook.sim.faults import Faults
from rollbook.sim.oracle.verdict import judge
from rollbook.sim.requests import Requests
from rollbook.sim.run import play
from rollbook.sim.shape import Shape
from rollbook.sim.world import World

LONGEST_S = 300
QUIET = {"weather": "faulty", "hosts": 3, "workers": 1, "shards": 1, "generate_s": 0.05, "hasty": False}
QUIET |= {"changes_hosts": False, "spares": 0, "move_bytes_per_s": 1e9, "keepers": 1}
QUIET |= {"racks": "", "long_turns": False, "quarantine_s": USUAL_S}
CALM = replace(Shape.draw(Random(0)), **QUIET | {"weather": "calm", "clock_skew": 0, "pause_limit_s": 28})


class KnownBug(AssertionError):
    """The very failure that a test is expected to have."""


def perform(script, seed, plant=None, **shape):
    """Returns the failure, if any. The seed still draws latencies, clocks and buffer sizes.

    Any change to the protocol shifts those draws. So does each value of `ROLLBOOK_TEST_DEAL`, which shows
    whether a script passes only by luck.
    """
    world = World(seed, tracing=False)
    world.shape = replace(world.shape, **QUIET | shape)
    world.habits.clear()
    if deal := os.environ.get("ROLLBOOK_TEST_DEAL"):
        world.random.seed(f"{seed}/{deal}")
    play(world, lambda: Stage(world).run(script), plant)
    return world.failure


class Scripts(list):
    """A module's scripts. As a decorator it adds one, with the plant that undoes its fix and the symptom."""

    def __call__(self, undone, symptom, **shape):
        def register(function):
            self.append(pytest.param(function, undone, symptom, shape, id=function.__name__))
            return function

        return register

    def each(self):
        return pytest.mark.parametrize(("function", "undone", "symptom", "shape"), self)


class Stage:
    def __init__(self, world):
        self.world = world
        self.cluster = Cluster(world)
        self.faults = Faults(world, self.cluster)
        self.fleet = Fleet(world, self.cluster)
        self.requests = Requests(world, self.cluster)
        self.workers = self.cluster.workers

    async def run(self, script):
        self.world.scheduler.after(LONGEST_S, self.world.fail, "progress", "The script never ended.")
        for name in self.cluster.processes:
            self.cluster.start(name)
        await self.health()
        await script(self)
        judge(self.world)
        await check_rest(self.world, self.cluster)
        self.world.scheduler.stopped = True

    async def until(self, holds):
        while not holds():
            await asyncio.sleep(0.01)

    async def health(self):
        await self.until(lambda: not self.cluster.problem())

    @property
    def leader(self):
        return self.cluster.store.placements[0].leader

    def delivery(self, exchange):
        """The tick from which the ledger dates its reply."""
        fold = Fold(whole_log(self.cluster, self.leader, 0))
        (rollout,) = (each for each in fold.rollouts() if each.id == exchange.prompt.rollout)
        return rollout.branches[exchange.timeline].calls[exchange.call].delivery

    def delay_outcomes(self, worker, seconds, only=None):
        """Those of all its attempts, or `only` of one."""
        ledger = self.program(worker).session.ledger
        tell = ledger.tell

        def late(shard, command, *rest):
            if isinstance(command, Settle) and only in (None, command.attempt):
                return asyncio.get_running_loop().call_later(seconds, tell, shard, command, *rest)
            return tell(shard, command, *rest)

        ledger.tell = late

    def program(self, name):
        return self.cluster.lives[name].program

    def start(self, name, work):
        """Runs a coroutine in that process. Returns a future that the script can wait for."""
        result = self.world.loop.create_future()

        async def carry():
            try:
                result.set_result(await work)
            except NotReached as missed:
                result.set_result(missed.checkpoint)
            except (ApiError, AssertionError) as error:
                result.set_exception(error)

        self.cluster.lives[name].loop.create_task(carry())
        return result

    def prepare(self, worker, name, request_id=None):
        """Once, on that worker. `requests.prepare` asks any worker until one answers."""
        coordinator = Coordinator(self.program(worker).process, self.program(worker).session)
        return self.start(worker, coordinator.prepare(name, 0, 28, "refuse", request_id))

    def send(self, worker, prompt=None):
        return self.fleet.send(prompt or self.fleet.first_prompt(), 1, worker, marked=False, pinned=False)

    async def call(self, worker):
        connection = self.send(worker)
        await connection.over
        assert connection.exchange.read, f"The call failed: {connection.exchange.error}"
        return connection.exchange
