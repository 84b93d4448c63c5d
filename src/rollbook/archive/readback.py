"""Reading a saved checkpoint against its checksums, for a request that may not last as long as that takes."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Set
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from rollbook.archive.files import DAMAGE, Archive, Manifest, Part
from rollbook.archive.stores import Entry
from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import now

logger = logging.getLogger(__name__)

UNREAD = "archive_unread"
SOUND_S = 30
"""How long a reading that outlasted its request counts once it has ended. It covers one more request."""
_KEPT_S = 86_400
"""How long a failure is kept for the next request. It is more than the time between two checkpoints."""
_STUCK_S = 15
_MARKS = "damaged"

Tell = Callable[[str, Set[str]], Awaitable[None]]
"""Tells every worker of damage in these files of that archive."""


class _Reading(NamedTuple):
    manifest: Manifest
    task: asyncio.Task[None]
    since: float
    """No part of it was read before this."""
    markers: dict[str, Entry]
    """The archive's markers of damage in its files, as they were then."""

    @property
    def is_sound(self) -> bool:
        return self.task.done() and not self.task.cancelled() and not self.task.exception()

    def is_overruled_by(self, markers: dict[str, Entry]) -> bool:
        """One that has failed stands, and may have left those markers itself."""
        return markers != self.markers and (self.is_sound or not self.task.done())


def _files_of(read: Part | Manifest) -> Set[str]:
    """Of a manifest, only its metadata."""
    if isinstance(read, Part):
        return read.files.keys()
    return {read.metadata[0]} if read.metadata else set()


class _Reader:
    """Of one archive, in this process. It takes checkpoints one at a time, since they share most parts."""

    def __init__(self) -> None:
        self.readings: dict[tuple[str, str], _Reading] = {}
        self.waiting_since: float | None = None
        self.damaged_at: dict[str, float] = {}
        self._turn = asyncio.Lock()
        self._read_at: dict[str, float] = {}
        """By its index, when each part was last found sound."""

    async def read(self, archive: Archive, manifest: Manifest, since: float, tell: Tell | None) -> None:
        async def step(reading: Awaitable[object], read: Part | Manifest) -> None:
            self.waiting_since = now()
            try:
                async with noting_damage(archive.location, read, tell):
                    await reading
            finally:
                self.waiting_since = None

        async with self._turn:
            self._read_at = {index: at for index, at in self._read_at.items() if at >= since}
            await step(archive.checkpoint(manifest), manifest)
            for part in manifest.parts:
                if part.index not in self._read_at:
                    began = now()
                    await step(archive.check(part), part)
                    self._read_at[part.index] = began

    def void(self, files: Set[str]) -> None:
        self._read_at.clear()
        self.damaged_at |= dict.fromkeys(files, now())
        for key, each in list(self.readings.items()):
            if each.is_sound and not files.isdisjoint(each.manifest.files):
                del self.readings[key]


_readers: dict[str, _Reader] = defaultdict(_Reader)


def _reader(location: str) -> _Reader:
    return _readers[location.rstrip("/")]


def _key(manifest: Manifest) -> tuple[str, str]:
    return manifest.checkpoint.name, f"{manifest.division} {manifest.metadata}"


def has_begun(archive: Archive, manifest: Manifest) -> bool:
    """Whether a reading of it is under way, or its result is kept."""
    return _key(manifest) in _reader(archive.location).readings


def begun(archive: Archive) -> list[Manifest]:
    """All of which `has_begun` is true, including any that have since left the archive."""
    return [each.manifest for each in _reader(archive.location).readings.values()]


def note_damage(location: str, files: Set[str]) -> None:
    """It voids what earlier readings said of these files."""
    _reader(location).void(files)


@asynccontextmanager
async def noting_damage(location: str, read: Part | Manifest, tell: Tell | None) -> AsyncIterator[None]:
    """For whatever reads the part, or the manifest's metadata.

    It marks the files in the archive, for workers that cannot be told. Telling serves if that is read-only.
    """
    try:
        yield
    except DAMAGE:
        note_damage(location, files := _files_of(read))
        if tell:
            await tell(location, files)
        with suppress(ApiError):
            for file in files:
                await Archive(location).store.write(_marker_for(file), b"")
        raise


def _marker_for(file: str) -> str:
    return f"{_MARKS}/{file.partition('/')[2]}"


async def _markers(archive: Archive, manifest: Manifest) -> dict[str, Entry]:
    found = await archive.store.entries(_MARKS)
    return {marker: found[marker] for marker in found.keys() & map(_marker_for, manifest.files)}


async def marked_files(archive: Archive, manifest: Manifest) -> set[str]:
    """Those among which any reading has ever met damage."""
    markers = await _markers(archive, manifest)
    return {file for file in manifest.files if _marker_for(file) in markers}


def damage_met(location: str) -> dict[str, float]:
    """By file, how many seconds ago. It is kept until no reading from before it can be."""
    reader = _reader(location)
    reader.damaged_at = {file: at for file, at in reader.damaged_at.items() if now() - at < 2 * _KEPT_S}
    return {file: now() - at for file, at in reader.damaged_at.items()}


def is_stuck(archive: Archive) -> bool:
    """Whether this process has long been waiting for one part, which holds up all of its readings."""
    since = _reader(archive.location).waiting_since
    return since is not None and now() - since > _STUCK_S


async def read_back(
    archive: Archive,
    manifest: Manifest,
    since: float,
    deadline: float,
    *,
    afresh: bool = False,
    again: bool = False,
    tell: Tell | None = None,
) -> float:
    """Raises what a load would, or gives the time after which all of it was read.

    A part that has been read after `since` is not read again.
    At the deadline it raises `UNREAD`. The reading goes on, and a request that comes by `SOUND_S` after its
    end gets its result, unless that one asks `afresh`, or damage has been marked since. With `again`, that
    request first reads all that it has the time for, so the earlier reading counts only for the rest.
    """
    await archive.require_files(manifest)
    reader, name, key = _reader(archive.location), manifest.checkpoint.name, _key(manifest)
    unread = ApiError(409, UNREAD, f"The archive's copy of {name} is being read back. Ask again later.")
    markers = await _markers(archive, manifest)
    if (kept := reader.readings.get(key)) and (afresh or kept.is_overruled_by(markers)):
        if not kept.task.done():
            raise unread
        del reader.readings[key]
    if again and (kept := reader.readings.get(key)) and kept.is_sound and kept.since < since:
        began = now()
        with suppress(TimeoutError):
            async with asyncio.timeout(max(0, deadline - now())):
                await reader.read(archive, manifest, since, tell)
                return since
        if all(reader.damaged_at.get(file, -math.inf) < began for file in manifest.files):
            return kept.since  # It counted as this request came, though it may have lapsed since.
    if own := key not in reader.readings:
        task = asyncio.create_task(reader.read(archive, manifest, since, tell))
        reader.readings[key] = _Reading(manifest, task, since, markers)
    _, reading, read_since, _ = reader.readings[key]

    def forget() -> None:
        if key in reader.readings and reader.readings[key].task is reading:
            del reader.readings[key]

    def keep(done: asyncio.Task[None]) -> None:
        if error := not done.cancelled() and done.exception():
            logger.warning("Checkpoint %s cannot be read back, so it is not deleted. %s", name, error)
        done.get_loop().call_later(_KEPT_S if error else SOUND_S, forget)

    try:
        await asyncio.wait([reading], timeout=max(0, deadline - now()))
    finally:
        if own and not reading.done():
            reading.add_done_callback(keep)
    if not reading.done():
        raise unread
    if own or reading.exception():
        forget()
    reading.result()
    return read_since
