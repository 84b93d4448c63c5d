"""A rollout that lives on keeps only the rows that the present or a checkpoint can read."""

import pytest

from rollbook.core.shard.storage import upkeep
from tests.core.lives import Shard, code


def kept(shard):
    """How many rows both copies count as alive, once a sweep has been."""
    suspects = [
        locator.rollout
        for locator in shard.book.disk_index.locators(None, 9)
        if upkeep.suspect(shard.book, locator)
    ]
    assert shard.book.summary.pinned
    shard.decide(lambda entry: upkeep.offload(entry, [*suspects, *shard.book.rollouts], shard.run.epoch))
    assert shard.book.summary.live_bytes == shard.follower.summary.live_bytes == shard.book.locator("r").size
    return shard.decide(lambda _: len(shard.book.find("r").rows()))


@pytest.mark.parametrize("offloaded", [False, True])
def test_a_deleted_load_gives_its_rows_back(offloaded):
    shard = Shard()
    calls, own = shard.line("r", 3), shard.checkpoint()
    for _ in range(3):
        loaded = shard.load(shard.save(own), own.epoch)
        assert (kept(shard) if offloaded else len(shard.book.find("r").rows())) == 6
        assert list(shard.kinds(loaded, "r")) == calls
        shard.forget(loaded)
    assert kept(shard) == 3
    assert list(shard.kinds(own, "r")) == list(shard.fates("r")) == calls


@pytest.mark.parametrize("offloaded", [False, True])
@pytest.mark.parametrize("swept", [False, True])
def test_compaction_gets_past_a_lost_row_that_a_load_has_replaced(offloaded, swept):
    shard = Shard()
    calls, own = shard.line("r", 3), shard.checkpoint()
    lost, later = shard.rows(own)[0].stored, shard.call("r", calls[-1])
    loaded = shard.load(shard.save(own), own.epoch)
    del shard.records[lost]
    if offloaded:
        shard.offload()
    shard.restore(loaded)
    shard.forget(own)
    assert not swept or kept(shard) == 3
    shard.compact("r")
    shard.take_over()
    assert (list(shard.fates("r")), kept(shard)) == (calls, 3)
    assert code(shard.arrive("r", later)[1]) == (410, "discarded_history")


def test_a_past_life_keeps_its_rows_while_a_checkpoint_has_it():
    shard = Shard()
    first, base = shard.call("r"), shard.checkpoint()
    second, later = shard.call("r", first), shard.checkpoint()
    shard.rewind(base, "r", 1)
    shard.forget(base)
    assert (kept(shard), list(shard.kinds(later, "r"))) == (2, [first, second])
    shard.forget(later)
    assert (kept(shard), list(shard.fates("r"))) == (1, [first])
