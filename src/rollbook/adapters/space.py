"""Measuring a host's free space."""

import asyncio
import shutil
import stat
from contextlib import suppress
from pathlib import Path

from rollbook import paths
from rollbook.core.cluster.space import Room


class LedgerSpace:
    def __init__(self, ledger: Path, quota: int | None) -> None:
        self._ledger = ledger
        self._quota = quota
        ledger.mkdir(mode=0o700, parents=True, exist_ok=True)

    async def measure(self) -> list[Room]:
        return await asyncio.to_thread(self._measure)

    def _measure(self) -> list[Room]:
        usage = shutil.disk_usage(self._ledger)
        rooms = [Room(usage.free, usage.total)]
        if self._quota:
            rooms.append(Room(max(0, self._quota - bytes_under(self._ledger)), self._quota))
        return rooms


def bytes_under(directory: Path) -> int:
    total = 0
    for path in paths.inside(directory):
        with suppress(FileNotFoundError):  # Compaction has just removed it.
            status = path.lstat()
            total += bytes_under(path) if stat.S_ISDIR(status.st_mode) else status.st_blocks * 512
    return total
