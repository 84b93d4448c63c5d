import asyncio
import os
import random
import signal
import sqlite3
import sys
from contextlib import aclosing, closing

import pytest

from rollbook.adapters.control_store.sqlite import SqliteStore
from rollbook.protocol.ports import ControlUnavailable
from tests.control.support import put_when_up, values
from tests.host.support import Groups, eventually, running_in

BUSY_HOST = """
import asyncio, pathlib, sys
from rollbook.adapters.control_store.sqlite import SqliteStore
from rollbook.protocol.ports import ControlUnavailable

async def main():
    store = SqliteStore(pathlib.Path(sys.argv[1]))
    while True:
        try:
            await store.swap({}, {"busy": bytes(300_000)})
            await store.read("busy")
        except ControlUnavailable:
            pass

asyncio.run(main())
"""


@pytest.fixture
def path(tmp_path):
    return tmp_path / "control.db"


def broker_pid(path):
    (pid,) = (pid for pid, command in running_in(path.parent).items() if "sqlite_broker" in command)
    return pid


async def test_a_host_frozen_at_any_instant_blocks_nobody(path):
    rng = random.Random(1)
    with closing(Groups()) as groups:
        host = groups.start(sys.executable, "-c", BUSY_HOST, path)
        await eventually(path.with_name("control.db.sock").exists)  # The broker is that host's child.
        async with aclosing(SqliteStore(path)) as store:
            seen = set()
            while len(seen) < 100:
                await asyncio.sleep(rng.uniform(0, 0.01))
                os.killpg(host.pid, signal.SIGSTOP)
                assert await store.swap({}, {"ours": b"x"})
                if busy := (await store.read("busy")).items.get("busy"):
                    seen.add(busy.version)
                os.killpg(host.pid, signal.SIGCONT)
            groups.kill(host)
            assert await store.swap({}, {"ours": b"y"})


async def test_a_killed_broker_is_replaced_and_loses_nothing(path):
    async with aclosing(SqliteStore(path)) as store:
        for turn in range(3):
            await put_when_up(store, str(turn), b"x")
            os.kill(broker_pid(path), signal.SIGKILL)
        assert set(await values(store, "")) == {"0", "1", "2"}


async def test_a_swap_with_no_answer_is_unknown_rather_than_refused(path):
    async with aclosing(SqliteStore(path)) as store, aclosing(SqliteStore(path, limit_s=0.3)) as hasty:
        await store.read()
        os.kill(broker_pid(path), signal.SIGSTOP)
        try:
            with pytest.raises(ControlUnavailable, match="no answer"):
                await hasty.swap({"a": 0}, {"a": b"1"})
        finally:
            os.kill(broker_pid(path), signal.SIGCONT)
        assert await store.swap({}, {"b": b"1"})


async def test_clients_that_start_together_share_one_broker_which_leaves_with_them(path):
    stores = [SqliteStore(path, limit_s=60) for _ in range(4)]
    outcomes = await asyncio.gather(*(store.swap({"a": 0}, {"a": b"1"}) for store in stores))
    assert outcomes.count(None) == 3
    await asyncio.gather(*(store.aclose() for store in stores))
    await eventually(lambda: not running_in(path.parent))
    assert path.stat().st_mode & 0o077 == 0


async def test_a_path_too_long_for_a_socket_works(tmp_path):
    folder = tmp_path / ("long é " * 25)
    folder.mkdir()
    async with aclosing(SqliteStore(folder / "control.db")) as store:
        await store.swap({}, {"a": b"1"})
        assert await values(store, "") == {"a": b"1"}


@pytest.mark.parametrize(
    ("statement", "complaint"),
    [("PRAGMA user_version = 2", "has format 2"), ("PRAGMA application_id = 7", "another program's")],
)
async def test_an_unknown_file_is_refused(path, statement, complaint):
    async with aclosing(SqliteStore(path)) as store:
        await store.read()
    await eventually(lambda: not running_in(path.parent))
    with closing(sqlite3.connect(path)) as db:
        db.execute(statement)
    async with aclosing(SqliteStore(path)) as store:
        with pytest.raises(ControlUnavailable, match=complaint):
            await store.read()


async def test_a_missing_folder_is_named(tmp_path):
    async with aclosing(SqliteStore(tmp_path / "absent" / "control.db")) as store:
        with pytest.raises(ControlUnavailable, match=r"No such file.*absent"):
            await store.read()
