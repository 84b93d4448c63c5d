"""Scripts for one rollout that is long, lost or trips a bug. Each must fail once its fix is undone."""

import asyncio
from contextlib import nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.call import UNSENT
from rollbook.core.cluster.placement import keeper_name, shard_of
from rollbook.core.cluster.versions import set_weights
from rollbook.core.errors import ApiError
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.core.shard import declarations, late, rolling
from rollbook.core.shard.state import lookup, record_cache, tombstones
from rollbook.core.shard.state.summary import Timeline
from rollbook.core.shard.storage import frames, shares, upkeep
from rollbook.core.tally import Tally
from rollbook.protocol import timing
from rollbook.protocol.control.retention import RolloutDeleter
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.control.status import health_problem
from rollbook.protocol.keepers import janitor, rule_failures
from rollbook.protocol.keepers.election import Candidate
from rollbook.protocol.keepers.keeper import Keeper
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.log import Log
from rollbook.sim.books import check_books, copies
from rollbook.sim.history import Start
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform
from tests.sim.storage_steps import checkpoint, followers, log_on, some_calls
from tests.sim.support import SEEDS

script = Scripts()
POISON = next(name for number in range(99) if not shard_of(name := f"poison{number}", 2))


async def ask(stage, command):
    """The answer, or the error's code."""
    try:
        return await stage.start(
            worker := stage.workers[0], stage.program(worker).session.ledger.ask(0, command, 0)
        )
    except ApiError as error:
        return error.code


async def offloaded(stage):
    """A finished rollout's only call, and its locator."""
    [exchange] = await some_calls(stage, 1)
    await stage.requests.declare("finish", rollout := exchange.prompt.rollout)
    disk_index = log_on(stage, stage.leader).book.disk_index
    await stage.until(lambda: (locator := disk_index.locator(rollout)) and locator.places)
    return exchange, disk_index.locator(rollout)


async def rot(stage, stored):
    """In every copy, once it is in an old segment."""
    while any(log_on(stage, host).indexed <= stored.entry for host in stage.cluster.hosts):
        await stage.requests.pad_logs(20)
        await asyncio.sleep(0.2)
    await stage.requests.pad_logs(60)
    await asyncio.sleep(1)
    for drive in stage.cluster.drives.values():
        drive.files[0].flips = {stored.entry + frames.HEADER_SIZE: 1}


def restore_disks(stage):
    for drive in stage.cluster.drives.values():
        drive.files[0].flips = {}


@script(Plant(record_cache.RecordCache.keep, "if is_long(locator.record)", "if False"), "decoded it")
@script(Plant(Leader._records, "if long and long <= self._reading", "if False"), "read it")
@script(Plant(late._of, "if not (ending", "if True or (ending"), "decoded it")
async def late_calls_to_a_long_rollout_read_it_once(stage):
    async def late_calls():
        connections = [stage.send(worker, stage.fleet.next_prompt(exchange)) for worker in stage.workers * 5]
        for each in connections:
            await each.over
        assert {each.exchange.error for each in connections} == {"rollout_ended"}

    record_cache.LONG_BYTES, janitor.SEGMENT_BYTES = 1, 2**24  # `play` puts them back.
    exchange, _ = await offloaded(stage)
    await stage.requests.pad_logs(60)
    await asyncio.sleep(1)
    log = log_on(stage, stage.leader)
    stage.cluster.drives[stage.leader].slowness_s = 5  # A read takes a fiftieth of that.
    with (
        patch.object(lookup, "from_record", wraps=lookup.from_record) as decode,
        patch.object(log, "rows", wraps=log.rows) as read,
    ):
        await late_calls()
        await asyncio.sleep(2 * record_cache.IDLE_ROUNDS * timing.UPKEEP)
        assert not log.book.decoded._kept, "It still takes memory."
        await late_calls()
    stage.cluster.drives[stage.leader].slowness_s = 0
    assert decode.call_count == 1, f"It decoded it {decode.call_count} times."
    assert read.call_count == 1, f"It read it {read.call_count} times."


