"""Scripts for trimmed logs, deletions and lost arrivals. Each must fail once its fix is undone."""

import asyncio
from copy import copy
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

from msgspec import msgpack
from msgspec.structs import replace

from rollbook.core.cluster import retention, run
from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.core.commands import Seal
from rollbook.core.shard import retiring
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state import labour
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.storage import frames, upkeep
from rollbook.protocol import timing
from rollbook.protocol.control import hosts, recovery, restoring
from rollbook.protocol.control.retiring import spread
from rollbook.protocol.keepers import idleness, janitor, membership
from rollbook.protocol.keepers.election import Candidate
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.protocol.keepers.keeper import Keeper
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.progress import note_progress
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Append, Follow
from rollbook.protocol.view import View
from rollbook.sim.books import check_books
from rollbook.sim.disk import Mount, OpenFile
from rollbook.sim.history import Prompt
from rollbook.sim.plants import PLANTS, Plant
from tests.sim.stage import Scripts, perform
from tests.sim.storage_steps import (
    an_id_with_no_call_is_remembered_for_so_many_rollouts,
    checkpoint,
    followers,
    log_on,
    some_calls,
    trim_past,
)
from tests.sim.support import SEEDS, SEEDS_WITHOUT_FIX, recover_from

script = Scripts()


@script(
    Plant(Quorum.hindmost.fget, "placement.voters]", "placement.voters if self.silence(host) < timing.PEER]"),
    "never ended",
)
async def a_disk_is_lost_while_a_voter_that_was_away_catches_up(stage):
    await some_calls(stage, 3)
    leader, away = stage.leader, followers(stage)[0]
    await stage.until(lambda: log_on(stage, away).durable == log_on(stage, leader).end)
    stage.cluster.kill(keeper_name(away))
    back_at = stage.world.now + 0.7 * timing.DROP_VOTER
    while stage.world.now < back_at:
        await stage.requests.pad_logs(20)
        await asyncio.sleep(0.1)
    handle = Replica.handle

    async def lose_the_leader(replica, request):
        reply = await handle(replica, request)
        if isinstance(request, Follow) and not lost:
            lost.append(stage.faults.crash(keeper_name(leader)))
            stage.faults.vandal.empty(leader)
        return reply

    lost = []
    with patch.object(Replica, "handle", lose_the_leader):
        stage.cluster.start(keeper_name(away))
        await stage.until(lambda: lost)
    stage.cluster.start(keeper_name(leader))
    await stage.health()
    await some_calls(stage, 1)


@script(Plant(Janitor._compact, "self._residue, shard.live_bytes", "0, 0"), "without end")
async def compaction_rests_when_moving_rows_makes_as_much_waste_as_it_frees(stage):
    with patch.object(janitor, "WASTE", janitor.WASTE_WHEN_CROWDED):
        await some_calls(stage, 60)
        for number in range(10):
            await checkpoint(stage, f"c{number}")
        await asyncio.sleep(20)
        end = log_on(stage, stage.leader).end
        await asyncio.sleep(3)
    assert log_on(stage, stage.leader).end == end, "The log grows without end."


@script(Plant(Lookup.version, ", rollout.oldest)", ")"), "never ended")
async def a_long_rollouts_rows_move_while_a_thread_makes_its_record(stage):
    beside, moved = Leader._beside, []

    async def move_meanwhile(leader, job):
        result, log = await beside(leader, job), leader._log
        if (
            not moved
            and isinstance(job, partial)
            and job.args[0] == (id, "record")
            and id in log.book.rollouts
        ):
            moved.append(log.book.rollouts[id].oldest)
            chores, end = Janitor(leader._process, leader, log), log.end
            while log.segments[-1] < end:
                await chores._step(lambda decision: decision.attach(bytes(500)))
            await chores._relocate([id])
        return result

    prompt = stage.fleet.first_prompt()
    id = prompt.rollout
    with patch.object(Leader, "_beside", move_meanwhile):
        for _ in range(labour.LONG_CALLS):
            await (connection := stage.send(stage.workers[0], prompt)).over
            prompt = stage.fleet.next_prompt(connection.exchange)
        await stage.until(lambda: moved and id not in log_on(stage, stage.leader).book.rollouts)
    await trim_past(stage, moved[0])
    assert len(await stage.requests.calls(None)) == labour.LONG_CALLS


