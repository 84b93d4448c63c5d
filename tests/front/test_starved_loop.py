"""A call reaches the model or hears why not within 30 s, though its worker's turns take seconds."""

import asyncio
from random import Random

import pytest

from rollbook.adapters.time_limit import TimeLimit
from rollbook.core.errors import ApiError
from rollbook.engines.servers.pool import reaching_by
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.scheduler import Scheduler


class StarvedLoop(asyncio.SelectorEventLoop):
    """Its clock moves only between turns, by as much as `turn_s` says."""

    def __init__(self, turn_s):
        super().__init__()
        self._now, self._turn_s = 0.0, turn_s

    def time(self):
        return self._now

    def _run_once(self):
        self._now += self._turn_s(self._now)
        self.call_soon(bool)  # So it never sleeps.
        super()._run_once()


async def turns(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def call(scheduler, reached):
    """Goes through a worker's steps, up to a gate that stays closed. Returns how long its 503 took."""
    with pytest.raises((ApiError, TimeoutError)):
        await turns(4)  # To accept it and read it.
        with TimeLimit(reached + timing.INTAKE, scheduler.admissions):
            await scheduler.for_request(retry=False, waited_s=now() - reached)
            await turns(2)
        await turns(2)  # For its arrival at the shard.
        with reaching_by(reached + timing.ADMISSION, among=scheduler.admissions):
            await asyncio.Future()
    await turns(2)  # For the handler to hear of it, and write.
    return now() - reached


def waits(turn_s):
    """Of a call in each of 40 seconds, beside the replies of others."""

    async def crowd():
        scheduler, calls = Scheduler(), []
        while len(calls) < 40 or not all(each.done() for each in calls):
            while len(calls) < min(40, now()):
                calls.append(asyncio.create_task(call(scheduler, len(calls))))
            await scheduler.for_reply()
            await turns(1)
        return [each.result() for each in calls]

    with asyncio.Runner(loop_factory=lambda: StarvedLoop(turn_s)) as runner:
        return runner.run(crowd())


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("usual_s", [0.4, 1, 2])
@pytest.mark.parametrize("from_s", [0, 15], ids=["all along", "once they are waiting"])
def test_no_call_waits_for_30_s_on_a_starved_loop(from_s, usual_s, seed):
    random = Random(seed)
    assert max(waits(lambda at: usual_s * random.uniform(0.25, 1.75) if at >= from_s else 0.02)) < 30


@pytest.mark.parametrize("starved_s", [0, 10])
def test_a_loop_that_runs_well_again_lets_calls_outlast_the_longest_pause(starved_s):
    assert 29.5 <= min(found := waits(lambda at: 1 if at < starved_s else 0.04)) <= max(found) < 30
