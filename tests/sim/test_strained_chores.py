"""Holds, prepares and compaction, on shards that are slow to answer. The settings are the defaults."""

import asyncio
from functools import partial

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.protocol.workers.hold import Hold
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from rollbook.sim.rolls import RollRequests
from tests.sim.loaded import perform_with_rows
from tests.sim.stage import KnownBug
from tests.sim.storage_steps import followers, log_on
from tests.sim.strained import SUSTAINED, perform_strained, slow_keepers, slow_syncs

HOLD_LIMIT_S = 5


async def holds_lapse_on_slow_keepers(per_s, stage, traffic):
    calls = [stage.send(stage.workers[number % len(stage.workers)]) for number in range(8)]
    for number, call in enumerate(calls):
        call.generate_s = 12 + 0.37 * number
    await stage.until(lambda: all(call.exchange.admitted_at < NEVER for call in calls))
    await (roll := RollRequests(stage.world, stage.cluster, stage.requests, "roll")).open(600, HOLD_LIMIT_S)
    await roll.hold([call.exchange.prompt.rollout for call in calls])
    ends = slow_keepers(stage)
    await traffic.offer(per_s, 30)
    for end in ends:
        end()
    await traffic.over()
    await stage.requests.abort("roll", roll.epoch)
    assert {call.exchange.error for call in calls} <= {None, "ledger_unavailable"}
    held_s = [call.exchange.written_at - call.exchange.generated_at for call in calls]
    assert min(held_s) > HOLD_LIMIT_S - 0.01
    assert max(held_s) < HOLD_LIMIT_S + 2, f"A reply was let go late, after {max(held_s):.1f} s."
    assert all(call.exchange.read for call in calls)


def test_a_hold_lapses_in_time_on_keepers_that_have_no_cpu_to_spare():
    script = partial(holds_lapse_on_slow_keepers, SUSTAINED)
    assert not perform_strained(script)
    in_turn = Plant(Hold.lifted, "self._woken or asking.done(), patience_s", "asking.done()")
    assert "let go late" in str(perform_strained(script, plant=in_turn))


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="The lapse and the permission wait for slow rounds.")
def test_a_hold_lapses_in_time_on_keepers_with_three_times_their_load():
    failure = perform_strained(partial(holds_lapse_on_slow_keepers, 3 * SUSTAINED))
    if "let go late" in str(failure):
        raise KnownBug(failure)
    assert not failure


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="The prepare goes by a look from before the stall.")
def test_a_shard_that_has_only_just_stalled_keeps_no_gate_closed():
    async def script(stage, traffic):
        prepared = await stage.prepare(worker := f"{stage.leader}/w0", "first")
        stage.cluster.pick_worker = lambda: worker
        await stage.requests.commit("first", prepared.epoch)
        await asyncio.sleep(timing.READY)
        thaw = stage.faults.freeze(*(keeper_name(host) for host in followers(stage)))
        await asyncio.sleep(0.5)
        prepare, gate = stage.prepare(worker, "second"), stage.program(worker).session.gate
        while not prepare.done():
            await asyncio.sleep(0.1)
            closed_s.append(0.1 * gate.closed)
        thaw()
        await stage.health()

    closed_s = []
    assert not perform_strained(script, shards=1)
    if sum(closed_s) > 1:
        raise KnownBug(f"A gate was closed for {sum(closed_s):.1f} s.")


async def rollouts_are_deleted_beside_slow_syncs(stage):
    """Three in four are, so that compaction has the others to move."""

    async def episode(number):
        rollout = (await stage.call(stage.workers[number % len(stage.workers)])).prompt.rollout
        await stage.requests.declare("finish", rollout)
        if number % 4:
            await stage.requests.delete_rollout(rollout)

    ends, episodes = slow_syncs(stage, 1), []
    for number in range(3000):
        episodes.append(stage.world.spawn(episode(number)))
        await asyncio.sleep(1 / 30)
    log = log_on(stage, stage.leader)
    assert log.book.summary.start > log.end / 3, "Its log only grows."
    for end in ends:
        end()
    for each in episodes:
        await each


def test_compaction_keeps_up_with_syncs_of_a_second():
    run = partial(perform_with_rows, rollouts_are_deleted_beside_slow_syncs, 30_000, shards=1)
    assert not run()
    assert "only grows" in str(run(plant=Plant(Janitor._pace, "< STEPS_A_SLOW_SYNC", "< 1")))
