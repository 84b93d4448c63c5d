"""Since when each hold has kept replies, as any copy can tell. A new leader has no other way to know."""

import math
from dataclasses import dataclass, field

from rollbook.core import facts
from rollbook.core.shard.roll import Roll
from rollbook.protocol import timing
from rollbook.protocol.waiting import now


@dataclass(slots=True)
class _Span:
    token: int
    since: float
    until: float = math.inf
    """When it ends, if the client that has left does not retry."""
    calls: set[str] = field(default_factory=set)
    """Those whose replies wait."""


class Kept:
    def __init__(self) -> None:
        self._spans: dict[str, _Span] = {}

    def note(self, roll: Roll | None, position: int, entry: list[facts.Fact]) -> None:
        if not roll:
            self._spans.clear()
            return
        for fact in entry:
            if isinstance(fact, facts.Recorded | facts.Claimed):
                if (hold := roll.holds.get(fact.rollout)) and hold.token <= position:
                    kept = self._current(roll, fact.rollout) or _Span(hold.token, now())
                    kept.calls.add(fact.call)
                    kept.until, self._spans[fact.rollout] = math.inf, kept
            elif isinstance(fact, facts.Moved) and (span := self._spans.get(fact.rollout)):
                if fact.event.ends_claim:
                    span.calls.discard(fact.call)
                if not span.calls:
                    span.until = min(span.until, now() + timing.ADOPTION)

    def _current(self, roll: Roll | None, rollout: str) -> _Span | None:
        span, hold = self._spans.get(rollout), roll.holds.get(rollout) if roll else None
        return span if span and hold and span.token == hold.token and now() < span.until else None

    def since(self, roll: Roll | None, rollout: str) -> float:
        return span.since if (span := self._current(roll, rollout)) else now()
