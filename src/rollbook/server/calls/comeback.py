"""Giving a worker that was slow its load back in steps.

With no calls, a host at a third of its speed answers promptly, so its quarantine ends. Its agents' URLs name
it, so they would all be back at once, and jam it again. So it keeps only a share of its rollouts, and
goes on redirecting the others. The share grows while its requests hardly wait, and falls when they do.
"""

import math
from hashlib import blake2b

from rollbook.protocol.workers.lateness import Lateness

_LEAST, _STEP, _FALL = 0.05, 0.05, 0.7
_STEP_S = 1.0
_LATE_S = 0.03
"""The mean wait of a second's requests before they start."""
_STEADY_STEPS = 60
"""It is watched for so many after it has all its load, since that arrives only as the agents next call."""


class Comeback:
    def __init__(self, lateness: Lateness) -> None:
        self._lateness = lateness
        self._share, self._steps_left, self._stepped_at = 1.0, 0, -math.inf

    @property
    def under_way(self) -> bool:
        return self._steps_left > 0

    def begin(self) -> None:
        self._share, self._steps_left = _LEAST, _STEADY_STEPS

    def keeps(self, rollout: str, moment: float) -> bool:
        """A rollout that it has taken back stays until the share falls."""
        if moment >= self._stepped_at + _STEP_S:
            self._stepped_at = moment
            late = self._lateness.latest_s(moment) > _LATE_S
            self._share = max(_LEAST, self._share * _FALL) if late else min(1, self._share + _STEP)
            self._steps_left = self._steps_left - 1 if self._share == 1 else _STEADY_STEPS
        place = blake2b(rollout.encode(), digest_size=2, person=b"comeback").digest()
        return int.from_bytes(place) < self._share * 2**16
