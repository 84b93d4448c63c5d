"""A search finds each rollout once, newest first, whether it is in memory or not."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from rollbook.core import commands
from rollbook.core.overview import Search
from rollbook.protocol.control import search
from tests.core.story import Story


def found(stories, wanted, most):
    async def ask(shard, query, timeline):
        return stories[shard].ask(query)

    shards, lines, cursor = SimpleNamespace(numbers=range(len(stories)), timeline=1, ask=ask), [], ""
    while cursor is not None:
        page, cursor = asyncio.run(search.page(shards, wanted, cursor, most))
        assert len(page) <= most
        lines += page
    return [each.rollout for each in lines]


@pytest.mark.parametrize("seed", range(6))
def test_any_story_is_listed_as_it_stands(seed):
    random, stories = Random(seed), [Story() for _ in range(3)]
    for shard, story in enumerate(stories):
        for _ in range(random.choice([0, 30, 900])):
            random.choice([story.call, story.call, story.finish])(f"r{random.randrange(500)}-{shard}")
            if random.random() < 0.01:
                random.choice([story.offload, story.checkpoint])()
            if story.checkpoints and random.random() < 0.002:
                story.restore(random.choice(list(story.checkpoints)))
    for prefix, state, most in ("", None, 7), ("r1", None, 1000), ("", "live", 50), ("r2", "finished", 1):
        names = found(stories, Search(prefix, state), most)
        for shard, story in enumerate(stories):
            own = [name for name in names if name.endswith(f"-{shard}")]
            states = {name: "live" if live else "finished" for name, live in story.live.items()}
            assert sorted(own) == sorted(
                n for n in states if n.startswith(prefix) and state in (None, states[n])
            )
            numbers = [(story.book.rollouts.get(name) or story.book.locator(name)).number for name in own]
            assert numbers == sorted(numbers, reverse=True)


def test_a_search_by_prefix_or_for_the_live_reads_no_other_record():
    story = Story()
    story.call("old")
    for number in range(3000):
        story.finish(f"r{number}")
    story.offload()
    story.book.summary.numbered += 10**9  # As if so many had been deleted since.
    assert found([story], Search("o"), 10) == found([story], Search(state="live"), 10) == ["old"]
    assert story.reads <= 2


def test_a_deleted_rollout_is_not_listed():
    story = Story()
    for name in "ab":
        story.call(name)
        story.finish(name)
    story.ask(commands.Delete("a", 1))
    assert found([story], Search(), 10) == ["b"]
