"""Loads beside deletions."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pytest

from rollbook.archive.files import Archive
from rollbook.core.cluster import retention
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from tests.archives.support import listing, load, loaded, moved, save
from tests.cluster.support import samples
from tests.support.waiting import until

UPKEEP_S = 2
"""Long enough for the shards to act on a deletion."""


def test_a_deleted_checkpoint_loads_again_and_other_deletions_spare_a_load(new_scene, tmp_path):
    old, new, archive = new_scene(), new_scene(), tmp_path / "archive"
    agents = old.agents(20)
    expected = {agent.turn(): "delivered" for agent in agents}
    checkpoint = old.checkpoint().take()
    save(checkpoint, archive).ok()
    agent, *_ = [moved(each, new) for each in agents]
    for wait_s in 0, UPKEEP_S:
        loaded(new, checkpoint, archive)
        new.cluster.request("DELETE", checkpoint.path).ok()
        time.sleep(wait_s)

    with ThreadPoolExecutor() as pool:
        loading = pool.submit(load, new, checkpoint, archive)
        while not loading.done():
            new.cluster.request("DELETE", new.checkpoint().take().path).ok()
    loading.result().ok()
    time.sleep(UPKEEP_S)
    arrived = loaded(new, checkpoint, archive)
    assert arrived.kinds() == expected
    arrived.restore().ok()
    new.cluster.request("DELETE", checkpoint.path).ok()
    time.sleep(UPKEEP_S)
    assert agent.link(agent.turn()) == ("verified", next(iter(expected)))
    assert loaded(new, checkpoint, archive).kinds() == expected


@pytest.mark.parametrize("kept", ["in blocks", "in tombstones"])
def test_deleted_ids_and_discarded_histories_are_turned_away_by_every_successor(new_scene, tmp_path, kept):
    scene, archive = new_scene(), tmp_path / "archive"
    deleted, restored, unborn, deleted_later = scene.agents(4)
    for agent in deleted, restored, deleted_later:
        agent.turn()
    first = scene.checkpoint().take()
    stale = [restored.snapshot(), unborn.snapshot()]
    for agent in stale:
        agent.turn()
    first.restore().ok()
    for agent in deleted, deleted_later:
        agent.tell("finish").ok()
    scene.cluster.request("DELETE", f"/v1/rollouts/{deleted.rollout}").ok()
    checkpoint = scene.checkpoint().take()
    scene.cluster.request("DELETE", f"/v1/rollouts/{deleted_later.rollout}").ok()
    if kept == "in tombstones":
        scene.cluster.request("DELETE", first.path).ok()

        def buried():
            save(checkpoint, place := tmp_path / uuid4().hex).ok()
            return any(
                part.block < 0 for part in asyncio.run(Archive(str(place)).manifest(checkpoint.name)).parts
            )

        until(buried, "a tombstone")
    for hosts in 2, 1:
        save(checkpoint, archive).ok()
        scene = new_scene(hosts=hosts)
        loaded(scene, checkpoint, archive).restore().ok()
        assert moved(deleted, scene).ask().error == (410, "rollout_ended")
        assert {moved(agent, scene).ask().error for agent in stale} == {(410, "discarded_history")}
        assert [row["rollout"] for row in listing(scene.cluster, "/v1/endings")] == [deleted_later.rollout]
        checkpoint = scene.checkpoint().take()
    for agent in restored, unborn:
        moved(agent, scene).turn()


@pytest.mark.parametrize("old_first", [False, True])
def test_an_old_agent_that_is_past_the_checkpoint_is_not_trained_on(new_scene, tmp_path, old_first):
    old, new = new_scene(), new_scene()
    first = (agent := old.agent(stub={"vary": True})).turn()
    save(checkpoint := old.checkpoint().take(), tmp_path / "archive").ok()
    restored = moved(agent, new)
    agent.turn()
    loaded(new, checkpoint, tmp_path / "archive").restore().ok()
    survivor, own = moved(agent, new), [] if old_first else [restored.turn()]
    stale = [survivor.turn(), survivor.turn()]
    own += [restored.turn(), restored.turn()]
    restored.tell("finish", last_call=own[-1]).ok()
    trained, left_out = samples(restored)
    assert (set(trained), left_out) == ({first, *own}, dict.fromkeys(stale, "unproven"))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A restored harness that adds a turn of its own sends the very same.",
)
def test_an_old_agent_that_is_past_the_checkpoint_is_turned_away_by_a_new_cluster(new_scene, tmp_path):
    old, new = new_scene(), new_scene()
    (agent := old.agent()).turn()
    save(checkpoint := old.checkpoint().take(), tmp_path / "archive").ok()
    agent.turn()
    loaded(new, checkpoint, tmp_path / "archive").restore().ok()
    assert moved(agent, new).ask().status == 410


def test_tries_at_a_load_agree_until_it_is_deleted_or_displaced():
    ours, other = (Checkpoint("c", "committed", 7, 1, loaded_from=cluster) for cluster in "ab")
    run = retention.begin_load(Run("here", ("h0",), 2, deletions=3), ours).run
    first = retention.load_under_way(run, ours)
    run = retention.delete(run, "unrelated").run
    assert (retention.begin_load(run, ours), retention.load_under_way(run, ours)) == (None, first)
    assert retention.note_load(run, first).run.loading == {}

    for later in retention.delete(run, "c").run, retention.begin_load(run, other).run:
        assert later.deletions > run.deletions
        with pytest.raises(ApiError, match="was deleted"):
            retention.note_load(retention.begin_load(later, ours).run, first)
