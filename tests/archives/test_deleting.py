"""Loads beside deletions."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollbook.core.cluster import retention
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from tests.archives.support import load, loaded, moved, save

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
