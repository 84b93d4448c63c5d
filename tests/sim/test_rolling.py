"""Rolling checkpoints at moments that are too exact to leave to chance. The oracle judges each script too."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.core import commands
from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.control.rolling import Roller
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.messages import NotLeader
from rollbook.sim.history import NEVER, Start
from rollbook.sim.rolls import Over
from tests.sim.rolling_steps import (
    a_commit_follows_a_release_whose_wake_up_is_lost,
    a_lost_workers_kernel_sends_into_a_hold,
    a_reply_is_quoted_in_a_hold_whose_snapshot_fails,
    a_rollout_in_without_is_never_idle,
    a_snapshot_takes_40_s,
    an_id_that_a_restore_discarded_is_used_again_in_a_roll,
    bystander,
    committed,
    lose,
    opened,
    state_of_hold,
    with_a_held_reply,
)
from tests.sim.stage import perform


async def a_release_wakes_the_reply_at_once(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    await roll.release({connection.exchange.prompt.rollout: True})
    released_at = stage.world.now
    await connection.over
    assert connection.exchange.written_at - released_at < timing.HOLD_POLL / 4
    assert await committed(stage, roll) == {connection.exchange.call: "held"}


async def a_reply_waits_for_a_leader_and_then_for_a_hold(stage):
    answer, until = Leader._answer, stage.world.now + 9

    def leaderless(leader, asked, decision):
        away = isinstance(asked.command, commands.Record) and stage.world.now < until
        return NotLeader() if away else answer(leader, asked, decision)

    with patch.object(Leader, "_answer", leaderless):
        roll, connection = await with_a_held_reply(stage, stage.workers[0])
    exchange = connection.exchange
    assert stage.world.now - exchange.generated_at > 8
    await connection.over
    assert round(exchange.written_at - exchange.generated_at) == 28
    await roll.hold([exchange.prompt.rollout])
    await roll.release({exchange.prompt.rollout: True})
    assert await committed(stage, roll) == {exchange.call: "delivered"}


async def a_sandbox_answers_no_probe_during_its_snapshot(stage):
    connection = stage.send(stage.workers[0])
    exchange, generate = connection.exchange, connection.generate

    async def generate_until_frozen(*args):
        draft = await generate(*args)
        await stage.until(lambda: exchange.silent_at < NEVER)
        connection._note_reply()
        return draft

    connection.generate = generate_until_frozen
    await stage.until(lambda: exchange.call)
    roll = await opened(stage)
    await roll.hold([exchange.prompt.rollout])
    exchange.silent_at = stage.world.now
    await asyncio.sleep(5)
    exchange.silent_at = NEVER
    await roll.release({exchange.prompt.rollout: True})
    assert await committed(stage, roll) == {exchange.call: "held"}


async def a_hold_outlives_its_leader_and_needs_no_control_store(stage):
    roll, connection = await with_a_held_reply(stage, bystander(stage))
    leader = stage.leader
    stage.faults.crash(keeper_name(leader))
    await stage.until(lambda: stage.leader != leader)
    stage.faults.heal()
    await stage.health()
    bring_back = stage.faults.control_down("")
    assert await roll.release({connection.exchange.prompt.rollout: True})
    await connection.over
    bring_back()
    assert await committed(stage, roll) == {connection.exchange.call: "held"}


async def a_worker_is_lost_with_a_held_reply(stage):
    roll, connection = await with_a_held_reply(stage, worker := bystander(stage))
    stage.faults.crash(worker)
    assert await roll.release({connection.exchange.prompt.rollout: True})
    assert await committed(stage, roll) == {}


async def a_ledger_with_no_quorum_keeps_no_reply_over_30_s(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    await asyncio.sleep(27)
    thaw = stage.faults.freeze(*map(keeper_name, stage.cluster.hosts))
    await connection.over
    assert connection.exchange.error and stage.world.now < connection.exchange.generated_at + 30
    thaw()
    await stage.requests.abort(roll.name, roll.epoch)


async def a_lost_trainers_roll_ends_at_its_limit(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0], limit_s=5)
    await connection.over
    assert connection.exchange.read and connection.exchange.written_at < roll.seen.began_at + 8
    with pytest.raises(Over) as over:
        await roll.release({connection.exchange.prompt.rollout: True})
    assert (over.value.checkpoint.state, over.value.checkpoint.reason) == ("refused", "roll_limit")


async def a_retry_ends_the_doubt_of_a_released_reply_before_the_commit(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    first, other, connection.lost_s = connection.exchange, stage.workers[1], 60
    await roll.release({first.prompt.rollout: True})
    await stage.until(lambda: first.written_at < NEVER)
    thaw = await lose(stage, stage.workers[0])
    retry = stage.fleet.send(first.prompt, 1, other, marked=True, pinned=False, count=1)
    await retry.over
    assert retry.exchange.read and retry.exchange.call == first.call
    assert await committed(stage, roll) == {}
    assert list(roll.seen.unconfirmed) == [first.call]
    thaw()
    await stage.health()

    timeline = await stage.requests.restore(roll.name)
    stage.world.history.starts[timeline] = Start(roll.seen, stage.world.now)
    again = stage.fleet.send(first.prompt, timeline, other, marked=False, pinned=False)
    await again.over
    assert again.exchange.read and again.exchange.call != first.call
    assert [row.id for row in await stage.requests.calls(first.prompt.rollout)] == [again.exchange.call]


async def a_slow_reader_lets_go_of_its_hold_and_is_hurried_by_the_commit(stage):
    connection = stage.send(stage.workers[0])
    connection._unacknowledged = connection._unsent = 1000
    connection.stalls_s = 0.5
    await stage.until(lambda: connection.exchange.written_at < NEVER)
    roll, rollout = await opened(stage), connection.exchange.prompt.rollout
    assert await state_of_hold(roll, rollout) == "sending"
    await stage.fleet.send(
        stage.fleet.rerun(connection.exchange.prompt), 1, stage.workers[1], marked=False, pinned=False
    ).over
    assert connection.exchange.settled_at == NEVER
    began_at = stage.world.now
    await committed(stage, roll, [rollout])
    assert began_at + timing.TAKING < stage.world.now < began_at + timing.DECISION


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize(
    "script",
    [
        a_release_wakes_the_reply_at_once,
        a_commit_follows_a_release_whose_wake_up_is_lost,
        a_snapshot_takes_40_s,
        a_reply_waits_for_a_leader_and_then_for_a_hold,
        a_reply_is_quoted_in_a_hold_whose_snapshot_fails,
        a_sandbox_answers_no_probe_during_its_snapshot,
        a_hold_outlives_its_leader_and_needs_no_control_store,
        a_worker_is_lost_with_a_held_reply,
        a_ledger_with_no_quorum_keeps_no_reply_over_30_s,
        a_lost_trainers_roll_ends_at_its_limit,
        a_lost_workers_kernel_sends_into_a_hold,
        a_retry_ends_the_doubt_of_a_released_reply_before_the_commit,
        a_slow_reader_lets_go_of_its_hold_and_is_hurried_by_the_commit,
        a_rollout_in_without_is_never_idle,
        an_id_that_a_restore_discarded_is_used_again_in_a_roll,
    ],
)
def test_the_script(script, seed):
    assert perform(script, seed, pause_limit_s=28, clock_skew=0) is None


@pytest.mark.parametrize("on_doubt", ["refuse", "keep", "cancel"])
def test_a_worker_that_is_lost_as_it_sends_a_released_reply_leaves_a_doubt(on_doubt):
    async def script(stage):
        roll, connection = await with_a_held_reply(stage, stage.workers[0], on_doubt=on_doubt)
        rollout, connection.lost_s = connection.exchange.prompt.rollout, 60
        await roll.release({rollout: True})
        await stage.until(lambda: connection.exchange.written_at < NEVER)
        thaw = await lose(stage, stage.workers[0])
        checkpoint = await roll.commit([])
        thaw()
        assert checkpoint.doubted == (rollout,)
        if on_doubt == "refuse":
            assert (checkpoint.state, checkpoint.reason) == ("refused", "in_doubt")
        else:
            assert await committed(stage, roll) == {}
            assert (rollout in roll.seen.rollouts) == (on_doubt == "keep")

    assert perform(script, 1, pause_limit_s=28) is None


@pytest.mark.parametrize("ids", ["aa", "ab"])
def test_a_copy_that_found_a_rollout_uncut_does_not_refuse_a_commit_that_has_since_begun(ids):
    async def script(stage):
        last, spared = [(await stage.call(stage.workers[0])).prompt.rollout for _ in range(2)]
        roll, steps = await opened(stage), []
        slow, quick = (Roller(each.process, each.session) for each in map(stage.program, stage.workers[:2]))
        list_uncut, seal = slow.uncut, quick._seal

        async def list_and_wait(attempt):
            async for page in list_uncut(attempt):
                yield page
            steps.append("listed")
            await stage.until(lambda: "excluded" in steps)

        async def wait_and_seal(*arguments):
            steps.append("excluded")
            await stage.until(first.done)
            return await seal(*arguments)

        slow.uncut, quick._seal = list_and_wait, wait_and_seal
        roll.seen.commit_asked_at, roll.seen.without = stage.world.now, [spared]
        body = roll.name, roll.epoch, b"{}", [spared], None
        first = stage.start(stage.workers[0], slow.commit(*body, ids[0]))
        await stage.until(lambda: steps)
        await roll.hold([last])
        await roll.release({last: True})
        second = stage.start(stage.workers[1], quick.commit(*body, ids[1]))
        assert [(await first).state, (await second).state] == ["committed", "committed"]

    assert perform(script, 1, pause_limit_s=28) is None
