"""How fast a process runs, by the kernel's account: of the time that it wants a core, the share that it gets.

Lateness shows a slow host only while it has too much to do. This shows it with no calls too.
"""

import math
from collections.abc import Callable

from rollbook.protocol.waiting import now

_SAMPLE_S, _MEMORY_S = 1.0, 8.0
"""How often it looks, and about how far back the time counts. Shorter spells say little of the next."""


class Speed:
    def __init__(self, totals_s: Callable[[], tuple[float, float, float, float]]) -> None:
        """`totals_s` gives how long the loop has run and waited for a core, and how long the machine's
        cores have run and been stolen by a hypervisor."""
        self._totals_s = totals_s
        self._sampled_at, self._last_s = now(), totals_s()
        self._ran_s = self._wanted_s = 0.0

    def __call__(self) -> float:
        """From 0 to 1. It is 1 if the kernel says nothing."""
        if (moment := now()) >= self._sampled_at + _SAMPLE_S:
            before_s, self._last_s = self._last_s, self._totals_s()
            ran_s, queued_s, busy_s, stolen_s = (
                max(0, total_s - was_s) for total_s, was_s in zip(self._last_s, before_s, strict=True)
            )
            weight, self._sampled_at = math.exp((self._sampled_at - moment) / _MEMORY_S), moment
            self._ran_s = weight * self._ran_s + ran_s
            self._wanted_s = weight * self._wanted_s + ran_s * (1 + (busy_s and stolen_s / busy_s)) + queued_s
        return self._ran_s / self._wanted_s if self._ran_s else 1
