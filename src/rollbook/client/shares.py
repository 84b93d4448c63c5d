"""A worker that is busier than the others gets fewer new rollouts. See journal/where-the-stall-goes.md.

A checkpoint waits for the slowest host, and so do the slowest calls, long before that host is behind.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from random import Random
from statistics import median

BUSY = "Rollbook-Busy"
"""The percentage of the time for which a worker's loop runs, or waits for a core."""
_IDLE = 30
_ABOVE_MEDIAN = 1.15
"""Up to either of these it keeps all its rollouts, since calls cost less on their shard's host."""
_SPAN = 20
"""Its share falls to nothing over so many points more,"""
_LEAST = 0.25
"""but not below this, since a whole batch may start on one reading."""
_MANY = 32
"""Among so many workers, the first gets only that. The trainer asks it first, so it coordinates."""


class Shares:
    def __init__(self) -> None:
        self._busy: dict[str, int] = {}

    def note(self, worker: str, header: str | None) -> None:
        with suppress(ValueError):
            self._busy[worker] = int(header or "")
            return
        self._busy.pop(worker, None)

    def takes(self, worker: str, rollout: str, workers: Sequence[str]) -> bool:
        share = _LEAST if len(workers) >= _MANY and worker == workers[0] else self._share(worker)
        return share >= 1 or Random(f"{rollout} {worker}").random() < share

    def _share(self, worker: str) -> float:
        known = self._busy.copy()  # Other threads take notes.
        if (busy := known.get(worker, 0)) <= _IDLE:
            return 1
        excess = busy - max(_IDLE, _ABOVE_MEDIAN * median(known.values()))
        return max(_LEAST, 1 - excess / _SPAN)


def candidates(workers: Sequence[str], rollout: str, preferred: str) -> Iterator[str]:
    """In each rollout's own order, so that a lost host's share is spread over all the others."""
    yield preferred
    others = [url for url in workers if url != preferred]
    Random(rollout).shuffle(others)
    yield from others
