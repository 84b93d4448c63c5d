"""A pause that ends for some rollouts before its commit."""

import asyncio

from rollbook.core.worker.gate import Gate
from rollbook.protocol.workers.session import Session
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.pauses import commit, generating
from tests.sim.stage import Scripts, perform

script = Scripts()


@script(Plant(Session.reopen_for, "if attempt.rollout in news", "if False"), "waited for the commit")
@script(Plant(Session.reopen_for, "if attempt.rollout in news", "if True"), "was sent while c was prepared")
@script(Plant(Gate.ready, "Stamp(self.open_epoch)", "Stamp(self.epoch)"), "was sent after the close")
async def only_the_named_rollouts_go_on(stage):
    ready, late, paused = [await generating(stage, seconds) for seconds in (2, 6, 2)]
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    await asyncio.sleep(4)
    rollouts = [each.exchange.prompt.rollout for each in (ready, late)]
    await stage.requests.reopen("c", prepared.epoch, rollouts, admit=True)
    await asyncio.sleep(4)
    assert max(ready.exchange.taken_at, late.exchange.taken_at) < NEVER, "A reply waited for the commit."
    await commit(stage, prepared)
    await paused.over


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 6):
        assert perform(function, seed, pause_limit_s=28, **shape) is None, f"seed {seed}"
    assert symptom in str(perform(function, 1, undone, pause_limit_s=28, **shape))
