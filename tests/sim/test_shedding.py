"""Shedding relieves a slow or crowded host, and does not feed on itself when all are slow now and then."""

import asyncio

import pytest

from tests.sim.lookouts import in_virtual_time
from tests.sim.slow_hosts import Fleet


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


@pytest.mark.parametrize(("load", "in_turn", "most_moved"), [(0.75, False, 0.02), (0.8, True, 0.2)])
@in_virtual_time
async def test_pauses_and_slow_spells_do_not_wear_the_shares_down(load, in_turn, most_moved):
    """A share that fell quickly and grew slowly came to move half of these calls."""
    fleet = Fleet(6, load)
    spells = in_turn and asyncio.create_task(fleet.slow_in_turn(0.4, 0.8))
    for _ in range(4):
        await fleet.pause(10)
        seen = await fleet.watch(12)
    assert seen.moved < most_moved and not (spells and spells.done())


@in_virtual_time
async def test_a_slow_host_goes_on_shedding_through_a_pause_so_its_wave_is_no_longer_than_the_others():
    fleet = Fleet(6, 0.7)
    fleet.workers[0].speed = 1 / 3
    await asyncio.sleep(25)
    await fleet.pause(10)
    assert (await fleet.watch(10)).p99 < 3