@script(Plant(Janitor._relocate, "if self._leader.deposed:", "if False:"), "after its term")
async def a_leader_is_deposed_while_its_compaction_waits(stage):
    relocate, tried, read = Janitor._relocate, [], []

    async def deposed_meanwhile(chores, ids):
        if tried or not (rows := (await chores._leader.decide(lambda d: upkeep.rows_of(d.book, ids)))[1]):
            return await relocate(chores, ids)

        async def depose():
            chores._leader.depose()
            tried.append(rows)
            chores._log = copy(chores._log)
            chores._log.rows = AsyncMock(side_effect=read.append)

        with patch.object(chores._room, "await_others", depose):
            return await relocate(chores, ids)

    with patch.object(Janitor, "_relocate", deposed_meanwhile):
        await some_calls(stage, 3)
        while not tried:
            await stage.requests.pad_logs(20)
            await asyncio.sleep(0.5)
    assert not read, "It read rows after its term."
    await stage.health()


@script(Plant(Janitor._snapshot_bytes.fget, "left < log.fold.snapshot_rollouts", "False"), "keeps its waste")
async def a_shard_that_was_busy_at_its_last_snapshot_gives_its_disk_back(stage):
    log = log_on(stage, stage.leader)
    with patch.object(timing, "OFFLOAD_IDLE", 999), patch.object(timing, "OFFLOAD_ENDED", 999):
        rollouts = [each.prompt.rollout for each in await some_calls(stage, 40)]
        for rollout in rollouts:
            await stage.requests.declare("cancel", rollout)
            await stage.requests.delete_rollout(rollout)
        await trim_past(stage, log.end)
        busy, janitor.SEGMENT_SNAPSHOTS = log.segments[-1], 12  # `play` puts it back.
        while log.end - busy < 4 * log.fold.snapshot_bytes:
            await stage.requests.pad_logs(100)
    await asyncio.sleep(10)
    assert log.first > busy, "It keeps its waste."


@script(Plant(Janitor._segment_is_over.fget, "run.pause and", "run.pause and False and"), "in the pause")
async def a_segment_that_fills_in_a_pause_ends_after_it(stage):
    log = log_on(stage, stage.leader)
    with patch.object(janitor, "SEGMENT_BYTES", 5000):
        epoch, last = (await stage.requests.prepare("c", 0, 28, "refuse")).epoch, log.segments[-1]
        while log.end - last < janitor.SEGMENT_BYTES:
            await stage.requests.pad_logs(20)
        await asyncio.sleep(1)
        assert log.segments[-1] == last, "It took a snapshot in the pause."
        await stage.requests.commit("c", epoch)
        await stage.until(lambda: log.segments[-1] > last)


@script(Plant(idleness._is_discarded, "upkeep.discarded_whole(book, rollout)", "False"), "still in memory")
async def a_rollout_that_a_restore_discarded_is_freed_without_waiting_to_be_idle(stage):
    with patch.object(timing, "OFFLOAD_IDLE", 120):
        [kept], pause = await some_calls(stage, 1), await checkpoint(stage, "c")
        [discarded] = await some_calls(stage, 1)
        await stage.requests.restore("c")
        await stage.requests.delete_checkpoint(pause)
        await asyncio.sleep(3)
        book = log_on(stage, stage.leader).book
        assert list(book.rollouts) == [kept.prompt.rollout], "It is still in memory."
        assert not book.disk_index.locator(discarded.prompt.rollout)


