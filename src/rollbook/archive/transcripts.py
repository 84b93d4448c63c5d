"""The transcripts of released rollouts, which a host keeps for a while beside its ledger.

    released/HOUR.TIMELINE/ID.rollout   one rollout as the ledger last showed it, sealed as an archive's files

Each timeline's releases have folders of their own, since a restore can bring back any timeline's ending.

They are outside the ledger, so no checkpoint, save, load or listing grows with them, and removing one frees
its disk at once. The trainer is done with them, so there is one copy, and it is not synced.
See journal/a-week-with-no-operator.md.
"""

import os
import re
import time
import uuid
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from rollbook.archive import files
from rollbook.core.commands import Outline, Row
from rollbook.system import paths

FOLDER = "released"
_HOUR_S, _SUFFIX = 3600, ".rollout"
_HOUR = re.compile(r"[0-9]+(\.[0-9]+)?")
"""Release 0.4.0 named no timeline."""


class Transcript(Struct):
    """The fields of its outline and rows are a stored format too, under the archive's version."""

    outline: Outline
    rows: list[Row]
    prefix: bytes | None
    """The row that it was forked at."""
    timeline: int
    restored_rolls: tuple[str, ...]
    released_at: float


def decode(name: str, data: bytes) -> Transcript:
    return files.decode(FOLDER, name, data, Transcript)


class Transcripts:
    """One host's. Its methods block. All of the host's workers write and read, and one calls `thin`."""

    def __init__(self, host_dir: Path, keep_s: float) -> None:
        self._root, self.keep_s = host_dir / FOLDER, keep_s
        self._sizes: dict[Path, tuple[int, int, int]] = {}
        """For each hour, its folder's time of change, and the bytes and files that it had then."""

    def _hours(self) -> list[Path]:
        """The oldest first."""
        hours = (each for each in paths.inside(self._root) if _HOUR.fullmatch(each.name))
        return sorted(hours, key=lambda each: (_number(each), _timeline(each)))

    def write(self, transcript: Transcript) -> None:
        """It takes the place of one from the same timeline."""
        hour = self._root / f"{int(time.time() // _HOUR_S)}.{transcript.timeline}"
        self._write(hour, name := transcript.outline.rollout + _SUFFIX, files.encode(transcript))
        for other in self._hours():
            if other != hour and _timeline(other) == transcript.timeline:
                (other / name).unlink(missing_ok=True)

    def take_over(self, name: str, data: bytes, age_s: float) -> None:
        """Keeps another host's file for the rest of its time, unless a later one of that name is here."""
        written = time.time() - age_s
        file = self._root / f"{int(written // _HOUR_S)}{Path(name).parent.suffix}" / Path(name).name
        if not ((own := paths.status(file)) and own.st_mtime > written):
            self._write(file.parent, file.name, data)
            os.utime(file, (written, written))

    def ages_s(self, names: Iterable[str]) -> dict[str, float]:
        found = ((name, paths.status(self._root / name)) for name in names)
        return {name: time.time() - status.st_mtime for name, status in found if status}

    def remove(self, names: Iterable[str]) -> None:
        for name in names:
            (self._root / name).unlink(missing_ok=True)

    def _write(self, hour: Path, name: str, data: bytes) -> None:
        for folder in self._root, hour:
            folder.mkdir(mode=0o700, exist_ok=True)
        unfinished = hour / f"{uuid.uuid4().hex}.partial"
        try:
            with open(os.open(unfinished, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                file.write(data)
            unfinished.replace(hour / name)
        finally:
            unfinished.unlink(missing_ok=True)

    def find(self, rollout: str) -> dict[str, bytes]:
        return self.read([f"{hour.name}/{rollout}{_SUFFIX}" for hour in sorted(self._hours(), key=_rank)])

    def names(self, after: str, most: int) -> list[str]:
        """The next, which are all of one hour."""
        last_hour, _, last = after.partition("/")
        for hour in sorted(self._hours(), key=_rank):
            if after and _rank(hour) < _rank(Path(last_hour)):
                continue
            since = last if hour.name == last_hour else ""
            found = sorted(each.name for each in paths.inside(hour, f"*{_SUFFIX}") if each.name > since)
            if found:
                return [f"{hour.name}/{name}" for name in found[:most]]
        return []

    def read(self, names: list[str], most_bytes: float = float("inf")) -> dict[str, bytes]:
        """The first of these, as far as that many bytes. One that has gone is empty."""
        found = {}
        for name in names:
            found[name] = b""
            with suppress(FileNotFoundError):
                found[name] = (self._root / name).read_bytes()
            if (most_bytes := most_bytes - len(found[name])) <= 0:
                break
        return found

    def size(self) -> int:
        """Only the hours that have changed are looked into."""
        sizes = {}
        for hour in self._hours():
            known, changed = self._sizes.get(hour), hour.stat().st_mtime_ns
            settled = known and known[0] == changed and time.time_ns() - changed > 10**10
            if not (known and settled):
                found = _files(hour)
                known = changed, sum(size for _, size, _ in found), len(found)
            sizes[hour] = known
        self._sizes = sizes
        return sum(size for _, size, _ in sizes.values())

    def count(self) -> int:
        """The files that `size` last found."""
        return sum(count for _, _, count in self._sizes.values())

    def thin(self, excess: int, surplus: int = 0) -> int:
        """Removes those whose time is up, and at least `excess` bytes and `surplus` files.

        Returns how many went early.
        """
        until, early = time.time() - self.keep_s, 0
        for hour in self._hours():
            if max(excess, surplus) <= 0 and _number(hour) * _HOUR_S > until:
                break
            for written, size, file in sorted(_files(hour)):
                if max(excess, surplus) <= 0 and written > until:
                    return early
                file.unlink(missing_ok=True)
                excess, surplus, early = excess - size, surplus - 1, early + (written > until)
            if (_number(hour) + 2) * _HOUR_S < time.time():  # No writer is about to use it.
                with suppress(OSError):
                    hour.rmdir()
        return early


def _number(hour: Path) -> int:
    return int(hour.stem)


def _timeline(hour: Path) -> int:
    return int(hour.suffix[1:] or 0)


def _rank(hour: Path) -> tuple[int, int]:
    """The order of reading: of two transcripts of a rollout that both stand, the later timeline's counts."""
    return -_timeline(hour), _number(hour)


def _files(hour: Path) -> list[tuple[float, int, Path]]:
    found = ((file, paths.status(file)) for file in paths.inside(hour))
    return [(status.st_mtime, status.st_blocks * 512, file) for file, status in found if status]
