"""The agents whose processes lack what their kernels took, against a real cluster."""

import asyncio
from collections import Counter

from msgspec.structs import replace

from rollbook.drill import record, runner
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.drill.traffic.profile import awkward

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
MOST_RUNS = 4


async def frozen_long_before_a_restored_checkpoint(trainer):
    await trainer.play(3)
    await trainer.fleet.freeze(0.7)
    await trainer.play(1)
    await trainer.restore(await trainer.checkpoint())
    await trainer.play(2)
    await trainer.checkpoint()


def test_they_provoke_every_rule_of_evidence_and_the_promises_hold(tmp_path, tiny):
    often = {"resets": 0.5, "reruns": 0.7, "parallel": 0.1, "leave": 0.1, "ways": ("halt", "timeout")}
    profile = replace(
        awkward(tiny.profile), rollouts=100, latency_s=0.3, think_s=0.6, token_sample=0.1, **often
    )
    scenario = Scenario("test", frozen_long_before_a_restored_checkpoint, replace(tiny, profile=profile))
    lacking = set(PROVOKED)
    # What a run provokes is a matter of chance. Another makes up for an event, and never for a violation.
    for run in range(MOST_RUNS):
        (folder := tmp_path / str(run)).mkdir()
        asyncio.run(runner.run(scenario, folder, print))
        report = Report.of(record.load(folder))
        assert report.passed, "\n".join(report.verdict_lines())
        lacking -= sum((verdict.counts for verdict in report.verdicts), Counter()).keys()
        if not lacking:
            break
    assert not lacking
