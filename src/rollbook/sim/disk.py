"""Disks that are slow, fill up, fail to sync, tear writes, rot, and come back old or empty."""

import asyncio
import errno
from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from msgspec import msgpack

from rollbook.core.shard.state.disk_index import Changes
from rollbook.core.shard.storage import frames
from rollbook.protocol.waiting import resolve, running_loop
from rollbook.sim.loop import Loop
from rollbook.sim.world import World

# More than this may be compaction that moves the same rows round and round, so the log must be seen to rest.
_LOG_BYTES = 125_000
_LOG_BYTES_PER_REQUEST = 2_500
_LOG_BYTES_PER_SECOND = 5_000
_RUNAWAY = 80
"""At so many times that length, the run may never reach its end."""
_RUNAWAY_UNASKED = 4
"""The same, of what it has grown since the last new call."""


@dataclass(eq=False)
class File:
    data: bytearray = field(default_factory=bytearray)
    """What is durable, as it was written."""
    flips: dict[int, int] = field(default_factory=dict)
    """Bits that read back wrong."""
    confirmed: int = 0
    """How much of it the frames in it say is confirmed."""
    gaps: list[range] = field(default_factory=list)
    """What torn writes left as zeros."""
    segments: list[int] = field(default_factory=list)
    """Before the first, `data` is zeros."""
    index: dict[bytes, bytes] = field(default_factory=dict)
    resumed: bool = False
    """It had an index when it was last opened."""
    began_in_the_middle: bool = False

    @property
    def first(self) -> int:
        return self.segments[0] if self.segments else 0

    def copy(self) -> "File":
        return replace(
            self, **{name: copy(vars(self)[name]) for name in ("data", "flips", "segments", "index")}
        )

    def read_segment(self, start: int, length: int) -> bytes:
        end = next((later for later in self.segments if later > start), len(self.data))
        return self.read(start, min(length, end - start)) if self.first <= start < end else b""

    def mend(self, start: int, data: bytes) -> None:
        self.put(start, data)
        self.flips = {at: bit for at, bit in self.flips.items() if not 0 <= at - start < len(data)}

    def drop_first(self) -> None:
        del self.segments[0]
        self.mend(0, bytes(self.first))

    def read(self, start: int, length: int) -> bytes:
        data = self.data[start : start + length]
        for at, bit in self.flips.items():
            if 0 <= at - start < len(data):
                data[at - start] ^= bit
        return bytes(data)

    def put(self, start: int, data: bytes) -> None:
        self.data += bytes(max(0, start - len(self.data)))
        self.data[start : start + len(data)] = data

    def cut(self, size: int) -> None:
        self.segments = [start for start in self.segments if start < size]
        size = size if self.segments else 0
        del self.data[size:]
        self.flips = {at: bit for at, bit in self.flips.items() if at < size}
        # The frames that vouched for the rest may have gone with the tail.
        left = []
        with suppress(frames.BadFrame):
            left = frames.split(bytes(self.data[self.first :]), self.first)
        self.confirmed = min(self.confirmed, max((frame.confirmed for frame in left), default=0))


class Drive:
    """One host's storage, which outlives its keeper."""

    def __init__(self, world: World, host: str, confirmed: dict[int, bytearray]) -> None:
        self.world = world
        self.host = host
        self.files: dict[int, File] = {}
        self.destroyed: list[File] = []
        """What it held before it was swapped for an old or an empty one, or cut short at damage."""
        self.dropped: list[bytes] = []
        """The segments that compaction removed."""
        self.slowness_s = 0.0
        self.error = 0
        self.ever_faulty = False
        self.long_log = False
        self._confirmed = confirmed

    def synced(self, row: bytes, *, deleted: bool = False) -> bool:
        """With `deleted`, the trainer has given the row up, so it is enough that it once was."""
        files = (file.data for file in (*self.files.values(), *self.destroyed))
        return any(row in data for data in (*files, *(self.dropped if deleted else ())))

    def confirmed_end(self, shard: int) -> int:
        return len(self._confirmed.get(shard, b""))

    def confirmed_bytes(self, shard: int, start: int, end: int) -> bytes:
        return bytes(self._confirmed[shard][start:end])

    def swap_for(self, files: dict[int, File]) -> None:
        self.destroyed += self.files.values()
        self.files = files

    def check_agreement(self, shard: int, file: File, confirmed: int) -> None:
        """What any copy ever calls confirmed must be the same bytes in every copy that does."""
        known, start = self._confirmed.setdefault(shard, bytearray()), max(file.confirmed, file.first)
        common = min(confirmed, len(known))
        if file.data[start:common] != known[start:common]:
            self.world.fail(
                "agreement", f"{self.host} confirms other bytes of shard {shard} before {common}."
            )
        known += file.data[len(known) : confirmed]
        file.confirmed = max(file.confirmed, confirmed)


