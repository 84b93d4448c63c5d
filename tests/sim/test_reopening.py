"""A pause that ends for some rollouts before its commit, or for the trainer before the decision."""

import asyncio
from functools import partial

from rollbook.core.cluster import run
from rollbook.core.shard import rewinding
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.control import going_on
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.messages import Reopen
from rollbook.protocol.workers.session import Session
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from rollbook.sim.rewinds import rewind
from tests.sim.pauses import commit, generating
from tests.sim.stage import Scripts, perform

script = Scripts()


@script(Plant(Session.reopen_for, "for rollout in news", "for rollout in ()"), "waited for the commit")
@script(Plant(Session.reopen_for, "in news for", "in self._of_rollout for"), "was sent while c was prepared")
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


@script(Plant(Session._wake, "len(attempts) > MOST_PER_TURN", "True"), "A request stood aside")
async def other_calls_do_not_stand_aside_for_one_rollouts_reply(stage):
    rollout = (await generating(stage, 1)).exchange.prompt.rollout
    prepared, worker = await stage.requests.prepare("c", 0, 28, "refuse"), stage.program(stage.workers[0])
    await asyncio.sleep(2)
    stage.world.history.pauses[prepared.epoch].reopened_at[rollout] = stage.world.now

    async def wait_for_a_turn():
        worker.session.reopen_for(Reopen(worker.process.view.run, [rollout], True))
        began = stage.world.now
        await worker.scheduler.for_request(retry=False)
        return stage.world.now - began

    assert await stage.start(stage.workers[0], wait_for_a_turn()) == 0, "A request stood aside."
    await commit(stage, prepared)


@script(Plant(Session._wake, "not self._snapshotted", "self.gate.admits"), "A request stood aside")
async def nor_do_they_for_the_few_that_are_left_to_the_commit(stage):
    await generating(stage, 1)
    prepared, worker = await stage.requests.prepare("c", 0, 28, "refuse"), stage.program(stage.workers[0])
    await stage.requests.reopen("c", prepared.epoch, ["another"], admit=True)
    await asyncio.sleep(2)

    async def at_the_commit():
        await worker.session._reopened.until(lambda: not worker.session.gate.closed)
        return worker.scheduler._reopening

    stood_aside = stage.start(stage.workers[0], at_the_commit())
    await commit(stage, prepared)
    assert not await stood_aside, "A request stood aside."


@script(Plant(Coordinator.reopen_for, "else timing.WORKER_SILENCE", "else timing.PING_REPLY"), "had no word")
async def a_slow_worker_is_waited_for_when_the_trainer_asks_who_is_quiet(stage):
    async def late(request):
        await asyncio.sleep(1.5 * timing.PING_REPLY)
        return begin(request)

    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    asked, slow = map(stage.program, stage.workers[:2])
    begin, slow.begin = slow.begin, lambda request: (late if type(request) is Reopen else begin)(request)
    asking = Coordinator(asked.process, asked.session).reopen_for("c", prepared.epoch, [], admit=True)
    assert await stage.start(stage.workers[0], asking) == [], "It had no word."
    await commit(stage, prepared)


async def with_a_silent_client(stage):
    """Returns the pause, another rollout's held call, and the silent one's. It vanishes as it is sent to."""
    silent, other = [await generating(stage, 2) for _ in range(2)]
    silent._hear_ack = lambda left: None
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    await asyncio.sleep(4)
    return prepared, other, silent


@script(Plant(run.advance, "pause.checkpoint if pause.released else ", ""), "It has the weights after")
@script(Plant(Coordinator._store_release, "0 if go_on else timing.SLOW_COMMIT", "99"), "The trainer waited")
async def a_silent_client_delays_only_the_decision(stage):
    prepared, other, silent = await with_a_silent_client(stage)
    await stage.requests.set_weights("before")
    assert (await stage.requests.commit("c", prepared.epoch, wait=False)).is_open, "The trainer waited."
    await stage.requests.set_weights("after")
    await other.over
    later = await stage.call(stage.workers[1])
    assert stage.cluster.store.run.pause, "The silent client was not waited for."
    committed = await stage.requests.commit("c", prepared.epoch)
    assert committed.weight_version == "before", f"It has the weights {committed.weight_version}."
    await stage.requests.read_checkpoint(pause := stage.world.history.pauses[prepared.epoch])
    assert (list(pause.rows), list(pause.unconfirmed)) == ([other.exchange.call], [silent.exchange.call])
    assert later.read


