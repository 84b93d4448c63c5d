"""Scripts for disks that are small, full or slow. Each must fail once its fix is undone."""

import asyncio
from contextlib import ExitStack, contextmanager
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from rollbook.core.cluster import space
from rollbook.core.cluster.placement import keeper_name, shard_of
from rollbook.core.cluster.space import Room, Thresholds
from rollbook.core.commands import Declare, Delete
from rollbook.protocol import timing
from rollbook.protocol.control import hosts
from rollbook.protocol.control.status import health_problem
from rollbook.protocol.keepers import janitor, log, membership, quorum, reading
from rollbook.protocol.keepers.disk_budget import DiskBudget, Filling
from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.keeper import Keeper
from rollbook.protocol.keepers.open_rows import OpenRows
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.keepers.space import headroom, watch_space
from rollbook.sim.connection import Connection
from rollbook.sim.disk import OpenFile
from rollbook.sim.history import Generated
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform
from tests.sim.support import SEEDS

script = Scripts()
SIZE, RECORD = 2_000_000, 5000
SLOW_REBUILD = {"rebuild_after_s": 1, "move_bytes_per_s": 50_000}
NARROW = {"small_buffers": True, "latency_s": 0.01}


class SmallDisk:
    """Another program's files take all of it but `free`."""

    def __init__(self, stage, host, free):
        self._drive, self._others = stage.cluster.drives[host], 0
        self.leave(free)
        keeper = stage.program(keeper_name(host))
        keeper.headroom = partial(headroom, self, Thresholds())
        stage.start(keeper_name(host), watch_space(keeper._process, self, Thresholds()))

    @property
    def free(self):
        return SIZE - self._others - sum(len(file.data) - file.first for file in self._drive.files.values())

    def leave(self, free):
        self._others += self.free - free

    async def measure(self):
        return [Room(self.free, SIZE)]


@contextmanager
def small_disks(stage, free):
    disks, write = {host: SmallDisk(stage, host, each) for host, each in free.items()}, OpenFile.write

    async def checked(file, start, data, *, segment):
        await write(file, start, data, segment=segment)
        if (disk := disks.get(file._drive.host)) and disk.free < 0:
            stage.world.fail("leak", "A disk ran out.")

    with patch.object(OpenFile, "write", checked):
        yield disks


def logs(stage, host):
    return [replica.log for replica in stage.program(keeper_name(host)).replicas.values()]


def waste(copy):
    return copy.end - copy.first - copy.book.summary.live_bytes


def placements(stage):
    return [placement for _, placement in sorted(stage.cluster.store.placements.items())]


async def ask(stage, command):
    worker, shard = stage.workers[0], shard_of(command.rollout, stage.world.shape.shards)
    return await stage.start(worker, stage.program(worker).session.ledger.ask(shard, command, 0))


