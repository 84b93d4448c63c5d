"""The agents whose processes lack what their kernels took, against a real cluster."""

import asyncio
from collections import Counter

from msgspec.structs import replace

from rollbook.drill import record, runner
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.drill.traffic.profile import awkward
from tests.drill.steps import leave_read_replies_unconfirmed, play, play_until_delivered

PROVOKED = {
    "left out as superseded",
    "left out as unproven",
    "spans with proof quoted",
    "spans with proof acked",
    "unread replies left out",
    "unconfirmed calls that their agents had read",
    "rows confirmed after a restore",
    "rollouts cancelled for want of a snapshot",
    "turns sampled in parallel",
}


async def frozen_long_before_a_restored_checkpoint(trainer):
    await play(trainer, 3)
    read = await leave_read_replies_unconfirmed(trainer, 8)  # More than can lose their snapshots.
    await trainer.fleet.freeze(0.7)
    await trainer.play(1)
    pause = await trainer.try_checkpoint()
    await trainer.restore(pause.name)
    await play(trainer, 2)
    await play_until_delivered(trainer, {call: r for call, r in read.items() if r not in pause.without})
    await trainer.checkpoint()


def test_they_provoke_every_rule_of_evidence_and_the_promises_hold(tmp_path, tiny):
    often = {"resets": 0.5, "reruns": 0.7, "parallel": 0.1, "leave": 0.1, "ways": ("halt", "timeout")}
    often["failed_snapshots"] = 0.05
    profile = replace(
        awkward(tiny.profile), rollouts=100, latency_s=0.3, think_s=0.6, token_sample=0.1, **often
    )
    scenario = Scenario("test", frozen_long_before_a_restored_checkpoint, replace(tiny, profile=profile))
    asyncio.run(runner.run(scenario, tmp_path, print))
    report = Report.of(record.load(tmp_path))
    assert report.passed, "\n".join(report.verdict_lines())
    counts = sum((verdict.counts for verdict in report.verdicts), Counter())
    assert not PROVOKED - counts.keys()


def test_a_failed_snapshot_of_a_rollout_that_has_made_no_call_refuses_no_commit(tmp_path, tiny):
    async def before_any_call(trainer):
        assert len((await trainer.try_checkpoint()).without) == 20

    settings = replace(tiny, hosts=1, hold_s=0, profile=replace(tiny.profile, failed_snapshots=0.5))
    asyncio.run(runner.run(Scenario("test", before_any_call, settings), tmp_path, print))
    assert [pause.state for pause in record.load(tmp_path).pauses] == ["committed"]