@script(Plant(Log._mend_row, "type[Unreadable] = Lost", "type = Unreadable"), "It got", small_buffers=True)
@script(Plant(Keeper._copy, "changing or not problem", "False"), "not ready", small_buffers=True)
@script(
    Plant(Keeper._peers, "if host in self._process.view", "if not host and self._process.view"),
    "too soon",
    small_buffers=True,
)
async def a_record_that_no_copy_has_fails_only_its_own_requests(stage):
    with patch.object(janitor, "WASTE", 1):
        _, locator = await offloaded(stage)
        await rot(stage, locator.record)
        request = CallRequest(locator.rollout, Fingerprint(b"late", None))
        answer = await ask(stage, commands.Arrive("late", request, 1))
        assert answer == "calls_lost", f"It got {answer}."
        assert await ask(stage, commands.Settle(locator.rollout, "late", UNSENT, answer)) == commands.Done()
        await some_calls(stage, 1)
        assert (await checkpoint(stage, "c")).committed
        worker = next(each for each in stage.workers if each.startswith(stage.leader))
        problem = await stage.start(worker, health_problem(stage.program(worker)))
        assert not problem, problem

        restart = stage.faults.crash(keeper_name(followers(stage)[0]))
        ledger = stage.program(worker).session.ledger
        with pytest.raises(ApiError) as refusal:
            await stage.start(worker, ledger.ask(0, commands.TraceRollout(locator.rollout, 0), 0, 1))
        assert refusal.value.code == "ledger_unavailable", "It gave up too soon."
        restore_disks(stage)
        restart()
        await stage.health()


@script(
    Plant(Leader._failed, "if isinstance(command, commands.ReadPiece)", "if False"),
    "calls_lost",
    small_buffers=True,
)
async def metadata_that_no_copy_has_is_said_to_be_lost(stage):
    with patch.object(janitor, "WASTE", 1):
        pieces = log_on(stage, stage.leader).book.summary.pieces
        for number in range(20):
            if not pieces:
                await checkpoint(stage, f"c{number}")
        piece, stored = next(iter(pieces.items()))
        await rot(stage, stored)
        answer = await ask(stage, commands.ReadPiece(piece))
        assert answer == commands.PieceData(None), answer
        restore_disks(stage)


async def calls_in(stage, scope):
    """The rollouts of a checkpoint's calls, once those match its digest. Or else an error's code."""
    query, rows = commands.ListCalls(scope, None, False), []
    while query:
        if isinstance(page := await ask(stage, query), str):
            return page
        query, rows = page.cursor and replace(query, cursor=page.cursor), rows + page.items
    cut = await ask(stage, commands.FindSeal(scope))
    assert Tally.of_all(rows, held=False) == cut.tally, "The digest is wrong."
    return {row.rollout for row in rows}


@script(Plant(Leader._answer_slowly, "copes=copes", ""), "It got", small_buffers=True)
@script(Plant(Timeline.expunge, "self.add(Stamp(epoch), -fact.tally)", "pass"), "digest", small_buffers=True)
@script(Plant(upkeep.keep_unread, "next(pins, None)", "None"), "earlier", small_buffers=True)
async def a_rollout_whose_record_no_copy_has_can_be_deleted(stage):
    async def late_call():
        request = CallRequest(locator.rollout, Fingerprint(b"late", None))
        return await ask(stage, commands.Arrive("late", request, stage.cluster.store.run.epoch))

    with patch.object(janitor, "WASTE", 1):
        _, locator = await offloaded(stage)
        earlier = await checkpoint(stage, "earlier")
        await rot(stage, locator.record)
        flips, epoch = stage.cluster.drives[stage.leader].files[0].flips, stage.cluster.store.run.epoch
        answer = await ask(stage, commands.Delete(locator.rollout, epoch, epoch))
        assert isinstance(answer, commands.Declared), f"It got {answer}."
        assert await late_call() == "rollout_ended"
        later = await checkpoint(stage, "later")
        found = await calls_in(stage, later.committed.scope)
        assert isinstance(found, set) and locator.rollout not in found, found
        found = await ask(stage, commands.ListCalls(earlier.committed.scope, None, False))
        assert found == "calls_lost", "The earlier one passes for whole."
        restore_disks(stage)
        assert locator.rollout in await calls_in(stage, earlier.committed.scope)
        for drive in stage.cluster.drives.values():
            drive.files[0].flips = dict(flips)
        await stage.requests.delete_checkpoint(earlier)
    await stage.requests.pad_logs(60)
    await stage.until(lambda: all(log_on(stage, h).first > locator.record.entry for h in stage.cluster.hosts))
    assert await late_call() == "rollout_ended"
    check_books(stage.world, stage.cluster)


