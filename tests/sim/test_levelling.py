"""Leads go to the keepers that have room for them, and come home once there is room there."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from rollbook.protocol import timing
from rollbook.protocol.keepers import election, log, reading
from rollbook.protocol.keepers.levelling import LATE_S, Levelling
from rollbook.protocol.pace import Pace
from rollbook.sim.plants import Plant
from tests.sim.loaded import offer, p99_s, perform_with_rows

SHAPE = {"shards": 12, "quarantine_s": 5}
STEP_S = 0.00015


def leads(stage):
    return Counter(each.leader for each in stage.cluster.store.placements.values())


def terms(stage):
    return [each.term for each in stage.cluster.store.placements.values()]


def slow_down(stage, **times):
    """Each host's keeper takes so many times as long for each step."""
    for host in stage.cluster.hosts:
        stage.faults.short_cpu(f"{host}/k", STEP_S * times.get(host, 1))
        process = stage.program(f"{host}/k")._process
        process.all_cpu_s = process.cpu_s  # It is busy, and not starved.


def calls_for(stage, seconds):
    return offer(stage, 100, seconds, lambda: stage.world.random.choice(stage.workers[:2]))


async def a_slow_keeper_is_one_of_two(stage):
    await asyncio.sleep(8)
    slow_down(stage, h1=4)
    mend = stage.faults.crash("h2/k")
    await p99_s(await calls_for(stage, 8))
    assert await p99_s(await calls_for(stage, 3)) < 0.25, "Calls wait."
    mend()
    slow_down(stage)
    await stage.until(lambda: set(leads(stage).values()) == {4})
    await stage.health()


@pytest.mark.parametrize("seed", range(2))
def test_a_slow_keeper_hands_leads_over_even_with_two_copies_and_later_takes_them_back(seed):
    assert perform_with_rows(a_slow_keeper_is_one_of_two, 0, seed, **SHAPE) is None


def test_calls_wait_without_that():
    undone = Plant(Levelling.run, "await self._give_one()", "pass")
    assert "Calls wait" in perform_with_rows(a_slow_keeper_is_one_of_two, 0, 1, undone, **SHAPE).message


def test_no_lead_moves_if_all_keepers_are_as_loaded():
    async def script(stage):
        await asyncio.sleep(8)
        before = terms(stage)
        slow_down(stage, h0=4, h1=4, h2=4)
        await p99_s(await calls_for(stage, 6))
        assert terms(stage) == before
        slow_down(stage)

    assert perform_with_rows(script, 0, **SHAPE) is None


def test_two_slow_keepers_do_not_swamp_the_third():
    async def script(stage):
        await asyncio.sleep(8)
        slow_down(stage, h0=2, h1=7, h2=7)
        await p99_s(await calls_for(stage, 12))
        assert leads(stage)["h0"] > 4 and max(terms(stage)) == 2  # None has moved twice.
        assert stage.program("h0/k")._levelling.late_s < LATE_S
        slow_down(stage)

    assert perform_with_rows(script, 0, **SHAPE) is None


def test_time_that_the_kernel_does_not_see_counts_as_load():
    """A virtual machine loses half of its time, in slices too short for its keeper to count as starved."""

    async def script(stage):
        await asyncio.sleep(8)
        slow_down(stage, h1=3)
        end = stage.faults._pulse(partial(stage.faults.freeze, "h1/k"), 0.033, 0.019)
        await p99_s(await calls_for(stage, 7))
        assert leads(stage)["h1"] < 3
        end()

    assert perform_with_rows(script, 0, **SHAPE) is None


def test_a_busy_keeper_whose_calls_hardly_wait_keeps_its_leads():
    """On a large cluster all are so busy, and leads that went by load alone went back and forth."""

    async def script(stage):
        await asyncio.sleep(8)
        before = terms(stage)
        slow_down(stage, h0=4, h1=2, h2=2)
        await p99_s(await calls_for(stage, 8))
        assert terms(stage) == before
        slow_down(stage)

    assert perform_with_rows(script, 0, **SHAPE | {"shards": 1}) is None


def test_a_slow_keeper_hands_over_while_a_copy_is_filled_and_its_followers_are_behind(monkeypatch):
    """In a cold start, a slow leader cannot feed its third copy, drops it, and is far ahead of the second."""
    monkeypatch.setattr(election, "CHUNK_BYTES", -1)

    async def script(stage):
        await asyncio.sleep(8)
        mend = stage.faults.crash("h2/k")
        await p99_s(await calls_for(stage, 7))
        mend()
        before = leads(stage)["h1"]
        slow_down(stage, h1=5)
        await p99_s(await calls_for(stage, 8))
        assert all(each.learner for each in stage.cluster.store.placements.values())
        assert leads(stage)["h1"] < before - 1, "It kept its leads."
        slow_down(stage)
        for host in stage.cluster.hosts:
            stage.program(f"{host}/k")._process.pace = Pace()
        stage.faults.crash("h2/k")()
        await stage.health()

    monkeypatch.setattr(log, "SENT_BYTES", 2000)
    monkeypatch.setattr(reading, "CHUNK_BYTES", 2000)
    monkeypatch.setattr(timing, "YIELD_TO_BETTER", 0.25)
    assert perform_with_rows(script, 3000, **SHAPE | {"move_bytes_per_s": 1000}) is None
