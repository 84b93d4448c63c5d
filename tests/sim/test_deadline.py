"""A call's deadline and its place among its tries. Each test also fails with its rule undone."""

import asyncio
from itertools import product

from rollbook.protocol import timing
from rollbook.protocol.workers import retry_order
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.stage import perform


async def a_retry_follows_its_first_try_to_a_shard_that_is_out_of_reach(stage):
    """Each asks again on its own timer, so the later one may be the first to get through."""
    worker = next(name for name in stage.workers if not name.startswith(stage.leader))
    links = list(product([worker], stage.cluster.on(stage.leader)))
    stage.cluster.network.cuts.update(links)
    prompt = stage.fleet.first_prompt()
    first = stage.fleet.send(prompt, 1, worker, marked=False, pinned=False)
    await asyncio.sleep(0.3)
    stage.cluster.network.cuts.clear()
    retry = stage.fleet.send(prompt, 1, worker, marked=True, pinned=False)
    await first.over
    await retry.over
    assert retry.exchange.read and not first.exchange.read, "The first try was served."


def test_a_worker_keeps_a_calls_tries_in_order_when_it_has_to_ask_again():
    script, undone = (
        a_retry_follows_its_first_try_to_a_shard_that_is_out_of_reach,
        Plant(retry_order._may_be_tries, "return one.retry", "return False and one.retry"),
    )
    for seed in range(1, 6):
        assert perform(script, seed, generate_s=0.5) is None, f"seed {seed}"
    failures = (perform(script, seed, undone, generate_s=0.5) for seed in range(1, 21))
    assert any(failure and "was served" in failure.message for failure in failures)


def late_by(seconds):
    return Plant(Worker.serve, "now() - waited_s", f"now() - {seconds}")


def meeting_the_longest_pause(outcome):
    async def script(stage):
        await stage.prepare(stage.workers[0], "c")
        call = stage.send(stage.workers[1])
        began = stage.world.now
        await call.over
        outcome.update(
            error=call.exchange.error,
            reached=call.exchange.admitted_at < NEVER,
            took_s=stage.world.now - began,
        )

    return script


def test_a_call_outlasts_any_pause_unless_it_was_far_behind_and_then_is_refused_in_time():
    outcome = {}
    script = meeting_the_longest_pause(outcome)
    assert perform(script, 1, late_by(1)) is None and outcome["reached"]
    # Another worker's fast clock would end the pause in time.
    assert perform(script, 1, late_by(5), clock_skew=0) is None
    assert outcome["error"] == "not_admitted" and outcome["took_s"] + 5 < 30


async def a_pause_ends_in_time_for_a_call_that_was_far_behind(stage):
    prepared = await stage.prepare(stage.workers[0], "c")
    call = stage.send(stage.workers[1])
    call.generate_s = 2 * timing.OVERLOADED
    await asyncio.sleep(22)
    await stage.requests.commit("c", prepared.epoch)
    await call.over
    assert call.exchange.read


def test_a_call_that_was_far_behind_outlasts_a_long_pause_and_then_has_no_limit():
    script = a_pause_ends_in_time_for_a_call_that_was_far_behind
    assert perform(script, 1, late_by(5), clock_skew=0) is None
    undone = Plant(Attempt._admit, "self._shared.admissions.lift(self)", "pass", late_by(5))
    assert perform(script, 1, undone, clock_skew=0)
