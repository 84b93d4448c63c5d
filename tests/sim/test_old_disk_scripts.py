"""Scripts for copies that go back in time, and look sound. Each must fail once its fix is undone."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.storage import frames, takeover
from rollbook.protocol import timing
from rollbook.protocol.control.hosts import quarantine_host
from rollbook.protocol.control.recovery import find_stall, recover
from rollbook.protocol.keepers import progress
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.view import View
from rollbook.protocol.waiting import Crew
from rollbook.sim.cluster import Cluster
from rollbook.sim.disk import Drive, Mount
from rollbook.sim.plants import Plant
from tests.sim.stage import KnownBug, Scripts, perform
from tests.sim.storage_steps import followers, log_on, some_calls
from tests.sim.support import SEEDS, SEEDS_WITHOUT_FIX

script = Scripts()
UNNOTICED = Plant(takeover.choose_log, "old = {host for", "reached = UNNOTED\n    old = {host for")
NOTED_S = 2.5 * timing.REACHED


def backup(stage, host):
    return {0: stage.cluster.drives[host].files[0].copy()}


async def calls_and_a_note(stage):
    await some_calls(stage, 2)
    await asyncio.sleep(NOTED_S)


async def stall(stage):
    await asyncio.sleep(3)
    worker = stage.workers[0]
    found = await stage.start(worker, find_stall(stage.program(worker).process, 0))
    assert found, "The shard did not stall."
    return found


async def two_old_disks(stage, lag_s):
    """The third copy stops `lag_s` before the others, with a call to go. Returns their disks."""
    await some_calls(stage, 1)
    await asyncio.sleep(NOTED_S)
    hosts, slow = [stage.leader, followers(stage)[0]], followers(stage)[1]
    old = {host: backup(stage, host) for host in hosts}
    await calls_and_a_note(stage)
    stage.cluster.kill(keeper_name(slow))
    await some_calls(stage, 1)
    await asyncio.sleep(lag_s)
    for host in hosts:
        stage.cluster.kill(keeper_name(host))
    sound = {host: backup(stage, host) for host in hosts}
    for host in hosts:
        stage.cluster.drives[host].swap_for(old[host])
    stage.faults.heal()
    return sound


@script(UNNOTICED, "did not stall")
async def two_old_disks_stall_beside_a_copy_that_lacks_only_the_last_call(stage):
    sound = await two_old_disks(stage, 0)
    assert f"{', '.join(sorted(sound))} are empty or damaged, or old" in (await stall(stage)).why
    for host, disk in sound.items():
        stage.cluster.kill(keeper_name(host))
        stage.cluster.drives[host].swap_for(disk)
    stage.faults.heal()
    await stage.health()


@script(Plant(View.place, "if not new.floor:", "if False:"), "never ended")
async def an_accepted_loss_clears_the_note(stage):
    await two_old_disks(stage, NOTED_S)
    found, worker = await stall(stage), stage.workers[0]
    stage.cluster.confirmed.clear()
    for drive in stage.cluster.drives.values():
        drive.files[0].confirmed = 0
    with patch.object(View, "note_reached", side_effect=lambda *_: False):
        assert await stage.start(worker, recover(stage.program(worker).process, found))
        await stage.health()
        stage.faults.power_cut("")
        await asyncio.sleep(2)
        await stage.health()
    stage.world.scheduler.stopped = True  # The lost call is no fault of the ledger's.
    await asyncio.sleep(1)


@script(UNNOTICED, "did not stall")
@script(Plant(progress._reached, "leader.noted.copies.get(host, 0)", "0"), "every copy ends")
async def a_follower_goes_back_with_its_memory_and_then_its_leader_dies(stage):
    await calls_and_a_note(stage)
    leader, (restored, slow) = stage.leader, followers(stage)
    log, then = log_on(stage, restored), log_on(stage, restored).end
    with patch.object(log_on(stage, slow), "append_copy", lambda *_, **__: None):
        await calls_and_a_note(stage)
        with patch.object(log, "append_copy", lambda *_, **__: None):
            stage.cluster.drives[restored].destroyed.append(backup(stage, restored)[0])
            thaw = stage.faults.freeze(keeper_name(leader))
            with patch.object(timing, "LEADER_SILENCE", 9):
                await stage.start(keeper_name(restored), log.truncate(then))
                thaw()
                await asyncio.sleep(NOTED_S)
            stage.cluster.kill(keeper_name(leader))
            await asyncio.sleep(0.2)  # Its last append is still on the way.
    assert f"waiting for {leader}" in (await stall(stage)).why
    stage.faults.heal()
    await stage.health()


@script(Plant(Quorum.heed, "reply.end > self.sent[host]", "False"), "synced only on")
async def a_leader_goes_back_with_its_memory_and_nobody_has_taken_over(stage):
    await calls_and_a_note(stage)
    own = log_on(stage, stage.leader)
    stage.cluster.drives[stage.leader].ever_faulty = True
    for log in (log_on(stage, host) for host in followers(stage)):
        while log.end < own.end + 5000:  # What it has forgotten sending.
            log.append_copy(log.end, frames.encode(log.terms[-1][0], log.end, log.end, []))
    await asyncio.sleep(1)
    await some_calls(stage, 3)
    await stage.health()


async def a_bad_disk_and_a_gap(stage, unconfirmed):
    """The leader's disk is lost in a power cut, which tears a write of a copy that was catching up."""
    await calls_and_a_note(stage)
    leader, slow = stage.leader, followers(stage)[1]
    stage.cluster.kill(keeper_name(slow))
    await calls_and_a_note(stage)
    for host in stage.cluster.hosts:
        stage.cluster.kill(keeper_name(host))
    torn, file = stage.cluster.drives[slow].files[0], stage.cluster.drives[leader].files[0]
    written = frames.split(data := bytes(file.data[len(torn.data) :]), len(torn.data))[-1]
    data += frames.encode(written.term, written.end, written.end, []) if unconfirmed else b""
    torn.gaps.append(range(len(torn.data), len(torn.data) + 20))
    torn.put(len(torn.data), bytes(20) + data[20:])
    stage.faults.vandal.empty(leader)
    stage.faults.heal()
    await stage.health()
    await some_calls(stage, 1)


