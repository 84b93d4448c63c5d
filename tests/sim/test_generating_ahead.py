"""A pause that lets new calls reach the model."""

import asyncio

from rollbook.core.worker.gate import Gate
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.pauses import commit, generating
from tests.sim.stage import Scripts, perform

script = Scripts()


async def prepare(stage, name, *, ahead=True):
    tends, stage.world.tends = stage.world.tends, lambda habit, _: ahead and habit == "generates_ahead"
    prepared = await stage.requests.prepare(name, 0, 28, "refuse")
    stage.world.tends = tends
    return prepared


@script(Plant(Gate.reopen_for, "if ahead else", "if False else"), "counts a call that went ahead")
@script(Plant(Gate.reopen_for, "+= not ahead", "+= 1"), "counts a call that went ahead")
async def only_the_calls_from_before_the_close_are_held_or_carried(stage):
    calls = [await generating(stage, 3), await generating(stage, 15)]
    prepared = await prepare(stage, "first")
    calls += [quick := await generating(stage, 1), await generating(stage, 15)]
    await asyncio.sleep(5)
    assert quick.exchange.ready_at < quick.exchange.written_at == NEVER
    counts = await commit(stage, prepared)
    assert (counts.held, counts.carried) == (1, 1), "It counts a call that went ahead."
    await asyncio.gather(*(each.over for each in calls))
    assert (await commit(stage, await prepare(stage, "second"))).delivered == len(calls)


@script(Plant(Gate.close, "ahead=ahead", "ahead=True"), "reached the model while second was prepared")
async def the_next_pause_closes_admission_again(stage):
    await commit(stage, await prepare(stage, "first"))
    prepared = await prepare(stage, "second", ahead=False)
    queued = stage.send(stage.workers[0])
    queued.generate_s = 5
    await asyncio.sleep(2)
    await commit(stage, prepared)
    await queued.over


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 6):
        assert perform(function, seed, pause_limit_s=28, **shape) is None, f"seed {seed}"
    assert symptom in str(perform(function, 1, undone, pause_limit_s=28, **shape))
