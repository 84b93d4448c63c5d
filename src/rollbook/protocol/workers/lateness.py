"""Whether a worker is behind, so that clients take load elsewhere before it has to refuse any."""

import math
from collections import deque

from rollbook.protocol import timing

HEADER = "Rollbook-Behind"
_SECONDS = 3
"""So many in a row must be late. The burst at a reopening is shorter."""
_MOST_MOVED = 0.5
_MOVED_PER_S = 0.25
"""The share of its callers that are asked to move, for each second that a request waits."""


class Lateness:
    def __init__(self) -> None:
        self._waits = deque([0.0] * _SECONDS, maxlen=_SECONDS)
        """The mean wait in each of the last seconds that had a request."""
        self._ends = -math.inf
        self._total_s, self._count = 0.0, 0
        self.share = 0.0
        """Of its calls, how many ask their clients to move. If all did, another worker would be swamped."""

    def note(self, moment: float, waited_s: float) -> None:
        """A request waited this long between reaching the host and starting."""
        if moment >= self._ends:
            lately = moment < self._ends + _SECONDS
            self._waits.append(self._total_s / self._count if lately else 0)
            self._ends, self._total_s, self._count = moment + 1, 0.0, 0
            least_s = min(self._waits)
            self.share = min(_MOST_MOVED, _MOVED_PER_S * least_s) if least_s > timing.BEHIND_CLIENTS else 0
        self._total_s += waited_s
        self._count += 1

    def is_behind(self, moment: float) -> bool:
        return bool(self.share) and moment < self._ends + _SECONDS
