"""Holds that wait for a call, and holds of minutes. The oracle judges each script too."""

import asyncio
from dataclasses import replace

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard import rolling
from rollbook.core.shard.state.roll import Roll
from rollbook.protocol import timing
from rollbook.protocol.keepers.holds import Waiters
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.hold import Hold
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from rollbook.sim.rolls import RollRequests
from tests.sim.rolling_steps import bystander, committed, state_of_hold
from tests.sim.stage import perform


async def in_a_tool(stage, hold_limit_s=None, wait_s=10):
    """Opens a roll while an agent is between two calls. Returns it, the rollout, and the first call."""
    first = await stage.call(bystander(stage))
    await asyncio.sleep(2)
    roll = RollRequests(stage.world, stage.cluster, stage.requests, "roll")
    await roll.open(900, hold_limit_s)
    roll.wait_s = wait_s
    return roll, first.prompt.rollout, first


async def caught(stage, roll, first):
    """The agent calls 0.15 s into the wait. Returns that connection, once the rollout is held."""
    holding = stage.world.spawn(state_of_hold(roll, first.prompt.rollout))
    await asyncio.sleep(0.15)
    connection = stage.send(bystander(stage), stage.fleet.first_prompt(first.prompt.rollout))
    assert await holding == "held"
    return connection


async def lose_the_leader(stage):
    thaw = stage.faults.freeze(keeper_name(old := stage.leader))
    await stage.until(lambda: stage.leader != old)
    thaw()
    await stage.health()


async def a_call_ends_the_wait_at_once(stage):
    """At 10 ms a hop, half of the requests are too old to show that their client is still there."""
    stage.world.shape = replace(stage.world.shape, latency_s=min(stage.world.shape.latency_s, 0.002))
    roll, rollout, first = await in_a_tool(stage)
    connection = await caught(stage, roll, first)
    assert stage.world.now - connection.exchange.sent_at < 0.25
    await asyncio.sleep(2)
    await roll.release({rollout: True})
    await connection.over
    assert await committed(stage, roll) == {first.call: "delivered", connection.exchange.call: "held"}


async def over_slow_links_a_call_ends_the_wait_by_its_next_probe(stage):
    stage.world.shape = replace(stage.world.shape, latency_s=0.01)
    roll, rollout, first = await in_a_tool(stage)
    connection = await caught(stage, roll, first)
    assert stage.world.now - connection.exchange.sent_at < timing.KEEP_ALIVE + 0.5
    await asyncio.sleep(2)
    await roll.release({rollout: True})
    await connection.over
    assert await committed(stage, roll) == {first.call: "delivered", connection.exchange.call: "held"}


async def no_call_comes(stage):
    roll, rollout, _ = await in_a_tool(stage, wait_s=8)
    holding = stage.world.spawn(state_of_hold(roll, rollout))
    await asyncio.sleep(1)
    await lose_the_leader(stage)
    if (state := await holding) == "held":
        await roll.release({rollout: True})
    checkpoint = await roll.commit([rollout] if state == "working" else [])
    assert checkpoint.progress.lapses == 0
    await stage.requests.read_checkpoint(roll.seen)


async def in_a_long_call(stage, rollout):
    connection = stage.send(bystander(stage), stage.fleet.first_prompt(rollout))
    connection.generate_s = 20
    await stage.until(lambda: connection.exchange.admitted_at < NEVER)
    return connection


async def a_call_is_dropped_in_silence_and_its_agent_goes_on(stage):
    roll, rollout, _ = await in_a_tool(stage, wait_s=5)
    (await in_a_long_call(stage, rollout)).leave("silent")
    await stage.send(bystander(stage), stage.fleet.first_prompt(rollout)).over
    if (state := await state_of_hold(roll, rollout)) == "held":
        await roll.release({rollout: True})
    await committed(stage, roll, [rollout] if state == "working" else [])


async def a_call_is_caught_beside_one_that_was_dropped(stage):
    roll, rollout, first = await in_a_tool(stage)
    (await in_a_long_call(stage, rollout)).leave("silent")
    await caught(stage, roll, first)
    assert await roll.release({rollout: True}) == [rollout]
    await committed(stage, roll)


