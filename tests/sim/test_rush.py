"""Bulk reads stand aside for a checkpoint's rounds, and only for those."""

import asyncio

from rollbook.core import commands
from rollbook.protocol import rush
from rollbook.protocol.hush import REST_S
from rollbook.protocol.rush import Rush
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.shard_client import ShardClient
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform

script = Scripts()


async def after_a_checkpoint(stage):
    """Returns how to time one read of a save, after the roll call for a pause if `called`."""
    name, worker = stage.workers[0], stage.program(stage.workers[0])
    await stage.call(name)
    done = await stage.requests.commit("a", (await stage.requests.prepare("a", 0, 28, "refuse")).epoch)
    await stage.until(lambda: not worker.process.view.run.pause)

    async def read(called):
        began = now()
        if called:
            worker.expect_pause()
        await worker.session.ledger.ask(0, commands.ReadBlock(done.scope, 0, 0), 0)
        return now() - began

    return lambda called: stage.start(name, read(called))


@script(Plant(ShardClient.ask, "type(command) in _IN_BULK", "False"), "did not wait")
async def a_save_waits_for_the_rounds_but_not_for_a_lost_coordinator(stage):
    read = await after_a_checkpoint(stage)
    await asyncio.sleep(2 * REST_S)
    assert rush.LONGEST_S - 0.01 < await read(called=True) < rush.LONGEST_S + 1, "It did not wait."


@script(Plant(Rush.note, "(Step.CALLED, ", "(Step.PREPARED, Step.CALLED, "), "waited")
async def a_save_goes_on_during_the_snapshots(stage):
    read = await after_a_checkpoint(stage)
    await asyncio.sleep(2 * REST_S)
    await stage.prepare(stage.workers[0], "b")
    assert await read(called=False) < 1, "It waited."


@script(Plant(Rush.note, "self._rested and", "True and"), "waited")
async def checkpoints_in_a_row_do_not_starve_a_save(stage):
    read = await after_a_checkpoint(stage)
    assert await read(called=True) < 1, "It waited."


@script.each()
def test_a_script_passes_only_with_its_part(function, undone, symptom, shape):
    for seed in range(1, 4):
        assert perform(function, seed, clock_skew=0) is None, f"seed {seed}"
    assert symptom in perform(function, 1, undone, clock_skew=0).message
