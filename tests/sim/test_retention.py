"""Deletions and full disks under the simulator, where a seed decides each race."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from rollbook.core.call import Incarnation
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.cluster.retention import Target
from rollbook.core.cluster.space import Room, Thresholds, publish
from rollbook.core.errors import ApiError
from rollbook.protocol.control.restoring import _leave_timeline, restore
from rollbook.protocol.control.retention import CheckpointDeleter
from rollbook.protocol.keepers.space import watch_space
from rollbook.protocol.messages import Listen
from rollbook.protocol.news import tell
from rollbook.protocol.view import View
from rollbook.sim.history import Exchange, History, Pause, Prompt, Rewind, Word
from rollbook.sim.oracle.freeing import may_be_freed
from rollbook.sim.plants import PLANTS, Plant
from rollbook.sim.world import World
from tests.sim.stage import perform
from tests.sim.storage_steps import stale_after_two_restores

SEEDS = range(1, 41)


def restore_against_delete(winners):
    async def script(stage):
        world, store = stage.world, stage.cluster.store
        prepared = await stage.requests.prepare("c", 0, 28, "refuse")
        await stage.requests.commit("c", prepared.epoch)
        world.history.pauses[prepared.epoch].doomed = True
        first, second = map(stage.program, stage.workers[:2])
        restoring = stage.start(stage.workers[0], restore(first.process, first.session.ledger, "c", 1))
        await asyncio.sleep(world.about(8 * world.shape.latency_s))
        deleter = CheckpointDeleter(second.process.view, dry_run=False)
        timelines = []

        def note_timeline():
            if second.process.view.run.deletions:
                timelines.append(second.process.view.run.timeline)

        second.process.view.listeners.append(note_timeline)
        assert (await stage.start(stage.workers[1], deleter.delete(Target("c")))).state == "deleted"
        try:
            await restoring
            winners["restore"] += 1
        except ApiError as error:
            assert error.status == 404
            winners[error.code] += 1
        if store.run.timeline != timelines[0]:
            world.fail("deleted", "A checkpoint was restored after it was deleted.")

    return script


def test_a_restore_that_races_a_deletion_comes_first_or_not_at_all():
    winners = Counter()
    assert [failure for seed in SEEDS if (failure := perform(restore_against_delete(winners), seed))] == []
    assert winners["restore"] and winners["checkpoint_deleted"]
    unchecked = Plant(_leave_timeline, "require_kept(checkpoint, stored)", "pass")
    failures = (perform(restore_against_delete(Counter()), seed, unchecked) for seed in SEEDS)
    assert any("restored after it was deleted" in str(failure) for failure in failures)


@pytest.mark.parametrize(("early", "late"), [("", ""), ("a", ""), ("b", "a"), ("", "abc"), ("ab", "")])
@pytest.mark.parametrize("shown_by", ["quote", "mark"])
def test_a_discarded_call_is_remembered_whichever_checkpoints_are_deleted(early, late, shown_by):
    outcomes = []
    assert perform(stale_after_two_restores(early, late, outcomes, shown_by), 1, churns=True) is None
    assert outcomes == ["discarded_history"]


@pytest.mark.parametrize(("early", "late"), [("", "abc"), ("ab", "")])
def test_no_deleted_checkpoint_excuses_forgetting_a_discarded_call(early, late):
    script = stale_after_two_restores(early, late, [])
    assert perform(script, 1, PLANTS["discarded_calls_forgotten"], churns=True).check == "parent"


@pytest.mark.parametrize(
    ("bases", "given_up"),
    [
        ({2: "before"}, False),
        ({2: "after"}, False),  # The id was free again, and nobody has deleted the new rollout.
        ({2: "before", 3: "before"}, False),
        ({2: "before", 3: "after"}, True),
        ({2: "before", 3: "before", 4: "third"}, False),
        ({2: "after", 3: "second"}, True),
        ({2: "gone"}, False),
        ({2: "before", 3: "gone"}, True),
    ],
)
def test_a_reply_is_given_up_only_by_a_restore_that_lets_its_row_go(bases, given_up):
    """The reply is of timeline 2. Its rollout's id had been deleted in timeline 1."""
    pauses = {
        name: Pause(name, timeline, 28, at, {}, prepared_at=at)
        for name, timeline, at in [
            ("gone", 1, 0),
            ("before", 1, 1),
            ("after", 1, 3),
            ("second", 2, 5),
            ("third", 3, 7),
        ]
    }
    pauses["gone"].deleted_at = 8
    history = History(
        deletions=[Word("delete", "r", None, 1, 2)],
        bases={timeline: pauses[name] for timeline, name in bases.items()},
    )
    assert history.given_up(Exchange(1, Prompt("r", b"", None), 2, False, "h0/w0", 4)) == given_up


class FakeSpace:
    free = 1000

    async def measure(self):
        return [Room(self.free, 1000)]


def test_a_keeper_passes_a_new_level_on_without_waiting_for_other_news():
    async def script(stage):
        view = View(None, stage.world.random)
        view.learn(stage.cluster.store.run)
        for level in ("full", None):
            news = asyncio.create_task(tell(view, Listen(view.run.serial, view.run.epoch, [])))
            await asyncio.sleep(0.001)
            view.learn(replace(publish(view.run, "h1", level).run, serial=view.run.serial + 1))
            await asyncio.sleep(0.001)
            assert news.result().run.crowded.get("h1") == level

    assert perform(script, 1) is None


@pytest.mark.parametrize("seed", SEEDS[:5])
def test_the_level_catches_up_after_a_control_outage_and_a_restart(seed):
    async def script(stage):
        disk, keeper, store = FakeSpace(), keeper_name("h1"), stage.cluster.store

        def watch():
            stage.start(keeper, watch_space(stage.cluster.lives[keeper].program._process, disk, Thresholds()))

        other, low = keeper_name("h0"), FakeSpace()
        low.free = 200  # Or else the full host would stand aside.
        stage.start(other, watch_space(stage.program(other)._process, low, Thresholds()))
        watch()
        store.cut_off[keeper] += 1
        disk.free = 50
        await asyncio.sleep(10)
        store.cut_off[keeper] -= 1
        await stage.until(lambda: store.run.crowded == {"h0": "low", "h1": "full"})
        await stage.health()
        await asyncio.sleep(1)
        refused = stage.send(stage.workers[0])
        await refused.over
        assert refused.exchange.error == "disk_full"

        stage.cluster.kill(keeper)
        disk.free = 1000
        stage.cluster.start(keeper)
        watch()
        await stage.until(lambda: store.run.crowded == {"h0": "low"})
        await asyncio.sleep(1)
        await stage.call(stage.workers[0])

    assert perform(script, seed) is None


@pytest.mark.parametrize(
    ("life", "state", "lost", "freed"),
    [
        (1, "rewound", True, True),
        (2, "rewound", True, False),
        (1, "no", True, False),
        (1, None, True, False),
        (1, "rewound", False, False),
    ],
)
def test_only_a_rewind_of_its_own_life_lets_a_row_go_before_a_lost_worker_sends_it(life, state, lost, freed):
    rewind = Rewind("r", 1, life, Pause("base", 1, 28, 0, {}), "id", False, 3, 4, state, [(state, life, 4)])
    sent = Exchange(1, Prompt("r", b"", None), 1, False, "h0/w0", 2, sender=Incarnation("h0/w0", 1))
    world = World(1, tracing=False)
    world.history = History(rewinds=[rewind], left_roster={sent.sender: 2.5} if lost else {})
    assert may_be_freed(world, sent) == freed
