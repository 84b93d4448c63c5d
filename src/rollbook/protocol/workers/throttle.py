"""Refusing calls on behalf of a shard that is refusing them.

A refusal costs a leader nearly as much CPU as a call. So while it refuses, each worker passes on only a
little more than it admits, and tells it how many it kept back.
"""

import math

from rollbook.core import commands
from rollbook.protocol import timing
from rollbook.protocol.waiting import now

_FALL, _RISE = 0.85, 1.03
"""How the share changes with each refusal and each admission. They balance at one refusal to five calls."""
_LEAST = 0.05
_QUIET_S = 1.0
"""It passes everything on once the shard has refused nothing for this long."""


class Throttle:
    def __init__(self) -> None:
        self.refusal: commands.Refused | None = None
        """The shard's latest, while that is in force."""
        self.kept_back = 0
        """The new calls that the shard has yet to hear of."""
        self._share, self._due, self._refused_at = 1.0, 0.0, -math.inf

    @property
    def lately(self) -> bool:
        return now() < self._refused_at + timing.LATELY

    def refused(self, refusal: commands.Refused) -> None:
        self.refusal, self._refused_at = refusal, now()
        self._share = max(_LEAST, self._share * _FALL)

    def admitted(self) -> None:
        self._share = min(1, self._share * _RISE)

    def require_turn(self, *, retry: bool) -> None:
        if now() > self._refused_at + _QUIET_S:
            self.refusal, self._share = None, 1
        self._due += self._share
        if self.refusal and self._due < 1:
            self.kept_back += not retry
            raise self.refusal.error()
        self._due %= 1
