"""The last coordinator looks ahead all the time, and a prepare goes by that."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rollbook.core.call import Incarnation
from rollbook.core.cluster import run
from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.rounds import recording
from rollbook.protocol.view import View
from rollbook.protocol.workers import rehearsal
from rollbook.protocol.workers.readiness import Readiness
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.pauses import commit
from tests.sim.stage import Scripts, perform

script = Scripts()
_ALWAYS_CLEAR = Plant(Readiness.is_clear, "now() < self._clear_at + timing.READY", "True")


async def watching(stage, worker=None):
    """Returns a worker that has taken a checkpoint and looked ahead since. It gets all further requests."""
    worker = worker or stage.workers[0]
    stage.cluster.pick_worker = lambda: worker
    await commit(stage, await stage.requests.prepare("first", 0, 28, "refuse"))
    await asyncio.sleep(timing.READY)
    return worker


async def wait_by_every_clock(stage, seconds):
    """The product counts its limits by its hosts' clocks, which may run slow."""
    await asyncio.sleep(seconds / min(life.loop.rate for life in stage.cluster.lives.values()))


async def rounds_of(stage, name, *, naming):
    worker = stage.program(on := stage.cluster.pick_worker())
    prepare = Coordinator(worker.process, worker.session).prepare(name, 0, 28, "refuse", naming=naming)
    with recording() as rounds:
        found = await stage.start(on, prepare)
    if found.state == "prepared":
        stage.world.history.pauses[found.epoch].prepared_at = stage.world.now
    return found, [each.name for each in rounds]


@script(Plant(Coordinator.prepare, "naming and not drain_s", "False"), "It took")
@script(Plant(View.recent, "not self._recent or", "True or"), "It took")
@script(Plant(run.advance, "known.stall.prepare_s is not None", "True"), "Its figures are lost")
async def a_prepare_that_names_waits_for_one_write_and_one_round(stage):
    await stage.call(await watching(stage))
    await stage.requests.set_weights("new")
    await asyncio.sleep(timing.READY)
    prepared, rounds = await rounds_of(stage, "c", naming=True)
    assert rounds[:2] == ["store-write", "close"] and "doubts" not in rounds, f"It took {rounds}."
    assert prepared.counts.delivered == 1
    committed = await stage.requests.commit("c", prepared.epoch)
    assert committed.stall.prepare_s == prepared.stall.prepare_s, "Its figures are lost."


@script(Plant(Readiness.expect_first, "not self._has_seen_pause", "False"), "It took")
async def a_large_clusters_first_prepare_takes_no_more_rounds(stage):
    first = min(stage.workers)
    stage.cluster.pick_worker = lambda: first
    with patch.object(rehearsal, "MANY_WORKERS", len(stage.workers)):
        stage.start(first, rehearsal.rehearse(stage.program(first)))
        await asyncio.sleep(4 * rehearsal.LOOK_S)
    prepared, rounds = await rounds_of(stage, "c", naming=True)
    assert rounds[:2] == ["store-write", "close"] and "doubts" not in rounds, f"It took {rounds}."
    await commit(stage, prepared)


@script(
    Plant(Coordinator._objection, "if readiness.is_clear(run):", "if False:"), "The shards were asked twice"
)
async def a_plain_prepare_asks_the_shards_beforehand_only_if_nobody_has(stage):
    await watching(stage)
    prepared, rounds = await rounds_of(stage, "c", naming=False)
    assert rounds.count("doubts") == 1 and "roll-call" not in rounds, "The shards were asked twice."
    await commit(stage, prepared)
    stage.cluster.pick_worker = lambda: stage.workers[1]
    prepared, rounds = await rounds_of(stage, "d", naming=False)
    assert rounds.count("doubts") == 2
    await commit(stage, prepared)


@script(
    Plant(Coordinator._objection, "readiness.note_clear(upsets, await asking)", "await asking"), "It took"
)
async def a_prepare_that_names_and_has_looked_ahead_itself_asks_no_shard_in_the_pause(stage):
    stage.cluster.pick_worker = lambda: stage.workers[0]
    prepared, rounds = await rounds_of(stage, "c", naming=True)
    assert "doubts" not in rounds[rounds.index("store-write") :], f"It took {rounds}."
    await commit(stage, prepared)


async def refused_with_no_pause(stage, *, naming):
    pauses = len(stage.world.history.pauses)
    refused, _ = await rounds_of(stage, "c", naming=naming)
    assert len(stage.world.history.pauses) == pauses, "A gate was closed."
    return refused.reason


@script(_ALWAYS_CLEAR, "A gate was closed")
async def a_frozen_worker_closes_no_gate(stage):
    await watching(stage)
    thaw = stage.faults.freeze(stage.workers[1])
    await wait_by_every_clock(stage, timing.READY + 0.2)
    assert await refused_with_no_pause(stage, naming=True) == "worker_unreachable"
    thaw()
    await stage.health()


@script(Plant(Coordinator._objection, "if readiness.is_clear(run):", "if True:"), "A gate was closed")
async def a_worker_killed_just_now_closes_no_gate_after_a_checkpoint_that_failed(stage):
    await watching(stage)
    prepared, _ = await rounds_of(stage, "failed", naming=True)
    stage.cluster.kill(stage.workers[1])
    await stage.requests.abort("failed", prepared.epoch)
    assert await refused_with_no_pause(stage, naming=True) == "worker_unreachable"
    stage.cluster.start(stage.workers[1])
    await stage.health()


