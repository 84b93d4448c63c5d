"""A crowd's commands share messages and log entries, and each call still gets its own answer and row."""

import asyncio

import pytest

from rollbook.core.shard.rules import Decision
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.workers.batching import Outbox
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.stage import perform

CROWD = 30


async def a_crowd_is_held(stage):
    calls = [stage.send(stage.workers[0]) for _ in range(CROWD)]
    await stage.until(lambda: all(each.exchange.call for each in calls))
    epoch = (await stage.requests.prepare("c", 0, 28, "refuse")).epoch
    await stage.until(lambda: all(each.exchange.ready_at < NEVER for each in calls))
    await asyncio.sleep(1)
    before = stage.world.counts["batch.Record"]
    assert (await stage.requests.commit("c", epoch)).counts.held > CROWD / 2
    assert stage.world.counts["batch.Record"] > before, "Each permission went alone."


async def a_crowd_is_stored_and_replayed(stage):
    """The worker is frozen meanwhile, so that it finds them all in one turn."""
    worker, prompts, ids = stage.workers[0], [stage.fleet.first_prompt() for _ in range(CROWD)], []
    for count, kind in enumerate(["Record", "Arrive"]):
        before = stage.world.counts[f"batch.{kind}"]
        calls = [
            stage.fleet.send(p, 1, worker, marked=bool(count), pinned=False, count=count) for p in prompts
        ]
        await stage.until(lambda calls=calls, count=count: count or all(c.exchange.call for c in calls))
        thaw = stage.faults.freeze(worker)
        await asyncio.sleep(0.9)
        thaw()
        await asyncio.gather(*(each.over for each in calls))
        assert all(each.exchange.read for each in calls), "A call failed."
        # A small window has room for so few rows that they form a batch only by chance.
        assert stage.world.shape.small_buffers or stage.world.counts[f"batch.{kind}"] > before
        ids.append([each.exchange.call for each in calls])
        await asyncio.sleep(1)
    assert ids[0] == ids[1]


@pytest.mark.parametrize(
    ("script", "generate_s", "undone", "symptom"),
    [
        (a_crowd_is_held, 2, Plant(Outbox.add, "not question.shares", "True"), "went alone"),
        (
            a_crowd_is_stored_and_replayed,
            0.2,
            Plant(Decision._record, "start - self._position", "0"),
            "durable",
        ),
        (
            a_crowd_is_stored_and_replayed,
            0.2,
            Plant(Leader._complete, "in _answers(answer)", "in [answer]"),
            "durable",
        ),
    ],
)
def test_batches(script, generate_s, undone, symptom):
    for seed in range(1, 5):
        assert perform(script, seed, generate_s=generate_s) is None, f"seed {seed}"
    failure = perform(script, 1, undone, generate_s=generate_s)
    assert failure and symptom in str(failure)


async def one_held_reply_is_taken_before_another_is_written(stage):
    worker, ended = stage.workers[0], []
    held, scheduler = stage.send(worker), stage.program(worker).scheduler
    (slow := stage.send(worker)).stalls_s = 1
    held.generate_s = slow.generate_s = 2  # A drawn time could be over before the prepare.
    await stage.until(lambda: held.exchange.call and slow.exchange.call)
    epoch = (await stage.requests.prepare("c", 0, 28, "refuse")).epoch
    await asyncio.sleep(10)
    held._handler.add_done_callback(lambda _: ended.append(scheduler._reopening))
    assert (await stage.requests.commit("c", epoch)).counts.held == 2
    assert ended == [False], "Its request ended in the reopening."


def test_a_held_replys_request_is_ended_after_the_reopening():
    script = one_held_reply_is_taken_before_another_is_written
    shape = {"latency_s": 0.001, "sync_s": 0.001}  # A longer lull would end the reopening.
    assert perform(script, 1, **shape) is None
    undone = Plant(Scheduler.when_free, "if self._reopening", "if False")
    assert "ended in the reopening" in str(perform(script, 1, undone, **shape))