async def store(stage, size):
    """Ended rollouts with about that much metadata between them."""
    names = [f"bulk{stage.world.random.getrandbits(40)}" for _ in range(size // RECORD)]
    for at, name in enumerate(names):
        await ask(stage, Declare(name, 1, ending="finished", metadata=bytes(RECORD)))
        if at % 20 == 19:  # A log that grows so much with no call counts as running away.
            await asyncio.sleep(0.3)  # So does offloading all of them at once.
            await stage.call(stage.workers[0])
    return names


async def delete(stage, names):
    for name in names:
        await ask(stage, Delete(name, 1, 1))


async def settled_store(stage, size):
    """With no compaction, so that the log keeps its length, which this returns."""
    janitor.SEGMENT_BYTES = 10 * SIZE  # `play` puts it back.
    await store(stage, size)
    await asyncio.sleep(2)
    return stage.cluster.replica(stage.leader, 0).leader.size


async def hindrances(stage):
    await asyncio.sleep(8)
    leaders = (
        stage.cluster.replica(each.leader, shard).leader for shard, each in enumerate(placements(stage))
    )
    return " ".join(why for leader in leaders for why in leader.hindrances.values())


@script(Plant(DiskBudget.admit, "if small() or self._placement.compacting", "if True"), "ran out", shards=6)
@script(Plant(DiskBudget.admit, "if size > working[tightest]", "if False"), "ran out", shards=6)
async def compaction_takes_turns_on_a_small_disk_and_waits_on_a_smaller(stage):
    janitor.SEGMENT_BYTES = 100_000  # `play` puts it back.
    with ExitStack() as stack:
        with patch.object(janitor.Janitor, "_compact", lambda _: asyncio.sleep(0)):
            await asyncio.sleep(1)  # A compaction that has begun goes on for as long as it finds work.
            names = await store(stage, 600_000)
            await asyncio.sleep(2)
            await delete(stage, names[::3])
            await asyncio.sleep(2)
            disks = stack.enter_context(small_disks(stage, dict.fromkeys(stage.cluster.hosts, 20_000)))
            await asyncio.sleep(2)
        assert "more room for compaction" in await hindrances(stage), "It did not wait."
        for disk in disks.values():
            disk.leave(80_000)
        relocate, start = janitor.Janitor._relocate, stage.world.now + 8

        async def together(*args):
            await stage.until(lambda: stage.world.now > start)
            await relocate(*args)

        with patch.object(janitor.Janitor, "_relocate", together):
            await stage.until(lambda: max(map(waste, logs(stage, "h0"))) <= janitor.SEGMENT_BYTES)
            await stage.until(lambda: "full" not in stage.cluster.store.run.crowded.values())
        assert not await hindrances(stage)
        await stage.until(lambda: not any(each.compacting for each in placements(stage)))


_UNCHECKED = Plant(Filling.allows, "return not self.starved", "return True")


@script(Plant(membership._step, "if not fits or", "if", _UNCHECKED), "ran out", hosts=4)
async def a_lost_copy_is_rebuilt_only_where_it_fits(stage):
    free = await settled_store(stage, 350_000) - 50_000
    [placement] = placements(stage)
    [spare], lost = set(stage.cluster.hosts) - set(placement.voters), placement.voters[-1]
    with small_disks(stage, {spare: free}) as disks:
        stage.faults.crash(*stage.cluster.on(lost))
        await asyncio.sleep(timing.DROP_VOTER + stage.world.shape.rebuild_after_s)
        assert f"no room for its copy of 1 MiB on {spare}" in await hindrances(stage)
        assert disks[spare].free == free
        disks[spare].leave(SIZE)
        await stage.until(lambda: spare in placements(stage)[0].voters)
        assert not await hindrances(stage)
    stage.faults.heal()


@script(
    Plant(Filling.allows, "self.starved = end", "_ = end"),
    "filled up",
    hosts=4,
    small_buffers=True,
    move_bytes_per_s=50_000,
)
async def a_drain_gives_up_a_copy_whose_room_goes(stage):
    await settled_store(stage, 350_000)
    [placement] = placements(stage)
    [spare], leaving = set(stage.cluster.hosts) - set(placement.voters), placement.voters[-1]
    with small_disks(stage, {spare: SIZE}) as disks:
        await stage.start(
            stage.workers[0], hosts.drain(stage.program(stage.workers[0]).process.view, leaving)
        )
        await stage.until(lambda: disks[spare].free < SIZE - 50_000)
        disks[spare].leave(300_000)
        await asyncio.sleep(2)
        assert disks[spare].free > 270_000, "It filled up."
        assert "no room for its copy" in await hindrances(stage)
        assert (placements(stage)[0].members, stage.cluster.drives[spare].files) == (placement.voters, {})
        disks[spare].leave(SIZE)
        await stage.until(lambda: leaving not in placements(stage)[0].members)


@script(Plant(space.standing_aside, "if alone and", "if False and"), "disk_full")
@script(Plant(Quorum.burdened.fget, "host == self.aside", "False"), "never ended")
@script(Plant(space.stays_out, "return learner in full", "return False"), "came back")
async def a_full_disk_stands_aside_until_it_has_room(stage):
    full = stage.leader
    with small_disks(stage, {full: 100_000}) as disks:
        await stage.until(lambda: stage.cluster.store.run.crowded)
        await asyncio.sleep(0.1)
        await stage.call(stage.workers[0])
        await stage.until(lambda: placements(stage)[0].learner == full)
        await asyncio.sleep(1)
        serial = placements(stage)[0].serial
        await asyncio.sleep(5)
        assert placements(stage)[0].serial == serial, "It came back."
        await store(stage, 200_000)
        await stage.call(stage.workers[0])
        disks[full].leave(SIZE)
        await stage.health()


@script(Plant(OpenRows.refusal, "if not fits:", "if False:"), "ran out", shards=3)
async def calls_that_a_pause_gathers_leave_room_to_delete(stage):
    generate, request = Connection.generate, Connection._request

    async def generate_large(self, call, *more):
        draft = await generate(self, call, *more)
        draft = replace(draft, row=draft.row + bytes(RECORD))
        self._world.history.calls[call] = Generated(self.exchange, draft.history_digest, draft.row)
        return draft

    with (
        patch.object(Connection, "generate", generate_large),
        patch.object(Connection, "_request", lambda self: replace(request(self), size=RECORD)),
        small_disks(stage, dict.fromkeys(stage.cluster.hosts, SIZE // 5)),
    ):
        prepared, calls = await stage.prepare(stage.workers[0], "c"), []
        for number in range(120):
            calls.append(stage.send(stage.workers[number % 3]))
            await asyncio.sleep(0.01)
        await stage.requests.commit("c", prepared.epoch)
        await asyncio.gather(*(call.over for call in calls))
        assert {call.exchange.error for call in calls} == {None, "disk_full"}
        assert all(call.exchange.read or not call.exchange.generated for call in calls)
        await delete(stage, await store(stage, RECORD))
        prepared = await stage.prepare(stage.workers[0], "d")
        assert (await stage.requests.commit("d", prepared.epoch)).state == "committed"


@script(Plant(OpenRows._measure, "self._log.end - self._log.durable", "self._log.end"), "disk_full")
async def a_new_leader_takes_nothing_that_was_written_long_ago_for_owed(stage):
    size, old = await settled_store(stage, 300_000), stage.leader
    with small_disks(stage, dict.fromkeys(stage.cluster.hosts, 500_000)):
        assert size > 250_000
        await asyncio.sleep(timing.SPACE)
        restart = stage.faults.crash(keeper_name(old))
        await stage.until(lambda: stage.leader != old)
        for _ in range(10):
            await stage.call(stage.workers[0])
    restart()
    await stage.health()


@script(Plant(Replica._follow, "request.starved and", "False and"), "never ended")
async def a_full_disk_that_stands_aside_gains_by_deletions(stage, kept=0):
    janitor.SEGMENT_BYTES = 100_000  # `play` puts it back.
    with ExitStack() as stack:
        with patch.object(janitor.Janitor, "_compact", lambda _: asyncio.sleep(0)):
            await asyncio.sleep(1)  # A compaction that has begun goes on for as long as it finds work.
            full, names = stage.leader, await store(stage, 300_000)
            await asyncio.sleep(3)
            await store(stage, 50_000)
            stack.enter_context(small_disks(stage, {full: 150_000}))
            await stage.until(lambda: placements(stage)[0].learner == full)
            spared = names[::kept] if kept else []
            await delete(stage, [name for name in names if name not in spared])
            await stage.call(stage.workers[0])
        await stage.health()
        assert full in placements(stage)[0].voters


@script(Plant(janitor.Janitor._crowded.fget, "learner and leader", "False and leader"), "never ended")
async def a_disk_that_stands_aside_still_lowers_the_mark_for_compaction(stage):
    with patch.object(janitor, "WASTE", 1):
        await a_full_disk_that_stands_aside_gains_by_deletions(stage, kept=5)


@contextmanager
def slow_disk(stage, host, bytes_per_s):
    write = OpenFile.write

    async def slowly(file, start, data, *, segment):
        await asyncio.sleep(len(data) / bytes_per_s if file._drive.host == host else 0)
        await write(file, start, data, segment=segment)

    # A leader gives way at a share of its longest backlog, which small buffers shorten.
    scaled = patch.multiple(quorum, LAG_BYTES=20_000, MAX_UNSYNCED_BYTES=log.MAX_UNSYNCED_BYTES)
    with patch.object(OpenFile, "write", slowly), scaled:
        yield


async def churn(stage, seconds):
    """About 20 kB of the log a second, none of which stays alive."""
    for _ in range(2 * seconds):
        await delete(stage, await store(stage, RECORD))
        await asyncio.sleep(0.5)


@script(Plant(Quorum.burdened.fget, "self.lags(host)", "False"), "still leads")
async def a_leader_with_a_slow_disk_hands_over(stage):
    slow = stage.leader
    with slow_disk(stage, slow, 5000):
        await churn(stage, 20)
        assert stage.leader != slow, "It still leads."
    await stage.health()


@script(Plant(membership._ailing, "leader.lags(host)", "False"), "keeps its waste")
@script(Plant(Quorum.hindmost.fget, "self.crowded or ", ""), "keeps its waste")
async def a_follower_with_a_slow_disk_does_not_fill_the_others(stage):
    *sound, slow = placements(stage)[0].voters
    with slow_disk(stage, slow, 3000), small_disks(stage, dict.fromkeys(sound, 590_000)) as disks:
        await churn(stage, 25)
        assert disks[stage.leader].free > 540_000, "It keeps its waste."
    await stage.health()


@script(
    Plant(
        Keeper._copy,
        "== placements[shard].learner",
        "is None",
        Plant(Replica.append, ", request.goal", ", 0"),
    ),
    "looks ready",
    small_buffers=True,
    move_bytes_per_s=10_000,
)
async def a_host_that_was_frozen_is_not_ready_until_it_has_caught_up(stage):
    name = keeper_name(host := placements(stage)[0].voters[-1])
    with patch.object(janitor, "WASTE", 1):
        thaw = stage.faults.freeze(name)
        await stage.until(lambda: placements(stage)[0].learner)
        await store(stage, 50_000)
        thaw()

        async def problem():
            return stage.program(name)._copy(0).problem

        await asyncio.sleep(0.2)
        while logs(stage, host)[0].end < logs(stage, stage.leader)[0].end - RECORD:
            assert await stage.start(name, problem()), "It looks ready."
            await asyncio.sleep(0.2)
        await stage.health()


@script(Plant(Keeper._copy, "state.ready |= replica.newcomer", "pass"), "not ready", hosts=4, **SLOW_REBUILD)
async def a_host_that_is_given_a_lost_copy_stays_healthy(stage):
    await store(stage, 100_000)
    [spare] = set(stage.cluster.hosts) - set(placements(stage)[0].voters)
    worker = next(each for each in stage.workers if each.startswith(spare))
    stage.faults.host_off(placements(stage)[0].voters[-1])
    await stage.until(lambda: placements(stage)[0].learner == spare)
    while placements(stage)[0].learner:
        problem = await stage.start(worker, health_problem(stage.program(worker)))
        assert not problem, problem
        await asyncio.sleep(0.05)


@script(Plant(Keeper._copy, "changing or not", "not"), "not ready", shards=6)
async def every_host_stays_healthy_while_a_restarted_one_takes_its_leads_back(stage):
    async def call():
        while True:
            await stage.send(stage.workers[0]).over

    async def problems():
        return {await stage.start(each, health_problem(stage.program(each))) for each in stage.workers}

    def are_home():
        return all(each.leader == each.favourite for each in placements(stage))

    restart = stage.faults.crash(keeper_name(stage.leader))
    await asyncio.sleep(3)
    callers = [stage.world.spawn(call()) for _ in range(3)]
    restart()
    while await problems() != {None}:
        await asyncio.sleep(0.01)
    assert not are_home()
    while not are_home() or stage.cluster.problem():
        assert (found := await problems()) == {None}, found
    for each in callers:
        each.cancel()
    await asyncio.sleep(3)


@script(Plant(Feed._read, "2 * (end - self._read_at)", "0"), "never caught up", **NARROW)
async def a_new_copy_catches_up_under_any_traffic_that_the_others_keep_up_with(stage):
    async def call():
        while True:
            await stage.send(stage.workers[0]).over

    janitor.SEGMENT_BYTES = 10 * SIZE  # `play` puts it back.
    await store(stage, 20_000)
    host = placements(stage)[0].voters[-1]
    restart = stage.faults.crash(keeper_name(host))
    stage.faults.vandal.empty(host)
    with patch.object(log, "SENT_BYTES", 4 * reading.CHUNK_BYTES), patch.object(log, "LONGEST_TAIL_BYTES", 0):
        callers = [stage.world.spawn(call()) for _ in range(12)]
        await stage.until(lambda: placements(stage)[0].learner)
        restart()
        deadline = stage.world.now + 15
        await stage.until(lambda: not placements(stage)[0].learner or stage.world.now > deadline)
        assert not placements(stage)[0].learner, "It never caught up."
        for each in callers:
            each.cancel()
        await asyncio.sleep(2)


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in SEEDS[:3]:
        assert perform(function, seed, churns=True, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, churns=True, **shape) for seed in SEEDS)
    assert any(failure and symptom in failure.message for failure in failures)
