"""One synced file for all of a keeper's shards. Their own files are written beside it, and synced lazily.

A record is a header, the name of a segment, and bytes for it. A start replays the sound records.
"""

import asyncio
import os
import struct
import threading
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from rollbook.protocol.waiting import fail, resolve

LONGEST_BYTES = 2**26
_HEADER = struct.Struct("<IBBQI")
"""CRC-32 of the rest, format, size of the name, offset in the segment, size of the data."""


class Write(NamedTuple):
    path: Path
    fd: int
    offset: int
    data: bytes


def put(fd: int, offset: int, data: bytes) -> None:
    written = 0
    while written < len(data):
        written += os.pwrite(fd, memoryview(data)[written:], offset + written)


def _record(write: Write) -> bytes:
    name = write.path.name.encode()
    checked = _HEADER.pack(0, 1, len(name), write.offset, len(write.data))[4:] + name + write.data
    return crc32(checked).to_bytes(4, "little") + checked


class SharedLog:
    def __init__(self, path: Path, in_thread: Callable[..., Awaitable[None]]) -> None:
        self._in_thread = in_thread
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DSYNC, 0o600)
        self._size = 0
        self._lock = threading.RLock()
        self._dirty: set[Path] = set()
        self._waiting: list[tuple[Write, asyncio.Future[None]]] = []
        self._writer: asyncio.Task[None] | None = None
        self._replay(path.parent, path.read_bytes())

    def _replay(self, folder: Path, data: bytes) -> None:
        at = 0
        while at + _HEADER.size <= len(data):
            crc, _, name_size, offset, size = _HEADER.unpack_from(data, at)
            body = at + _HEADER.size + name_size
            if crc != crc32(data[at + 4 : body + size]):
                break
            if (path := folder / data[body - name_size : body].decode()).exists():
                with path.open("r+b", buffering=0) as file:
                    put(file.fileno(), offset, data[body : body + size])
                self._dirty.add(path)
            at = body + size
        self.empty()

    def empty(self) -> None:
        """Sync the segments. It must precede any cut or removal, which a replay would undo."""
        with self._lock:
            while self._dirty:
                with self._dirty.pop().open("r+b") as file:
                    os.fdatasync(file.fileno())
            os.ftruncate(self._fd, 0)
            os.fdatasync(self._fd)
            self._size = 0

    def write(self, write: Write) -> asyncio.Future[None]:
        done = asyncio.get_running_loop().create_future()
        self._waiting.append((write, done))
        self._writer = self._writer or asyncio.create_task(self._write_waiting())
        return done

    async def _write_waiting(self) -> None:
        while batch := self._waiting:
            self._waiting = []
            try:
                await self._in_thread(self._write, [write for write, _ in batch])
            except OSError as error:
                for _, done in batch:
                    fail(done, error)
            for _, done in batch:
                resolve(done)
        self._writer = None

    def _write(self, writes: list[Write]) -> None:
        with self._lock:
            if self._size > LONGEST_BYTES:
                self.empty()
            records = b"".join(map(_record, writes))
            put(self._fd, self._size, records)
            self._size += len(records)
            for write in writes:
                put(write.fd, write.offset, write.data)
                self._dirty.add(write.path)
