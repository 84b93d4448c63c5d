"""An engine's reply that a starved worker has not read in time ends in a 503, or in the worker's death."""

import asyncio
import signal
import subprocess
import sys

import pytest

from rollbook.adapters.kill_timer import STILL_S
from rollbook.core.errors import WorkerStarved
from rollbook.protocol import timing
from rollbook.protocol.workers import scheduler
from rollbook.protocol.workers.scheduler import Scheduler


class Clock:
    now = 0.0

    def __call__(self):
        return self.now


@pytest.fixture
async def full(monkeypatch):
    """A scheduler whose turn is spent, and its clock."""
    monkeypatch.setattr(scheduler, "TURN_S", -1)
    await (busy := Scheduler(clock := Clock())).for_reply()
    return busy, clock


@pytest.mark.parametrize("waited_s", [15, 25])
async def test_a_reply_says_how_long_it_waited_or_is_refused(full, waited_s):
    busy, clock = full
    busy.hush(1)
    reply = asyncio.create_task(busy.for_reply())
    await asyncio.sleep(0)
    clock.now = waited_s
    (result,) = await asyncio.gather(reply, return_exceptions=True)
    assert result == waited_s if waited_s < timing.OVERLOADED else isinstance(result, WorkerStarved)


async def test_a_worker_has_no_time_left_before_a_reply_has_waited_30_s(full):
    busy, clock = full
    assert busy.time_left_s() >= STILL_S
    busy.hush(100)
    reply = asyncio.create_task(busy.for_reply())
    await asyncio.sleep(0)
    clock.now = timing.OVERLOADED
    assert 0 < busy.time_left_s() < timing.PROMISED - timing.OVERLOADED
    clock.now = timing.PROMISED - 2
    assert busy.time_left_s() < 0
    reply.cancel()


async def test_a_request_that_waited_for_an_earlier_process_does_not_end_this_one(full):
    busy, _ = full
    busy.hush(100)
    request = asyncio.create_task(busy.for_request(retry=False, waited_s=600))
    await asyncio.sleep(0)
    assert busy.time_left_s() > 5
    request.cancel()


def test_a_process_with_no_time_left_is_killed_though_its_loop_runs():
    program = "import asyncio, rollbook.adapters.kill_timer as k; asyncio.run(k.put_off_death(lambda: -1))"
    assert subprocess.run([sys.executable, "-c", program], timeout=120).returncode == -signal.SIGKILL
