"""Shard logs as files. They are read and written in threads, so a slow disk never delays a heartbeat."""

import asyncio
import logging
import os
import weakref
from bisect import bisect_right
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby, pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any, TypeVar

from rollbook.adapters.storage.index import Database, remove_index, uncache
from rollbook.adapters.storage.thread_pool import ThreadPool
from rollbook.adapters.storage.writer import File, Then, writer_of
from rollbook.core.shard.state.disk_index import Changes
from rollbook.protocol.waiting import fail, running_loop
from rollbook.system import paths
from rollbook.system.durable import BAD_BLOCK, sync_directory

logger = logging.getLogger(__name__)
T = TypeVar("T")

STALL_S = 20
_BLOCK = 4096

_in_thread = ThreadPool("disk").run
_in_turn = ThreadPool("index", most=1).run
"""Writing an index takes the interpreter's lock for each key. Several at once would crowd out the calls."""


class _Watch:
    """Fails reads and writes that stall. A keeper that went on answering would count as a copy for ever.

    Seconds are counted, so that a freeze of this process is not blamed on the disk. One timer serves all.
    """

    def __init__(self) -> None:
        self._seconds = 0
        self._counting = False
        self._due: dict[asyncio.Future[Any], int] = {}
        self._write = self._write_due = 0
        """The latest, as the writer knows it. A log has one at a time."""

    def run(self, work: Callable[..., T], *args: object) -> asyncio.Future[T]:
        done = _in_thread(work, *args)
        self._due[done] = self._deadline()
        return done

    def write(self, file: File, offset: int, data: bytes, split: int, then: Then) -> None:
        self._write = writer_of(running_loop()).write(file, offset, data, split, then)
        self._write_due = self._deadline()

    def _deadline(self) -> int:
        if not self._counting:
            self._counting = True
            running_loop().call_later(1, self._count)
        return self._seconds + STALL_S

    def _count(self) -> None:
        self._seconds += 1
        stalled = OSError(f"The disk has not finished a read or a write in {STALL_S} s.")
        self._due = {done: due for done, due in self._due.items() if not done.done()}
        for done, due in self._due.items():
            if due < self._seconds:
                fail(done, stalled)
        writer = writer_of(running_loop())
        if (writing := self._write in writer.unfinished) and self._write_due < self._seconds:
            writer.give_up(self._write, stalled)
        self._counting = writing or bool(self._due)
        if self._counting:
            running_loop().call_later(1, self._count)


def _put(fd: int, offset: int, data: bytes) -> None:
    written = 0
    while written < len(data):
        written += os.pwrite(fd, memoryview(data)[written:], offset + written)


def _get(fd: int, offset: int, length: int, bad: Callable[[int], None]) -> bytes:
    """Short only at the file's end. A block that cannot be read gives zeros, and `bad` gets its offset."""
    parts, end, step = [], offset + length, length
    while offset < end:
        try:
            part = os.pread(fd, min(step, end - offset), offset)
        except OSError as error:
            if error.errno not in BAD_BLOCK:
                raise
            if step > (step := _BLOCK - offset % _BLOCK):
                continue  # The bad one may be a later block.
            bad(offset - offset % _BLOCK)
            part = bytes(max(0, min(offset + step, end, os.fstat(fd).st_size) - offset))
            step = _BLOCK
        if not part:
            break
        parts.append(part)
        offset += len(part)
    return b"".join(parts)


class _Open:
    """A segment that is open for writing, until nothing refers to it.

    Its writes sync themselves. A thread is given this, and never the bare `fd`, which could be closed
    meanwhile and become another file's.
    """

    def __init__(self, path: Path, start: int) -> None:
        self.start = start
        self.fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DSYNC, 0o600)
        weakref.finalize(self, os.close, self.fd)
        os.fdatasync(self.fd)
        # After a failed sync, the cache can hold pages that the disk never got.
        os.posix_fadvise(self.fd, 0, 0, os.POSIX_FADV_DONTNEED)
        sync_directory(path.parent)

    def end(self) -> int:
        return self.start + os.fstat(self.fd).st_size

    def overwrite(self, position: int, data: bytes, bad: Callable[[int], None]) -> None:
        """In whole blocks, since the kernel must read one to write a part of it, and it may be unreadable."""
        offset, end = position - self.start, position - self.start + len(data)
        head = _get(self.fd, offset - offset % _BLOCK, offset % _BLOCK, bad).ljust(offset % _BLOCK, b"\0")
        _put(self.fd, offset - len(head), head + data + _get(self.fd, end, -end % _BLOCK, bad))


