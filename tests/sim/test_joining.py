"""A worker that joins or leaves in good order refuses no checkpoint."""

import asyncio

import pytest

from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.ports import Progress
from rollbook.protocol.waiting import now, promised
from rollbook.sim.history import NEVER
from tests.sim.stage import perform


@pytest.mark.parametrize("seed", range(3))
def test_one_that_joins_while_a_commit_waits_for_a_slow_reader_is_released_in_time(seed):
    async def script(stage):
        first, _, absent = stage.workers
        stage.cluster.kill(absent)
        await stage.until(lambda: absent not in stage.cluster.store.run.roster)
        await asyncio.sleep(10)
        worker = stage.program(first)
        coordinator, poll, began = Coordinator(worker.process, worker.session), worker.session.poll, []

        async def with_a_slow_reader(asked):
            polled = await promised(poll(asked))
            began.extend([now()] * asked.release)
            if began and now() < began[0] + 15:
                await asyncio.sleep(0.5)
                polled.report.unsettled, polled.report.awaits_clients = 1, True
            return polled

        worker.session.poll = with_a_slow_reader
        prepared = await stage.start(first, coordinator.prepare("c", 0, 5, "refuse", None))
        committing = stage.start(first, coordinator.commit("c", prepared.epoch, b"{}"))
        await asyncio.sleep(1)
        stage.cluster.start(absent)
        states.append((await committing).state)
        stage.world.scheduler.stopped = True
        await asyncio.Future()

    states = []
    assert (perform(script, seed), states) == (None, ["committed"])


@pytest.mark.parametrize("seed", range(3))
def test_one_that_stops_during_a_send_leaves_no_doubt(seed):
    async def script(stage):
        first, _, leaver = stage.workers
        slow = stage.send(leaver)
        slow.progress = lambda: Progress(1, False)
        await stage.until(lambda: slow.exchange.written_at < NEVER)
        await stage.start(leaver, stage.program(leaver).stop())
        stage.cluster.kill(leaver)
        states.append((await stage.prepare(first, "c")).state)
        stage.world.scheduler.stopped = True
        await asyncio.Future()

    states = []
    assert (perform(script, seed), states) == (None, ["prepared"])
