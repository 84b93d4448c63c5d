"""Since when each hold has kept replies, as any copy can tell. A new leader has no other way to know.

The log has no dates, so a copy goes by when it reads each entry.
"""

import math
from dataclasses import dataclass

from rollbook.core import facts
from rollbook.core.call import Incarnation
from rollbook.core.cluster.run import Run
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.roll import Roll
from rollbook.protocol import timing
from rollbook.protocol.waiting import now


@dataclass(slots=True)
class _Span:
    token: int
    since: float
    witnesses: set[Incarnation] | None
    """If this copy read its start late, the workers that know better."""
    until: float = math.inf
    """When it ends, if the client that has left does not retry."""


def _waiting(book: Book, rollout: str) -> set[Incarnation]:
    """The workers that have a stored reply of it, and no permission to send that."""
    known = book.rollouts.get(rollout)
    branch = known.branches.get(book.summary.timeline) if known else None
    calls = branch.calls.values() if branch else ()
    return {call.claim.holder for call in calls if call.claim and call.stored and not call.sending}


class HoldClock:
    def __init__(self) -> None:
        self.late = True
        """The entries that it gets are old, since this copy is loading or catching up."""
        self._spans: dict[str, _Span] = {}

    def note(self, book: Book, entry: list[facts.Fact]) -> None:
        """The book has taken in the entry."""
        if not (roll := book.summary.roll):
            self._spans.clear()
            return
        changed = {f.rollout for f in entry if isinstance(f, facts.RolloutFact | facts.Held | facts.Carried)}
        for rollout in changed & roll.holds.keys():
            span = self._current(roll, rollout)
            if waiting := _waiting(book, rollout):
                span = span or _Span(roll.holds[rollout].first_token, now(), set() if self.late else None)
                span.until, self._spans[rollout] = math.inf, span
                if self.late and span.witnesses is not None:
                    span.witnesses |= waiting
            elif span:
                span.until = min(span.until, now() + timing.ADOPTION)

    def _current(self, roll: Roll, rollout: str) -> _Span | None:
        span, hold = self._spans.get(rollout), roll.holds.get(rollout)
        return span if span and hold and span.token == hold.first_token and now() < span.until else None

    def since(self, roll: Roll, rollout: str) -> float:
        return span.since if (span := self._current(roll, rollout)) else now()

    def ages(self, roll: Roll | None) -> dict[str, tuple[float, float] | None] | None:
        """For a copy that reads these waits late. One that this copy read late too has no age."""
        if not roll:
            return None
        spans = ((id, span) for id in roll.holds if (span := self._current(roll, id)))
        return {
            id: None if span.witnesses else (now() - span.since, span.until - now()) for id, span in spans
        }

    def learn(self, ages: dict[str, tuple[float, float] | None]) -> None:
        for rollout, span in list(self._spans.items()):
            if span.witnesses and rollout not in ages:
                del self._spans[rollout]
            elif span.witnesses and (age := ages[rollout]):
                kept_s, left_s = age
                span.since, span.until, span.witnesses = now() - kept_s, min(span.until, now() + left_s), None

    def is_undated(self, roll: Roll, rollout: str, run: Run, earliest: float) -> bool:
        """This copy read the wait's start late, a worker that saw it is lost, and no other has told more."""
        span = self._current(roll, rollout)
        if not span or earliest < span.since - timing.HEARTBEAT:
            return False
        return not all(map(run.enrols, span.witnesses or ()))
