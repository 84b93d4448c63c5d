"""A leader that wakes up deposed has entries that nobody got. It follows on while it folds its book again."""

import asyncio
from unittest.mock import patch

from rollbook.core import facts
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.rules import Decision
from rollbook.protocol import timing
from rollbook.protocol.keepers import reading, rule_failures
from rollbook.protocol.keepers.election import Candidate
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.replica import Replica
from rollbook.sim.books import check_books
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform
from tests.sim.storage_steps import log_on, some_calls

FOLD_S = 2 * timing.DROP_VOTER
AS_BEFORE = Plant(Replica.agree, "if follows and", "if False and")
script = Scripts()


async def depose_a_late_leader(stage):
    """Returns its host, once it has woken. Reading its log back takes as long as folding a large one."""
    await some_calls(stage, 10)
    replica = stage.cluster.replica(old := stage.leader, 0)
    read, read_s = replica.log._file.read, FOLD_S * reading.CHUNK_BYTES / replica.log.end

    async def slowly(start, length):
        await asyncio.sleep(read_s)
        return await read(start, length)

    async def decide_and_stop():
        decision = Decision(replica.log.book, replica.log.end)
        decision.add(facts.Swept(7, pinned=True))
        replica.leader.append(decision)
        return stage.faults.freeze(keeper_name(old))

    thaw = await stage.start(keeper_name(old), decide_and_stop())
    await stage.until(lambda: stage.leader != old and stage.cluster.replica(stage.leader, 0).leading)
    replica.log._file.read = slowly
    thaw()
    return old


def third(stage, old):
    return next(host for host in stage.cluster.hosts if host not in (old, stage.leader))


async def all_calls_are_listed(stage):
    await stage.health()
    check_books(stage.world, stage.cluster)
    read = {each.call for each in stage.world.history.exchanges if each.read}
    assert read <= {row.id for row in await stage.requests.calls(None)}, "Confirmed calls are lost."


@script(AS_BEFORE, "was dropped")
async def it_stays_a_voter(stage):
    old, until = await depose_a_late_leader(stage), stage.world.now + FOLD_S
    while stage.world.now < until:
        await some_calls(stage, 1)
        assert old in stage.cluster.store.placements[0].voters, "Its copy was dropped."
        await asyncio.sleep(0.3)
    await all_calls_are_listed(stage)


@script(AS_BEFORE, "waited")
async def calls_go_on_if_its_copy_is_the_only_other(stage):
    old = await depose_a_late_leader(stage)
    mend, began = stage.faults.crash(keeper_name(third(stage, old))), stage.world.now
    await some_calls(stage, 3)
    assert stage.world.now - began < timing.PEER, "Calls waited for its book."
    assert log_on(stage, old).behind
    mend()
    await all_calls_are_listed(stage)


@script(
    Plant(
        Replica.standing, "if at_once or", "if True or", Plant(Candidate.run, "replica.log.behind", "False")
    ),
    "half a book",
)
async def it_leads_only_with_its_whole_book(stage):
    old = await depose_a_late_leader(stage)
    replica = stage.cluster.replica(old, 0)
    await some_calls(stage, 2)
    mend = stage.faults.crash(keeper_name(stage.leader))
    while replica.log.behind:
        assert not replica.taking_over and not replica.leading, "It took over with half a book."
        await asyncio.sleep(0.001)
    await some_calls(stage, 2)
    mend()
    await all_calls_are_listed(stage)


@script(Plant(Log._fold_behind, "await otherwise()", "pass"), "never ended")
async def it_starts_again_if_a_bug_stops_that_fold(stage):
    def broken(found):
        if found[0].start < replica.log.terms[-1][1]:
            raise OverflowError
        Log._apply(replica.log, found)

    replica = stage.cluster.replica(await depose_a_late_leader(stage), 0)
    await stage.until(lambda: replica.log.behind)
    await some_calls(stage, 2)
    rule_failures.CONTAINED, boot = (Exception,), replica.boot  # `play` puts it back.
    with patch.object(replica.log, "_apply", broken):
        await stage.until(lambda: replica.boot != boot)
    assert not replica.current
    del replica.log._file.read
    await all_calls_are_listed(stage)


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape, monkeypatch):
    monkeypatch.setattr(reading, "CHUNK_BYTES", 1000)
    for seed in 1, 2, 3:
        assert perform(function, seed, small_buffers=False) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, small_buffers=False) for seed in range(1, 9))
    assert any(failure and symptom in failure.message for failure in failures)
