"""A log on real files. `one_file` is a shard from before logs had segments, and what its listings were."""

import asyncio
import errno
import json
import os
import shutil
import sqlite3
import threading
from contextlib import closing
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock
from zlib import crc32

import pytest
from msgspec import msgpack

from rollbook.adapters.storage import disk
from rollbook.adapters.storage.disk import Directory
from rollbook.adapters.storage.index import remove_index
from rollbook.core import commands, facts
from rollbook.core.call import Incarnation
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.lookup import Wanted
from rollbook.core.shard.storage import upkeep
from rollbook.protocol.keepers.copy import Damaged, Unreadable
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.waiting import Crew
from tests.independent.older import unpack
from tests.support.writing import replacing_pwrite, write

ONE_FILE = Path(__file__).with_name("one_file")
LISTINGS = json.loads((ONE_FILE / "listings.json").read_text())


async def opened(path, peer=None):
    log = Log(*await Directory(path).open(0), Crew())
    log.peers = lambda: [peer.raw] if peer else []
    await log.load()
    return log


async def decide(log, work):
    records = {}
    while True:
        decision = Decision(log.book, log.end)
        log.book.lend(records)
        try:
            return decision, work(decision)
        except Wanted as wanted:
            records |= zip(wanted.records, await log.rows(wanted.records), strict=True)


async def append(log, work):
    """As a leader would, with a second entry that vouches for it."""
    decision, result = await decide(log, work)
    for inside, rows in [(decision.facts, b"".join(decision.rows)), ([], b"")]:
        log.append_own(log.terms[-1][0], log.end, inside, rows)
    await log.drain()
    return result


async def roll(log):
    await append(log, lambda decision: upkeep.begin_snapshot(decision, log.terms))
    while log.book.uncarried:
        await append(log, lambda decision: upkeep.carry_slice(decision, 99, 2))


async def listings(log):
    found = []
    for listing in LISTINGS:
        query = commands.ListCalls(listing["scope"] and commands.Scope(*listing["scope"]), None, True)
        _, page = await decide(log, lambda d, query=query: d.answer(query, Incarnation("h0/w0", 1)))
        crcs = [crc32((await log.rows([row.stored]))[0]) if row.stored else 0 for row in page.items]
        rows = zip(page.items, crcs, strict=True)
        lines = [f"{row.id} {row.fate} {row.held} {row.parent.id} {crc}" for row, crc in rows]
        found.append({"scope": listing["scope"], "rows": lines})
    return found


async def offloaded(path):
    """Four segments: the rows, their records, nothing much, and the latest snapshot."""
    shutil.copytree(ONE_FILE, path, ignore=shutil.ignore_patterns("*.json"))
    log = await opened(path)
    await roll(log)
    await append(log, lambda decision: upkeep.offload(decision, list(log.book.rollouts), 99))
    await roll(log)
    await roll(log)
    assert not log.book.rollouts
    return log


async def compact(log):
    ids, start = [id for _, id in upkeep.oldest(log.book, 999)], log.segments[-1]
    _, old = await decide(log, lambda decision: upkeep.rows_of(decision.book, ids))
    rows = await log.rows(old)
    new = await append(log, lambda decision: [decision.attach(row) for row in rows])
    moves = {before.entry: after.entry for before, after in zip(old, new, strict=True)}
    await append(log, lambda decision: upkeep.offload(decision, ids, 99, moves))
    await append(log, lambda decision: decision.add(facts.Trimmed(start)))


def segment(path, start):
    return path / (f"shard-0000.{start}.log" if start else "shard-0000.log")


def flip(file, at):
    data = bytearray(file.read_bytes())
    data[at] ^= 1
    file.write_bytes(data)


async def scrub(log):
    for _ in range(2 * len(log.segments)):
        await log.scrub()


async def test_a_log_from_before_segments_opens_whole(tmp_path):
    shutil.copytree(ONE_FILE, tmp_path / "a")
    log = await opened(tmp_path / "a")
    assert (log.end, log.floor) == ((ONE_FILE / "shard-0000.log").stat().st_size, 0)
    assert await listings(log) == LISTINGS


