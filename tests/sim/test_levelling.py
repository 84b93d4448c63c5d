"""Leads go to the keepers that have room for them, and come home once there is room there."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from rollbook.protocol import timing
from rollbook.protocol.keepers import election, log, membership, reading
from rollbook.protocol.keepers.election import Candidate
from rollbook.protocol.keepers.levelling import LATE_S, Levelling
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.pace import Pace
from rollbook.sim.plants import Plant
from tests.sim.loaded import offer, p99_s, perform_with_rows
from tests.sim.stage import KnownBug, Scripts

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


def calls_for(stage, seconds):
    return offer(stage, 100, seconds, lambda: stage.world.random.choice(stage.workers[:2]))


def hand_overs(stage, host):
    """Returns a list that gets the seconds from now to each time that this host loses a lead."""
    store, began, moves = stage.cluster.store, stage.world.now, []

    def on_placement(shard, old, new, witness=store.on_placement):
        if old.leader == host != new.leader:
            moves.append(stage.world.now - began)
        witness(shard, old, new)

    store.on_placement = on_placement
    return moves


async def a_slow_keeper_is_one_of_two(stage):
    await asyncio.sleep(8)
    slow_down(stage, h1=5)
    mend, moves = stage.faults.crash("h2/k"), hand_overs(stage, "h1")
    await p99_s(await calls_for(stage, 8))
    moved = -1
    while moved < len(moves):  # With a lead or two left it may be late once more, and must then give again.
        moved, wait_s = len(moves), await p99_s(await calls_for(stage, 9))
    assert wait_s < 0.25, "Calls wait."
    assert moves[0] < 5 and moves[2] < 7, "The leads moved slowly."
    mend()
    slow_down(stage)
    await stage.until(lambda: set(leads(stage).values()) == {4})
    await stage.health()


@pytest.mark.parametrize("seed", range(3))
def test_a_slow_keeper_hands_leads_over_even_with_two_copies_and_later_takes_them_back(seed):
    assert perform_with_rows(a_slow_keeper_is_one_of_two, 0, seed, **SHAPE | {"quarantine_s": 30}) is None


def test_calls_wait_without_that():
    undone = Plant(Levelling.run, "await self._give_one()", "pass")
    assert "Calls wait" in perform_with_rows(a_slow_keeper_is_one_of_two, 0, 1, undone, **SHAPE).message


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("times", [4, 5])
def test_calls_are_prompt_again_8_s_after_one_of_two_keepers_has_slowed(times, seed):
    async def script(stage):
        await asyncio.sleep(8)
        slow_down(stage, h1=times)
        mend = stage.faults.crash("h2/k")
        await p99_s(await calls_for(stage, 8))
        assert await p99_s(await calls_for(stage, 3)) < 0.25, "Calls wait."
        mend()
        slow_down(stage)
        await stage.until(lambda: set(leads(stage).values()) == {4})
        await stage.health()

    assert perform_with_rows(script, 0, seed, **SHAPE) is None


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="It must be late for three seconds in a row.")
def test_a_keeper_that_is_late_only_in_spells_hands_leads_over_too():
    """So is one that is just short of CPU, as at four times as slow, but its spells come by chance."""
    waits_s = []

    async def script(stage):
        await asyncio.sleep(8)
        slow_down(stage)
        end = stage.faults._pulse(partial(stage.faults.short_cpu, "h1/k", 10 * STEP_S), 0.7, 2.3)
        await p99_s(await calls_for(stage, 8))
        waits_s.append(await p99_s(await calls_for(stage, 6)))
        end()

    assert perform_with_rows(script, 0, **SHAPE) is None
    if waits_s[0] >= 0.25:
        raise KnownBug(waits_s)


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
        await p99_s(await calls_for(stage, 6))
        assert leads(stage)["h0"] > 4
        await p99_s(await calls_for(stage, 6))
        assert leads(stage)["h0"] > 4 and max(terms(stage)) == 2  # None has moved twice.
        assert stage.program("h0/k")._levelling.late_s < LATE_S
        slow_down(stage)

    assert perform_with_rows(script, 0, **SHAPE) is None


def test_time_that_the_kernel_does_not_see_counts_as_load():
    """A virtual machine loses most of its time, in slices too short for its keeper to count as starved."""

    async def script(stage):
        await asyncio.sleep(8)
        slow_down(stage, h1=3)
        end = stage.faults._pulse(partial(stage.faults.freeze, "h1/k"), 0.045, 0.025)
        await p99_s(await calls_for(stage, 6))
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


script = Scripts()


def steal(stage, host, stopped_s, running_s):
    """The kernel sees none of it."""
    process = stage.program(f"{host}/k")._process
    process.all_cpu_s = lambda: stage.world.now  # It is busy, and not starved.
    return stage.faults._pulse(partial(stage.faults.freeze, f"{host}/k"), stopped_s, running_s)


@script(Plant(Levelling._give_one, "if self.jammed", "if False"), "kept its lead", shards=1)
async def a_jammed_keeper_hands_over_to_one_that_is_prompt_though_it_is_busy(stage):
    await asyncio.sleep(3)
    old, others = stage.leader, [host for host in stage.cluster.hosts if host != stage.leader]
    for host in others:
        stage.program(f"{host}/k")._process.queued_s = lambda: 0.12 * stage.world.now
    ends = [steal(stage, old, 0.19, 0.02), *(steal(stage, host, 0.031, 0.0007) for host in others)]
    await p99_s(await offer(stage, 40, 7, lambda: f"{others[0]}/w0"))
    assert stage.leader != old, "It kept its lead."
    for end in ends:
        end()


@script(Plant(Candidate._should_stand, "standings[host].reluctant", "False"), "went back", shards=1)
async def a_home_that_gave_its_lead_away_leaves_it_to_the_third_copy_when_the_taker_is_lost(stage):
    await asyncio.sleep(3)
    home = stage.leader
    end = steal(stage, home, 0.19, 0.02)
    await p99_s(await offer(stage, 40, 7, lambda: f"{home}/w0"))
    await asyncio.sleep(0.6)
    taker = stage.leader
    assert taker != home
    mend = stage.faults.crash(f"{taker}/k")
    await stage.until(lambda: stage.leader != taker)
    assert stage.leader != home, "The lead went back."
    end()
    mend()
    await stage.health()


@script(Plant(Candidate._take_over, "self._answering |", "set() |"), "folded afresh", shards=1)
async def a_home_takes_its_lead_back_with_all_that_a_slow_leader_has(stage):
    home, worker = stage.leader, f"{stage.leader}/w0"
    mend = stage.faults.crash(f"{home}/k")
    await stage.until(lambda: stage.leader != home)
    mend()
    await stage.health()
    old, loads = stage.cluster.replica(stage.leader, 0).log, []
    old._begin_fold = lambda *given: loads.append(1) or Log._begin_fold(old, *given)
    stage.program(f"{stage.leader}/k")._process.quarantine_s = 0
    end = stage.faults.slow_link(f"{stage.leader}/k", 0.06)
    while stage.leader != home:
        await offer(stage, 100, 0.5, lambda: worker)
    end()
    await asyncio.sleep(3)
    assert not loads, "The old leader's book was folded afresh."


@script(
    Plant(membership._has_room, "if gauged.jammed", "if False"),
    "went to",
    hosts=5,
    shards=1,
    rebuild_after_s=1,
)
async def a_lost_copy_is_rebuilt_on_a_prompt_host(stage):
    placements = stage.cluster.store.placements
    slow, prompt = (host for host in stage.cluster.hosts if host not in placements[0].voters)
    end = steal(stage, slow, 0.19, 0.02)
    lost = next(host for host in placements[0].voters if host != stage.leader)
    mend = stage.faults.crash(f"{lost}/k")
    await stage.until(lambda: lost not in placements[0].members)
    assert prompt in placements[0].members, "The copy went to the slow host."
    end()
    mend()
    await stage.health()


@script(Plant(Levelling.run, "self._note_room()", "pass"), "went back", shards=1, quarantine_s=20)
async def a_lead_does_not_come_home_for_a_lull(stage):
    await asyncio.sleep(3)
    home = stage.leader
    for slow_s in 7, 2, 2:
        end = steal(stage, home, 0.19, 0.02)
        await p99_s(await offer(stage, 40, slow_s, lambda: f"{home}/w0"))
        end()
        await asyncio.sleep(0.6)
        for _ in range(33):
            assert stage.leader != home, "The lead went back."
            await asyncio.sleep(1)
    await stage.until(lambda: stage.leader == home)


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in 1, 2:
        assert perform_with_rows(function, 0, seed, **SHAPE | shape) is None, f"seed {seed}"
    failures = (perform_with_rows(function, 0, seed, undone, **SHAPE | shape) for seed in range(1, 9))
    assert any(failure and symptom in failure.message for failure in failures)