async def restore(stage, pause):
    timeline = await stage.requests.restore(pause.committed.name)
    stage.world.history.starts[timeline] = Start(pause, stage.world.now)


def test_a_lost_rollout_that_a_restore_has_cut_short_can_be_deleted():
    async def delete_it(stage):
        with patch.object(janitor, "WASTE", 1):
            pause = await checkpoint(stage, "c")
            _, locator = await offloaded(stage)
            await rot(stage, locator.record)
            await restore(stage, pause)
            epoch = stage.cluster.store.run.epoch
            answer = await ask(stage, commands.Delete(locator.rollout, epoch, epoch))
            assert isinstance(answer, commands.Declared), answer
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    assert perform(delete_it, 1, churns=True, small_buffers=True) is None


async def grown_and_lost(stage, before_the_loss=None):
    """Two rollouts that are lost, and a checkpoint before each of their two calls and after their endings."""
    pauses = [await checkpoint(stage, "empty")]
    exchanges = [(await some_calls(stage, 1))[0] for _ in range(2)]
    pauses.append(await checkpoint(stage, "short"))
    ids, disk_index = [each.prompt.rollout for each in exchanges], log_on(stage, stage.leader).book.disk_index
    for exchange, rollout in zip(exchanges, ids, strict=True):
        await stage.send(stage.workers[0], stage.fleet.next_prompt(exchange)).over
        await stage.requests.declare("finish", rollout)
    await stage.until(lambda: all((locator := disk_index.locator(id)) and locator.places for id in ids))
    pauses.append(await checkpoint(stage, "ended"))
    pauses += [await before_the_loss(stage, ids)] if before_the_loss else []
    await stage.until(lambda: all(map(disk_index.locator, ids)))
    records = [disk_index.locator(id).record for id in ids]
    await rot(stage, max(records))
    for drive in stage.cluster.drives.values():
        drive.files[0].flips = {each.entry + frames.HEADER_SIZE: 1 for each in records}
    return ids, pauses


async def delete(stage, rollouts):
    """The error, if any."""
    session = stage.program(worker := stage.workers[0]).session
    try:
        await stage.start(worker, RolloutDeleter(Shards(session)).delete(rollouts, dry_run=False))
    except ApiError as error:
        return error
    return None


@pytest.mark.parametrize("restored", [0, 1, 2])
@pytest.mark.parametrize("locators", ["present", "earlier"])
def test_lost_rollouts_are_deleted_after_any_restore_and_the_digests_stay_right(locators, restored):
    async def delete_them(stage):
        with patch.object(janitor, "WASTE", 1):
            with (
                patch.object(shares, "pasts_of", lambda *_: None) if locators == "earlier" else nullcontext()
            ):
                await offloaded(stage)
                ids, pauses = await grown_and_lost(stage)
            for _ in range(2):  # The second restore undoes the deletions.
                await restore(stage, pauses[restored])
                await offloaded(stage)
                await some_calls(stage, 1)
                if locators == "earlier":
                    refusal = await delete(stage, ids[:1])
                    assert refusal.code == "calls_lost" and all(id in refusal.message for id in ids), refusal
                for batch in [ids] if locators == "earlier" else [ids[:1], ids[1:]]:
                    assert not (error := await delete(stage, batch)), error
                later = await checkpoint(stage, f"later{stage.cluster.store.run.epoch}")
                found = await calls_in(stage, later.committed.scope)
                assert isinstance(found, set) and found and found.isdisjoint(ids), found
            restore_disks(stage)
            assert set(ids) <= await calls_in(stage, pauses[2].committed.scope)
            assert await calls_in(stage, later.committed.scope) == found
            check_books(stage.world, stage.cluster)
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    assert perform(delete_them, 1, churns=True, small_buffers=True) is None