class Segments:
    """`shard-0007.log` starts at position 0, and `shard-0007.16777300.log` at 16,777,300."""

    def __init__(self, stem: Path) -> None:
        self._stem = stem
        self._watch = _Watch()
        self._unless_stalled = self._watch.run
        self._starts = self._listed()
        self._last = self._open(self._starts[-1]) if self._starts else None
        self.unreadable_to = 0
        self._bad_files: set[int] = set()

    def _listed(self) -> list[int]:
        files = paths.inside(self._stem.parent, f"{self._stem.name}.*log")
        starts = (file.stem.partition(".")[2] or "0" for file in files)
        return sorted(int(start) for start in starts if start.isdecimal())

    def expect(self, start: int) -> None:
        if start < self._starts[0]:
            self._starts.insert(0, start)

    async def relist(self) -> None:
        found, starts = await _in_thread(self._listed), self._starts
        starts[:] = sorted({*starts, *(each for each in found if starts and starts[0] < each < starts[-1])})

    def _note_bad(self, holder: int, offset: int) -> None:
        self.unreadable_to = max(self.unreadable_to, holder + offset + _BLOCK)
        if holder not in self._bad_files:
            self._bad_files.add(holder)
            logger.warning("The disk cannot read %s at byte %d.", self._path(holder), offset)

    def _path(self, start: int) -> Path:
        return self._stem.with_suffix(f".{start}.log" if start else ".log")

    def _open(self, start: int) -> _Open:
        return _Open(self._path(start), start)

    def _holder(self, position: int) -> int:
        """The start of the segment that should have `position`."""
        return self._starts[max(0, bisect_right(self._starts, position) - 1)] if self._starts else 0

    def segments(self) -> list[int]:
        return list(self._starts)

    async def size(self) -> int:
        return await _in_thread(self._last.end) if self._last else 0

    async def read(self, start: int, length: int) -> bytes:
        return (await self.read_all([(start, length)]))[0]

    async def read_all(self, spans: Sequence[tuple[int, int]]) -> list[bytes]:
        held = [(self._holder(start), start, length) for start, length in spans]
        return await self._unless_stalled(self._read, held)

    def _read(self, spans: list[tuple[int, int, int]]) -> list[bytes]:
        found = [b""] * len(spans)
        for holder, inside in groupby(sorted(enumerate(spans), key=itemgetter(1)), lambda each: each[1][0]):
            bad = partial(self._note_bad, holder)
            with suppress(FileNotFoundError), self._path(holder).open("rb", buffering=0) as file:
                for at, (_, start, length) in inside:
                    found[at] = _get(file.fileno(), start - holder, length, bad) if start >= holder else b""
        return found

    async def uncache(self, position: int) -> None:
        with suppress(FileNotFoundError):
            await _in_thread(uncache, self._path(self._holder(position)))

    def append(self, start: int, data: bytes, split: int, then: Then, *, segment: bool) -> None:
        if segment:
            opening = self._unless_stalled(self._open, start)
            opening.add_done_callback(partial(self._opened, start, data, split, then))
        else:
            assert self._last
            self._watch.write(self._last, start - self._last.start, data, split, then)

    def _opened(
        self, start: int, data: bytes, split: int, then: Then, opening: asyncio.Future[_Open]
    ) -> None:
        try:
            self._last = opening.result()
            self._starts.append(start)
            self.append(start, data, split, then, segment=False)
        except Exception as error:
            then(error)

    async def mend(self, start: int, data: bytes) -> None:
        """The copy that `data` came from may have had in one file what this one has in several."""
        end = start + len(data)
        for at, until in pairwise([start, *(each for each in self._starts if start < each < end), end]):
            holder = self._holder(at)
            segment = await self._unless_stalled(self._open, holder)
            part, bad = data[at - start : until - start], partial(self._note_bad, holder)
            await self._unless_stalled(segment.overwrite, at, part, bad)

    async def set_aside(self, start: int, label: str) -> None:
        await _in_thread(self._set_aside, start, self._stem.with_name(f"set-aside-{self._stem.name}-{label}"))

    def _set_aside(self, start: int, folder: Path) -> None:
        folder.mkdir(mode=0o700, exist_ok=True)
        for holder in self._starts[self._starts.index(self._holder(start)) :] if self._starts else ():
            path = self._path(holder)
            with suppress(FileNotFoundError):
                if holder >= start:
                    path.rename(folder / path.name)
                else:  # The log goes on in this one.
                    (data,) = self._read([(holder, holder, path.stat().st_size)])
                    copy = _Open(folder / path.name, holder)
                    _put(copy.fd, 0, data)
        sync_directory(folder)
        logger.warning("What could not be used of %s is kept in %s.", self._stem.name, folder)

    async def truncate(self, size: int) -> None:
        self.unreadable_to = min(self.unreadable_to, size)
        while self._starts and self._starts[-1] >= size:
            await self._unless_stalled(self._remove, self._starts.pop())
        self._last = await self._unless_stalled(self._cut, self._starts[-1], size) if self._starts else None

    def _cut(self, start: int, size: int) -> _Open:
        segment = self._open(start)
        os.ftruncate(segment.fd, size - start)
        os.fdatasync(segment.fd)
        return segment

    async def trim(self, start: int) -> None:
        while len(self._starts) > 1 and self._starts[1] <= start:
            await self._unless_stalled(self._remove, self._starts.pop(0))

    def _remove(self, start: int) -> None:
        self._path(start).unlink(missing_ok=True)
        sync_directory(self._stem.parent)


class IndexFile:
    def __init__(self, path: Path) -> None:
        self._database = Database(path)
        self.get, self.scan = self._database.get, self._database.scan

    async def write(self, changes: Changes) -> None:
        await _in_turn(self._database.write, changes)

    async def clear(self) -> None:
        await _in_thread(self._database.clear)

    async def inherit(self, *, wanted: bool) -> bool:
        if found := self._database.has_earlier:
            await _in_turn(self._database.inherit, wanted)
        return found and wanted

    async def check(self) -> None:
        await _in_thread(self._database.check)
        self._database.forget_pages()


class Directory:
    def __init__(self, path: Path) -> None:
        self._path = path

    def _stem(self, shard: int) -> Path:
        return self._path / f"shard-{shard:04}"

    def shards(self) -> list[int]:
        return list(
            {int(file.name[6:10]) for file in paths.inside(self._path, "shard-[0-9][0-9][0-9][0-9].*")}
        )

    async def open(self, shard: int) -> tuple[Segments, IndexFile]:
        return await _in_thread(self._open, self._stem(shard))

    def _open(self, stem: Path) -> tuple[Segments, IndexFile]:
        self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(self._path.parent)
        return Segments(stem), IndexFile(stem.with_suffix(".index"))

    async def remove(self, shard: int) -> None:
        await _in_thread(remove_index, self._stem(shard).with_suffix(".index"))
        await (await _in_thread(Segments, self._stem(shard))).truncate(0)
