"""Ranks that change in number, in stories with many restores and loads."""

import pytest

from rollbook.core.worker.cursors import NewRanks
from rollbook.protocol.control import feed
from rollbook.sim.plants import Plant, planted
from rollbook.sim.run import simulate
from tests.sim.sweeps import Sweep
from tests.support.cpu_limit import renewed

HABITS = ("follows", "archives", "restore", "relapses", "deletes", "without")


def story(seed):
    return simulate(seed, habits=HABITS, archive_s=0.01, agents=3, think_s=0.5, duration_s=8)


STORIES = Sweep("readers", story, range(1, 41), most=300)


@pytest.mark.parametrize("first", STORIES.batches)
def test_each_ending_goes_to_exactly_one_rank(first, sweeps):
    assert sweeps.failures(STORIES, first) == {}


def test_the_ranks_go_on_in_every_way(sweeps):
    reached = "left_a_backlog", "went_on_after_a_restore", "went_on_after_a_load"
    assert sweeps.unreached(STORIES, [f"readers.{name}" for name in reached], times=8) == {}
    assert sweeps.unreached(STORIES, ["readers.went_past_a_shard"], times=3) == {}  # One seed in forty does.


PLANTS = {
    "no backlog": Plant(NewRanks._reached, "share.unread[: share.backlog]", "[]"),
    "former places are ignored": Plant(feed.repartition, "ending.former.place)", "ending.place)"),
}


@pytest.mark.parametrize("name", PLANTS)
def test_a_planted_bug_is_caught(name):
    with planted(PLANTS[name]):
        failure = next(filter(None, (story(seed).failure for seed in renewed(range(1, 300)))))
    assert failure.check == "endings", failure
