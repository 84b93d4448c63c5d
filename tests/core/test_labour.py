"""What may happen to a long rollout while a thread has a job on it."""

import pytest

from rollbook.core.shard.state import labour, record_cache
from rollbook.core.shard.state.labour import Laborious, Labour
from rollbook.core.shard.storage import upkeep
from tests.core.lives import Shard

MEANWHILE = {
    "nothing": lambda shard, base: None,
    "a call": lambda shard, base: shard.call("r"),
    "a rewind": lambda shard, base: shard.rewind(base, "r", 1),
    "a restore": lambda shard, base: shard.restore(base),
    "a restore and a call": lambda shard, base: (shard.restore(base), shard.call("r")),
    "a deletion": lambda shard, base: shard.delete("r", 1),
}


@pytest.mark.parametrize("thread_is", ["early", "late"])
@pytest.mark.parametrize("meanwhile", MEANWHILE)
def test_every_copy_learns_where_a_offloaded_rollouts_rows_went(monkeypatch, meanwhile, thread_is):
    monkeypatch.setattr(labour, "LONG_CALLS", 3)
    monkeypatch.setattr(record_cache, "LONG_BYTES", 0)
    shard, jobs = Shard(), Labour()
    calls = shard.line("r", 3)
    base = shard.checkpoint()
    calls += shard.line("r", 3, calls[-1])
    later = shard.checkpoint()
    shard.offload()
    rows = shard.decide(lambda _: upkeep.rows_of(shard.book, ["r"]))
    moves = shard.decide(lambda entry: {row.entry: entry.attach(shard.records[row]).entry for row in rows})

    def move(decision):
        jobs.allow(decision.facts)
        shard.book.labour = jobs
        upkeep.offload(decision, ["r"], shard.run.epoch, moves)

    happened = False
    while True:
        try:
            shard.decide(move)
            break
        except Laborious as put_off:
            if thread_is == "early":
                put_off.job()
            if not happened and put_off.job.args[0] == ("r", "record"):
                happened = True
                MEANWHILE[meanwhile](shard, base)
            if thread_is == "late":
                put_off.job()
    assert happened
    for _ in "leader", "follower":
        assert set(rows).isdisjoint(shard.decide(lambda _: upkeep.rows_of(shard.book, ["r"])))
        assert [row.id for row in shard.rows(later, "r")] == calls
        shard.take_over()
