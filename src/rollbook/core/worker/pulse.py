"""The latest calls, their tokens and how long they took, in a form that adds up across workers."""

import math
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec import Struct

HISTORY_S = 300
SPANS_S = (HISTORY_S, 5 * 3600, 10 * 86400)
"""A history of each length is kept, all in as many steps."""
LATENCY_WINDOW_S = 60
_BUCKETS_PER_DOUBLING = 8
"""So a quantile is within 5% of the truth."""


class Traffic(Struct, array_like=True, gc=False):
    delivered: list[int]
    """Calls in each whole step, the latest first. A new worker's list is short."""
    undelivered: list[int]
    latency: dict[int, int]
    """The delivered calls of the latency window, by bucket."""
    tokens: list[int] = []
    """Of the delivered replies."""

    @property
    def history(self) -> dict[str, list[int]]:
        return {"delivered": self.delivered, "undelivered": self.undelivered, "tokens": self.tokens}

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
    tokens: list[int] = []
    latency: Counter[int] = Counter()
    for part in parts:
        delivered, undelivered = add(delivered, part.delivered), add(undelivered, part.undelivered)
        tokens = add(tokens, part.tokens)
        latency.update(part.latency)
    return Traffic(delivered, undelivered, dict(latency), tokens)


@dataclass(slots=True)
class _Step:
    delivered: int = 0
    undelivered: int = 0
    tokens: int = 0
    latency: Counter[int] = field(default_factory=Counter)


class _History:
    def __init__(self, now_s: float, span_s: int) -> None:
        self.span_s, self._step_s = span_s, span_s // HISTORY_S
        self._latest = int(now_s // self._step_s)
        self._steps = deque([_Step()], maxlen=HISTORY_S + 1)

    def at(self, now_s: float) -> _Step:
        if passed := int(now_s // self._step_s) - self._latest:
            self._steps.extendleft(_Step() for _ in range(min(passed, HISTORY_S + 1)))
            self._latest += passed
        return self._steps[0]

    def whole(self, now_s: float, seconds: int) -> list[_Step]:
        self.at(now_s)
        return list(self._steps)[1 : 1 + seconds // self._step_s]


class Pulse:
    """A call counts only in its second, which is added to the longer histories once it is over."""

    def __init__(self, now_s: float) -> None:
        self._seconds, *self._longer = (_History(now_s, span_s) for span_s in SPANS_S)
        self._began, self._second = math.floor(now_s), self._seconds.at(now_s)

    def ended(self, now_s: float, took_s: float, *, delivered: bool, tokens: int = 0) -> None:
        second = self._advance(now_s)
        if delivered:
            second.delivered += 1
            second.tokens += tokens
            second.latency[round(math.log2(max(took_s, 1e-4)) * _BUCKETS_PER_DOUBLING)] += 1
        else:
            second.undelivered += 1

    def traffic(self, now_s: float, seconds: int) -> Traffic:
        """In the finest steps that cover so many seconds."""
        self._advance(now_s)
        latency: dict[int, int] = {}
        for second in self._seconds.whole(now_s, LATENCY_WINDOW_S):
            for bucket, count in second.latency.items():
                latency[bucket] = latency.get(bucket, 0) + count
        covering = (each for each in (self._seconds, *self._longer) if each.span_s >= seconds)
        steps = next(covering, self._longer[-1]).whole(now_s, seconds)
        delivered, undelivered = [each.delivered for each in steps], [each.undelivered for each in steps]
        return Traffic(delivered, undelivered, latency, [each.tokens for each in steps])

    def _advance(self, now_s: float) -> _Step:
        if now_s >= self._began + 1:
            for history in self._longer:
                step = history.at(self._began)
                step.delivered += self._second.delivered
                step.undelivered += self._second.undelivered
                step.tokens += self._second.tokens
            self._began, self._second = math.floor(now_s), self._seconds.at(now_s)
        return self._second
