"""Listing a checkpoint's unended rollouts passes over ended ones unread, and never over any other."""

from random import Random

import pytest

from rollbook.core import commands
from rollbook.core.shard.state import summary
from tests.core.story import Story


@pytest.mark.parametrize("block", [1, 4])
def test_every_checkpoint_lists_its_live_rollouts_whatever_came_after(block, monkeypatch):
    monkeypatch.setattr(summary, "BLOCK_ROLLOUTS", block)
    for seed in range(100):
        random, story = Random(seed), Story()
        for _ in range(6):
            story.play(random, 4).checkpoint()
            if random.random() < 0.3:
                story.load(Story().play(random, random.randrange(20)))
            if random.random() < 0.6:
                story.restore(random.choice(list(story.checkpoints)))
            story.offload()
            for scope, live in story.checkpoints.items():
                assert story.listed(scope) == sorted(filter(live.get, live)), (seed, scope)


def test_ended_neighbours_are_not_read_even_if_they_lived_through_a_restore():
    story, ended = Story(), [f"r{number}" for number in range(20)]
    for rollout in [*ended, "live"]:
        story.call(rollout)
    story.restore(story.checkpoint())
    story.checkpoint()
    for rollout in ended:
        story.finish(rollout)
    scope = story.checkpoint()
    story.offload()
    assert (story.listed(scope), story.reads) == (["live"], 1)


def test_what_a_restore_discarded_and_what_ended_straight_after_it_are_not_read():
    story = Story()
    for rollout in ("live", "ended"):
        story.call(rollout)
    first = story.checkpoint()
    story.call("discarded")
    story.restore(first)
    story.finish("ended")
    second = story.checkpoint()
    story.call("later")
    story.offload()
    assert (story.listed(second), story.reads) == (["live"], 1)


def test_one_that_is_finished_in_the_pause_is_resumed_from_that_checkpoint_only():
    story = Story()
    story.call("r")
    story.ask(commands.Declare("r", story.epoch + 1, ending="finished"))
    assert [story.listed(story.checkpoint()) for _ in range(2)] == [["r"], []]
    assert not story.book.present.unended
