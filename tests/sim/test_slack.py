"""Only a worker that runs late, or has little time to spare, waits for shared rounds."""

import asyncio

import pytest

from rollbook.core import commands
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from tests.sim.stage import perform


async def stream_calls(stage):
    calls = []
    for _ in range(200):
        calls.append(stage.world.spawn(stage.call(stage.workers[0])))
        await asyncio.sleep(0.005)
    for call in calls:
        await call


def gap_s(stage):
    return stage.program(stage.workers[0]).session.ledger._slack.gap_s()


async def a_worker_runs_late_and_recovers(stage):
    async def hold_up():
        while True:
            thaw = stage.faults.freeze(stage.workers[0])
            await asyncio.sleep(0.025)
            thaw()
            await asyncio.sleep(0.001)
            if calm:
                return

    calm = False
    holding = stage.world.spawn(hold_up())
    await stream_calls(stage)
    assert timing.WIDEST_GAP / 3 < gap_s(stage) <= timing.WIDEST_GAP
    calm = True
    await holding
    await stream_calls(stage)
    assert gap_s(stage) < timing.WIDEST_GAP / 5


async def a_worker_is_busy_and_never_late(stage):
    slack = stage.program(stage.workers[0]).session.ledger._slack
    (then, spent_s), share = slack._sampled, 0.0  # By the worker's clock.

    def cpu_s():
        nonlocal spent_s, then
        spent_s, then = spent_s + share * (now() - then), now()
        return spent_s

    slack._cpu_s = cpu_s
    gaps_s = []
    for share in 0.6, 0.8, 1.0, 0.1:  # noqa: B007
        await stream_calls(stage)
        gaps_s.append(gap_s(stage))
    assert [gap / timing.WIDEST_GAP for gap in gaps_s] == pytest.approx([0, 0.5, 1, 0], abs=0.2)


async def a_long_freeze_leaves_the_gap_within_its_limit(stage):
    await stage.call(stage.workers[0])
    await asyncio.sleep(1)

    async def sample():
        return gap_s(stage)

    await stage.start(stage.workers[0], sample())
    thaw = stage.faults.freeze(stage.workers[0])
    await asyncio.sleep(0.5)
    thaw()
    await asyncio.sleep(0.1)
    assert 0 < await stage.start(stage.workers[0], sample()) <= timing.WIDEST_GAP


async def a_gap_spaces_rounds_but_not_in_a_pause(stage):
    worker = stage.workers[0]
    ledger = stage.program(worker).session.ledger

    async def round_s():
        began = now()
        for _ in range(20):
            await ledger.ask(0, commands.Declare("r", 1), 1)
        return (now() - began) / 20

    eager_s = await stage.start(worker, round_s())
    ledger._slack.gap_s = lambda: timing.WIDEST_GAP
    spaced_s = await stage.start(worker, round_s())
    await stage.prepare(worker, "c")
    paused_s = await stage.start(worker, round_s())
    assert max(eager_s, paused_s) < timing.WIDEST_GAP * 2 / 3 < spaced_s


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize(
    "script",
    [
        a_worker_runs_late_and_recovers,
        a_worker_is_busy_and_never_late,
        a_long_freeze_leaves_the_gap_within_its_limit,
        a_gap_spaces_rounds_but_not_in_a_pause,
    ],
)
def test_script(script, seed):
    assert not perform(script, seed, latency_s=0.0002, sync_s=0.001)
