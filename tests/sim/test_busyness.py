"""The figure by which `base_url` shares out new rollouts."""

import asyncio

from rollbook.protocol.waiting import now
from rollbook.protocol.workers.busyness import Busyness
from tests.sim.stage import perform
from tests.sim.support import generating_until


async def script(stage):
    name, worker, ended = stage.workers[0], stage.program(stage.workers[0]), False
    process = worker.process
    process.cpu_s, process.queued_s = lambda: 0.4 * now(), lambda: 0.1 * now()
    stage.start(name, (busy := Busyness(worker)).run())
    await asyncio.sleep(5)
    assert busy.share == 0
    call = generating_until(stage, name, lambda: ended)
    await asyncio.sleep(15)
    assert 0.49 < busy.share < 0.51
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    process.cpu_s = process.queued_s = float
    await asyncio.sleep(10)
    assert 0.49 < busy.share < 0.51
    ended = True
    await stage.requests.commit("c", prepared.epoch)
    await call.over


def test_it_counts_the_wait_for_a_core_and_stands_through_a_pause():
    assert perform(script, 1, pause_limit_s=28) is None
