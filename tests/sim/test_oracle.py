"""Scripts for the oracle, which must agree when the protocol is right, and object when it is not."""

import asyncio
from functools import partial

from rollbook.core.shard.rules import Decision
from rollbook.sim.history import NEVER, Listing
from rollbook.sim.plants import Plant
from tests.sim.stage import perform
from tests.sim.test_rolling import with_a_held_reply


async def a_worker_holds_a_reply_until_it_hears_of_the_abort(stage):
    late, aborted = stage.workers[0], []
    call = stage.send(late)
    generate = call.generate

    async def until_aborted(*arguments):
        made = await generate(*arguments)
        await stage.until(lambda: aborted)
        return made

    call.generate, call._hear_ack = until_aborted, lambda left: None
    await stage.until(lambda: call.exchange.admitted_at < NEVER)
    session = stage.program(late).session
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    observe, session.observe = session.observe, lambda: None
    aborted.append(await stage.requests.abort("c", prepared.epoch))
    await stage.until(lambda: call.exchange.ready_at < NEVER)
    session.observe = observe
    observe()
    await stage.until(lambda: not session.attempts)
    (row,) = await stage.requests.calls(None)
    assert call.exchange.read
    assert row.fate == "in_doubt"
    await stage.send(stage.workers[1], stage.fleet.next_prompt(call.exchange)).over
    await stage.until(lambda: not stage.program(stage.workers[1]).session.attempts)
    stage.world.history.final = Listing(1, await stage.requests.calls(None))


def test_a_held_reply_whose_acknowledgement_is_lost_is_in_doubt():
    for seed in range(1, 6):
        assert perform(a_worker_holds_a_reply_until_it_hears_of_the_abort, seed) is None


async def a_rollout_is_abandoned_while_its_reply_is_held(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    await stage.requests.declare("abandon", rollout := connection.exchange.prompt.rollout)
    await asyncio.sleep(0.1)
    await roll.release({rollout: True})
    await connection.over


def test_a_reply_that_outlasts_the_trainers_word_in_a_hold_is_noticed():
    run = partial(perform, a_rollout_is_abandoned_while_its_reply_is_held, 1, pause_limit_s=28)
    assert run() is None
    spared = Plant(
        Decision._declare, "self._evict(call, cause)", "book.is_held(rollout) or self._evict(call, cause)"
    )
    assert run(spared).check == "abandoned"
