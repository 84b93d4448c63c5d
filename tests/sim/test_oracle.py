"""Scripts in which the protocol is right, and the oracle must agree."""

from rollbook.sim.history import NEVER, Listing
from tests.sim.stage import perform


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
