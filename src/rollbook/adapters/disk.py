"""Shard logs as files. Every system call runs in a thread, so a slow disk never delays a heartbeat."""

import asyncio
import os
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

STALL_S = 20

# Threads are made on demand. There are enough for every shard to be waiting for its disk at once.
_threads = ThreadPoolExecutor(64, "disk")


def _in_thread(work: Callable[..., T], *args: object) -> asyncio.Future[T]:
    return asyncio.get_running_loop().run_in_executor(_threads, work, *args)


async def _unless_stalled(work: Callable[..., None], *args: object) -> None:
    """A keeper that went on answering would count as a copy for ever, and never be rebuilt elsewhere."""
    writing = _in_thread(work, *args)
    for _ in range(STALL_S):  # Counted, so that a freeze of this process is not blamed on the disk.
        if (await asyncio.wait([writing], timeout=1))[0]:
            return writing.result()
    raise OSError(f"The disk has not finished a write in {STALL_S} s.")


def sync_directory(path: Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


class File:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        weakref.finalize(self, os.close, self._fd)
        os.fdatasync(self._fd)
        # After a failed sync, the cache can hold pages that the disk never got.
        os.posix_fadvise(self._fd, 0, 0, os.POSIX_FADV_DONTNEED)
        for directory in path.parents[:2]:
            sync_directory(directory)

    async def size(self) -> int:
        return await _in_thread(lambda: os.fstat(self._fd).st_size)

    async def read(self, start: int, length: int) -> bytes:
        return await _in_thread(lambda: os.pread(self._fd, length, start))

    async def write(self, start: int, data: bytes) -> None:
        await _unless_stalled(self._write, start, data)

    async def truncate(self, size: int) -> None:
        await _unless_stalled(self._truncate, size)

    def _write(self, start: int, data: bytes) -> None:
        written = 0
        while written < len(data):
            written += os.pwrite(self._fd, memoryview(data)[written:], start + written)
        os.fdatasync(self._fd)

    def _truncate(self, size: int) -> None:
        os.ftruncate(self._fd, size)
        os.fdatasync(self._fd)


class Directory:
    def __init__(self, path: Path) -> None:
        self._path = path

    def _file(self, shard: int) -> Path:
        return self._path / f"shard-{shard:04}.log"

    def shards(self) -> list[int]:
        return [int(file.stem[-4:]) for file in self._path.glob("shard-[0-9][0-9][0-9][0-9].log")]

    async def open(self, shard: int) -> File:
        return await _in_thread(File, self._file(shard))

    async def remove(self, shard: int) -> None:
        await _in_thread(self._file(shard).unlink)
