"""What the cluster had been told about a rollout, and what its agent had read, at one point of a run.

A client cannot see when a request takes effect, so each question is asked in two ways: `surely`, of what was
answered by then, and otherwise of whatever had been sent.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from rollbook.drill.checks.history import History
from rollbook.drill.checks.losses import unacknowledged
from rollbook.drill.record import Attempt, Pause, Word


class _Until(NamedTuple):
    surely: float
    possibly: float


class Moment:
    """It sees its own timeline so far, and each that it descends from as far as the checkpoint between."""

    def __init__(self, history: History, timeline: int, surely: float, possibly: float) -> None:
        self.history, self.timeline = history, timeline
        self.timelines: dict[int, _Until | Pause] = {timeline: _Until(surely, possibly)}
        self._without: set[str] = set()
        while origin := history.origins.get(timeline):
            timeline = origin.timeline
            self.timelines[timeline] = origin
            self._without.update(origin.without)

    @classmethod
    def of_close(cls, history: History, pause: Pause) -> "Moment":
        moment = cls(history, pause.timeline, pause.began, pause.ended)
        moment.timelines[pause.timeline] = pause
        return moment

    def _until(self, rollout: str) -> dict[int, _Until]:
        return {
            timeline: end if isinstance(end, _Until) else _close(self.history.as_seen_by(rollout, end))
            for timeline, end in self.timelines.items()
        }

    def attempts(self, rollout: str) -> list[Attempt]:
        """Those that may have arrived."""
        until = self._until(rollout)
        return [
            attempt
            for attempt in self.history.of_rollout.get(rollout, ())
            if attempt.timeline in until and attempt.sent < until[attempt.timeline].possibly
        ]

    def surely_taken(self, rollout: str) -> list[Attempt]:
        """Those whose reply the cluster must have seen acknowledged."""
        until = self._until(rollout)
        taken = (a for a in self.attempts(rollout) if a.taken and not unacknowledged(self.history, a))
        return [
            each
            for each in taken
            if each.arrived < until[each.timeline].surely and not self.history.was_struck(each)
        ]

    def words(self, rollout: str, *, surely: bool) -> Iterator[Word]:
        for word in self.history.words.get(rollout, ()):
            if not (until := self._until(rollout).get(word.timeline)):
                continue
            if (word.status == 200 and word.ended < until.surely) if surely else word.began < until.possibly:
                yield word

    def started(self, rollout: str, *, surely: bool) -> bool:
        return any(word.verb == "start" for word in self.words(rollout, surely=surely))

    def acked(self, rollout: str, *, surely: bool) -> set[str]:
        return {word.call for word in self.words(rollout, surely=surely) if word.call}

    def claimed(self, rollout: str) -> set[str]:
        """The calls that a request may have quoted, or the trainer may have acked."""
        return self.acked(rollout, surely=False) | {a.parent for a in self.attempts(rollout) if a.parent}

    def ended(self, rollout: str, *, surely: bool) -> bool:
        words = self.words(rollout, surely=surely)
        return rollout in self._without or any(word.verb in ("cancel", "finish") for word in words)

    def read(self, rollout: str) -> set[str]:
        """The replies that the agent's process reads in this timeline, or remembers from its snapshot."""
        history, calls = self.history, set[str]()
        timeline, until = self.timeline, math.inf
        while True:
            tries = (each for each in history.of_rollout.get(rollout, ()) if each.timeline == timeline)
            taken = (each for each in tries if each.taken and each.role != "stale")
            taken = (each for each in taken if not history.was_undone(each))
            calls.update(each.call for each in taken if each.call and each.ended < until)
            if (remembered := history.remembered.get((timeline, rollout))) is not None:
                return calls.union(*map(history.ancestry, remembered))
            if not (origin := history.origins.get(timeline)):
                return calls
            origin = history.as_seen_by(rollout, origin)
            # A rollout that a roll did not cut closes after the commit was sent, and reads until then.
            timeline, until = origin.timeline, max(origin.released or origin.ended, origin.prepared or 0)


def _close(pause: Pause) -> _Until:
    """What a held rollout's agent or trainer says until its release still counts as evidence."""
    return _Until(pause.began, pause.ended if pause.rolling else pause.prepared or pause.ended)
