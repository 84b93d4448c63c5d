"""Shedding relieves a slow or crowded host, and does not feed on itself when all are slow now and then."""

import asyncio
from statistics import fmean

import pytest

from rollbook.protocol.workers.shedding import Shedding
from tests.sim.lookouts import in_virtual_time
from tests.sim.slow_hosts import Fleet, Never


@pytest.mark.parametrize(
    ("load", "uneven", "speeds", "most_moved"),
    [
        pytest.param(0.7, 0, [1 / 3], 0.15, id="one host at a third of its speed"),
        pytest.param(0.55, 0, [0.5] * 3, 0.15, id="half of the hosts at half speed"),
        pytest.param(0.75, 0.7, [], 0.15, id="uneven traffic"),
        pytest.param(0.7, 0, [], 0.005, id="no trouble"),
    ],
)
@in_virtual_time
async def test_only_the_excess_moves_and_no_call_waits_long(load, uneven, speeds, most_moved):
    fleet = Fleet(6, load, uneven=uneven)
    await asyncio.sleep(10)
    for worker, speed in zip(fleet.workers, speeds, strict=False):
        worker.speed = speed
    seen = await fleet.watch(40)
    assert seen.p99 < 0.6 and seen.moved < most_moved


@in_virtual_time
async def test_pauses_do_not_wear_the_shares_down():
    """A share that fell quickly and grew slowly came to move half of these calls."""
    assert (await moved_after_pauses(Fleet(6, 0.75)))[-1] < 0.02


@in_virtual_time
async def test_nor_do_pauses_with_slow_spells():
    """How many spells fall in the last 12 s is chance, so there the closer limit is for five fleets' mean."""

    async def suffer(fleet):
        spells = asyncio.create_task(fleet.slow_in_turn(0.4, 0.8))
        moved = await moved_after_pauses(fleet)
        assert not spells.done()
        return moved

    moved = await asyncio.gather(*(suffer(Fleet(6, 0.8, seed=seed)) for seed in range(5)))
    last = [each[-1] for each in moved]
    assert max(map(fmean, moved)) < 0.12 and fmean(last) < 0.12 and max(last) < 0.2


async def moved_after_pauses(fleet):
    """The share of the calls that moved, after each of four."""
    moved = []
    for _ in range(4):
        await fleet.pause(10)
        moved.append((await fleet.watch(12)).moved)
    return moved


@in_virtual_time
async def test_a_slow_host_goes_on_shedding_through_a_pause_so_its_wave_is_no_longer_than_the_others():
    fleet = Fleet(6, 0.7)
    fleet.workers[0].speed = 1 / 3
    await asyncio.sleep(25)
    await fleet.pause(10)
    assert (await fleet.watch(10)).p99 < 3


@pytest.mark.parametrize(("slowest", "in_turn", "most"), [(1, True, 1.15), (0.4, False, 0.7)])
@in_virtual_time
async def test_shedding_hardly_lengthens_a_wave_and_shortens_that_of_a_slow_host(slowest, in_turn, most):
    async def stalls_s(rule):
        fleet = Fleet(6, 0.6, rule=rule, wave=0.2)
        fleet.workers[0].speed = slowest
        spells = in_turn and asyncio.create_task(fleet.slow_in_turn(0.3, 0.6))
        await asyncio.sleep(20)
        found = [(await fleet.stall(10, 11))[0] for _ in range(4)]
        assert not (spells and spells.done())
        return sum(found)

    with_it_s, without_s = await asyncio.gather(stalls_s(Shedding), stalls_s(Never))
    assert with_it_s < most * without_s


@in_virtual_time
async def test_a_slow_spell_has_one_grace_however_far_apart_its_redirects_are():
    fleet = Fleet(3, 0.2)
    worker = fleet.workers[0]
    for _ in range(2):
        await asyncio.sleep(60)
        worker.shedding.keeps = lambda rollout: True  # Its other clients follow no redirect.
        worker.speed = 0.1
        await asyncio.sleep(5)
        spared = []
        for _ in range(3):
            worker.shedding.note_redirect()
            spared.append(worker.shedding.is_coping)
            await asyncio.sleep(13)
        assert spared == [True, False, False]
        worker.speed = 1


@pytest.mark.parametrize(("every_s", "spared"), [(0.01, True), (5, False)])
@in_virtual_time
async def test_it_copes_only_if_it_really_sends_a_fair_share_of_its_calls_away(every_s, spared):
    fleet = Fleet(3, 0.7)
    worker = fleet.workers[0]
    await asyncio.sleep(10)
    worker.speed = 0.5
    for _ in range(int(30 / every_s)):
        await asyncio.sleep(every_s)
        worker.shedding.note_redirect()
    assert worker.shedding.is_coping == spared


async def with_a_slow_host(speed, hosts=12, load=0.45, **more):
    fleet = Fleet(hosts, load, wave=0.1, **more)
    fleet.workers[0].speed = speed
    await asyncio.sleep(30)
    return fleet


@in_virtual_time
async def test_a_host_that_gets_a_third_of_its_cores_hardly_lengthens_a_wave():
    async def longest_s(speed, **more):
        fleet = await with_a_slow_host(speed, **more)
        return max([(await fleet.stall(10, 11))[0] for _ in range(3)])

    calm_s, known_s, unknown_s = await asyncio.gather(
        longest_s(1), longest_s(1 / 3, kernel_knows=True), longest_s(1 / 3)
    )
    assert known_s < 1.25 * calm_s and unknown_s > 1.5 * calm_s


@in_virtual_time
async def test_its_load_stays_away_while_it_is_slow_though_prompt_and_then_comes_back():
    fleet = await with_a_slow_host(1 / 3, kernel_knows=True)
    slow, rollouts = fleet.workers[0], [f"r{number}" for number in range(400)]
    for _ in range(12):
        await asyncio.sleep(5)
        assert slow.shedding.under_way and sum(map(slow.shedding.keeps_for_long, rollouts)) < 160
    assert not any(slow.name in each.shedding.takers for each in fleet.workers)
    slow.speed = 1
    await asyncio.sleep(20)
    assert not slow.shedding.under_way


@in_virtual_time
async def test_a_slow_host_that_was_never_late_keeps_its_calls():
    assert not (await (await with_a_slow_host(0.5, load=0.05, kernel_knows=True)).watch(30)).moved


@in_virtual_time
async def test_a_slow_host_keeps_all_that_it_can_serve_if_the_others_have_no_room():
    fleets = [with_a_slow_host(1 / 3, 3, 0.7, kernel_knows=knows) for knows in (True, False)]
    known, unknown = await asyncio.gather(*(each.watch(60) for each in await asyncio.gather(*fleets)))
    assert known.moved < 1.15 * unknown.moved and known.per_s > 0.98 * unknown.per_s
