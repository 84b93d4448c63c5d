"""A shard's side of `explain`, where a real cluster would take too long to get there."""

import pytest

from rollbook.core import commands
from rollbook.core.call import RESET, Stamp
from rollbook.core.cluster.placement import rollout_digest
from rollbook.core.shard.reads.queries import PAGE_CALLS
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.lookup import Wanted
from rollbook.core.shard.storage import upkeep
from tests.limits.shard import Shard, history_digest

BY_DIGEST = commands.TraceCall(None, "a", None, rollout_digest("r"))


def cut_off(times):
    shard = Shard()
    for attempt in ["a", *map(str, range(1, times))]:
        shard.arrive(attempt, "hello")
        shard.ask(
            commands.Record("r", attempt, commands.Draft(history_digest("reply"), b"", b"row"), Stamp(1))
        )
        shard.ask(commands.Settle("r", attempt, RESET, f"cut {attempt}"))
    return shard


def test_a_digest_finds_a_rollout_on_disk_with_one_read_and_its_trail_is_whole():
    shard = cut_off(2)
    shard.ask(commands.Declare("r", 1, ending="cancelled"))
    in_memory = shard.ask(BY_DIGEST)
    upkeep.offload(decision := Decision(shard.book, 1000), ["r"], 1, None)
    shard.book.lend({})
    with pytest.raises(Wanted) as wanted:
        shard.ask(BY_DIGEST)
    shard.book.lend(dict(zip(wanted.value.records, decision.rows, strict=True)))
    assert shard.ask(BY_DIGEST) == in_memory and not shard.book.rollouts
    assert [each.cause for each in in_memory.call.trail] == ["cut a", "replay", "cut 1"]


def test_endless_replays_leave_a_short_trail_with_both_its_ends():
    trail = cut_off(100).calls["a"].trail
    assert (len(trail), trail[0].cause, trail[-1].cause) == (8, "cut a", "cut 99")


def test_a_long_rollout_comes_in_pages():
    shard, ids = Shard(), [f"c{number}" for number in range(PAGE_CALLS + 1)]
    for id in ids:
        shard.deliver(id, id)
    pages = [shard.ask(commands.TraceRollout("r", skip)) for skip in (0, PAGE_CALLS)]
    assert [page.next for page in pages] == [PAGE_CALLS, None]
    assert [call.id for page in pages for call in page.life.calls] == ids