async def a_stalled_shard(stage, *, naming):
    await watching(stage)
    thaws = [stage.faults.freeze(keeper_name(host)) for host in stage.cluster.hosts if host != stage.leader]
    await wait_by_every_clock(stage, timing.PEER + timing.READY + 0.2)
    assert await refused_with_no_pause(stage, naming=naming) == "ledger_unavailable"
    for thaw in thaws:
        thaw()
    await stage.health()


@script(_ALWAYS_CLEAR, "A gate was closed")
async def a_stalled_shard_closes_no_gate(stage):
    await a_stalled_shard(stage, naming=False)


@script(_ALWAYS_CLEAR, "A gate was closed")
async def nor_does_it_for_a_prepare_that_names(stage):
    await a_stalled_shard(stage, naming=True)


async def lose_a_sender(stage, name, witness):
    """It freezes as it writes a reply, which its kernel goes on sending. Returns how to thaw it."""
    connection = stage.send(name)
    retransmit = connection._retransmit  # The reply gets through in the last moment of its lease.
    connection._retransmit = lambda _, *rest: retransmit(connection._lease_ends - 0.05, *rest)
    await stage.until(lambda: connection.exchange.written_at < NEVER)
    thaw, lost = stage.faults.freeze(name), Incarnation(name, stage.cluster.store.run.roster[name])
    view = stage.program(witness).process.view
    await stage.start(witness, view.update(lambda known, _: run.evict(known, lost, "went silent")))
    return thaw


async def pause_through_its_lease(stage, thaw):
    prepared = await stage.requests.prepare("c", 0, 28, "keep", naming=True)
    await wait_by_every_clock(stage, timing.SEND_LEASE)
    await stage.requests.commit("c", prepared.epoch)
    thaw()
    await stage.health()


@script(Plant(Readiness.observe, " or run.roster != before.roster", ""), "while c was prepared")
async def a_look_from_before_a_loss_does_not_count(stage):
    worker = await watching(stage)
    await pause_through_its_lease(stage, await lose_a_sender(stage, stage.workers[1], worker))


@script(Plant(Readiness._look, "each.calls or each.straggling_s", "each.calls"), "while c was prepared")
async def nor_does_one_while_a_lost_worker_may_still_send(stage):
    worker = await watching(stage)
    thaw = await lose_a_sender(stage, stage.workers[1], worker)
    await stage.requests.declare("abandon", stage.world.history.exchanges[-1].prompt.rollout)
    await asyncio.sleep(timing.READY * 0.6)
    await pause_through_its_lease(stage, thaw)


@script(Plant(Readiness.observe, "if skipped or ", "if "), "It trusts a roster")
async def nor_one_if_a_worker_may_have_come_and_gone_unseen(stage):
    worker = stage.program(name := await watching(stage))

    async def is_clear_after(versions):
        worker.process.view.learn(replace(known := worker.process.view.run, serial=known.serial + versions))
        clear, worker.process.view.run = worker.session.readiness.is_clear(worker.process.view.run), known
        return clear

    assert not await stage.start(name, is_clear_after(2)), "It trusts a roster that it has not followed."


@script(Plant(View.recent, "{key_of(name): 0}", "{}"), "It was prepared again")
async def a_name_that_was_taken_for_new_is_not_used_twice(stage):
    await watching(stage)
    assert (await rounds_of(stage, "first", naming=True))[0].state == "committed", "It was prepared again."


@script(Plant(Leader._carry_out, "query.glance and", "False and"), "a log grows")
async def looking_ahead_writes_nothing(stage):
    await watching(stage)
    before = len(stage.world.logs[0])
    await asyncio.sleep(10)
    assert len(stage.world.logs[0]) == before, "With no traffic, a log grows."


@script(Plant(Readiness.observe, "self._own = None", "pass"), "It still looks")
async def only_the_last_coordinator_looks_ahead(stage):
    first = stage.program(await watching(stage))
    stage.cluster.pick_worker = lambda: stage.workers[1]
    await commit(stage, await stage.requests.prepare("c", 0, 28, "refuse"))
    await asyncio.sleep(2 * timing.READY)
    with patch.object(first.session.readiness, "_look", wraps=first.session.readiness._look) as look:
        await asyncio.sleep(2 * timing.READY)
    assert not look.called, "It still looks."


@pytest.mark.parametrize("naming", [False, True])
def test_a_worker_killed_since_the_last_look_keeps_the_gates_closed_for_under_a_second(naming):
    async def kill_and_prepare(stage):
        worker = await watching(stage)
        stage.cluster.kill(stage.workers[1])
        began = stage.world.now
        refused, _ = await rounds_of(stage, "c", naming=naming)
        assert refused.reason == "worker_unreachable"
        await stage.until(lambda: not stage.program(worker).process.view.run.pause)
        assert stage.world.now < began + 1
        stage.cluster.start(stage.workers[1])
        await stage.health()

    for seed in range(1, 4):
        assert perform(kill_and_prepare, seed, pause_limit_s=28) is None, f"seed {seed}"


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 4):
        assert perform(function, seed, pause_limit_s=28, **shape) is None, f"seed {seed}"
    assert symptom in str(perform(function, 1, undone, pause_limit_s=28, **shape))
