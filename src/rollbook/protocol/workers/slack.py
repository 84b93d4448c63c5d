"""How far apart a worker can afford a shard's rounds to be.

A worker whose event loop runs late would leave a quick answer unread. Its commands may wait a few times that
long for a round, which many then share. A worker that keeps up has no slack.
"""

import asyncio

from rollbook.protocol import timing
from rollbook.protocol.waiting import now

_WEIGHT = 1 / 8
"""Of the latest sample, so that one long turn of the loop changes little."""


class Slack:
    def __init__(self) -> None:
        self._gap_s = 0.0
        self._sampling = False

    def gap_s(self) -> float:
        if not self._sampling:
            self._sampling = True
            due = now() + timing.LAG_SAMPLE
            asyncio.get_running_loop().call_at(due, self._sample, due)
        return self._gap_s

    def _sample(self, due: float) -> None:
        self._sampling = False
        lag_s = max(0.0, now() - due - 0.001)  # Loops round timers to the millisecond.
        self._gap_s += _WEIGHT * (min(timing.GAP_PER_LAG * lag_s, timing.WIDEST_GAP) - self._gap_s)
