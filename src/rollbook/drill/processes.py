"""This machine's processes, from /proc."""

import contextlib
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Process:
    pid: int
    parent: int
    group: int
    cpu_s: float
    """User and system time, of all its threads."""
    command: list[str]


def running() -> Iterator[Process]:
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It ended meanwhile.
            fields = (folder / "stat").read_bytes().rpartition(b")")[2].split()
            command = os.fsdecode((folder / "cmdline").read_bytes()).split("\0")
            cpu_s = (int(fields[11]) + int(fields[12])) / _TICKS_PER_S
            yield Process(int(folder.name), int(fields[1]), int(fields[2]), cpu_s, command)
