"""Where many workers place new rollouts, with their real reports and the simulator's clock."""

import asyncio

import pytest

from tests.sim.lookouts import Fleet, in_virtual_time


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


_NO_LULL = pytest.param(
    Fleet.flow, 1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="They may be in tools.")
)


@pytest.mark.parametrize(("run", "turns"), [(Fleet.steps, 1), (Fleet.steps, 6), (Fleet.flow, 6), _NO_LULL])
@in_virtual_time
async def test_rollouts_that_have_ended_do_not_hide_a_busy_server(run, turns):
    """It gets about 7 if only open calls count, and 10 or more if ended rollouts do too."""
    fleet = Fleet(4, 4)
    await fleet.keep_busy(19)
    busy, *_ = await run(fleet, 6, 60, turns)
    assert busy <= 7


@in_virtual_time
async def test_a_rollout_is_expected_back_only_if_its_first_call_got_a_reply():
    fleet = Fleet(1, 2)
    answered, given_up = fleet.arrive(), fleet.arrive()
    for visit in answered, given_up:
        visit.told(None)
    answered.end()
    for visit in answered, given_up:
        visit.abandon()
    assert fleet.loads["w0"].report() == [(answered.home, 0, 1)]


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


@in_virtual_time
async def test_children_join_their_parent_only_while_its_server_has_room():
    fleet = Fleet(2, 3)
    await fleet.keep_busy(10, 15, 30)
    assert [
        fleet.loads["w0"].take_room(engine_queue, 64) for engine_queue in reversed(fleet.engine_queues)
    ] == [0, 3, 8]
    assert fleet.loads["w0"].take_room(fleet.engine_queues[0]._replace(server="removed"), 64) == 0