class Mount:
    """A drive as one life of a keeper uses it. It is that keeper's `Disk`."""

    def __init__(self, drive: Drive, loop: Loop) -> None:
        self.drive = drive
        self._loop = loop
        self._unfinished: dict[asyncio.Future[None], Callable[[], object]] = {}

    def shards(self) -> list[int]:
        return list(self.drive.files)

    async def open(self, shard: int) -> tuple["OpenFile", "OpenIndex"]:
        await self.perform(1, lambda: self.drive.files.setdefault(shard, File()))
        file = self.drive.files[shard]
        file.resumed = bool(file.index)
        return OpenFile(self, shard, file), OpenIndex(self, file)

    async def remove(self, shard: int) -> None:
        self.drive.world.counts["disk.copy_removed"] += 1
        await self.perform(1, lambda: self.drive.files.pop(shard, File()).cut(0))

    async def perform(
        self, cost: float, whole: Callable[[], Any], partly: Callable[[], object] | None = None
    ) -> None:
        """Do `whole` after a while. If the keeper dies first, do `partly`, by default all or nothing."""
        world, done = self.drive.world, self._loop.create_future()
        self._unfinished[done] = partly or (lambda: world.chance(0.5) and whole())

        def finish() -> None:
            if self._unfinished.pop(done, None):
                whole()
                resolve(done)

        world.scheduler.after(cost * world.about(world.shape.sync_s + self.drive.slowness_s), finish)
        await done

    async def change(self, whole: Callable[[], Any], partly: Callable[[], object] | None = None) -> None:
        """Like `perform`, for what takes room and a sync, and so can fail."""
        if code := self.drive.error:
            await self.perform(1, partly or bool)
            raise OSError(code, errno.errorcode[code])
        await self.perform(1, whole, partly)

    def crash(self) -> None:
        for partly in self._unfinished.values():
            partly()
        self._unfinished.clear()


