"""A copy that is behind gains on the log though each trip and each disk is slow."""

import asyncio
import dataclasses

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol.keepers import log, membership, quorum, reading
from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.read_ahead import ReadAhead
from rollbook.protocol.pace import Pacer
from rollbook.protocol.waiting import now
from rollbook.sim.disk import OpenFile
from rollbook.sim.plants import Plant
from tests.sim.loaded import offer, p99_s, perform_with_rows
from tests.sim.lookouts import in_virtual_time

PIECE = 20_000
IN_TURN = Plant(ReadAhead.read, "if log.needs_disk", "if False and log.needs_disk")
EACH_SYNCED = Plant(Feed._append, "append.overlaps = ", "append.overlaps = False and ")


@pytest.fixture(autouse=True)
def small_pieces(monkeypatch):
    for name, size in ("SENT_BYTES", 2 * PIECE), ("TAIL_BYTES", PIECE), ("LONGEST_TAIL_BYTES", 0):
        monkeypatch.setattr(log, name, size)
    monkeypatch.setattr(reading, "CHUNK_BYTES", PIECE)


def placement(stage):
    return stage.cluster.store.placements[0]


def refill_s(plant=None, meanwhile=lambda stage, other, emptied: bool, calls_per_s=0, **shape):
    """Of a copy of 60 pieces. `meanwhile` returns what undoes it."""
    took_s = []

    async def script(stage):
        worker = f"{stage.leader}/w0"
        await p99_s(await offer(stage, 100, 2, lambda: worker))
        other, emptied = (host for host in placement(stage).voters if host != stage.leader)
        restart = stage.faults.crash(keeper_name(emptied))
        stage.faults.vandal.empty(emptied)
        await stage.until(lambda: placement(stage).learner)
        undo = meanwhile(stage, other, emptied)
        restart()
        began = stage.world.now
        while emptied not in placement(stage).voters and stage.world.now < began + 30:
            await (offer(stage, calls_per_s, 0.2, lambda: worker) if calls_per_s else asyncio.sleep(0.05))
        took_s.append(stage.world.now - began)
        undo()
        await asyncio.sleep(3)
        await stage.health()

    assert perform_with_rows(script, 5000, plant=plant, **shape) is None
    return took_s[0]


def slow_trips_and_disks(stage, *_):
    stage.world.shape = dataclasses.replace(stage.world.shape, latency_s=0.02, sync_s=0.02)
    stage.world.about = lambda mean: mean
    return bool


def test_the_next_piece_is_read_and_the_last_written_while_one_travels(monkeypatch):
    async def slowly(file, *span, read=OpenFile.read):
        await asyncio.sleep(0.04)
        return await read(file, *span)

    monkeypatch.setattr(OpenFile, "read", slowly)
    took_s, *without = (refill_s(plant, slow_trips_and_disks) for plant in (None, IN_TURN, EACH_SYNCED))
    assert took_s < 0.8 * min(without)


def test_a_shard_that_has_stalled_fills_its_copy_at_full_speed():
    def stall(stage, other, _):
        return stage.faults.freeze(keeper_name(other))

    paced = Plant(Feed._read, "self._leader.stalled", "False")
    took_s, without_s = (refill_s(plant, stall, move_bytes_per_s=50_000) for plant in (None, paced))
    assert took_s < 5 and without_s > 15


def test_a_copy_that_is_always_a_little_behind_the_others_becomes_a_voter():
    def slow_disk(stage, _, emptied):
        stage.cluster.drives[emptied].slowness_s, stage.world.about = 0.04, lambda mean: mean
        return bool

    abreast = Plant(membership._is_near, "if leader.has_calls", "if False")
    took_s, without_s = (refill_s(plant, slow_disk, calls_per_s=50) for plant in (None, abreast))
    assert took_s < 15 and without_s >= 30


def test_a_slow_voter_that_is_fed_from_the_disk_keeps_up_with_a_cold_start(monkeypatch):
    async def script(stage):
        worker = f"{stage.leader}/w0"
        slow = next(host for host in reversed(placement(stage).voters) if host != stage.leader)
        stage.cluster.drives[slow].slowness_s, stage.world.about = 0.05, lambda mean: mean
        mend = stage.faults.slow_link(keeper_name(slow), 0.04)
        for _ in range(14):
            await offer(stage, 30, 1, lambda: worker)
            assert slow in placement(stage).voters, "It was dropped."
        mend()
        await asyncio.sleep(3)

    monkeypatch.setattr(quorum, "LAG_BYTES", 4 * PIECE)
    assert perform_with_rows(script, 5000) is None
    one_piece = Plant(Feed._read, "int(self._times * logs.SENT_BYTES / 2)", "0", EACH_SYNCED)
    assert "dropped" in str(perform_with_rows(script, 5000, plant=one_piece))


@pytest.mark.parametrize("burst", [0, 70_000])
@in_virtual_time
async def test_a_copy_closes_its_gap_at_its_pace_however_long_it_spends_on_what_the_log_gains(burst):
    """The log gains a burst twice a second, and sending that takes half of the time."""
    began, sent, pace = now(), 0, 5000
    pacer = Pacer(pace, 0)
    while (took_s := now() - began) < 100:
        gained = burst * int(2 * took_s)
        if await pacer.allows(gained):
            pacer.sent(700)
            sent += 700
            await asyncio.sleep(0.0025)
    assert 0.95 * pace < (sent - gained) / took_s < 1.05 * pace
