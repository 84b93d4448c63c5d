"""What can happen to a host's disk: damage to its files, and bad behaviour through `shim/`."""

import asyncio
import fcntl
import os
import shutil
from pathlib import Path
from random import Random
from typing import NamedTuple

_KEPT = "node.log"


def shim_environment(cluster: Path) -> dict[str, str]:
    paths = [str(Path(__file__).with_name("shim")), os.environ.get("PYTHONPATH")]
    return {
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
        "ROLLBOOK_DRILL_DISKS": str(cluster / "disks"),
    }


class Flip(NamedTuple):
    log: Path
    at: int
    wrong: int

    @property
    def mended(self) -> bool:
        with self.log.open("rb") as file:
            return os.pread(file.fileno(), 1, self.at) not in (b"", bytes([self.wrong]))


class Disk:
    def __init__(self, directory: str, rng: Random) -> None:
        self._path, self._rng = Path(directory), rng
        self._shim = self._path.parent / "disks" / self._path.name
        self._image = self._path.with_name(f"{self._path.name}.image")

    def logs(self) -> list[Path]:
        return sorted(self._path.glob("ledger/*.log"))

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

    def flip_bits(self) -> list[Flip]:
        """One in every log."""
        flips = []
        for log in self.logs():
            with log.open("r+b", buffering=0) as file:
                if size := log.stat().st_size:
                    at = self._rng.randrange(size)
                    byte = os.pread(file.fileno(), 1, at)[0] ^ 1 << self._rng.randrange(8)
                    os.pwrite(file.fileno(), bytes([byte]), at)
                    flips.append(Flip(log, at, byte))
        return flips

    def tear_tails(self) -> None:
        """Every log loses its last bytes, synced or not."""
        for log in self.logs():
            self._tear(log, max(0, log.stat().st_size - self._rng.randint(1, 4096)))

    def drop_unsynced(self) -> int:
        """Returns how many bytes had been written and not synced."""
        unsynced = 0
        for log in self.logs():
            size, synced = log.stat().st_size, int((self._shim / f"{log.name}.synced").read_text())
            if synced < size:
                unsynced += size - synced
                self._tear(log, self._rng.choice((synced, self._rng.randrange(synced, size))))
        return unsynced

    def _tear(self, log: Path, at: int) -> None:
        """What follows `at` goes missing, or turns to zeros or noise."""
        lost = log.stat().st_size - at
        os.truncate(log, at)
        with log.open("ab") as file:
            file.write(self._rng.choice((b"", bytes(lost), self._rng.randbytes(lost))))
