"""Scripts in which the protocol is right, and the oracle must agree."""

from rollbook.sim.history import NEVER, Listing
from tests.sim.stage import perform


async def a_reply_is_held_by_a_worker_that_has_yet_to_hear_of_the_abort(stage):
    world, (late, other, _) = stage.world, stage.workers
    call = stage.send(late)
    await stage.until(lambda: call.exchange.admitted_at < NEVER)
    session = stage.program(late).session
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    if call.exchange.ready_at < NEVER:
        return
    observe, session.observe = session.observe, lambda: None
    await stage.requests.abort("c", prepared.epoch)
    await stage.until(lambda: call.exchange.ready_at < NEVER)
    call._hear_ack = lambda left: None
    session.observe = observe
    observe()
    await stage.until(lambda: not session.attempts)
    await stage.call(other)
    world.history.final = Listing(1, await stage.requests.calls(None))
    assert call.exchange.read
    assert [row.fate for row in world.history.final.rows if row.id == call.exchange.call] == ["abandoned"]


def test_a_held_reply_whose_acknowledgement_is_lost_is_out():
    for seed in range(1, 6):
        assert (
            perform(a_reply_is_held_by_a_worker_that_has_yet_to_hear_of_the_abort, seed, generate_s=2) is None
        )