_UNBRIDGED = Plant(Replica.bridge, "if self.log.has_gap", "if False")


@script(Plant(takeover.choose_log, " - covered", "", _UNBRIDGED), "never ended")
async def a_gap_in_a_write_is_not_a_second_bad_disk(stage):
    await a_bad_disk_and_a_gap(stage, unconfirmed=False)


@script(_UNBRIDGED, "never ended")
async def a_gap_in_a_write_that_goes_further_than_any_copy_is_filled(stage):
    await a_bad_disk_and_a_gap(stage, unconfirmed=True)


@script(Plant(Log._write, "self._confirmed) < end", "self._confirmed) < 0"), "never ended")
async def a_gap_that_no_other_copy_could_fill_is_never_vouched_for(stage):
    """A copy that lags gets frames that the third lacks, and all but its write's last frame is lost."""
    await calls_and_a_note(stage)
    leader, (third, slow) = stage.leader, followers(stage)
    stage.cluster.kill(keeper_name(slow))
    await calls_and_a_note(stage)
    for host in stage.cluster.hosts:
        stage.cluster.kill(keeper_name(host))
    drive, data = stage.cluster.drives[slow], bytes(stage.cluster.drives[third].files[0].data)
    last, start = frames.split(data, 0)[-1], len(drive.files[0].data)
    for _ in range(2):
        data += frames.encode(last.term, len(data), last.end, [])

    async def tear(at, written, *, segment):
        kept = frames.split(written, at)[-1].start - at
        drive.files[0].put(at, bytes(kept) + written[kept:])
        await asyncio.Event().wait()

    file, index = await Mount(drive, stage.world.loop).open(0)
    await (log := Log(file, index, Crew())).load()
    log.append_copy(start, data[start:])
    with patch.object(file, "write", tear):
        log.flush()
        await asyncio.sleep(1)
    stage.faults.vandal.empty(leader)
    stage.faults.heal()
    reach = stage.program(stage.workers[0]).process.reach  # The outage is just long enough to cut it off.
    await stage.until(lambda: reach.proven and not reach.lonely)
    await stage.health()
    await some_calls(stage, 1)


