"""Commands wait for the beat only in a crowd, on a host that is short of CPU, away from checkpoints."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.protocol import timing
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.waiting import now
from tests.sim.stage import perform

SHAPE = {"latency_s": 0.0002, "sync_s": 0.001, "clock_skew": 0, "small_buffers": False, "churns": False}


def beat_of(stage):
    return stage.program(stage.workers[0]).session.ledger._beat


def wait_for_cores(stage, ratio):
    """From now on, the first worker waits so many times as long as it runs."""
    process = stage.program(stage.workers[0]).process
    since, before_s = stage.world.now, process.queued_s()
    process.cpu_s = lambda: 0.3 * stage.world.now
    process.queued_s = lambda: before_s + 0.3 * ratio * (stage.world.now - since)


async def rounds_per_s(stage, seconds=2.5, gap_s=0.01):
    """In the last half second of a stream of calls."""
    calls, moments, send = [], set(), Quorum._send

    def note(quorum):
        moments.add(round(now(), 3))
        send(quorum)

    with patch.object(Quorum, "_send", note):
        for left in range(round(seconds / gap_s), 0, -1):
            if left == round(0.5 / gap_s):
                moments.clear()
            calls.append(connection := stage.send(stage.workers[0]))
            connection.generate_s = 0.405
            await asyncio.sleep(gap_s)
    rate = (len(moments) - 1) / (max(moments) - min(moments))
    await asyncio.gather(*(each.over for each in calls))
    assert all(each.exchange.read for each in calls), "A call failed."
    return rate


async def it_follows_the_wait_for_a_core(stage):
    for ratio, on in (0.5, False), (1, True), (0.4, True), (0.1, False):
        wait_for_cores(stage, ratio)
        assert (await rounds_per_s(stage) <= 1.1 / timing.BEAT) == on, ratio
    stage.world.scheduler.stopped = True


async def a_few_callers_never_wait(stage):
    wait_for_cores(stage, 5)
    await rounds_per_s(stage, gap_s=0.03)
    assert not beat_of(stage).on


async def it_is_off_in_and_after_a_checkpoint(stage):
    wait_for_cores(stage, 5)
    stream = stage.world.spawn(rounds_per_s(stage, timing.BEAT_REST + 6, 0.016))
    await stage.until(lambda: beat_of(stage).on)
    epoch = (await stage.requests.prepare("c", 0, 28, "refuse")).epoch
    assert not beat_of(stage).on and not beat_of(stage)._waiting
    await stage.requests.commit("c", epoch)
    reopened = stage.world.now
    await stage.until(lambda: beat_of(stage).on)
    assert stage.world.now > reopened + timing.BEAT_REST
    await stream
    stage.world.scheduler.stopped = True


async def an_ending_calls_in_an_outcome_that_waits_for_it(stage):
    call, beat = stage.send(stage.workers[0]), beat_of(stage)
    await stage.until(lambda: call.exchange.call)
    with patch.object(timing, "BEAT", 1e6), patch.object(timing, "BEAT_SAMPLE", 1e6):
        call.at_step["written"] = lambda: setattr(beat, "on", True)
        await stage.until(lambda: beat._waiting)
        await stage.requests.declare("finish", call.exchange.prompt.rollout)
        await asyncio.sleep(0.02)
        assert [row.fate for row in await stage.requests.calls(None)] == ["delivered"]
        assert not beat._waiting


@pytest.mark.parametrize(("gap_s", "beats"), [(0.02, 1), (timing.WIDEST_GAP, 2)])
def test_a_keepers_shards_make_their_rounds_in_step_for_a_busy_worker(gap_s, beats):
    async def script(stage):
        for worker in stage.workers:
            stage.program(worker).session.ledger._slack.gap_s = lambda: gap_s
        assert await rounds_per_s(stage, 1, 0.004) == pytest.approx(1 / timing.BEAT / beats, rel=0.1)
        stage.world.scheduler.stopped = True

    assert not perform(script, 1, shards=4, hosts=1, **SHAPE)


@pytest.mark.parametrize(
    "script",
    [
        it_follows_the_wait_for_a_core,
        a_few_callers_never_wait,
        it_is_off_in_and_after_a_checkpoint,
        an_ending_calls_in_an_outcome_that_waits_for_it,
    ],
)
def test_script(script):
    assert not perform(script, 1, **SHAPE)