@script(Plant(Log.load, " or self.end < self.indexed", ""), "kept its index")
async def a_snapshot_goes_bad_between_two_reads_of_a_restart(stage):
    async def then_rot(log, size):
        position = await indexed(log, size)
        file.flips[position + frames.HEADER_SIZE] = 1
        return position

    await some_calls(stage, 3)
    host, indexed = followers(stage)[0], Log._indexed_snapshot
    file = stage.cluster.drives[host].files[0]
    await trim_past(stage, log_on(stage, stage.leader).end)
    await asyncio.sleep(3)
    stage.cluster.kill(keeper_name(host))
    stage.cluster.drives[host].ever_faulty = True
    while file.first < msgpack.decode(file.index[b"@"])[0]:
        file.drop_first()
    position, term, _ = msgpack.decode(file.index[b"@"])
    file.index[b"@"] = msgpack.encode((position, term, position))  # As if it had never had those.
    with patch.object(Log, "_indexed_snapshot", then_rot):
        log = Log(*await Mount(stage.cluster.drives[host], stage.world.loop).open(0), None)
        await log.load()
    assert not log.end
    assert not file.index, "An empty copy kept its index."


async def pinned_rollout(stage):
    """Returns a deleted rollout offloaded, and the checkpoint that keeps it."""
    [exchange] = await some_calls(stage, 1)
    pause, rollout = await checkpoint(stage, "pin"), exchange.prompt.rollout
    await stage.requests.declare("finish", rollout)
    await stage.requests.delete_rollout(rollout)
    await stage.until(
        lambda: (locator := log_on(stage, stage.leader).book.disk_index.locator(rollout)) and locator.pin
    )
    return rollout, pause


@script(Plant(Janitor._sweep, "book.summary.pinned and ", ""), "looked again")
async def deleting_a_checkpoint_reads_no_locator_while_none_is_pinned(stage):
    await some_calls(stage, 5)
    _, pause = await pinned_rollout(stage)
    await stage.requests.delete_checkpoint(pause)
    await asyncio.sleep(3)
    with patch.object(upkeep, "suspect", wraps=upkeep.suspect) as suspect:
        await stage.requests.delete_checkpoint(await checkpoint(stage, "c"))
        await asyncio.sleep(3)
    assert not list(upkeep.seals(log_on(stage, stage.leader).book))
    assert not suspect.called, "It looked again at every locator."


@script(Plant(Janitor._sweep, "pinned |= bool(locator and locator.pin)", "pass"), "has locators to sweep")
@script(Plant(Janitor._free_deleted, "!= shard.swept", "!= 0"), "looked again")
async def a_new_leader_does_not_repeat_a_sweep(stage):
    await pinned_rollout(stage)
    await stage.requests.delete_checkpoint(await checkpoint(stage, "c"))
    await asyncio.sleep(3)
    check_books(stage.world, stage.cluster)
    await trim_past(stage, log_on(stage, stage.leader).end)
    with patch.object(upkeep, "suspect", wraps=upkeep.suspect) as suspect:
        stage.faults.crash(*map(keeper_name, stage.cluster.hosts))()
        await stage.health()
        await asyncio.sleep(3)
    assert not suspect.called, "It looked again at every locator."


@script(Plant(Janitor._free_deleted, "released != shard.swept", "False"), "never ended")
async def a_new_leader_finishes_a_sweep(stage):
    async def die(*_):
        dead.append(stage.faults.crash(keeper_name(stage.leader)))
        await asyncio.sleep(999)

    (rollout, pause), dead = await pinned_rollout(stage), []
    with patch.object(janitor, "SEGMENT_BYTES", 2**24):  # Compaction would find the rollout too.
        with patch.object(Janitor, "_sweep", die):
            await stage.requests.delete_checkpoint(pause)
            await stage.until(lambda: dead)
        stage.faults.heal()
        await stage.health()
        await stage.until(lambda: not log_on(stage, stage.leader).book.disk_index.locator(rollout))