async def an_open_call_is_proven_with_no_time_to_wait(stage):
    roll, rollout, _ = await in_a_tool(stage, wait_s=0)
    await in_a_long_call(stage, rollout)
    assert await state_of_hold(roll, rollout) == "held"
    assert await roll.release({rollout: True}) == [rollout]
    await committed(stage, roll)


async def a_snapshot_of_two_minutes_outlives_a_leader(stage):
    roll, rollout, first = await in_a_tool(stage, hold_limit_s=150)
    connection = await caught(stage, roll, first)
    await asyncio.sleep(60)
    await lose_the_leader(stage)
    await asyncio.sleep(60)
    assert connection.exchange.written_at == NEVER
    assert await roll.release({rollout: True}) == [rollout]
    await connection.over
    assert await committed(stage, roll) == {first.call: "delivered", connection.exchange.call: "held"}


def a_hold_lapses_at_its_rolls_limit(limit_s):
    async def script(stage):
        roll, rollout, first = await in_a_tool(stage, hold_limit_s=limit_s)
        connection = await caught(stage, roll, first)
        await connection.over
        exchange = connection.exchange
        assert exchange.read and round(exchange.written_at - exchange.generated_at) == limit_s
        assert await roll.release({rollout: True}) == []
        await committed(stage, roll, [rollout])

    return script


async def a_client_times_out_in_a_long_hold_again_and_again(stage):
    """Each retry adopts the one generation, and none of them starts the hold's time again."""
    roll, rollout, first = await in_a_tool(stage, hold_limit_s=100)
    connection = await caught(stage, roll, first)
    tries = [connection.exchange]
    for _ in range(2):
        await asyncio.sleep(40)
        connection.leave("close")
        await asyncio.sleep(1)
        connection = stage.send(bystander(stage), tries[0].prompt)
        tries.append(connection.exchange)
    await connection.over
    assert [each.generated for each in tries] == [True, False, False]
    assert round(tries[-1].written_at - tries[0].generated_at) == 100
    await committed(stage, roll, [rollout])


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize(
    "script",
    [
        a_call_ends_the_wait_at_once,
        over_slow_links_a_call_ends_the_wait_by_its_next_probe,
        no_call_comes,
        a_call_is_dropped_in_silence_and_its_agent_goes_on,
        a_call_is_caught_beside_one_that_was_dropped,
        an_open_call_is_proven_with_no_time_to_wait,
        a_snapshot_of_two_minutes_outlives_a_leader,
        a_hold_lapses_at_its_rolls_limit(5),
        a_hold_lapses_at_its_rolls_limit(200),
        a_client_times_out_in_a_long_hold_again_and_again,
    ],
)
def test_the_script(script, seed):
    assert perform(script, seed, pause_limit_s=28, clock_skew=0) is None


@pytest.mark.parametrize(
    ("script", "plant", "check"),
    [
        (no_call_comes, Plant(rolling._hold_in_call, "and any(", "and all("), "safe_point"),
        (
            a_call_is_dropped_in_silence_and_its_agent_goes_on,
            Plant(Attempt.heard_since, "now() - self._caller.quiet_s() > moment", "True"),
            "safe_point",
        ),
        (no_call_comes, Plant(Roll.apply, '!= "working"', '!= ""'), "exception"),
        (a_call_ends_the_wait_at_once, Plant(Waiters.note, "stirred.fire()", "pass"), "exception"),
        (
            a_snapshot_of_two_minutes_outlives_a_leader,
            Plant(Hold.note, "answer.limit_s or ", ""),
            "exception",
        ),
        (a_hold_lapses_at_its_rolls_limit(5), Plant(Hold.note, "answer.limit_s or", "99 or"), "wait"),
    ],
)
def test_a_planted_bug_is_caught(script, plant, check):
    assert perform(script, 1, plant, pause_limit_s=28, clock_skew=0).check == check
