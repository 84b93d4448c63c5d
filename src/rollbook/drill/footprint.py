"""What a cluster's processes and disks hold, sampled over time, and whether that stays flat."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple

from rollbook.drill import processes
from rollbook.drill.cluster import LocalCluster

Quantity = Literal["memory_mib", "descriptors", "disk_mib"]

GROWTH = 1.1
NOISE: dict[Quantity, float] = {"memory_mib": 4, "descriptors": 8, "disk_mib": 4}
"""The last quarter's mean may be `GROWTH` times the second quarter's, plus this. The first is warm-up.
A series that rises by more than this in both of the last two quarters grows, however large it is."""


class Gauge(NamedTuple):
    of: str
    quantity: Quantity
    value: float
    pid: int = 0


def kept_for_good(replies: int, turns: int) -> float:
    """What a deleted rollout leaves in log and index: 64 bytes for id and ending, and 16 a reply."""
    return 2 * replies * (16 + 64 / turns)


def measure(cluster: LocalCluster, kept: float) -> Iterator[Gauge]:
    """Each disk counts without the `kept` bytes."""
    yield from _process("drill", os.getpid())
    running = list(processes.running())
    for host in cluster.hosts:
        yield Gauge(host.name, "disk_mib", round((stored_under(Path(host.dir)) - kept) / 2**20, 1))
        numbers: dict[str, int] = defaultdict(int)
        for process in sorted((each for each in running if each.group == host.pid), key=lambda p: p.pid):
            role = "node" if process.pid == host.pid else _role(process.command)
            yield from _process(f"{host.name}/{role}{numbers[role] if role == 'worker' else ''}", process.pid)
            numbers[role] += 1


def _role(command: list[str]) -> str:
    modules = (word.rpartition(".")[2] for word in command if word.startswith("rollbook.server."))
    return next(modules, os.path.basename(command[0]))


def _process(name: str, pid: int) -> Iterator[Gauge]:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has just ended.
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        yield Gauge(name, "memory_mib", round(pages * os.sysconf("SC_PAGE_SIZE") / 2**20, 1), pid)
        yield Gauge(name, "descriptors", len(os.listdir(f"/proc/{pid}/fd")), pid)


def bytes_under(directory: Path) -> int:
    total = 0
    for file in (Path(folder, name) for folder, _, names in os.walk(directory) for name in names):
        with contextlib.suppress(FileNotFoundError):
            total += file.lstat().st_blocks * 512
    return total


def stored_under(host_dir: Path) -> int:
    """Without the host's reserve, whose fixed size would hide some growth."""
    reserve = host_dir / "reserve"
    return bytes_under(host_dir) - (reserve.stat().st_blocks * 512 if reserve.exists() else 0)


@dataclass
class Trend:
    of: str
    quantity: Quantity
    quarters: list[float | None]
    """The mean in each quarter of the run."""
    peak: float
    outcome: Literal["flat", "grows", "restarted", "unmeasured"]


class Series:
    """Keeps sums, not samples, so that a long soak needs no more memory than a short one."""

    def __init__(self, first: Gauge) -> None:
        self._first = first
        self._sums, self._counts = [0.0] * 4, [0] * 4
        self._peak = 0.0
        self._restarted = False

    def add(self, progress: float, gauge: Gauge) -> None:
        quarter = min(3, int(4 * progress))
        self._sums[quarter] += gauge.value
        self._counts[quarter] += 1
        self._peak = max(self._peak, gauge.value)
        self._restarted |= gauge.pid != self._first.pid  # That would hide a leak.

    def trend(self) -> Trend:
        means = [
            round(total / n, 1) if n else None for total, n in zip(self._sums, self._counts, strict=True)
        ]
        trend = Trend(self._first.of, self._first.quantity, means, self._peak, "unmeasured")
        if self._restarted:
            trend.outcome = "restarted"
        elif means[1] is not None and means[2] is not None and means[3] is not None:
            noise = NOISE[trend.quantity]
            steady = min(means[2] - means[1], means[3] - means[2]) > noise
            trend.outcome = "grows" if steady or means[3] > GROWTH * means[1] + noise else "flat"
        return trend
