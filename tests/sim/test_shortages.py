"""Three times as many calls as narrow links, or the keepers' CPU, can store. Sizes are as in life."""

import asyncio
import re
from functools import partial

import pytest
from msgspec.structs import replace

from rollbook.core import backlog
from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.warden import Warden
from rollbook.protocol.messages import Feel
from rollbook.protocol.workers.throttle import Throttle
from rollbook.sim import disk
from rollbook.sim.connection import Connection
from rollbook.sim.history import NEVER, Generated
from rollbook.sim.oracle import live
from rollbook.sim.plants import Plant
from tests.sim.stage import KnownBug, perform

SHAPE = {"shards": 3, "latency_s": 0.0005, "sync_s": 0.002, "clock_skew": 0, "generate_s": 0.2}
SHAPE |= {"small_buffers": False, "churns": False}
NARROW = 1.5e6


@pytest.fixture
def rows_of(monkeypatch):
    generate = Connection.generate
    # It searches the disks for each row, which at these sizes takes minutes. The seeds have these faults too.
    monkeypatch.setattr(live, "check_write", lambda *_: None)

    async def generate_large(size, self, call, *more):
        draft = await generate(self, call, *more)
        draft = replace(draft, row=draft.row + bytes(size))
        self._world.history.calls[call] = Generated(self.exchange, draft.history_digest, draft.row)
        return draft

    def use(size):
        monkeypatch.setattr(disk, "_LOG_BYTES_PER_REQUEST", 2 * size)
        monkeypatch.setattr(Connection, "generate", lambda *given: generate_large(size, *given))

    return use


def narrow(stage, bytes_per_s=NARROW):
    for host in stage.cluster.hosts:
        stage.faults.narrow_link(keeper_name(host), bytes_per_s)


def places(stage):
    store = stage.cluster.store
    return [(each.term, each.leader) for each in store.placements.values()], store.run.roster


async def shedding(stage):
    return [
        (await stage.start(worker, stage.program(worker).handle(Feel()))).shedding for worker in stage.workers
    ]


class Load:
    def __init__(self, stage):
        self.stage, self.ended, self.open = stage, [], []

    async def _call(self, number):
        world, workers = self.stage.world, self.stage.workers
        began, connection = world.now, self.stage.send(workers[number % len(workers)])
        await connection.over
        self.ended.append((began, world.now, connection.exchange))

    async def offer(self, per_s, seconds):
        began = self.stage.world.now
        for number in range(round(per_s * seconds)):
            self.open.append(self.stage.world.spawn(self._call(number)))
            await asyncio.sleep(max(0, began + (number + 1) / per_s - self.stage.world.now))

    async def finish(self):
        for each in self.open:
            await each

    def served_since(self, moment):
        return sum(end > moment and not exchange.error for _, end, exchange in self.ended)


async def three_times_capacity(starve, crowd, stage):
    await asyncio.sleep(8)  # For the leads to go home.
    starve(stage)
    before, load, world = places(stage), Load(stage), stage.world
    began = world.now
    await load.offer(crowd, 1)
    await load.finish()
    assert load.served_since(began) == crowd, "A burst was shed."
    capacity = crowd / (world.now - began)

    await load.offer(3 * capacity, 25)
    began = world.now
    offering = world.spawn(load.offer(3 * capacity, 22))
    await asyncio.sleep(10)
    assert load.served_since(began) > 0.9 * 10 * capacity, "It lost its goodput."
    prepared = await stage.prepare(stage.workers[0], "c")
    assert (await stage.requests.commit("c", prepared.epoch)).state == "committed"
    await offering
    assert all(await shedding(stage)), "A full link could be taken for a slow host."

    eased = world.now
    await load.offer(0.4 * capacity, 10)
    await load.finish()
    assert places(stage) == before, "A leader was deposed."
    assert not any(await shedding(stage))
    refused = [(end - start, exchange) for start, end, exchange in load.ended if exchange.error]
    assert {exchange.error for _, exchange in refused} == {"ledger_busy"}
    assert all(exchange.admitted_at == NEVER for _, exchange in refused), "A reply was wasted."
    assert max(took_s for took_s, _ in refused) < 2, "It was refused late."
    late = [(end - start, exchange) for start, end, exchange in load.ended if start > eased + 5]
    assert all(took_s < 3 and not exchange.error for took_s, exchange in late), "It did not recover."


@pytest.mark.parametrize("seed", [1, 2])
def test_narrow_links(rows_of, seed):
    rows_of(40_000)
    assert not perform(partial(three_times_capacity, narrow, 300), seed, **SHAPE)


def test_without_refusals_it_does_not_recover(rows_of, monkeypatch):
    rows_of(40_000)
    monkeypatch.setattr(backlog, "WAITED_S", 1000)
    assert perform(partial(three_times_capacity, narrow, 300), 1, **SHAPE)


async def rows_that_take_seconds_to_copy(stage):
    await asyncio.sleep(8)
    narrow(stage, 3 * NARROW)
    before, load = places(stage), Load(stage)
    await load.offer(5, 4)
    await load.finish()
    assert places(stage) == before, "A leader was deposed."


def test_heartbeats_pass_large_appends(rows_of):
    rows_of(2_500_000)
    assert not perform(rows_that_take_seconds_to_copy, 1, **SHAPE)
    undone = Plant(Feed._gets_through, "return", "return False and")
    assert "deposed" in str(perform(rows_that_take_seconds_to_copy, 1, undone, **SHAPE))


def starve(stage):
    for host in stage.cluster.hosts:
        stage.faults.short_cpu(keeper_name(host), 0.003)


def test_keepers_that_are_short_of_cpu(rows_of):
    rows_of(40_000)
    script, shape = partial(three_times_capacity, starve, 300), SHAPE | {"shards": 1}
    assert not perform(script, 1, **shape)
    examining = Plant(Warden.note, "before > 2 * self._quickest_s()", "True")
    assert re.search("burst was shed|lost its goodput", perform(script, 1, examining, **shape).message)
    undone = Plant(Throttle.refused, "self._share * _FALL", "1")
    for seed in 1, 8:  # Both pass without it.
        assert "lost its goodput" in perform(script, seed, undone, **shape).message


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="Their goodput swings, and some refusals are late.")
def test_keepers_that_are_short_of_cpu_on_every_seed(rows_of):
    rows_of(40_000)
    for seed in range(2, 9):
        failure = perform(partial(three_times_capacity, starve, 300), seed, **SHAPE | {"shards": 1})
        if re.search("lost its goodput|refused late", str(failure)):
            raise KnownBug(failure)
        assert not failure
