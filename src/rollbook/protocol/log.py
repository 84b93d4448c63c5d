"""One copy of a shard: its frames on disk, and the book that they fold into."""

from collections.abc import Callable
from zlib import crc32

from rollbook.core import frames
from rollbook.core.book import Book
from rollbook.core.call import Stored
from rollbook.core.errors import ensure
from rollbook.core.frames import BadFrame, Frame, ShortFrame
from rollbook.core.takeover import Terms
from rollbook.protocol.ports import LogFile
from rollbook.protocol.waiting import Crew, Signal

CHUNK_BYTES = 2**20
TAIL_BYTES = 2**20
"""How much of the durable log stays in memory, for followers that are slightly behind."""
MAX_UNSYNCED_BYTES = 2**27


class Damaged(OSError):
    """Bytes that were sound have changed. The keeper restarts, and then repairs the copy from a peer."""


class Log:
    """The book includes entries that are not confirmed yet, so dropping any means folding it afresh."""

    def __init__(self, file: LogFile, crew: Crew) -> None:
        self._file = file
        self._crew = crew
        self.book = Book()
        self.terms: Terms = []
        self.end = 0
        self.durable = 0
        """The end of what is on this disk. A leader's `confirmed` is the end of what is on a quorum."""
        self.floor = 0
        self.synced = Signal()
        self.on_sync: Callable[[], None] | None = None
        self._tail = bytearray()
        self._has_junk = False
        self._writing = False
        self._truncations = 0
        self._scrubbed = 0

    @property
    def backlogged(self) -> bool:
        return self.end - self.durable > MAX_UNSYNCED_BYTES

    async def load(self) -> None:
        """Fold the sound frames. Whatever follows them stays in the file until there is better to write."""
        self.book, self.terms, self.end, self._tail = Book(), [], 0, bytearray()
        size = await self._file.size()
        try:
            while self.end < size:
                self._fold((await self._read_file(self.end, size))[1])
        except BadFrame:
            self.floor = await self._confirmed_beyond(self.end, size)
        self.durable, self._has_junk = self.end, self.end < size

    async def _read_file(self, start: int, end: int) -> tuple[bytes, list[Frame]]:
        length = CHUNK_BYTES
        while True:
            data = await self._file.read(start, min(length, end - start))
            try:
                found = frames.split(data, start)
            except ShortFrame as short:
                if start + short.size > end or len(data) < length:
                    raise
                length = short.size
            else:
                return data[: found[-1].end - start], found

    async def _confirmed_beyond(self, at: int, size: int) -> int:
        """The furthest position that any sound frame after `at` says was confirmed."""
        floor = 0
        while at + frames.HEADER_SIZE <= size:
            try:
                _, sound = await self._read_file(at, size)
                # Not just the last one's word: a term's first frames vouch for nothing.
                floor, at = max(floor, *(frame.confirmed for frame in sound)), sound[-1].end
            except BadFrame:
                data = await self._file.read(at + 1, CHUNK_BYTES)
                found = data.find(frames.MAGIC)
                at += 1 + (found if found >= 0 else max(0, len(data) - len(frames.MAGIC)))
        return floor

    def _fold(self, found: list[Frame]) -> None:
        for frame in found:
            for fact in frame.facts:
                self.book.apply(fact, frame.start)
            self._extend(frame.term, frame.end)

    def _extend(self, term: int, end: int) -> None:
        if not self.terms or self.terms[-1][0] != term:
            ensure(not self.terms or self.terms[-1][0] < term, "The terms in a log went down")
            self.terms.append((term, self.end))
        self.end = end

    def append_own(self, term: int, frame: bytes) -> None:
        """Add a frame whose facts are in the book already."""
        self._extend(term, self.end + len(frame))
        self._store(frame)

    def append_copy(self, start: int, data: bytes) -> None:
        """Add what is new of another copy's frames from `start`. A gap or a bad frame adds nothing."""
        if not start <= self.end < start + len(data):
            return
        start, data = self.end, data[self.end - start :]
        try:
            self._fold(frames.split(data, start))
        except BadFrame:
            return
        self._store(data[: self.end - start])

    def _store(self, data: bytes) -> None:
        self._tail += data
        if not self._writing:
            self._writing = True
            self._crew.spawn(self._write())

    async def _write(self) -> None:
        if self._has_junk:
            await self._file.truncate(self.durable)
            self._has_junk = False
        while self.durable < self.end:
            end = self.end
            await self._file.write(self.durable, self._from_tail(self.durable, end))
            self.durable = end
            del self._tail[: max(0, len(self._tail) - (self.end - end) - TAIL_BYTES)]
            if self.on_sync:
                self.on_sync()
            self.synced.fire()
        self._writing = False

    def _in_tail(self, position: int) -> bool:
        return position >= self.end - len(self._tail)

    def _from_tail(self, start: int, end: int) -> bytes:
        first = self.end - len(self._tail)
        return bytes(memoryview(self._tail)[start - first : end - first])

    async def drain(self) -> None:
        await self.synced.until(lambda: self.durable == self.end)

    async def truncate(self, end: int) -> None:
        """The caller makes sure that nothing else uses the log meanwhile."""
        if end >= self.end:
            return
        self._truncations += 1
        self._scrubbed = 0
        await self.drain()
        await self._file.truncate(end)
        await self.load()
        if self.end != end:
            raise Damaged(f"The frame at {self.end} is damaged.")

    async def read(self, start: int) -> bytes:
        """Some whole frames from `start`, or none at the end of the log."""
        if self._in_tail(start):
            return self._from_tail(start, self.end)
        truncations = self._truncations
        try:
            return (await self._read_file(start, self.durable))[0]
        except BadFrame:
            if truncations != self._truncations:
                return b""  # The reader's term has ended.
            raise Damaged(f"The frame at {start} is damaged.") from None

    async def scrub(self) -> None:
        """Check the file's next chunk, round and round. The caller keeps `truncate` out meanwhile."""
        start, end = self._scrubbed, self.durable
        try:
            if end:
                self._scrubbed = (start + len((await self._read_file(start, end))[0])) % end
        except BadFrame:
            raise Damaged(f"The frame at {start} is damaged.") from None

    async def row(self, stored: Stored) -> bytes:
        """The row of a confirmed entry."""
        start = stored.entry + frames.HEADER_SIZE
        if self._in_tail(start):
            return self._from_tail(start, start + stored.size)
        row = await self._file.read(start, stored.size)
        if crc32(row) != stored.crc:
            raise Damaged(f"The row at {stored.entry} is damaged.")
        return row