@script(Plant(going_on.require_as_promised, "raise PromisedOtherwise", "pass"), "The bare commit won")
async def a_bare_commit_only_waits_for_one_that_was_answered_early(stage):
    prepared, other, _ = await with_a_silent_client(stage)
    first, second = (stage.program(name) for name in stage.workers[:2])
    stage.world.history.pauses[prepared.epoch].commit_asked_at = stage.world.now
    slow = Coordinator(first.process, first.session)
    slow._release = partial(after, 11, slow._release)
    whole = partial(slow.commit, "c", prepared.epoch, b'"kept"', [other.exchange.prompt.rollout], None, None)
    assert (await stage.start(stage.workers[0], going_on.without_waiting(first.session, whole))).is_open
    bare = Coordinator(second.process, second.session).commit("c", prepared.epoch, b"{}")
    done = await stage.start(stage.workers[1], bare)
    assert (done.state, done.metadata, done.counts.without) == ("committed", b'"kept"', 1), (
        "The bare commit won."
    )


async def go_on_into_an_outage(stage, seconds):
    """The control store stops answering between a commit's release and its decision."""
    prepared, *_ = await with_a_silent_client(stage)
    assert (await stage.requests.commit("c", prepared.epoch, wait=False)).is_open
    stage.cluster.store.cut_off.update(stage.cluster.processes)
    await asyncio.sleep(seconds)
    stage.cluster.store.cut_off.clear()
    await stage.until(lambda: not stage.cluster.store.run.pause)
    return await stage.requests.commit("c", prepared.epoch)


@script(Plant(going_on.without_waiting, "not answer.done() or ", "True or "), "It was refused")
async def a_commit_that_nobody_waits_for_outlasts_an_outage_of_the_control_store(stage):
    assert (await go_on_into_an_outage(stage, 22)).state == "committed", "It was refused."


@script(Plant(run.expire, "if released:", "if False:"), "commit sooner")
async def a_longer_outage_is_not_blamed_on_the_trainer(stage):
    refused = await go_on_into_an_outage(stage, 40)
    assert (refused.reason, "control store" in refused.detail) == ("ledger_unavailable", True), refused.detail


async def after(seconds, work, *given):
    await asyncio.sleep(seconds)
    return await work(*given)


@script(Plant(Session.observe, "run.pause and run.pause.released", "False"), "It is still held")
async def a_worker_that_gets_no_order_reopens_by_the_record(stage):
    held = await generating(stage, 2)
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    await asyncio.sleep(4)
    stage.world.history.pauses[prepared.epoch].commit_asked_at = stage.world.now
    view = stage.program(name := stage.workers[1]).process.view
    await stage.start(name, view.update(lambda known, _: run.release(known, prepared.epoch)))
    await asyncio.sleep(2)
    assert held.exchange.read, "It is still held."
    assert (await commit(stage, prepared)).held == 1


@script(Plant(rewinding._epoch, " + bool(run.pause)", ""), "wrongly holds life 2")
@script(Plant(Coordinator._store_release, "timing.SLOW_COMMIT", "99"), "The rewind waited")
async def a_rollout_is_rewound_while_a_commit_waits_for_another(stage):
    rollout = (await stage.call(stage.workers[0])).prompt.rollout
    await commit(stage, first := await stage.requests.prepare("first", 0, 28, "refuse"))
    prepared, *_ = await with_a_silent_client(stage)
    committing = stage.world.spawn(commit(stage, prepared))
    base = stage.world.history.pauses[first.epoch]
    [rewound] = await rewind(stage.world, stage.requests, base, {rollout: 1})
    assert rewound.acted and stage.cluster.store.run.pause, "The rewind waited."
    await committing


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 6):
        assert perform(function, seed, pause_limit_s=28, **shape) is None, f"seed {seed}"
    assert symptom in str(perform(function, 1, undone, pause_limit_s=28, **shape))