def test_a_copy_that_comes_back_after_an_accepted_loss_is_set_aside_and_not_deleted():
    async def come_back(stage):
        await calls_and_a_note(stage)
        gone, survivor = [stage.leader, followers(stage)[0]], followers(stage)[1]
        stage.cluster.kill(keeper_name(survivor))
        await some_calls(stage, 2)
        ends = [stage.faults.host_off(host) for host in gone]
        stage.cluster.start(keeper_name(survivor))
        await asyncio.sleep(10)
        process = stage.program(worker := f"{survivor}/w0").process
        assert await stage.start(worker, recover(process, await stage.start(worker, find_stall(process, 0))))
        await stage.until(lambda: len(stage.cluster.store.placements[0].voters) == 3)
        for end in ends:
            end()
        stage.faults.heal()
        await asyncio.sleep(10)
        assert all(stage.cluster.drives[host].destroyed for host in gone)
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    with patch.object(Drive, "check_agreement"), patch.object(Cluster, "_witness"):  # The loss is meant.
        assert perform(come_back, 1, hosts=5, churns=False, rebuild_after_s=120) is None


@pytest.mark.parametrize("hosts", [1, 3])
def test_many_shards_are_noted_as_soon_as_one_and_in_few_writes(hosts):
    async def call_and_look(stage):
        await asyncio.sleep(NOTED_S)
        store, view = stage.cluster.store, stage.program(stage.workers[0]).process.view
        with patch.object(store, "swap", wraps=store.swap) as swap:
            await stage.requests.prepare("c", 0, 28, "refuse")  # Every shard's log grows.
            await stage.requests.commit("c", store.run.epoch)
            leaders = {shard: each.leader for shard, each in store.placements.items()}
            ends = {
                shard: stage.cluster.replica(leaders[shard], shard).leading.confirmed for shard in leaders
            }
            await asyncio.sleep(NOTED_S)
        notes = [put for (_, put), _ in swap.call_args_list if any("reached/" in key for key in put)]
        assert len(notes) <= 8 * hosts and max(map(len, notes)) <= 128
        for shard, end in ends.items():
            noted = await stage.start(stage.workers[0], view.reached(shard))
            assert min(noted.copies.values(), default=0) >= end, f"Shard {shard} was not noted."

    assert perform(call_and_look, 1, hosts=hosts, shards=130, churns=False, clock_skew=0) is None


NO_WITNESS = pytest.mark.xfail(
    strict=True, raises=KnownBug, reason="It looks like a power cut before that call."
)


@pytest.mark.parametrize("workers", ["live", "quarantined", pytest.param("die", marks=NO_WITNESS)])
def test_two_disks_that_lose_only_their_last_moment_stall(workers):
    async def lose_the_last_call(stage):
        await calls_and_a_note(stage)
        old = {host: backup(stage, host) for host in (stage.leader, followers(stage)[0])}
        stage.cluster.kill(keeper_name(followers(stage)[1]))
        with patch.object(View, "note_reached", side_effect=lambda *_: False):  # It is not yet due.
            if workers == "quarantined":
                await stage.call(worker := f"{followers(stage)[1]}/w0")
                process = stage.program(worker).process
                await stage.start(worker, quarantine_host(process.view, process.host, 0))
                for other in stage.workers:
                    if other != worker:
                        stage.cluster.kill(other)
                await stage.until(lambda: not stage.cluster.store.run.roster)
            else:
                await some_calls(stage, 1)
            for host, disk in old.items():
                stage.cluster.kill(keeper_name(host))
                stage.cluster.drives[host].swap_for(disk)
        for worker in stage.workers if workers == "die" else ():
            stage.cluster.kill(worker)
        if workers == "quarantined":
            for host in stage.cluster.hosts:
                stage.cluster.start(keeper_name(host))
            await asyncio.sleep(5)
        stage.faults.heal()
        await stall(stage)
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    failure = perform(lose_the_last_call, 1, churns=False)
    if failure and "did not stall" in failure.message:
        raise KnownBug(failure.message)
    assert failure is None


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in SEEDS:
        assert perform(function, seed, churns=False, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, churns=False, **shape) for seed in SEEDS_WITHOUT_FIX)
    assert any(failure and symptom in failure.message for failure in failures)
