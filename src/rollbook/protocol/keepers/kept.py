"""Since when each hold has kept replies, as any copy can tell. A new leader has no other way to know."""

import math
from typing import NamedTuple

from rollbook.core import facts
from rollbook.core.shard.roll import Roll
from rollbook.protocol import timing
from rollbook.protocol.waiting import now


class _Span(NamedTuple):
    token: int
    since: float
    until: float = math.inf
    """When it ends, if the client that has left does not retry."""


class Kept:
    def __init__(self) -> None:
        self._spans: dict[str, _Span] = {}

    def note(self, roll: Roll | None, position: int, entry: list[facts.Fact]) -> None:
        if not roll:
            self._spans.clear()
            return
        for fact in entry:
            if isinstance(fact, facts.Recorded):
                if (hold := roll.holds.get(fact.rollout)) and hold.token <= position:
                    self._spans[fact.rollout] = _Span(hold.token, self.since(roll, fact.rollout))
            elif isinstance(fact, facts.Moved) and (span := self._spans.get(fact.rollout)):
                self._spans[fact.rollout] = span._replace(until=min(span.until, now() + timing.ADOPTION))

    def since(self, roll: Roll | None, rollout: str) -> float:
        span, hold = self._spans.get(rollout), roll.holds.get(rollout) if roll else None
        return span.since if span and hold and span.token == hold.token and now() < span.until else now()
