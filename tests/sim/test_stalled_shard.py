"""A shard with no majority, and what may be lost as it gives up a copy."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.workers import shard_client
from rollbook.protocol.workers.flow_control import Window
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.loaded import perform_with_rows
from tests.sim.stage import perform

LONGEST_S = 30
CALLS = 23
"""Not drawn, since most commands are the worker's own, however many calls wait."""


def followers(stage):
    return [host for host in stage.cluster.hosts if host != stage.leader]


def stall_beside_a_pause(stalls_after_s, plant=None, step_s=0):
    """The pause takes 25 s, and the stall 60. Returns the longest waits, and the leader's commands a call."""
    ended, asked, answer = [], [], Leader.answer

    async def script(stage):
        worker = f"{stage.leader}/w0"
        await stage.call(worker)
        prepared = await stage.prepare(worker, "c")
        ease = stage.faults.short_cpu(worker, step_s) if step_s else bool

        async def commit():
            await asyncio.sleep(25)
            await stage.requests.commit("c", prepared.epoch)

        async def stall():
            await asyncio.sleep(stalls_after_s)
            wake = stage.faults.freeze(*map(keeper_name, followers(stage)))
            await asyncio.sleep(60)
            wake()

        async def time_a_call(number):
            await asyncio.sleep(20 * (number + 1) / CALLS)
            call = stage.send(worker)
            call.generate_s = 8
            await call.over
            ended.append((call.exchange, stage.world.now))

        await asyncio.gather(commit(), stall(), *map(time_a_call, range(CALLS)))
        ease()
        await stage.health()

    with patch.object(Leader, "answer", lambda *given: asked.append(1) or answer(*given)):
        assert perform_with_rows(script, 30_000, plant=plant, workers=4) is None
    before_s = max(min(each.admitted_at, at) - each.sent_at for each, at in ended)
    after_s = max(at - each.ready_at for each, at in ended if each.ready_at < NEVER)
    return before_s, after_s, len(asked) / len(ended)


@pytest.mark.parametrize(("stalls_after_s", "step_s"), [(10, 0), (27, 0), (27, 0.003)])
def test_no_call_waits_30_s_before_the_model_or_after_it_and_few_tries_reach_the_leader(
    stalls_after_s, step_s
):
    before_s, after_s, tries = stall_beside_a_pause(stalls_after_s, step_s=step_s)
    assert before_s < LONGEST_S > after_s and tries < 100


def test_rows_in_line_would_each_spend_their_patience_in_turn():
    in_turn = Plant(Window.give_up, "if self.moving", "if True")
    assert stall_beside_a_pause(27)[1] < 1.25 * timing.LEDGER_PATIENCE
    assert stall_beside_a_pause(27, in_turn)[1] > timing.IN_LINE


def test_commands_would_be_tried_without_rest():
    restless = Plant(shard_client._longest_backoff_s, "timing.UNHURRIED", "timing.HEARTBEAT / 2")
    assert stall_beside_a_pause(27, restless)[2] > 1.5 * stall_beside_a_pause(27)[2]


async def the_only_follower_that_has_an_arrival_is_the_first_to_be_dropped(stage):
    """Nothing crashes. Both followers fall silent, and the leader does once the other is back."""
    cluster, old = stage.cluster, stage.leader
    worker, leader = f"{old}/w0", cluster.replica(old, 0).leader
    await stage.call(worker)
    await asyncio.sleep(1)
    prompt, other = (host for host in leader.placement.voters if host != old)
    mend = stage.faults._cut([(keeper_name(old), keeper_name(other))])
    call = stage.send(worker)
    call.generate_s = 12
    await stage.until(lambda: call.exchange.admitted_at < NEVER)
    wake = stage.faults.freeze(keeper_name(prompt), keeper_name(other))
    await asyncio.sleep(timing.DROP_VOTER + 1)
    wake_leader = stage.faults.freeze(keeper_name(old))
    mend()
    wake()
    await call.over
    wake_leader()
    assert call.exchange.read, f"The call got {call.exchange.error}."
    await stage.health()


def test_a_voter_is_dropped_only_once_the_others_have_every_arrival_that_was_answered():
    script = the_only_follower_that_has_an_arrival_is_the_first_to_be_dropped
    for seed in 1, 2, 3:
        assert perform(script, seed) is None
    blind = Plant(Quorum.has_seen, "follower.end >= self._seen.reached", "True")
    assert "ledger_lost" in str(perform(script, 1, blind))