class OpenFile:
    def __init__(self, mount: Mount, shard: int, file: File) -> None:
        self._mount = mount
        self._drive = mount.drive
        self._world = mount.drive.world
        self._shard = shard
        self._file = file
        self._calls = self._last_call_at = -1
        self.unreadable_to = 0

    def segments(self) -> list[int]:
        return list(self._file.segments)

    def expect(self, start: int) -> None:
        """Its bytes are those that were confirmed, and all read wrong until they are mended."""
        file = self._file
        if start < file.first:
            self._world.counts["disk.first_segment_missed"] += 1
            file.put(start, self._drive.confirmed_bytes(self._shard, start, file.first))
            file.flips |= dict.fromkeys(range(start, file.first), 0xFF)
            file.segments.insert(0, start)

    async def relist(self) -> None:
        pass

    async def set_aside(self, start: int, label: str) -> None:
        self._drive.destroyed.append(self._file.copy())

    async def size(self) -> int:
        await self._mount.perform(0.02, bool)
        return len(self._file.data)

    async def read(self, start: int, length: int) -> bytes:
        await self._mount.perform(0.02, bool)
        return self._file.read_segment(start, length)

    async def read_all(self, spans: Sequence[tuple[int, int]]) -> list[bytes]:
        await self._mount.perform(0.02, bool)
        return [self._file.read_segment(*span) for span in spans]

    async def uncache(self, position: int) -> None:
        await self._mount.perform(0.02, bool)

    async def mend(self, start: int, data: bytes) -> None:
        self._world.counts["disk.mended"] += 1
        held = self._file.data[start : start + len(data)]
        changed = (at for at, (old, new) in enumerate(zip(held, data, strict=False)) if old != new)
        if data != held and (
            len(held) < len(data)
            or any(held[at] or not any(start + at in gap for gap in self._file.gaps) for at in changed)
        ):
            self._world.fail("agreement", f"{self._drive.host} mends shard {self._shard} with other bytes.")
        await self._mount.change(lambda: self._file.mend(start, data))

    async def trim(self, start: int) -> None:
        while len(self._file.segments) > 1 and self._file.segments[1] <= start:
            self._world.counts["disk.segment_dropped"] += 1
            self._world.moment("disk trim", f"{self._drive.host}/k")
            self._drive.check_agreement(self._shard, self._file, self._file.segments[1])
            self._drive.dropped.append(bytes(self._file.data[self._file.first : self._file.segments[1]]))
            await self._mount.perform(1, self._file.drop_first)

    def append(
        self,
        start: int,
        data: bytes,
        split: int,
        then: Callable[[BaseException | None], object],
        *,
        segment: bool,
    ) -> None:
        async def in_turn() -> None:
            if split:
                await self.write(start, data[:split], segment=segment)
            await self.write(start + split, data[split:], segment=segment and not split)

        running_loop().create_task(in_turn()).add_done_callback(lambda done: then(done.exception()))

    async def write(self, start: int, data: bytes, *, segment: bool) -> None:
        self._world.moment("disk write", f"{self._drive.host}/k")
        if segment:
            calls = len(self._world.history.exchanges) + self._world.counts["archive.calls_to_load"]
            usual = _LOG_BYTES + _LOG_BYTES_PER_REQUEST * calls + _LOG_BYTES_PER_SECOND * self._world.now
            self._drive.long_log |= start > usual
            if calls != self._calls or start < self._drive.confirmed_end(
                self._shard
            ):  # Or it is catching up.
                self._calls, self._last_call_at = calls, start
            if start > _RUNAWAY * usual or start - self._last_call_at > _RUNAWAY_UNASKED * usual:
                self._world.fail("leak", f"The log of shard {self._shard} grows without end.")
            self._world.moment("new segment", f"{self._drive.host}/k")
            if not self._file.segments:
                self._file.began_in_the_middle = start > 0
                self._world.counts["disk.began_in_the_middle"] += start > 0
            self._file.segments.append(start)
            self._file.put(start, b"")
        await self._mount.change(lambda: self._sync(start, data), lambda: self._tear(start, data))

    async def truncate(self, size: int) -> None:
        self._world.counts["disk.truncated"] += 1
        self._world.note(self._drive.host, "truncates shard %d to %d", self._shard, size)
        self._world.moment("disk truncate", f"{self._drive.host}/k")
        if any(at >= size for at in self._file.flips):  # What follows the damage is lost to that fault.
            self._drive.destroyed.append(self._file.copy())
        for end in [*(start for start in reversed(self._file.segments) if start > size), size]:
            await self._mount.perform(1, partial(self._file.cut, end))

    def _sync(self, start: int, data: bytes) -> None:
        self._file.put(start, data)
        self._drive.check_agreement(self._shard, self._file, frames.split(data, start)[-1].confirmed)

    def _tear(self, start: int, data: bytes) -> None:
        """Any part of an unfinished write may have reached the disk, in any order."""
        random = self._world.random
        low, high = sorted(random.randrange(len(data) + 1) for _ in range(2))
        holed = data[:low] + bytes(high - low) + data[high:]
        kept = random.choice([b"", data, data[:high], holed, data[:low] + random.randbytes(high - low)])
        self._world.counts["disk.torn_write"] += kept not in (b"", data)
        self._world.note(self._drive.host, "tears shard %d at %d..%d", self._shard, start, start + len(data))
        if kept is holed:
            self._file.gaps.append(range(start + low, start + high))
        self._file.put(start, kept)


class OpenIndex:
    def __init__(self, mount: Mount, file: File) -> None:
        self._mount = mount
        self._file = file
        self._items = file.index

    def get(self, key: bytes) -> bytes | None:
        return self._items.get(key)

    def scan(self, start: bytes, end: bytes, most: int) -> list[tuple[bytes, bytes]]:
        return sorted(item for item in self._items.items() if start <= item[0] < end)[:most]

    async def write(self, changes: Changes) -> None:
        drive = self._mount.drive
        position, *_ = msgpack.decode(changes[b"@"] or b"")
        sound = frames.split(bytes(self._file.data[position:]), position)
        if all(frame.confirmed < sound[0].end for frame in sound):
            drive.world.fail("book", f"{drive.host} builds on a snapshot that it has not seen confirmed.")
        drive.world.moment("index write", f"{drive.host}/k")
        await self._mount.change(lambda: self._apply(changes))

    async def clear(self) -> None:
        await self._mount.perform(1, self._items.clear)

    async def inherit(self, *, wanted: bool) -> bool:
        return False

    async def check(self) -> None:
        await self._mount.perform(0.02, bool)

    def _apply(self, changes: Changes) -> None:
        for key, value in changes.items():
            if value is None:
                self._items.pop(key, None)
            else:
                self._items[key] = value