@pytest.mark.parametrize("index", ["kept", "lost", "old"])
async def test_it_reads_the_same_once_offloaded_and_compacted(tmp_path, index):
    log = await offloaded(tmp_path / "a")
    assert await listings(await opened(tmp_path / "a")) == LISTINGS
    shutil.copytree(tmp_path / "a", tmp_path / "old")
    await compact(log)
    await roll(log)
    await roll(log)
    assert set(tmp_path.glob("a/*.log")) == {segment(tmp_path / "a", start) for start in log.segments}
    assert log.first > 0

    shutil.copytree(tmp_path / "a", tmp_path / "b", ignore=shutil.ignore_patterns("*.index*"))
    for file in tmp_path.glob({"kept": "a", "lost": "none", "old": "old"}[index] + "/*.index*"):
        shutil.copy(file, tmp_path / "b")
    again = await opened(tmp_path / "b")
    assert (again.end, again.indexed) == (log.end, log.indexed)
    assert await listings(again) == LISTINGS


async def test_a_damaged_index_is_refused_once_and_then_made_again(tmp_path):
    _open = await offloaded(tmp_path / "a")  # Once it is collected, SQLite removes files under the copy.
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    (tmp_path / "b/shard-0000.index-wal").unlink(missing_ok=True)
    (tmp_path / "b/shard-0000.index").write_bytes(b"not a database" * 999)
    with pytest.raises(OSError, match="made again from the log"):
        await opened(tmp_path / "b")
    assert await listings(await opened(tmp_path / "b")) == LISTINGS


@pytest.mark.parametrize("which", range(4))
async def test_a_missing_segment_is_mended_or_shows(tmp_path, which):
    peer, path = await offloaded(tmp_path / "a"), tmp_path / "b"
    shutil.copytree(tmp_path / "a", path)
    segment(path, peer.segments[which]).unlink()
    log = await opened(path, peer)
    if which == 3:
        assert log.end == peer.segments[3]  # It is an old disk, which a takeover allows for.
    else:
        await scrub(log)
        assert log.mended
    while log.end < peer.end:
        log.append_copy(log.end, await peer.read(log.end))
    await log.drain()
    alone = await opened(path)
    await scrub(alone)
    assert (alone.end, alone.unmended) == (peer.end, None)
    assert await listings(alone) == LISTINGS


@pytest.mark.parametrize("which", range(2))
async def test_a_segment_that_no_copy_has_fails_only_its_readers_until_it_is_put_back(tmp_path, which):
    sound, path = await offloaded(tmp_path / "a"), tmp_path / "b"
    shutil.copytree(tmp_path / "a", path)
    segment(path, sound.segments[which]).unlink()
    for _ in range(2):
        log = await opened(path)
        assert log.whole and log.end >= sound.end and not log.floor
        await roll(log)
    with pytest.raises(Unreadable):
        await listings(log)
    shutil.copy(segment(tmp_path / "a", sound.segments[which]), path)
    await log.scrub()
    assert not log.unmended
    assert await listings(log) == LISTINGS


@pytest.mark.parametrize("which", range(2))
async def test_what_lies_beyond_a_loss_that_is_accepted_is_set_aside(tmp_path, which):
    sound, path = await offloaded(tmp_path / "a"), tmp_path / "b"
    shutil.copytree(tmp_path / "a", path, ignore=shutil.ignore_patterns("*.index*"))
    flip(segment(path, sound.segments[1]), 50) if which else segment(path, 0).unlink()
    files = {file.name: file.read_bytes() for file in path.glob("*.*.log")}
    log = await opened(path)
    assert log.floor > log.end
    await log.set_aside("term-9")
    log.append_own(9, 0, [facts.Elected("c")], b"")
    await log.drain()
    assert {file.name: file.read_bytes() for file in path.glob("set-aside-shard-0000-term-9/*")} == files
    assert (await opened(path)).end == log.end


@pytest.mark.parametrize("settled", [False, True])
async def test_another_shards_segment_is_damage(tmp_path, settled):
    logs = [Log(*await Directory(tmp_path / "a").open(shard), Crew(), shard) for shard in range(2)]
    for shard, log in enumerate(logs):
        await log.load()
        log.append_own(1, 0, [facts.Elected("c", shard)], b"")
        await append(log, lambda decision: None)
        if settled:
            await roll(log)
    shutil.copytree(tmp_path / "a", path := tmp_path / "b")
    shutil.copy(path / "shard-0001.log", path / "shard-0000.log")
    log = await opened(path, logs[0])
    if settled:
        await scrub(log)
        assert segment(path, 0).read_bytes() == segment(tmp_path / "a", 0).read_bytes()
    else:
        assert (log.end, log.floor) == (0, 1)