def with_lost_rollouts(locators, story, before_the_loss=None):
    async def play(stage):
        with patch.object(janitor, "WASTE", 1):
            with (
                patch.object(shares, "pasts_of", lambda *_: None) if locators == "earlier" else nullcontext()
            ):
                await offloaded(stage)
                await story(stage, *await grown_and_lost(stage, before_the_loss))
            check_books(stage.world, stage.cluster)
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    assert perform(play, 1, churns=True, small_buffers=True) is None


@pytest.mark.parametrize("locators", ["present", "earlier"])
def test_deletions_of_a_lost_rollout_that_overlap_count_once(locators):
    async def story(stage, ids, _):
        assert await asyncio.gather(*(delete(stage, ids) for _ in range(3))) == [None] * 3
        found = await calls_in(stage, (await checkpoint(stage, "later")).committed.scope)
        assert isinstance(found, set) and found and found.isdisjoint(ids), found
        restore_disks(stage)

    with_lost_rollouts(locators, story)


@pytest.mark.parametrize("locators", ["present", "earlier"])
def test_deleting_a_lost_rollout_again_changes_no_checkpoint(locators):
    async def delete_one(stage, ids):
        assert not await delete(stage, ids[:1])
        return await checkpoint(stage, "between")

    async def story(stage, ids, pauses):
        assert not await delete(stage, ids)
        assert all(log_on(stage, stage.leader).book.disk_index.locator(id).remains for id in ids)
        restore_disks(stage)
        assert await calls_in(stage, pauses[-1].committed.scope) & set(ids) == {ids[1]}

    with_lost_rollouts(locators, story, delete_one)


@pytest.mark.xfail(strict=True, raises=ApiError, reason="Only the sum of their digests is known.")
def test_lost_rollouts_of_an_earlier_release_can_be_deleted_one_by_one():
    errors = []

    async def delete_one(stage):
        with patch.object(janitor, "WASTE", 1), patch.object(shares, "pasts_of", lambda *_: None):
            ids, _ = await grown_and_lost(stage)
            errors.append(await delete(stage, ids[:1]))
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    assert perform(delete_one, 1, churns=True, small_buffers=True) is None
    if errors[0]:
        raise errors[0]


_FOLD_UNCONTAINED = Plant(Log._fold, "except rule_failures.CONTAINED", "except ()")
_UNCONTAINED = Plant(Leader._attempt, "except rule_failures.CONTAINED", "except ()")


@script(_UNCONTAINED, "OverflowError")
@script(Plant(janitor.Janitor._for_each, "except (Lost, RuleFailure)", "except ()"), "holds up")
async def upkeep_passes_over_a_rollout_that_trips_a_bug(stage):
    def broken(rollout, *more):
        if rollout.id == rollouts[0]:
            raise OverflowError
        return tombstone_of(rollout, *more)

    rule_failures.CONTAINED, tombstone_of = (Exception,), tombstones.tombstone_of  # `play` puts it back.
    rollouts = [(await offloaded(stage))[1].rollout for _ in range(6)]
    pause, term = await checkpoint(stage, "c"), stage.cluster.store.placements[0].term
    for rollout in rollouts:
        await stage.requests.delete_rollout(rollout)
    await asyncio.sleep(1)
    with patch.object(tombstones, "tombstone_of", broken):
        await stage.requests.delete_checkpoint(pause)
        await asyncio.sleep(30)
        await some_calls(stage, 1)
        book = log_on(stage, stage.leader).book
        assert list(filter(book.disk_index.locator, rollouts)) == rollouts[:1], "It holds up the others."
        assert stage.cluster.store.placements[0].term <= term + 6
    check_books(stage.world, stage.cluster)