@script(
    Plant(Janitor._repeat, "trouble.failed(error)", "pass"),
    "0 times",
    hosts=1,
    small_buffers=True,
)
async def upkeep_says_once_that_damage_holds_it_up(stage):
    [exchange] = await some_calls(stage, 1)
    log, file = log_on(stage, "h0"), stage.cluster.drives["h0"].files[0]
    with patch.object(janitor, "WASTE", 1):
        while (
            not (locator := log.book.disk_index.locator(exchange.prompt.rollout))
            or log.indexed <= locator.record.entry
        ):
            await stage.requests.pad_logs(20)
            await asyncio.sleep(0.5)
        await stage.requests.pad_logs(200)
        await asyncio.sleep(1)
        file.flips = {locator.record.entry + frames.HEADER_SIZE: 1}
    with patch.object(janitor.logger, "warning") as warning:
        await asyncio.sleep(3)
    assert warning.call_count == 1, f"It said so {warning.call_count} times."
    file.flips = {}


@script(Plant(Replica.append, " or self._truncating.locked()", ""), "other bytes")
async def an_old_append_arrives_while_a_copy_is_emptied(stage):
    await some_calls(stage, 3)
    name = keeper_name(host := followers(stage)[0])
    endpoint, keeper, held = stage.cluster.lives[name].endpoint, stage.program(name), []

    async def swallow(request):
        if not isinstance(request, Append | Follow):
            return await keeper.handle(request)
        held.append(request)
        return await asyncio.sleep(999)

    await stage.until(lambda: log_on(stage, host).end == log_on(stage, stage.leader).end)
    endpoint.handle, keeper.replicas[0].heard = swallow, float("inf")
    await some_calls(stage, 1)
    await stage.until(lambda: any(isinstance(each, Append) and each.data for each in held) or len(held) > 1)
    log, leader = log_on(stage, host), log_on(stage, stage.leader)
    await stage.until(lambda: leader.durable > log.end)
    replica, file = keeper.replicas[0], stage.cluster.drives[stage.leader].files[0]
    missed = file.read(log.end, leader.durable - log.end)  # Only whole frames would be taken.
    late = Append(0, replica.term, replica.boot, 0, log.end, missed, False)
    await trim_past(stage, log.end + 200)
    truncate = log._file.truncate

    async def interrupted(size):
        log._file.truncate = truncate
        stage.start(name, keeper.handle(late))
        await truncate(size)

    log._file.truncate, endpoint.handle = interrupted, keeper.handle
    await stage.until(lambda: log.first > late.start and log.durable == leader.end)
    assert log._file.truncate is truncate
    check_books(stage.world, stage.cluster)


def take_one_append(stage, host):
    """That host's copy takes no more once it has begun. Returns how to let it go on."""
    endpoint = stage.cluster.lives[keeper_name(host)].endpoint
    handle = endpoint.handle

    async def starve(request):
        keeper = stage.cluster.keeper(host)
        if isinstance(request, Append) and keeper and keeper.replicas and log_on(stage, host).end:
            request.data = b""
        return await handle(request)

    endpoint.handle = starve
    return lambda: setattr(endpoint, "handle", handle)


async def half_a_copy(stage):
    """Returns a host whose copy began in the middle and got no further. The other keepers are down."""
    await some_calls(stage, 12)
    await trim_past(stage, log_on(stage, stage.leader).end)
    cluster, leader, (host, other) = stage.cluster, stage.leader, followers(stage)
    cluster.kill(keeper_name(host))
    stage.faults.vandal.empty(host)
    cluster.start(keeper_name(host))
    take_all = take_one_append(stage, host)
    await stage.until(lambda: cluster.keeper(host))
    await stage.until(lambda: log_on(stage, host).durable > log_on(stage, host).first)
    stage.faults.crash(keeper_name(leader), keeper_name(other))
    await asyncio.sleep(2)
    take_all()
    assert not log_on(stage, host).whole
    return host


