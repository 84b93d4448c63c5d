"""Measuring a host's free space, and holding a little of it back."""

import asyncio
import ctypes
import os
import shutil
import stat
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from rollbook.core.cluster.space import Room, reserve_for, wants_reserve
from rollbook.system import paths

RESERVE = "reserve"
_KEEP_SIZE = 1
"""The reserve's blocks lie beyond the end of an empty file, so no copy or backup of a host includes them."""


class LedgerSpace:
    def __init__(self, ledger: Path, quota: int | None, host_dirs: Iterable[Path] = ()) -> None:
        """Of `host_dirs`, which are all the hosts', any that this machine has may be on the same disk."""
        self._ledger = ledger
        self._quota = quota
        self._host_dirs = set(host_dirs)
        ledger.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._reserve = (ledger.parent if self._is_here(ledger.parent) else ledger) / RESERVE

    def _is_here(self, path: Path) -> bool:
        with suppress(OSError):  # Another machine's.
            return path.stat().st_dev == self._ledger.stat().st_dev
        return False

    async def measure(self) -> list[Room]:
        return await asyncio.to_thread(self._measure)

    def _measure(self) -> list[Room]:
        usage, reserved = shutil.disk_usage(self._ledger), self._reserved()
        sharers = max(1, sum(self._is_here(each / self._ledger.name) for each in self._host_dirs))
        disk = os.statvfs(self._ledger)
        rooms = [Room(usage.free + reserved, usage.total, reserved, sharers, disk.f_favail, disk.f_files)]
        if self._quota:
            rooms.append(Room(max(0, self._quota - bytes_under(self._ledger)), self._quota))
        return rooms

    def _reserved(self) -> int:
        return status.st_blocks * 512 if (status := paths.status(self._reserve)) else 0

    async def keep_reserve(self) -> None:
        await asyncio.to_thread(self._keep_reserve)

    def _keep_reserve(self) -> None:
        """Another program may take all the rest, and even a deletion has to be written."""
        usage, held = shutil.disk_usage(self._ledger), self._reserved()
        size = reserve_for(usage.total)
        if not wants_reserve(usage.free, size, held=held >= size):
            self._reserve.unlink(missing_ok=True)
        elif held < size:
            with suppress(OSError):  # If the room has just gone, the next look tries again.
                fd = os.open(self._reserve, os.O_WRONLY | os.O_CREAT, 0o600)
                ctypes.CDLL(None).fallocate(fd, _KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(size))
                os.close(fd)


def bytes_under(directory: Path) -> int:
    """Without a host's reserve, which counts as free."""
    total = 0
    for path in paths.inside(directory):
        with suppress(FileNotFoundError):  # Compaction has just removed it.
            status = path.lstat()
            if stat.S_ISDIR(status.st_mode):
                total += bytes_under(path)
            elif path.name != RESERVE:
                total += status.st_blocks * 512
    return total