@script(_UNCONTAINED, "OverflowError")
@script(Plant(Leader._attempt, "if decision.facts:", "if False:", _FOLD_UNCONTAINED), "KeyError")
@script(Plant(Leader._failed, "and error.half_made", "and False"), "cost a term")
async def a_command_that_trips_a_bug_halfway_fails_alone(stage):
    rule_failures.CONTAINED = (Exception,)  # `play` puts it back.
    await some_calls(stage, 2)
    term = stage.cluster.store.placements[0].term
    with patch.object(declarations, "_declared", side_effect=OverflowError):
        for _ in range(10):
            assert await ask(stage, commands.Declare("odd", 1, ending="finished")) == "internal_error"
            await asyncio.sleep(0.01)
            await stage.health()
            await some_calls(stage, 1)
    assert stage.cluster.store.placements[0].term <= term + 6, "Each try cost a term."
    await asyncio.sleep(1)
    check_books(stage.world, stage.cluster)


@script(_FOLD_UNCONTAINED, "OverflowError", shards=2)
async def an_entry_that_cannot_be_folded_stops_only_its_shard(stage):
    def broken(log, found):
        for frame in found:
            if log._shard == 0 and b"poison" in bytes(frame.packed_facts):
                raise OverflowError
            apply(log, [frame])

    rule_failures.CONTAINED, apply = (Exception,), Log._apply  # `play` puts it back.
    await some_calls(stage, 2)
    with patch.object(janitor, "SEGMENT_BYTES", 2**30):  # A restart folds nothing from before a snapshot.
        await ask(stage, commands.Declare(POISON, 1, ending="finished"))
        await asyncio.sleep(0.3)
    late = stage.cluster.store.placements[0].voters[-1]
    with patch.object(Log, "_apply", broken):
        stage.faults.power_cut("")
        await asyncio.sleep(5)
        assert stage.cluster.replica(late, 0).stalled
        await other_shard_answers(stage)
    thaw = stage.faults.freeze(keeper_name(late))
    stage.faults.crash(*map(keeper_name, stage.cluster.store.placements[0].voters[:2]))()
    await asyncio.sleep(1)
    thaw()
    with patch.object(Log, "_apply", broken):
        await stage.until(lambda: stage.cluster.replica(late, 0).log.mishaps.any())
        await other_shard_answers(stage)
    await stage.health()
    await some_calls(stage, 2)
    await asyncio.sleep(1)
    check_books(stage.world, stage.cluster)


async def other_shard_answers(stage):
    await asyncio.sleep(3)
    worker = stage.workers[0]
    await stage.start(worker, stage.program(worker).session.ledger.ask(1, commands.ListDoubts(), 0))


@script(_UNCONTAINED, "OverflowError", shards=2)
@script(Plant(Candidate.run, "if replica.log.mishaps.recent(LEADING)", "if False"), "flaps", shards=2)
async def a_shard_that_cannot_follow_the_run_stops_alone(stage):
    def broken(decision, run):
        if any(log.book is decision.book for _, shard, log in copies(stage.cluster) if shard == 0):
            raise OverflowError

    rule_failures.CONTAINED = (Exception,)  # `play` puts it back.
    await some_calls(stage, 2)
    term, view = stage.cluster.store.placements[0].term, stage.program(stage.workers[0]).process.view
    with patch.object(rolling, "leave_old_roll", broken):
        await stage.start(stage.workers[0], view.update(lambda run, _: set_weights(run, "v", None)))
        await asyncio.sleep(10)
        await other_shard_answers(stage)
        assert stage.cluster.store.placements[0].term <= term + 6, "It flaps."
    await stage.health()
    await some_calls(stage, 2)


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in SEEDS[:3]:
        assert perform(function, seed, churns=True, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, churns=True, **shape) for seed in SEEDS)
    assert any(failure and symptom in failure.message for failure in failures)
