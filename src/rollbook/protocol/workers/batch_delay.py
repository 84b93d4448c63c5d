"""How far apart a worker can afford a shard's rounds to be.

A worker whose event loop runs late would leave a quick answer unread. Its commands may wait a few times that
long for a round, which many then share. So may those of a worker that has little time to spare: callers that
take workers in turn all queue at the slowest, and one prompt worker would set the pace of every shard.

Any other worker has no slack.
"""

import asyncio
from collections.abc import Callable

from rollbook.protocol import timing
from rollbook.protocol.waiting import now

_WEIGHT = 1 / 8
"""Of the latest sample, so that one long turn of the loop changes little."""
_BUSY, _FULL = 0.7, 0.9
"""Between these shares of a core, the gap grows from nothing to the widest."""


class BatchDelay:
    def __init__(self, cpu_s: Callable[[], float]) -> None:
        self._cpu_s = cpu_s
        self._gap_s = self._for_lag_s = self._busy = 0.0
        self._sampled = now(), cpu_s()
        self._sampling = False

    def gap_s(self) -> float:
        if not self._sampling:
            self._sampling = True
            due = now() + timing.LAG_SAMPLE
            asyncio.get_running_loop().call_at(due, self._sample, due)
        return self._gap_s

    def _sample(self, due: float) -> None:
        self._sampling = False
        (then, spent_s), self._sampled = self._sampled, (now(), self._cpu_s())
        lag_s = max(0.0, now() - due - 0.001)  # Loops round timers to the millisecond.
        self._for_lag_s += _WEIGHT * (min(timing.GAP_PER_LAG * lag_s, timing.WIDEST_GAP) - self._for_lag_s)
        span_s = self._sampled[0] - then
        self._busy += (self._sampled[1] - spent_s - self._busy * span_s) / max(span_s, timing.BUSY_SPAN)
        fullness = min(1.0, (self._busy - _BUSY) / (_FULL - _BUSY))
        self._gap_s = max(self._for_lag_s, fullness * timing.WIDEST_GAP)
