"""Ranks that change in number, in stories with many restores and loads."""

from collections import Counter

import pytest

from rollbook.core.worker.cursors import NewRanks
from rollbook.protocol.control import feed
from rollbook.sim.plants import Plant, planted
from rollbook.sim.run import simulate

HABITS = ("follows", "archives", "restore", "relapses", "deletes", "without")


def story(seed):
    return simulate(seed, habits=HABITS, archive_s=0.01, agents=3, think_s=0.5, duration_s=8)


def test_each_ending_goes_to_exactly_one_rank():
    outcomes = [story(seed) for seed in range(1, 41)]
    assert {each.seed: each.failure for each in outcomes if each.failure} == {}
    counts = sum((each.counts for each in outcomes), Counter())
    reached = "left_a_backlog", "went_on_after_a_restore", "went_on_after_a_load", "went_past_a_shard"
    assert [name for name in reached if not counts[f"readers.{name}"]] == []


PLANTS = {
    "no backlog": Plant(NewRanks._reached, "share.unread[: share.backlog]", "[]"),
    "former places are ignored": Plant(feed.repartition, "ending.former.place)", "ending.place)"),
}


@pytest.mark.parametrize("name", PLANTS)
def test_a_planted_bug_is_caught(name):
    with planted(PLANTS[name]):
        failure = next(filter(None, (story(seed).failure for seed in range(1, 300))))
    assert failure.check == "endings", failure