@script(
    Plant(Quorum.is_whole, "host == self._process.host", "True"),
    "Of the new voters",
    hosts=4,
    small_buffers=True,
)
async def a_copy_that_began_in_the_middle_is_not_swapped_in_before_it_is_whole(stage):
    """Compaction moves the rows to the log's end between two of the leader's looks at its learner."""
    cluster, leader, look_s = stage.cluster, stage.leader, 20
    [spare] = set(cluster.hosts) - set(cluster.store.placements[0].voters)
    leaving, link = followers(stage)[0], (keeper_name(leader), keeper_name(spare))
    await some_calls(stage, 12)
    await asyncio.sleep(1)
    take_all = take_one_append(stage, spare)
    cluster.network.cuts[link] += 1
    with (
        patch.object(membership, "timing", SimpleNamespace(**vars(timing) | {"HEARTBEAT": look_s / 2})),
        patch.object(membership, "_has_room", AsyncMock(return_value=(True, True))),  # Said before the cut.
    ):
        await stage.start(f"{leader}/w0", hosts.drain(stage.program(f"{leader}/w0").process.view, leaving))
        await stage.until(lambda: cluster.store.placements[0].learner)
        await trim_past(stage, log_on(stage, leader).end + 1000)
        cluster.network.cuts[link] -= 1
        await asyncio.sleep(look_s)
    take_all()
    await stage.until(lambda: leaving not in cluster.store.placements[0].members)


@script(
    Plant(Candidate._take_over, "if not replica.log.whole:", "if False:"),
    "k raised KeyError",
    small_buffers=True,
)
async def recovery_has_only_half_a_copy(stage):
    host = await half_a_copy(stage)
    process = stage.program(stage.workers[0]).process
    stall = await stage.start(stage.workers[0], recovery.find_stall(process, 0))
    assert len(stall.awaited) == 2  # It is chosen only if they too come back with half a copy.
    stall = stall._replace(survivor=host)
    stage.cluster.confirmed.clear()
    stage.cluster.drives[host].files[0].confirmed = 0
    assert await stage.start(stage.workers[0], recovery.recover(process, stall))
    for other in set(stage.cluster.hosts) - {host}:
        stage.faults.vandal.empty(other)
    stage.faults.heal()
    await stage.health()
    exchange = await stage.call(stage.workers[0])
    assert [row.id for row in await stage.requests.calls(None)] == [exchange.call]
    assert all(log_on(stage, each).whole for each in stage.cluster.hosts)


@script(
    Plant(
        Replica._standing,
        "log.floor if log.whole",
        "log.floor if True",
        Plant(note_progress, "if reached != noted", "if False"),
    ),
    "did not stall",
    small_buffers=True,
)
@script(Plant(recovery.find_stall, "standings[host].whole", "0"), "chose", small_buffers=True)
async def recovery_prefers_an_old_whole_copy_to_half_a_new_one(stage):
    await stage.call(stage.workers[0])
    await asyncio.sleep(0.5)
    old = stage.cluster.drives[stage.leader].files[0].copy()
    host = await half_a_copy(stage)
    other = next(each for each in stage.cluster.hosts if each != host)
    stage.cluster.drives[other].swap_for({0: old})
    await recover_from(stage, other, kept=[host, other])
    assert [row.id for row in await stage.requests.calls(None)] == [stage.world.history.exchanges[0].call]


