"""The one process that opens a SQLite control store, and serves it on a Unix socket beside the file.

A process frozen inside SQLite keeps its locks, and readers take exclusive ones too. So no host's process
opens the file. The broker runs in a session of its own, is started by whoever finds it missing, and exits
when its last connection closes.

A connection carries the broker's greeting, then at most one request and its answer.
"""

import asyncio
import fcntl
import os
import sqlite3
import sys
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from rollbook.adapters.control_store.sqlite_table import Table
from rollbook.protocol.ports import Snapshot, Versioned

GREETING = b"rollbook control 2\n"
FIRST_CLIENT_WAIT_S = 5


class Read(Struct, tag=True):
    prefixes: tuple[str, ...]
    after: str = ""
    most: int = -1


class Swap(Struct, tag=True):
    expect: dict[str, int]
    put: dict[str, bytes | None]


class Wait(Struct, tag=True):
    prefix: str
    after: int


class Answer(Struct):
    snapshot: Snapshot | None = None
    revision: int | None = None
    error: str | None = None


Request = Read | Swap | Wait


def socket_name(store: Path) -> str:
    return store.name + ".sock"


def send(writer: asyncio.StreamWriter, message: Request | Answer) -> None:
    body = msgspec.msgpack.encode(message)
    writer.write(len(body).to_bytes(4) + body)


async def receive(reader: asyncio.StreamReader, kind: Any) -> Any:
    size = int.from_bytes(await reader.readexactly(4))
    return msgspec.msgpack.decode(await reader.readexactly(size), type=kind)


class Broker:
    def __init__(self, table: Table) -> None:
        self._table = table
        self._waiting: dict[asyncio.StreamWriter, Wait] = {}
        self._connections = 0
        self._unused = asyncio.Event()

    async def serve(self, socket: str) -> None:
        server = await asyncio.start_unix_server(self._attend, socket, backlog=4096)
        asyncio.get_running_loop().call_later(FIRST_CLIENT_WAIT_S, self._stop_if_unused)
        while True:
            await self._unused.wait()
            self._unused.clear()
            if not self._connections:
                break
        server.close()
        Path(socket).unlink(missing_ok=True)
        # Leave without yielding to the loop: a client that has been greeted counts on an answer.
        self._table.close()
        os._exit(0)

    def _stop_if_unused(self) -> None:
        if not self._connections:
            self._unused.set()

    async def _attend(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._connections += 1
        with closing(writer), suppress(OSError, EOFError, msgspec.DecodeError):
            writer.write(GREETING)
            request = await receive(reader, Request)
            try:
                self._answer(request, writer)
            except sqlite3.Error as error:
                send(writer, Answer(error=str(error)))
            await reader.read(1)
        self._waiting.pop(writer, None)
        self._connections -= 1
        self._stop_if_unused()

    def _answer(self, request: Request, writer: asyncio.StreamWriter) -> None:
        match request:
            case Read(prefixes, after, most):
                send(writer, Answer(snapshot=self._table.read(prefixes, after, most)))
            case Swap(expect, put):
                revision = self._table.swap(expect, put)
                send(writer, Answer(revision=revision))
                if revision is not None:
                    self._wake(put, revision)
            case Wait(prefix, after):
                if (written := self._table.written_since(prefix, after)) and not written.items:
                    self._waiting[writer] = request
                else:
                    send(writer, Answer(snapshot=written))

    def _wake(self, put: dict[str, bytes | None], revision: int) -> None:
        """Whoever still waits has missed nothing, so this one write is all that it lacks."""
        for writer, wait in list(self._waiting.items()):
            keys = [key for key in put if key.startswith(wait.prefix)]
            if revision > wait.after and keys:
                del self._waiting[writer]
                items = {key: Versioned(value, revision) for key in keys if (value := put[key]) is not None}
                send(writer, Answer(snapshot=Snapshot(revision, items) if len(items) == len(keys) else None))


def main(store: Path) -> None:
    os.umask(0o077)
    try:
        os.chdir(store.parent)  # A socket's path must be short.
        with open(store.name + ".lock", "wb") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return
            asyncio.run(Broker(Table(store)).serve(socket_name(store)))
    except (OSError, sqlite3.Error) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
