"""A shard's summary is in each snapshot and in each copy's memory, so it must not grow with the run's age."""

from rollbook.core import commands
from tests.core.lives import Shard


def test_deleted_checkpoints_leave_no_tallies_and_the_others_keep_theirs():
    shard, kept, recent = Shard(), [], []
    for step in range(60):
        shard.call(f"sent-{step}")
        if step % 7 == 3:
            shard.abort()
        shard.call(f"held-{step}", held=True)
        (kept if step in (5, 6, 25) else recent).append(shard.checkpoint())
        if step % 20 == 19:
            shard.restore(recent[-1])
        if len(recent) > 2:
            shard.forget(recent.pop(0))
    tallies = sum(len(each.tallies) for each in shard.book.summary.timelines.values())
    assert tallies <= 4 * len(shard.seals) + len(shard.book.summary.timelines)
    for scope in [*kept, *recent]:
        assert shard.ask(commands.FindSeal(scope)) == shard.seals[scope]
        shard.restore(scope)
        assert len(shard.rows(shard.checkpoint())) == shard.seals[scope].tally.rows - 1  # One was held.
