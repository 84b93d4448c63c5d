"""One budget for a process's background work, which yields to calls: saves, compaction and new copies.

A job books each step's bytes, and rests for as long as it is told. While the process's timers are on time,
that is no time at all. The later they run, which is what every call's message feels too, the further apart
the steps of all its jobs are. A floor lets every job end. See journal/load-goes-where-there-is-room.md.
"""

import math

from rollbook.protocol import timing
from rollbook.protocol.waiting import now, running_loop

LEAST_BYTES_PER_S = 2**22
_PROMPT_S, _LATEST_S = 0.003, 0.03
"""Between these, the time for a byte grows from nothing to that of the least rate."""
_WEIGHT = 1 / 8
"""Of the latest sample, so that one long turn of the loop changes little."""


class Budget:
    def __init__(self) -> None:
        self._late_s = 0.0
        self._free_at = self._booked_at = -math.inf
        self._sampling = False

    @property
    def owed_s(self) -> float:
        """How long until all that was booked has been rested for."""
        return max(0, self._free_at - now())

    def book(self, size: int) -> float:
        """Returns how long to rest before the next step. Only for work beside which calls are running."""
        self._booked_at = moment = now()
        if not self._sampling:
            self._sampling = True
            self._sample(moment + self._late_s)
        strain = min(1, max(0, (self._late_s - _PROMPT_S) / (_LATEST_S - _PROMPT_S)))
        self._free_at = max(moment, self._free_at) + strain * size / LEAST_BYTES_PER_S
        return self._free_at - moment

    def _sample(self, due: float) -> None:
        """It goes on only while some job is running, so that a process with none wakes for nothing."""
        self._late_s += _WEIGHT * (min(now() - due, 3 * _LATEST_S) - self._late_s)
        self._sampling = now() < max(self._booked_at, self._free_at) + timing.PEER
        if self._sampling:
            due = now() + timing.LAG_SAMPLE
            running_loop().call_at(due, self._sample, due)