@script(Plant(recovery.find_stall, "isinstance(reply, Declined) or", ""), "chose h0")
@script(Plant(recovery.find_stall, "empty and not reply", "False"), "chose h0")
async def recovery_waits_for_a_host_that_may_have_a_better_copy(stage):
    async def stall():
        await asyncio.sleep(2)
        found = await stage.start(worker, recovery.find_stall(stage.program(worker).process, 0))
        assert found.awaited == ("h2",), f"It chose {found.survivor}."

    async def read_slowly(log):
        await stage.until(lambda: done)
        await load(log)

    await some_calls(stage, 2)
    cluster, worker, load, done = stage.cluster, stage.workers[0], Log.load, False
    await asyncio.sleep(1)
    old = cluster.drives["h0"].files[0].copy()
    stage.faults.crash(*map(keeper_name, cluster.hosts))
    for host in "h0", "h1":
        stage.faults.vandal.empty(host)
        cluster.start(keeper_name(host))
    await stall()
    cluster.kill(keeper_name("h0"))
    cluster.drives["h0"].swap_for({0: old})
    cluster.start(keeper_name("h0"))
    await asyncio.sleep(1)
    with patch.object(Log, "load", read_slowly):
        cluster.start(keeper_name("h2"))
        await stall()
    done = True
    await stage.health()


@script(Plant(restoring.restore, "if not (origin", "if True or (origin"), "No checkpoint is named")
async def a_restore_is_repeated_after_its_checkpoint_is_deleted(stage):
    pause, worker = await checkpoint(stage, "c"), stage.program(stage.workers[0])
    await stage.requests.restore("c")
    await stage.requests.delete_checkpoint(pause)
    repeat = restoring.restore(worker.process, worker.session.ledger, "c", 1)
    assert await stage.start(stage.workers[0], repeat) == 2


@script(
    Plant(Janitor._free_deleted, "run.epoch,", "0,"),
    "never ended",
)
async def a_restore_ends_an_attempt_that_a_shard_has_sealed(stage):
    kept = await checkpoint(stage, "c")
    epoch = (await stage.requests.prepare("d", 0, 28, "refuse")).epoch
    await stage.start(stage.workers[0], stage.program(stage.workers[0]).session.ledger.ask(0, Seal(epoch), 1))
    await stage.requests.restore("c")
    book = log_on(stage, stage.leader).book
    await stage.until(lambda: list(upkeep.seals(book)) == [(1, kept.committed.epoch)])


@script(Plant(Janitor._release, "await view.read()  #", "#"), "was restored")
async def a_checkpoint_is_restored_and_deleted_while_a_shard_looks_for_what_to_free(stage):
    [exchange] = await some_calls(stage, 1)
    spare, base = await checkpoint(stage, "spare"), await checkpoint(stage, "base")
    await stage.requests.declare("finish", exchange.prompt.rollout)
    await stage.requests.delete_rollout(exchange.prompt.rollout)
    view, worker = stage.program(keeper_name(stage.leader))._process.view, stage.program(stage.workers[0])
    checkpoints, refresh, deaf = view.checkpoints, view.refresh, stage.world.loop.create_future()

    async def overtaken():
        view.checkpoints, view.refresh, base.doomed = checkpoints, lambda: asyncio.sleep(2, 0), True
        view._take = lambda _: False
        other = View(view._store, stage.world.random)
        await asyncio.sleep(1)
        await other.update(lambda record, _: run.restore(record, base.committed))
        await other.update(lambda record, _: retention.delete(record, "base"), "base")
        stage.world.scheduler.after(1.5, deaf.set_result, None)
        return await checkpoints()

    view.checkpoints = overtaken
    await stage.requests.delete_checkpoint(spare)
    await deaf
    view.refresh = refresh
    del view._take
    await stage.start(stage.workers[0], worker.process.view.read())
    stage.requests.timeline, stage.cluster.pick_worker = 2, lambda: stage.workers[0]
    assert [row.id for row in await stage.requests.calls(None)] == [exchange.call], (
        "It was restored, and lost."
    )


@script(Plant(Keeper._match_placements, "replica.log.truncate(0)", "replica.log.drain()"), "damaged", hosts=4)
async def a_copy_is_removed_while_it_is_read(stage):
    await some_calls(stage, 2)
    host = next(each for each in stage.cluster.store.placements[0].voters if each != stage.leader)
    log, drive = log_on(stage, host), stage.cluster.drives[host]
    read, waiting = log._file.read, []

    async def slow_read(start, length):
        if not waiting and start >= log.indexed:
            waiting.append(start)
            await stage.until(lambda: not drive.files)
        return await read(start, length)

    log._file.read = slow_read
    await stage.until(lambda: waiting)
    heal = stage.faults.isolate(keeper_name(host))
    await stage.until(lambda: host not in stage.cluster.store.placements[0].members)
    await stage.until(lambda: len(stage.cluster.store.placements[0].voters) == 3)
    heal()
    await stage.until(lambda: not drive.files)
    await asyncio.sleep(1)


