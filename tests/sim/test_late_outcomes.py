"""Outcomes leave with other commands on a busy shard, and nobody waits for that."""

import asyncio
from unittest.mock import patch

from rollbook.core.commands import Settle
from rollbook.protocol import timing
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.workers.late_outcomes import LateOutcomes
from rollbook.sim.plants import Plant
from tests.sim.loaded import offer, p99_s, perform_with_rows


def share_alone(calls_per_s, plant=None):
    """Of the outcomes, those that woke the leader by themselves."""
    came, answer = {}, Leader.answer

    def note(leader, asked):
        came.setdefault(round(asyncio.get_running_loop().time(), 3), []).append(type(asked.command))
        return answer(leader, asked)

    async def script(stage):
        with patch.object(Leader, "answer", note):
            await p99_s(await offer(stage, calls_per_s, 200 / calls_per_s, lambda: stage.workers[0]))
            await asyncio.sleep(1)

    assert perform_with_rows(script, 0, plant=plant, generate_s=0.5) is None
    return sum(set(kinds) == {Settle} for kinds in came.values()) / 200


def test_few_outcomes_travel_alone_on_a_busy_shard_and_most_on_a_quiet_one():
    assert share_alone(60) < 0.35 and share_alone(4) > 0.7
    assert share_alone(60, Plant(LateOutcomes._may_wait, "return", "return False and")) > 0.6


def test_a_checkpoint_waits_for_no_outcome_that_was_kept(monkeypatch):
    async def script(stage):
        await stage.call(stage.workers[0])
        await asyncio.sleep(1)
        assert stage.program(stage.workers[0]).session.attempts, "It was not kept."
        held, began = stage.send(stage.workers[0]), stage.world.now
        held.generate_s = 0.5
        await stage.call(stage.workers[0])
        prepared = await stage.prepare(stage.workers[1], "c")
        await asyncio.sleep(1)
        assert (await stage.requests.commit("c", prepared.epoch)).state == "committed"
        assert stage.world.now < began + 2 and held.exchange.read

    monkeypatch.setattr(timing, "OUTCOME_WAIT", 5)
    assert perform_with_rows(script, 0) is None
