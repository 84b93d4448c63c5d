"""An archive that fails or hangs holds up nothing else."""

import asyncio
import threading
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest

from rollbook.archive import custody, stores
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from rollbook.system import paths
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
    monkeypatch.setattr(custody, "_LOOK_S", 0.05)
    (worker := Mock()).process.view.run = run = Run("cluster", ("h0",), 1)
    kept = custody.Custody(worker, str(tmp_path))
    with hung_mount(monkeypatch) as tried:
        for name in "abc":
            why = await asyncio.wait_for(kept.why_unsaved(run, Checkpoint(name, "committed", 1, 1)), 10)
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


@pytest.mark.parametrize("delay_s", [2.5, 9])
async def test_a_slow_link_to_a_bucket_gets_the_time_that_it_needs(aws, monkeypatch, tmp_path, delay_s):
    """Each large body is held up for longer than the first limit, and small requests pass."""
    bucket, data, writers = urlsplit(aws["AWS_ENDPOINT_URL"]), bytes(2**18), []
    large = []

    async def pass_on(reader, writer):
        size = 0
        with suppress(OSError), closing(writer):
            while chunk := await reader.read(2**16):
                if size < 2**17 <= (size := size + len(chunk)):
                    large.append(writer)
                    await asyncio.sleep(delay_s)
                writer.write(chunk)

    async def connect(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(bucket.hostname, bucket.port)
        writers.append(far_writer)
        await asyncio.gather(pass_on(reader, far_writer), pass_on(far_reader, writer))

    async with await asyncio.start_server(connect, "127.0.0.1", 0) as link:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{link.sockets[0].getsockname()[1]}")
        monkeypatch.setattr(stores, "REQUEST_S", 2)
        monkeypatch.setattr(stores, "RETRY_S", 1)
        await stores.Bucket("runs", tmp_path.name).write("data/a.pack", data)
        assert len(large) <= 2  # Only the first try was cut off.
        assert await stores.Bucket("runs", tmp_path.name).read("data/a.pack") == data
        for writer in writers:
            writer.close()