@script(Plant(Keeper._remaining_copies, "sound if len(sound) >= 2 and", "[own] if"), "was removed", hosts=4)
async def a_copy_is_not_removed_on_the_word_of_a_placement_alone(stage):
    await some_calls(stage, 2)
    placement = stage.cluster.store.placements[0]
    host, other = (each for each in placement.voters if each != stage.leader)
    [spare] = set(stage.cluster.hosts) - set(placement.voters)
    keeper, restart = stage.program(keeper_name(host)), stage.faults.crash(keeper_name(other))
    placements = [replace(placement, voters=(stage.leader, other, spare))]
    believed = SimpleNamespace(**vars(keeper._process) | {"view": SimpleNamespace(placements=placements)})
    believed.host, misled = host, copy(keeper)
    misled._process = believed
    await stage.start(keeper_name(host), misled._match_placements())
    assert stage.cluster.drives[host].files, "One of the two running copies was removed."
    restart()
    await stage.health()


@script(
    Plant(upkeep._pin, "if discarded and", "if False and", PLANTS["discarded_calls_forgotten"]),
    "is unresolved",
)
async def a_stale_client_is_told_so_after_compaction(stage):
    await checkpoint(stage, "c")
    [discarded] = await some_calls(stage, 1)
    await stage.requests.restore("c")
    await asyncio.sleep(1)
    await trim_past(stage, log_on(stage, stage.leader).end)
    stale = stage.fleet.send(
        stage.fleet.next_prompt(discarded), 2, stage.workers[0], marked=False, pinned=False
    )
    await stale.over
    assert stale.exchange.error == "discarded_history", "Its link is unresolved."


@script(Plant(Log.scrub, "self.unmended = None", "pass"), "never ended", hosts=1)
async def damage_that_no_peer_can_mend_is_reported_while_it_lasts(stage):
    await some_calls(stage, 3)
    log, file = log_on(stage, "h0"), stage.cluster.drives["h0"].files[0]
    await asyncio.sleep(10)  # Or the damaged frame may be trimmed before the scrub has come to it.
    while log.indexed <= log.first:
        await stage.requests.pad_logs(10)
        await asyncio.sleep(10)
    file.flips = {log.first: 1}
    await stage.until(stage.cluster.problem)
    assert "is damaged at byte" in stage.cluster.problem()
    file.flips = {}
    await stage.health()


@script(PLANTS["no_tombstone"], "was admitted")
@script(PLANTS["tombstones_trimmed"], "was admitted")
async def a_deleted_rollout_is_turned_away_by_copies_that_have_only_the_log(stage):
    upkeep.TOMBSTONE_ROLLOUTS = 0  # As if any number of rollouts had come since. `play` puts it back.
    [first] = await some_calls(stage, 1)
    await stage.requests.declare("cancel", first.prompt.rollout)
    await stage.requests.delete_rollout(first.prompt.rollout)
    await asyncio.sleep(1)
    await trim_past(stage, log_on(stage, stage.leader).end)
    for name in map(keeper_name, stage.cluster.hosts):
        stage.faults.lost_index(name)
    stage.faults.heal()
    await stage.health()
    late = stage.send(stage.workers[0], first.prompt)
    await late.over
    assert late.exchange.error == "rollout_ended", "It was admitted."


