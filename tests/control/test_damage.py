"""A damaged value of the control store is never believed, and a lost record is never taken for a deletion."""

import sqlite3
from contextlib import aclosing, closing
from random import Random

import pytest
from msgspec import msgpack

from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.sqlite import SqliteStore
from rollbook.core.cluster.run import Change, Checkpoint, Run
from rollbook.protocol.ports import ControlDamaged
from rollbook.protocol.view import View
from tests.control.support import read_when_up
from tests.host.etcd_cluster import HOSTS, etcd_cluster
from tests.host.support import eventually

RECORD = Checkpoint("step-1", "committed", 5, 1, metadata=b'"snapshots"')
KEY = "checkpoint/step-1/"


async def commit(store):
    view = View(store, Random(0))
    await view.found(Run("cluster", ("h0",), 1))
    await view.update(lambda run, _: Change(run, RECORD), RECORD.name)


@pytest.mark.parametrize("copies", [1, 2])
def test_no_flipped_bit_changes_what_is_read(copies):
    data = msgpack.encode(RECORD)
    for bit in range(8 * len(sound := checksums.wrap(KEY, data, copies))):
        value = bytearray(sound)
        value[bit // 8] ^= 1 << bit % 8
        if copies == 2:
            assert checksums.unwrap(KEY, bytes(value), copies) == data
        else:
            with pytest.raises(ControlDamaged):
                checksums.unwrap(KEY, bytes(value))


@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE item SET value = CAST(replace(value, 'snapshots', 'snapshotz') AS BLOB)",
        "UPDATE item SET value = zeroblob(length(value))",
        "UPDATE item SET key = 'bheckpoint/step-1/'",
        "DELETE FROM item",
    ],
)
async def test_a_list_that_lacks_a_sound_record_is_refused(tmp_path, damage):
    async with aclosing(SqliteStore(tmp_path / "control.db")) as store:
        await commit(store)
        with closing(sqlite3.connect(tmp_path / "control.db", isolation_level=None)) as db:
            db.execute(f"{damage} WHERE key = ?", (KEY,))
        with pytest.raises(ControlDamaged):
            await View(store, Random(0)).checkpoints()


@pytest.mark.parametrize("flip", [(b"snapshots", b"snapshotr"), (KEY.encode(), b"bheckpoint/step-1/")])
async def test_a_damaged_member_is_passed_over_and_then_rebuilt(tmp_path, flip):
    with etcd_cluster(tmp_path) as cluster:

        def asking(*hosts):
            urls = [cluster.urls[host] for host in hosts]
            store = EtcdStore(urls, "rollbook/", initialize=False, limit_s=30, tls=cluster.tls)
            store._urls = urls
            return aclosing(store)

        async with asking(*HOSTS) as store:
            await commit(store)
        file = cluster.config.host_dir("h0") / "etcd/member/snap/db"
        await eventually(lambda: flip[0] in file.read_bytes())
        await cluster.ask("h0", "maintenance/defragment")  # No write is left for a start to apply again.
        cluster.kill(*HOSTS)
        file.write_bytes(file.read_bytes().replace(*flip))
        cluster.start("h0", "h1")  # With no quorum to join, each starts from its disk.
        async with asking("h0") as store:
            await read_when_up(store, "live/")
            with pytest.raises(ControlDamaged):
                await View(store, Random(0)).checkpoints()
        async with asking("h0", "h1") as store:
            assert await View(store, Random(0)).checkpoints() == [RECORD]
        before = await cluster.identities("h1")
        cluster.start("h2")
        await eventually(lambda: "joins as a fresh learner" in cluster.log("h0").partition("differs")[2])
        cluster.wait_for_votes()
        after = await cluster.identities("h1")
        assert {host for host in HOSTS if after[host] != before[host]} == {"h0"}
        async with asking("h0") as store:
            await read_when_up(store, "live/")
            assert await View(store, Random(0)).checkpoints() == [RECORD]
