"""Reading a copy's frames and rows back, and mending from other copies what has been damaged at rest."""

import asyncio
import logging
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from zlib_ng.zlib_ng import crc32

from rollbook.core.call import Stored
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.storage import frames
from rollbook.core.shard.storage.frames import BadFrame, Frame
from rollbook.core.shard.storage.takeover import Terms
from rollbook.protocol.keepers import ownership
from rollbook.protocol.keepers.reading import Read, read_frames
from rollbook.protocol.keepers.tail import Tail
from rollbook.protocol.ports import LogFile, Unreachable
from rollbook.protocol.trouble import Trouble

logger = logging.getLogger(__name__)


class Damaged(OSError):
    """Bytes that were sound have changed. The keeper restarts, and then repairs the copy from a peer."""


class Unreadable(Exception):
    """Those bytes have been dropped from this copy, or are damaged and no peer has mended them yet."""


class Lost(Unreadable):
    """Every copy that counts has answered, and none has those bytes."""


class Unmended(NamedTuple):
    position: int
    retry: Callable[[], Awaitable[object]]


class Copy:
    """It changes no position. `Log` does that, and explains them."""

    book: Book

    def __init__(self, file: LogFile, shard: int) -> None:
        self._shard = shard
        self._file, self.uncache = file, file.uncache
        self.peers: Callable[[], Sequence[Read]] = tuple
        """The other copies' bytes, of which nothing is assumed. A silent voter raises `Unreachable`."""
        self.count_shards: ownership.CountShards = ownership.uncounted
        self.mended = 0
        self._unmendable = Trouble(logger, "Mending a log")
        self._housekeeping = asyncio.Lock()
        self._truncations = 0
        """Odd while one is under way."""

    def _forget(self) -> None:
        self.terms: Terms = []
        self.segments: list[int] = []
        self.indexed = self.end = 0
        self.durable = 0
        """The end of what is on this disk. A leader's `confirmed` is the end of what is on a quorum."""
        self._tail = Tail()
        self._scrubbed = self._lap_end = 0
        self.unmended: Unmended | None = None
        """The latest damage for which no peer had the bytes."""

    @property
    def first(self) -> int:
        return self.segments[0] if self.segments else 0

    def _term_at(self, position: int) -> int:
        return self.terms[bisect_right(self.terms, position, key=lambda term: term[1]) - 1][0]

    async def _require_own(self, found: list[Frame]) -> bool:
        return await ownership.require_own(found, self._shard, self.book.summary.cluster, self.count_shards)

    async def check(self, start: int) -> bytes:
        """Whole frames from the file, and only up to `durable`. Raises `Unreadable`."""
        truncations = self._truncations
        with suppress(BadFrame):
            data, found = await read_frames(self._file.read, start, self.durable)
            await self._require_own(found)
            return data
        self._require_settled(start, truncations)
        failure: type[Unreadable] = Lost
        for peer in self.peers():
            try:
                data, found = await read_frames(peer, start, self.indexed)
                await self._require_own(found)
                self._require_settled(start, truncations)
                # One leader writes each term, so a frame with this term at this position is the same frame.
                if all(frame.term == self._term_at(frame.start) for frame in found):
                    return await self._mend(start, data, truncations)
            except BadFrame:
                continue
            except Unreachable:
                failure = Unreadable
        self.unmended = Unmended(start, partial(self.check, start))
        raise failure(f"The frame at {start} is damaged, and no other copy has supplied it.")

    async def scrub(self) -> None:
        """Check the file's next chunk, round and round."""
        if unmended := self.unmended:
            await self._file.relist()
            with self._unmendable.catching(Unreadable):
                await unmended.retry()
            if self.unmended is unmended:
                self.unmended = None
        truncations = self._truncations
        if not self.first <= self._scrubbed < self._lap_end:  # A busy log's end would never be reached.
            self._scrubbed, self._lap_end = self.first, self.durable
        start = self._scrubbed
        try:
            end = start + len(await self.check(start)) if start < self.durable else 0
        except Unreadable as error:
            self._unmendable.failed(error)
            end = next((later for later in self.segments if later > start), self._lap_end)
        if truncations == self._truncations and not truncations % 2:
            self._scrubbed = end

    async def bytes_from(self, start: int) -> int:
        """How much its files have from there on, sound or not."""
        return max(0, await self._file.size() - max([start, *self._file.segments()[:1]]))

    async def raw(self, start: int, length: int) -> bytes:
        """For a peer, which checks them itself."""
        return await self._file.read(start, length)

    async def rows(self, wanted: Sequence[Stored]) -> list[bytes]:
        """Rows or records. Raises `Unreadable`."""
        truncations = self._truncations
        spans = {each: (each.entry + frames.HEADER_SIZE, each.size) for each in wanted}
        found = {
            each: self._tail.between(at, at + size)
            for each, (at, size) in spans.items()
            if self._tail.has(at)
        }
        if stored := [each for each in spans if each not in found]:
            for each, row in zip(stored, await self._file.read_all([spans[s] for s in stored]), strict=True):
                found[each] = row if crc32(row) == each.crc else await self._mend_row(each, truncations)
        return [found[each] for each in wanted]

    async def _mend_row(self, stored: Stored, truncations: int) -> bytes:
        start = stored.entry + frames.HEADER_SIZE
        self._require_settled(start, truncations)
        failure: type[Unreadable] = Lost
        for peer in self.peers():
            try:
                row = await peer(start, stored.size)
            except Unreachable:
                row, failure = b"", Unreadable
            if (len(row), crc32(row)) == (stored.size, stored.crc):
                return await self._mend(start, row, truncations)
        if start < self.book.summary.start:  # The others may have dropped it, as this copy is about to.
            raise Unreadable(f"The log no longer needs position {start}.")
        self.unmended = Unmended(start, partial(self.rows, [stored]))
        raise failure(f"The row at {stored.entry} is damaged, and no other copy has supplied it.")

    def _require_settled(self, start: int, truncations: int) -> None:
        if truncations != self._truncations or truncations % 2 or start < self.first:
            raise Unreadable(f"The log no longer has position {start}.")
        if start >= self.indexed:
            raise Damaged(f"The log is damaged at byte {start}.")

    async def _mend(self, start: int, data: bytes, truncations: int) -> bytes:
        async with self._housekeeping:
            self._require_settled(start, truncations)
            await self._file.mend(start, data)
        self.mended += 1
        logger.warning("A log was damaged near byte %d, and has been mended from another copy.", start)
        return data