def earlier_release(tmp_path, commit="8dc032c"):
    """One host's ledger, in which no segment names its shard, and a way to open a shard of it."""
    unpack(commit, tmp_path, 0)
    ledger = tmp_path / "cluster/h0/ledger"

    async def load(shard, shards=6):
        log = Log(*await Directory(ledger).open(shard), Crew(), shard)
        log.count_shards = AsyncMock(return_value=shards)
        await log.load()
        return log

    return ledger, load


async def test_another_shards_segment_of_an_earlier_release_is_damage(tmp_path):
    ledger, load = earlier_release(tmp_path)
    own = await load(0)
    for file in ledger.glob("shard-0001.*"):
        file.unlink()
    for file in ledger.glob("shard-0000*.log"):
        shutil.copy(file, ledger / file.name.replace("0000", "0001", 1))
    log = await load(1)
    assert own.end and not log.end and log.floor
    log.count_shards.assert_awaited_with(own.book.summary.cluster)
    assert (await load(1, shards=0)).end == own.end  # Another cluster's must be refused, and not emptied.


async def test_an_earlier_releases_segment_of_another_shard_is_not_given_to_a_follower(tmp_path):
    ledger, load = earlier_release(tmp_path, "09acfcb")
    await roll(await load(1))
    log = await load(1)
    shutil.copy(ledger / "shard-0000.log", ledger / "shard-0001.log")
    with pytest.raises(Unreadable):
        await log.read(0)


@pytest.mark.parametrize("inside", [False, True])
async def test_another_shards_stray_segment_vouches_for_nothing(tmp_path, inside):
    ledger, load = earlier_release(tmp_path)
    if not inside:
        (ledger / "shard-0000.21702.log").unlink()
    end = (await load(0)).end
    shutil.copy(ledger / "shard-0001.23301.log", ledger / "shard-0000.23301.log")
    log = await load(0)
    assert log.floor <= end
    assert log.end <= 23301
    assert (log.floor > log.end) == inside


def break_block(monkeypatch, file, at):
    """As on a real disk, it cannot be read, or written in part, until all of it is written."""
    bad, read, write = [range(at, min(at + 4096, file.stat().st_size))], os.pread, os.pwrite

    def meets(fd, offset, length):
        same = bad and os.readlink(f"/proc/self/fd/{fd}") == str(file)
        return same and offset < bad[0].stop and offset + length > at

    def pread(fd, length, offset):
        if meets(fd, offset, length):
            raise OSError(errno.EIO, "Input/output error")
        return read(fd, length, offset)

    def pwrite(fd, data, offset):
        if meets(fd, offset, len(data)):
            if offset > at or offset + len(data) < bad[0].stop:
                raise OSError(errno.EIO, "Input/output error")
            bad.clear()
        return write(fd, data, offset)

    monkeypatch.setattr(os, "pread", pread)
    monkeypatch.setattr(os, "pwrite", pwrite)


@pytest.mark.parametrize("finder", [scrub, listings])
async def test_a_block_that_cannot_be_read_is_mended(tmp_path, monkeypatch, caplog, finder):
    peer, path = await offloaded(tmp_path / "a"), tmp_path / "b"
    shutil.copytree(tmp_path / "a", path)
    break_block(monkeypatch, segment(path, 0), 4096)
    log = await opened(path, peer)
    assert len(await log.raw(0, 9000)) == 9000
    await finder(log)
    assert log.mended and f"cannot read {segment(path, 0)} at byte 4096" in caplog.text
    await scrub(log)
    assert segment(path, 0).read_bytes() == segment(tmp_path / "a", 0).read_bytes()


