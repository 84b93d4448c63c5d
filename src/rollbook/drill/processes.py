"""This machine's processes, from /proc."""

import contextlib
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PAGE_MB = os.sysconf("SC_PAGE_SIZE") / 1e6
_KINDS = {
    "rollbook.server.worker": "worker",
    "rollbook.server.keeper": "keeper",
    "rollbook.drill.traffic.generator": "generator",
    "rollbook.drill.scale.reader": "reader",
    "stub": "stub",
}


@dataclass(frozen=True)
class Process:
    pid: int
    parent: int
    group: int
    cpu_s: float
    """User and system time, of all its threads."""
    command: list[str]
    resident_mb: float

    @property
    def kind(self) -> str:
        return next((kind for word, kind in _KINDS.items() if word in self.command), "other")


def family(ancestor: int) -> list[Process]:
    everyone = {process.pid: process for process in running()}

    def descends(process: Process | None) -> bool:
        return process is not None and (process.pid == ancestor or descends(everyone.get(process.parent)))

    return [process for process in everyone.values() if descends(process)]


def running() -> Iterator[Process]:
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It ended meanwhile.
            fields = (folder / "stat").read_bytes().rpartition(b")")[2].split()
            command = os.fsdecode((folder / "cmdline").read_bytes()).split("\0")
            cpu_s = (int(fields[11]) + int(fields[12])) / _TICKS_PER_S
            yield Process(
                int(folder.name), int(fields[1]), int(fields[2]), cpu_s, command, int(fields[21]) * _PAGE_MB
            )
