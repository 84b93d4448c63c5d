"""An archive that fails or hangs holds up nothing else."""

import asyncio
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

from rollbook import paths
from rollbook.archive import autosave, stores
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from tests.archives.support import loaded, save
from tests.support.waiting import until


@contextmanager
def hung_mount(monkeypatch):
    """Gives the list of the paths that were tried."""
    freed, tried = threading.Event(), []

    def status(path):
        tried.append(path)
        freed.wait()

    monkeypatch.setattr(paths, "status", status)
    monkeypatch.setattr(Path, "read_bytes", status)
    try:
        yield tried
    finally:
        freed.set()


async def test_a_mount_that_hangs_is_unusable(tmp_path, monkeypatch):
    monkeypatch.setattr(stores, "RETRY_S", 0.05)
    with hung_mount(monkeypatch), pytest.raises(ApiError, match="has not answered") as raised:
        await asyncio.wait_for(stores.Directory(tmp_path).size("busy/a.save"), 10)
    assert raised.value.status == 424


async def test_a_mount_that_hangs_holds_up_no_other_directory(tmp_path, monkeypatch):
    with hung_mount(monkeypatch):
        stuck = [asyncio.ensure_future(stores.open_store(f"{tmp_path}/hung").read("a/b")) for _ in range(99)]
        await asyncio.sleep(0)
        assert await asyncio.wait_for(stores.open_store(str(tmp_path)).delete("absent"), 10)
    await asyncio.gather(*stuck)


async def test_a_bucket_that_hangs_takes_no_thread_that_calls_need(monkeypatch):
    freed = threading.Event()
    monkeypatch.setattr(stores, "S3Store", lambda *_, **__: None)
    monkeypatch.setattr(stores.Bucket, "_get", lambda *_: freed.wait())
    stuck = [asyncio.ensure_future(stores.Bucket("runs", "").read("a/b")) for _ in range(40)]
    try:
        await asyncio.sleep(0)
        assert await asyncio.wait_for(asyncio.to_thread(len, "call"), 10) == 4
    finally:
        freed.set()
    await asyncio.gather(*stuck)


async def test_a_deletion_of_many_checkpoints_waits_once_for_an_archive_that_is_down(tmp_path, monkeypatch):
    monkeypatch.setattr(autosave, "_LOOK_S", 0.05)
    custody, run = autosave.Custody(str(tmp_path)), Run("cluster", ("h0",), 1)
    with hung_mount(monkeypatch) as tried:
        for name in "abc":
            why = await asyncio.wait_for(custody.why_unsaved(run, Checkpoint(name, "committed", 1, 1)), 10)
            assert why.startswith(f"Checkpoint {name} cannot be found whole")
    assert len(tried) <= 1


def test_a_full_host_that_stands_aside_stops_no_load(new_scene, tmp_path):
    old, new = new_scene(), new_scene(hosts=3, options=["--disk-quota", 40])
    call, new.rollouts = old.agent().turn(), old.rollouts
    save(checkpoint := old.checkpoint().take(), tmp_path / "archive").ok()
    (new.cluster.hosts[2].dir / "ledger" / "ballast").write_bytes(bytes(38 * 2**20))

    def aside():
        shards = new.cluster.get("/v1/status").ok()["shards"]
        return all("stands aside" in (shard["problem"] or "") for shard in shards)

    until(aside, new.cluster.logs)
    assert loaded(new, checkpoint, tmp_path / "archive").kinds() == {call: "delivered"}
