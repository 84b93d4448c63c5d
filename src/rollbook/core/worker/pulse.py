"""How many calls have ended lately and how long they took, in a form that adds up across workers."""

import math
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec import Struct

HISTORY_S = 300
LATENCY_WINDOW_S = 60
_BUCKETS_PER_DOUBLING = 8
"""So a quantile is within 5% of the truth."""


class Traffic(Struct, array_like=True, gc=False):
    delivered: list[int]
    """Calls in each whole second, the latest first. A new worker's list is short."""
    undelivered: list[int]
    latency: dict[int, int]
    """The delivered calls of the latency window, by bucket."""

    def quantile_s(self, share: float) -> float | None:
        rank = share * sum(self.latency.values())
        for bucket, count in sorted(self.latency.items()):
            if (rank := rank - count) <= 0:
                return round(math.exp2(bucket / _BUCKETS_PER_DOUBLING), 4)
        return None


def combined(parts: Iterable[Traffic]) -> Traffic:
    def add(total: list[int], part: list[int]) -> list[int]:
        return [a + b for a, b in zip(total, part, strict=False)] + total[len(part) :] + part[len(total) :]

    delivered: list[int] = []
    undelivered: list[int] = []
    latency: Counter[int] = Counter()
    for part in parts:
        delivered, undelivered = add(delivered, part.delivered), add(undelivered, part.undelivered)
        latency.update(part.latency)
    return Traffic(delivered, undelivered, dict(latency))


@dataclass(slots=True)
class _Second:
    delivered: int = 0
    undelivered: int = 0
    latency: Counter[int] = field(default_factory=Counter)


class Pulse:
    def __init__(self, now_s: float) -> None:
        self._latest = math.floor(now_s)
        self._seconds = deque([_Second()], maxlen=HISTORY_S + 1)

    def ended(self, now_s: float, took_s: float, *, delivered: bool) -> None:
        second = self._advance(now_s)
        if delivered:
            second.delivered += 1
            second.latency[round(math.log2(max(took_s, 1e-4)) * _BUCKETS_PER_DOUBLING)] += 1
        else:
            second.undelivered += 1

    def traffic(self, now_s: float, seconds: int) -> Traffic:
        self._advance(now_s)
        whole = list(self._seconds)[1:]
        latency: dict[int, int] = {}
        for second in whole[:LATENCY_WINDOW_S]:
            for bucket, count in second.latency.items():
                latency[bucket] = latency.get(bucket, 0) + count
        whole = whole[:seconds]
        return Traffic([each.delivered for each in whole], [each.undelivered for each in whole], latency)

    def _advance(self, now_s: float) -> _Second:
        if passed := math.floor(now_s) - self._latest:
            self._seconds.extendleft(_Second() for _ in range(min(passed, HISTORY_S + 1)))
            self._latest += passed
        return self._seconds[0]
