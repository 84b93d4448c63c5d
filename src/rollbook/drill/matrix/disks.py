"""What can happen to a host's disk: damage to its files, and bad behaviour through `drill/shim/`."""

import asyncio
import fcntl
import os
import shutil
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple

_KEPT = "node.log"
Spans = dict[str, range]


def _start(log: Path) -> int:
    return int(log.stem.partition(".")[2] or 0)


def _siblings(log: Path) -> list[Path]:
    return sorted(log.parent.glob(f"{log.name.partition('.')[0]}.*log"), key=_start)


def dropped(log: Path) -> bool:
    """Whether compaction has moved its shard's start past this segment."""
    return min(map(_start, _siblings(log)), default=0) > _start(log)


def holds(log: Path, data: bytes) -> bool:
    """Whether the shard has `data` where this older segment was, in a file that ends where the next starts.

    A keeper that starts with a segment missing cannot know where it began, and mends it into the one before.
    """
    for holder, after in pairwise(_siblings(log)):
        if _start(holder) <= _start(log) < _start(after):
            found = holder.read_bytes()
            whole = len(found) == _start(after) - _start(holder)
            return whole and found.startswith(data, _start(log) - _start(holder))
    return False


def mended(log: Path, data: bytes) -> bool:
    """Or dropped. Compaction may do that at any moment, so it is asked last."""
    with suppress(FileNotFoundError):
        if holds(log, data):
            return True
    return dropped(log)


class Flip(NamedTuple):
    log: Path
    at: int
    wrong: int

    @property
    def mended(self) -> bool:
        """Or dropped, by compaction."""
        try:
            with self.log.open("rb") as file:
                return os.pread(file.fileno(), 1, self.at) not in (b"", bytes([self.wrong]))
        except FileNotFoundError:
            return dropped(self.log)


class Disk:
    def __init__(self, directory: str, rng: Random) -> None:
        self._path, self._rng = Path(directory), rng
        self._shim = self._path.parent / "disks" / self._path.name
        self._image = self._path.with_name(f"{self._path.name}.image")

    def logs(self) -> list[Path]:
        return [log for logs in self.segments().values() for log in logs]

    def segments(self) -> dict[str, list[Path]]:
        """Each shard's files, the oldest first."""
        found: dict[str, list[Path]] = {}
        for log in sorted(self._path.glob("ledger/*.log"), key=_start):
            found.setdefault(log.name.partition(".")[0], []).append(log)
        return dict(sorted(found.items()))

    def spans(self) -> Spans:
        """The positions that each shard's files cover."""
        return {
            shard: range(_start(logs[0]), _start(logs[-1]) + logs[-1].stat().st_size)
            for shard, logs in self.segments().items()
        }

    async def until_unused(self) -> None:
        """Returns once every process of the host has ended, since they share a lock on its directory."""
        descriptor = os.open(self._path, os.O_RDONLY)
        try:
            while True:
                try:
                    return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    await asyncio.sleep(0.02)
        finally:
            os.close(descriptor)

    def misbehave(self, fault: str | float | None) -> None:
        """`full`, `failing`, the seconds that a sync takes, or None for a sound disk."""
        draft = self._shim / "fault.new"
        draft.write_text(str(fault or ""))
        draft.replace(self._shim / "fault")

    def erase(self) -> None:
        for entry in self._path.iterdir():
            if entry.name != _KEPT:
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def take_image(self) -> None:
        shutil.rmtree(self._image, ignore_errors=True)
        shutil.copytree(self._path, self._image, ignore=shutil.ignore_patterns(_KEPT, "*.tmp"))

    def go_back_to_image(self) -> None:
        self.erase()
        for entry in self._image.iterdir():
            entry.rename(self._path / entry.name)

    def garble_index(self) -> None:
        index = self._rng.choice(sorted(self._path.glob("ledger/*.index")))
        for part in (index, index.with_suffix(".index-wal")):
            with part.open("r+b") as file:
                file.write(self._rng.randbytes(part.stat().st_size))

    def flip_bits(self, among: slice = slice(None)) -> list[Flip]:
        """One in each of these segments of every log."""
        flips = []
        for log in (log for logs in self.segments().values() for log in logs[among]):
            with suppress(FileNotFoundError), log.open("r+b", buffering=0) as file:
                if size := os.fstat(file.fileno()).st_size:
                    at = self._rng.randrange(size)
                    byte = os.pread(file.fileno(), 1, at)[0] ^ 1 << self._rng.randrange(8)
                    os.pwrite(file.fileno(), bytes([byte]), at)
                    flips.append(Flip(log, at, byte))
        return flips

    def tear_tails(self) -> None:
        """Every log loses its last bytes, synced or not."""
        for *_, log in self.segments().values():
            self._tear(log, max(0, log.stat().st_size - self._rng.randint(1, 4096)))

    def drop_unsynced(self) -> int:
        """Returns how many bytes had been written and not synced."""
        unsynced = 0
        for log in self.logs():
            size, marker = log.stat().st_size, self._shim / f"{log.name}.synced"
            if not marker.exists():  # A new segment, whose name was not yet durable.
                unsynced += size
                log.unlink()
            elif (synced := int(marker.read_text())) < size:
                unsynced += size - synced
                self._tear(log, self._rng.choice((synced, self._rng.randrange(synced, size))))
        return unsynced

    def _tear(self, log: Path, at: int) -> None:
        """What follows `at` goes missing, or turns to zeros or noise."""
        lost = log.stat().st_size - at
        os.truncate(log, at)
        with log.open("ab") as file:
            file.write(self._rng.choice((b"", bytes(lost), self._rng.randbytes(lost))))