@script(Plant(retiring.is_closed, "book.summary.has_retired(id)", "False"), "was admitted")
@script(Plant(upkeep.rebury, "= decision.book.summary.has_retired", "= lambda _: False"), "tombstones")
@script(Plant(upkeep._put, "old or not decision", "True or not decision"), "tombstones")
async def retired_ids_are_turned_away_and_leave_no_tombstone(stage):
    async def delete(exchange):
        await stage.requests.declare("cancel", exchange.prompt.rollout)
        await stage.requests.delete_rollout(exchange.prompt.rollout)
        await asyncio.sleep(1)

    def buried():
        books = (log_on(stage, host).book for host in stage.cluster.hosts)
        return {each.rollout for book in books for each in book.disk_index.tombstones("", 10)}

    early, late, beyond = calls = sorted(await some_calls(stage, 3), key=lambda each: each.prompt.rollout)
    await delete(early)
    await delete(beyond)
    ledger = stage.program(worker := stage.workers[0]).session.ledger
    await stage.start(worker, spread(ledger, {early.prompt.rollout: beyond.prompt.rollout}))
    await delete(late)
    assert late.prompt.rollout not in buried(), "There are too many tombstones."
    await trim_past(stage, log_on(stage, stage.leader).end)
    assert buried() == {beyond.prompt.rollout}, "There are too many tombstones."
    for name in map(keeper_name, stage.cluster.hosts):
        stage.faults.lost_index(name)
    stage.faults.heal()
    await stage.health()
    for each in calls:
        await (again := stage.send(worker, each.prompt)).over
        assert again.exchange.error == "rollout_ended", "It was admitted."


script(Plant(upkeep._locator, "- rollout.buried >=", ">="), "too soon")(
    an_id_with_no_call_is_remembered_for_so_many_rollouts
)


@script(Plant(Quorum.count, "_END, copies))[-needed]", "_END, copies))[-1]"), "lost")
async def an_arrival_outlives_its_leader(stage):
    await some_calls(stage, 1)
    leader = keeper_name(stage.leader)
    worker = next(each for each in stage.workers if host_of(each) != stage.leader)
    stage.cluster.network.cuts.update((leader, keeper_name(host)) for host in followers(stage))
    connection = stage.send(worker)
    connection.at_step["admitted"] = lambda: stage.leader == host_of(leader) and stage.cluster.kill(leader)
    await connection.over
    assert connection.exchange.read, connection.exchange.error


@script(Plant(Decision._record, "(told := command.built_on) and", "(told := None) and"), "was recorded")
async def a_lost_arrival_comes_again_and_gets_another_parent(stage):
    async def call(prompt):
        connection = stage.send(worker, prompt)
        await connection.over
        return connection.exchange

    async def generate_slowly(*args):
        stage.faults.crash(*map(keeper_name, stage.cluster.hosts))
        draft = await generate(*args)
        await stage.until(lambda: repeated)
        return draft

    def noting(shard, command, *args):
        asked.append(command)
        return tell(shard, command, *args)

    stage.world.habits.add("equal_replies")
    worker, root, asked, repeated = stage.workers[0], Prompt("r", b"\1\1\1\1", None), [], False
    ledger, parent = stage.program(worker).session.ledger, await call(root)
    await asyncio.sleep(1)
    child = stage.send(worker, stage.fleet.next_prompt(parent))
    generate, child.generate, tell, ledger.tell = child.generate, generate_slowly, ledger.tell, noting
    with patch.object(OpenFile, "write", lambda *_, **__: asyncio.Future()):  # No disk gets the arrival.
        await stage.until(lambda: child.exchange.call)
    stage.faults.heal()
    await stage.health()
    await call(root)  # Its reply equals the parent's.
    again = await stage.start(worker, ledger.ask(0, asked[0], 1))
    repeated = True
    await child.over
    assert again.unresolved
    assert child.exchange.error == "ledger_lost", "It was recorded against a parent that it has not."


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in SEEDS:
        assert perform(function, seed, churns=True, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, churns=True, **shape) for seed in SEEDS_WITHOUT_FIX)
    assert any(failure and symptom in failure.message for failure in failures)
