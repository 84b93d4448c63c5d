"""Reading a saved checkpoint against its checksums, for a request that may not last as long as that takes."""

import asyncio
import logging
from collections import defaultdict

from rollbook.archive.files import Archive, Manifest
from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import now

logger = logging.getLogger(__name__)

UNREAD = "archive_unread"
_KEPT_S = 86_400
"""How long a reading that outlasted its request counts. It is more than the time between two checkpoints."""


class _Reader:
    """Of one archive, in this process. It takes checkpoints one at a time, since they share most parts."""

    def __init__(self) -> None:
        self.readings: dict[tuple[str, str], asyncio.Task[None]] = {}
        self.faulty: set[tuple[str, str]] = set()
        """Those whose latest reading failed."""
        self._turn = asyncio.Lock()
        self._read_at: dict[str, float] = {}
        """By its index, when each part was last found sound."""

    async def read(self, archive: Archive, manifest: Manifest, since: float) -> None:
        try:
            await self._read(archive, manifest, since)
        except ApiError:
            self.faulty.add(manifest.contents)
            raise
        self.faulty.discard(manifest.contents)

    async def _read(self, archive: Archive, manifest: Manifest, since: float) -> None:
        async with self._turn:
            self._read_at = {index: at for index, at in self._read_at.items() if at >= since}
            await archive.checkpoint(manifest)
            for part in manifest.parts:
                if part.index not in self._read_at:
                    began = now()
                    await archive.check(part)
                    self._read_at[part.index] = began


_readers: dict[str, _Reader] = defaultdict(_Reader)


def has_begun(archive: Archive, manifest: Manifest) -> bool:
    """Whether a reading of it is under way, or its result is kept."""
    return manifest.contents in _readers[archive.location].readings


def has_failed(archive: Archive, manifest: Manifest) -> bool:
    return manifest.contents in _readers[archive.location].faulty


async def read_back(archive: Archive, manifest: Manifest, since: float, deadline: float) -> None:
    """Raises what a load would. A part that has been read after `since` is not read again.

    At the deadline it raises `UNREAD`. The reading goes on, and a later request gets its result.
    """
    await archive.require_files(manifest)
    reader, name = _readers[archive.location], manifest.checkpoint.name
    key = manifest.contents
    if own := key not in reader.readings:
        reader.readings[key] = asyncio.create_task(reader.read(archive, manifest, since))
    reading = reader.readings[key]

    def forget() -> None:
        if reader.readings.get(key) is reading:
            del reader.readings[key]

    def keep(done: asyncio.Task[None]) -> None:
        if not done.cancelled() and (error := done.exception()):
            logger.warning("Checkpoint %s cannot be read back, so it is not deleted. %s", name, error)
        done.get_loop().call_later(_KEPT_S, forget)

    try:
        await asyncio.wait([reading], timeout=max(0, deadline - now()))
    finally:
        if own and not reading.done():
            reading.add_done_callback(keep)
    if not reading.done():
        raise ApiError(409, UNREAD, f"The archive's copy of {name} is being read back. Ask again later.")
    if own or reading.exception():
        forget()
    reading.result()
