"""The control store for hosts that share one machine: a client of `sqlite_broker`."""

import asyncio
import os
import subprocess
import sys
import threading
from collections.abc import Mapping
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store import sqlite_broker as broker
from rollbook.protocol.ports import ControlUnavailable, Snapshot

REQUEST_LIMIT_S = 5.0
WAIT_LIMIT_S = 3.0
RECONNECT_PAUSE_S = 0.02
RELAUNCH_PAUSE_S = 0.5
COPIES = 2
"""Of each value, since there is no other member to ask."""

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class _Launch(threading.Thread):
    """Runs a broker, which exits at once if there already is one. It may outlive this process."""

    def __init__(self, store: Path) -> None:
        super().__init__(daemon=True)
        self._store = store
        self.failure = ""

    def run(self) -> None:
        done = subprocess.run(
            [sys.executable, "-P", "-m", broker.__name__, self._store],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            start_new_session=True,
        )
        if done.returncode > 0:
            self.failure = done.stderr.decode(errors="replace").strip()


def unwrapped(snapshot: Snapshot) -> Snapshot:
    items = {
        key: item._replace(value=checksums.unwrap(key, item.value, COPIES))
        for key, item in snapshot.items.items()
    }
    return Snapshot(snapshot.revision, items)


class SqliteStore:
    def __init__(self, path: Path, *, limit_s: float = REQUEST_LIMIT_S) -> None:
        self._path = path.resolve()
        self._limit_s = limit_s
        self._launch: _Launch | None = None
        self._next_launch = 0.0
        self._anchoring = asyncio.Lock()
        self._anchor: Connection | None = None
        """An idle connection, which keeps the broker running between requests."""

    async def aclose(self) -> None:
        if self._anchor:
            self._anchor[1].close()
        if self._launch:  # If we were the last client, leave no process behind.
            await asyncio.to_thread(self._launch.join, 0.25)

    async def read(self, *prefixes: str) -> Snapshot:
        return await self._read(broker.Read(prefixes))

    async def page(self, prefix: str, after: str, most: int) -> Snapshot:
        return await self._read(broker.Read((prefix,), after, most))

    async def _read(self, request: broker.Read) -> Snapshot:
        snapshot = (await self._ask(request)).snapshot
        assert snapshot is not None
        return unwrapped(snapshot)

    async def swap(
        self, expect: Mapping[str, int], put: Mapping[str, bytes | None], *, hurried: bool = False
    ) -> int | None:
        wrapped = {
            key: None if data is None else checksums.wrap(key, data, COPIES) for key, data in put.items()
        }
        return (await self._ask(broker.Swap(dict(expect), wrapped))).revision

    def shun(self) -> None:
        pass

    async def wait(self, prefix: str, after: int) -> Snapshot | None:
        with suppress(TimeoutError):
            async with asyncio.timeout(min(WAIT_LIMIT_S, self._limit_s / 2)):
                try:
                    written = (await self._ask(broker.Wait(prefix, after))).snapshot
                    return written and unwrapped(written)
                except ControlUnavailable:
                    await asyncio.sleep(RECONNECT_PAUSE_S)
        return None

    async def _ask(self, request: broker.Request) -> broker.Answer:
        """Sends the request once at most."""
        try:
            async with asyncio.timeout(self._limit_s):
                async with self._anchoring:
                    await self._hold_anchor()
                reader, writer = await self._connect()
                with closing(writer):
                    broker.send(writer, request)
                    answer: broker.Answer = await broker.receive(reader, broker.Answer)
        except TimeoutError as error:
            raise ControlUnavailable(f"{self._path}: no answer in {self._limit_s:g} s") from error
        except (OSError, EOFError) as error:
            raise ControlUnavailable(f"{self._path}: {error}") from error
        if answer.error is not None:
            raise ControlUnavailable(f"{self._path}: {answer.error}")
        return answer

    async def _hold_anchor(self) -> None:
        if self._anchor:
            reader, writer = self._anchor
            if not reader.at_eof() and not writer.is_closing():
                return
            writer.close()
        self._anchor = await self._connect()

    async def _connect(self) -> Connection:
        while True:
            try:
                return await self._greet()
            except (FileNotFoundError, ConnectionError, EOFError):
                self._launch_broker()
                await asyncio.sleep(RECONNECT_PAUSE_S)

    async def _greet(self) -> Connection:
        with ExitStack() as on_failure:
            folder = os.open(self._path.parent, os.O_PATH)
            try:  # A socket's path is limited to 107 bytes, and the folder's is not.
                address = f"/proc/self/fd/{folder}/{broker.socket_name(self._path)}"
                reader, writer = await asyncio.open_unix_connection(address)
            finally:
                os.close(folder)
            on_failure.callback(writer.close)
            if await reader.readuntil() != broker.GREETING:
                raise ControlUnavailable(f"{self._path} is in use by another version of rollbook")
            on_failure.pop_all()
            return reader, writer

    def _launch_broker(self) -> None:
        now = asyncio.get_running_loop().time()
        if self._launch and self._launch.is_alive():
            return
        if now >= self._next_launch:
            previous, self._launch = self._launch, _Launch(self._path)
            self._next_launch = now + RELAUNCH_PAUSE_S
            self._launch.start()
        else:
            previous = self._launch
        if previous and previous.failure:
            raise ControlUnavailable(f"Cannot open the control store {self._path}: {previous.failure}")