async def test_a_last_block_that_cannot_be_read_is_not_taken_for_a_torn_write(tmp_path, monkeypatch):
    sound = await offloaded(tmp_path / "a")
    last = segment(tmp_path / "a", sound.segments[-1])
    break_block(monkeypatch, last, (last.stat().st_size - 1) // 4096 * 4096)
    log = await opened(tmp_path / "a")
    assert log.end < log.floor


@pytest.mark.parametrize("damaged", [False, True])
async def test_an_index_of_format_2_serves_only_if_the_log_cannot_make_one(tmp_path, damaged):
    sound, path = await offloaded(tmp_path / "a"), tmp_path / "b"
    shutil.copytree(tmp_path / "a", path)
    remove_index(path / "shard-0000.index")
    items = [
        (b"", b""),
        (b"@", msgpack.encode(sound._index_position()[:2])),
        *sound._index.scan(b"a", b"z", 999),
    ]
    if damaged:
        flip(segment(path, 0), 10)
    else:  # As if its pages were old.
        items = [each for each in items if each[0][:1] != b"r"]
    with closing(sqlite3.connect(path / "shard-0000.index")) as database, database:
        database.execute("CREATE TABLE items_2 (key BLOB PRIMARY KEY, value BLOB, next BLOB, crc INT)")
        for item, (following, _) in zip(items, [*items[1:], items[0]], strict=True):
            row = (*item, following)
            database.execute("INSERT INTO items_2 VALUES (?, ?, ?, ?)", (*row, crc32(msgpack.encode(row))))
    for _ in range(2):
        log = await opened(path)
        assert (log.end, log.floor) == (sound.end, 0)
        assert await listings(log) == LISTINGS


async def test_a_damaged_row_is_never_served_and_is_mended_once_a_peer_answers(tmp_path):
    peer, path = await offloaded(tmp_path / "a"), tmp_path / "b"
    shutil.copytree(tmp_path / "a", path)
    flip(
        segment(path, 0),
        segment(path, 0).read_bytes().index(b"<" + LISTINGS[1]["rows"][0].split()[0].encode()),
    )
    log = await opened(path)
    with pytest.raises(Unreadable):
        await listings(log)
    assert log.unmended
    log.peers = lambda: [peer.raw]
    await log.scrub()
    assert not log.unmended
    assert segment(path, 0).read_bytes() == segment(tmp_path / "a", 0).read_bytes()


async def test_damage_after_the_last_snapshot_stops_the_keeper_and_then_shows(tmp_path):
    log = await offloaded(tmp_path / "a")
    flip(segment(tmp_path / "a", log.indexed), 50)
    with pytest.raises(Damaged):
        await scrub(log)
    again = await opened(tmp_path / "a")
    assert again.floor > again.end == log.segments[-1]


async def test_a_copy_that_began_in_the_middle_counts_only_once_it_has_every_rollout(tmp_path):
    peer = await offloaded(tmp_path / "a")
    await compact(peer)
    data = await (await opened(tmp_path / "a")).read(peer.first)
    for name, part in [("half", data[: len(data) // 2]), ("all", data)]:
        log = await opened(tmp_path / name)
        log.append_copy(peer.first, part, first=True)
        await log.drain()
        assert log.end and log.whole == (name == "all")
    assert not (await opened(tmp_path / "half")).end
    assert await listings(await opened(tmp_path / "all")) == LISTINGS


async def test_a_segment_that_a_crash_left_empty_is_dropped(tmp_path):
    end = (await offloaded(tmp_path / "a")).end
    segment(tmp_path / "a", end).touch()
    log = await opened(tmp_path / "a")
    await append(log, lambda decision: None)
    assert not segment(tmp_path / "a", end).exists()
    assert (await opened(tmp_path / "a")).end == log.end > end


async def test_removing_a_copy_leaves_no_file(tmp_path):
    await offloaded(tmp_path / "a")
    await Directory(tmp_path / "a").remove(0)
    assert not list(tmp_path.glob("a/*"))


async def test_mending_from_a_copy_that_has_two_segments_in_one_file(tmp_path):
    sound = await offloaded(tmp_path / "sound")
    for name in "merged", "damaged":
        shutil.copytree(tmp_path / "sound", tmp_path / name)
    segment(tmp_path / "merged", sound.segments[1]).unlink()
    merged = await opened(tmp_path / "merged", sound)
    await scrub(merged)
    assert merged.mended and not segment(tmp_path / "merged", sound.segments[1]).exists()

    files = {
        (path := segment(tmp_path / "damaged", start)): path.read_bytes() for start in sound.segments[:2]
    }
    for path, data in files.items():
        flip(path, len(data) // 2)
    await scrub(await opened(tmp_path / "damaged", merged))
    assert {path: path.read_bytes() for path in files} == files


async def sliced(path, *between):
    """A log that ends with a snapshot, among whose slices these facts came."""
    shutil.copytree(ONE_FILE, path, ignore=shutil.ignore_patterns("*.json"))
    log = await opened(path)
    await append(log, lambda decision: upkeep.begin_snapshot(decision, log.terms))
    for fact in between:
        await append(log, lambda decision, fact=fact: decision.add(fact(log.book)))
    assert log.book.uncarried and not log.indexed and log.fold.resumable < log.segments[-1]
    while log.book.uncarried:
        await append(log, lambda decision: upkeep.carry_slice(decision, 99, 1))
    assert log.indexed == log.segments[-1] <= log.fold.resumable
    return log


async def test_a_rollout_that_changes_during_a_snapshot_is_resumed_with_the_change(tmp_path):
    log = await sliced(
        tmp_path / "a",
        lambda book: facts.Obeyed(list(book.uncarried)[-1], "a request"),
        lambda book: facts.Obeyed("new", "another"),
    )
    again = await opened(tmp_path / "a")
    assert again.indexed == log.indexed and again.whole
    assert again.book.rollouts == log.book.rollouts
    assert (again.book.summary, again.book.unsettled) == (log.book.summary, log.book.unsettled)


async def test_a_snapshot_that_is_cut_short_gives_way_to_the_log_before_it(tmp_path):
    log = await sliced(tmp_path / "a")
    last = segment(tmp_path / "a", log.indexed)
    last.write_bytes(last.read_bytes()[: last.stat().st_size // 2])
    again = await opened(tmp_path / "a")
    assert again.whole and again.book.uncarried and not again.indexed
    assert await listings(again) == LISTINGS


@pytest.mark.parametrize("indexed", [False, True])
async def test_a_shortened_copy_takes_entries_at_once_and_ends_as_its_leaders(tmp_path, indexed):
    """The entries that it drops have begun a segment, and so do those that it gets."""
    if indexed:
        leader = await offloaded(tmp_path / "leader")
    else:
        shutil.copytree(ONE_FILE, tmp_path / "leader", ignore=shutil.ignore_patterns("*.json"))
        leader = await opened(tmp_path / "leader")
    shutil.copytree(tmp_path / "leader", tmp_path / "late")
    late, common = await opened(tmp_path / "late"), leader.end
    for work in (
        lambda decision: decision.add(facts.Swept(7)),
        partial(upkeep.begin_snapshot, terms=late.terms),
    ):
        decision, _ = await decide(late, work)
        late.append_own(late.terms[-1][0], common, decision.facts, b"".join(decision.rows))
    leader.append_own(leader.terms[-1][0] + 1, 0, [], b"")
    await roll(leader)
    data = await leader.read(common)

    assert late.can_shorten(common) and not late.can_shorten(common - 1)
    await late.shorten(common, otherwise=pytest.fail)
    late.append_copy(common, data)
    assert late.behind and late.end == leader.end
    await late.folded()
    await late.drain()
    for log in late, await opened(tmp_path / "late"):
        assert (log.terms, log.segments, log.indexed) == (leader.terms, leader.segments, leader.indexed)
        assert log.book.summary == leader.book.summary and await listings(log) == LISTINGS


async def test_a_write_that_stalls_stops_the_keeper(tmp_path, monkeypatch):
    file, _ = await Directory(tmp_path).open(0)
    await write(file, 0, b"sound", segment=True)
    freed = threading.Event()
    monkeypatch.setattr(disk, "STALL_S", 0)
    try:
        with (
            replacing_pwrite(lambda *_: freed.wait()),
            pytest.raises(OSError, match="has not finished a read or a write"),
        ):
            await write(file, 5, b"stuck", segment=False)
    finally:
        freed.set()


async def test_a_read_that_stalls_stops_the_keeper(tmp_path, monkeypatch):
    file, _ = await Directory(tmp_path).open(0)
    await write(file, 0, b"sound", segment=True)
    freed = threading.Event()
    monkeypatch.setattr(disk, "STALL_S", 0)
    monkeypatch.setattr(disk, "_get", lambda *_: freed.wait(10))
    try:
        with pytest.raises(OSError, match="has not finished a read"):
            await file.read(0, 5)
    finally:
        freed.set()


async def test_confirmed_entries_that_a_leader_lacks_are_set_aside(tmp_path):
    log = await offloaded(tmp_path / "a")
    files = {file.name: file.read_bytes() for file in tmp_path.glob("a/*.log")}
    assert await Replica(0, log, 9, 0).agree(9, [(9, 0)], 0)
    assert not log.end and not list(tmp_path.glob("a/*.log"))
    assert {file.name: file.read_bytes() for file in tmp_path.glob("a/set-aside-*/*")} == files


async def test_a_keeper_writes_one_index_at_a_time(tmp_path, monkeypatch):
    indexes = [(await Directory(tmp_path).open(shard))[1] for shard in range(3)]
    writers, freed = set(), threading.Event()
    monkeypatch.setattr(disk.Database, "write", lambda *_: (writers.add(threading.get_ident()), freed.wait()))
    writes = [asyncio.ensure_future(index.write({})) for index in indexes]
    try:
        await Directory(tmp_path).open(3)  # Other work goes on meanwhile.
    finally:
        freed.set()
    await asyncio.gather(*writes)
    assert len(writers) == 1
