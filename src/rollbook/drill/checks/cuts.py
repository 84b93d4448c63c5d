"""Where each rollout stands in a rolling checkpoint. Facts only, like the rest of `History`.

The promises hold for a rollout with its hold as the close and its release as the reopening. So each rollout
gets a `Pause` of its own, and the checkers judge it as they judge a pause of the whole run.
"""

from collections import defaultdict
from typing import Protocol

from msgspec.structs import replace

from rollbook.drill.record import Attempt, Hold, Pause, Row


class _Indexes(Protocol):
    """Those of `History` that cuts are worked out from."""

    origins: dict[int, Pause | None]
    checkpoints: dict[str, dict[str, Row]]
    of_rollout: dict[str, list[Attempt]]

    def base(self, timeline: int) -> dict[str, Row]: ...

    def listed(self, pause: Pause | None) -> dict[str, str | None]: ...

    def surely_arrived(self, attempt: Attempt, before: float) -> bool: ...


def as_pause(roll: Pause, hold: Hold) -> Pause:
    """One that was never released lasts, at the most, as long as its roll."""
    held = hold.state == "held"
    over = hold.ended or (hold.answered if hold.state and not held else roll.ended)
    times = {"began": hold.began, "prepared": hold.answered if held else None, "ended": over}
    return replace(roll, released=hold.released or None, **times)


class Cuts:
    """Of one roll."""

    def __init__(self, history: _Indexes, roll: Pause, holds: list[Hold]) -> None:
        self._history, self._roll, self.holds = history, roll, holds
        self.cut = {hold.rollout: hold for hold in holds if hold.ok and hold.outcome == "cut"}
        """The hold that counts, for each rollout that has one."""
        self._pauses = {rollout: as_pause(roll, hold) for rollout, hold in self.cut.items()}
        self._outside = replace(roll, released=roll.began, ended=roll.prepared or roll.ended)
        self._at_commit = replace(roll, began=roll.released or roll.ended, prepared=roll.ended)
        origin = history.origins.get(roll.timeline)
        self._inside = {hold.rollout for hold in holds if hold.state == "held"}
        self._inside.update(row.rollout for row in history.base(roll.timeline).values())
        self._inside.update(history.listed(origin))
        self._shown = {row.rollout for row in history.checkpoints.get(roll.name, {}).values()}
        self._shown.update(history.listed(roll))

    def of(self, rollout: str) -> Pause:
        """A rollout that began later closed at the opening. One that was not cut closed at the commit."""
        if rollout not in self._pauses:
            self._pauses[rollout] = self._outside if self._is_outside(rollout) else self._at_commit
        return self._pauses[rollout]

    def _is_outside(self, rollout: str) -> bool:
        """The checkpoint has a say only if the first request may have come on either side of the opening."""
        history, roll = self._history, self._roll
        tries = [
            each
            for each in history.of_rollout.get(rollout, ())
            if each.timeline == roll.timeline and each.role != "stale"
        ]
        if tries and tries[0].sent > self._outside.ended:
            return rollout not in self._inside or not history.origins.get(roll.timeline)
        if rollout in self._inside or rollout in self._shown:
            return False
        if any(history.surely_arrived(each, roll.began) for each in tries):
            return False
        return not tries or any(each.taken and each.arrived < roll.ended for each in tries)


def by_checkpoint(holds: list[Hold]) -> dict[str, list[Hold]]:
    found = defaultdict(list)
    for hold in holds:
        found[hold.checkpoint].append(hold)
    return found
