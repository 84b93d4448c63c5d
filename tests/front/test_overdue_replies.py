"""An engine's reply that a starved worker has not read in time ends in a 503, or in the worker's death."""

import asyncio
import math
import signal
import subprocess
import sys

import pytest

from rollbook.adapters.kill_timer import STILL_S
from rollbook.core.errors import WorkerStarved
from rollbook.core.worker.drawing import Drawing
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.protocol.workers import scheduler
from rollbook.protocol.workers.scheduler import Scheduler
from tests.front.socket_pairs import until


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


class Call:
    """One whose reply waits for its turn. Its retry asks for the reply once `retried` is set."""

    def __init__(self, busy, waited_s=0.0):
        self.errors, self.retried = [], asyncio.Event()
        self.drawing = Drawing(waited_s=waited_s, give_up=self._give_up)
        self.read = asyncio.create_task(busy.for_reply(0, self.drawing))

    async def _give_up(self, error):
        self.errors.append(error.code)
        await self.retried.wait()


@pytest.mark.parametrize(
    ("before_s", "unread_s", "refused"), [(0, 15, False), (0, 25, True), (20, 5, False), (20, 10, True)]
)
async def test_a_reply_that_is_not_read_in_time_is_read_for_its_retry(full, before_s, unread_s, refused):
    busy, clock = full
    busy.hush(1)
    call = Call(busy, before_s)
    await asyncio.sleep(0)
    clock.now = unread_s
    busy.admissions.reach_early(now() + unread_s)
    if refused:
        await until(lambda: call.errors and not busy.longest_wait_s)
        assert not call.read.done() and busy.time_left_s() >= STILL_S
        call.retried.set()
    await call.read
    assert call.errors == refused * ["worker_starved"]
    assert (call.drawing.unread_s, call.drawing.waited_s) == (unread_s, before_s + unread_s)


async def test_a_reply_is_lost_if_its_retry_cannot_have_it_in_time_either(full):
    busy, clock = full
    busy.hush(1)
    (call := Call(busy)).retried.set()
    await asyncio.sleep(0)
    busy.admissions.reach_early(math.inf)
    await until(lambda: busy._orphans)
    clock.now = timing.PROMISED
    with pytest.raises(WorkerStarved):
        await call.read


async def answers_to_a_crowd_of_replies(count, read_s, refusal_s):
    """When each client had its reply, and when the others had their 503s. The replies come together."""
    busy, read, refused = Scheduler(clock := Clock()), [], []

    async def call():
        try:
            await busy.for_reply()
        except WorkerStarved:
            clock.now += refusal_s
            refused.append(clock.now)
        else:
            clock.now += read_s
            read.append(clock.now)

    await asyncio.gather(*(call() for _ in range(count)))
    return read, refused


async def test_a_crowd_of_replies_that_cannot_be_read_in_time_is_thinned_early():
    """A worker that has 5% of a core. Refusing the rest at their deadline would take 13 s more."""
    read, refused = await answers_to_a_crowd_of_replies(2000, read_s=0.025, refusal_s=0.012)
    assert max(read + refused) < timing.ADMISSION and read


async def test_a_crowd_of_replies_that_only_just_fits_is_read():
    assert not (await answers_to_a_crowd_of_replies(800, read_s=0.025, refusal_s=0.012))[1]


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
