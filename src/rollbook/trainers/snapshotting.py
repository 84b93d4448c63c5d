"""How a job takes its snapshots, and what a save in one pause and a rolling one share."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import get_args

from rollbook.client import TimelineEnded
from rollbook.client.attempt import Attempt
from rollbook.client.records import Checkpoint
from rollbook.client.steps import When
from rollbook.trainers.fleet import Fleets
from rollbook.trainers.tasks import Task

SNAPSHOT_LIMIT_S = 20.0
"""A slower snapshot is given up by default, so that it cannot take a pause or a hold to its limit."""
HOLD_SPARE_S = 8.0
"""What a hold is given beyond its snapshot's limit."""
LONGEST_SNAPSHOT_S = 890.0
ASYNC_AT_ONCE = 64
"""In a roll that takes the place of a pause."""

Decided = Callable[[Attempt], Awaitable[object]]
"""Waits for the commit of a block that has ended, and raises if that fails."""


class TooManyForAPause(Exception):
    """The snapshot functions that are not async need longer in all than a pause or a hold has."""


class ForkedMeanwhile(Exception):
    """An agent forked between a roll's opening and its own snapshot. The next roll has that fork."""


@dataclass(frozen=True)
class Snapshots:
    """The job's options."""

    at_once: int | None = None
    """Unset, all snapshots share one short pause. A roll takes any number, but the trainer waits for it.
    Set it if they cannot all be taken in one pause. See journal/rolling-client.md."""
    when: When = "now"
    """With "in_call", no snapshot catches a tool half done. It is off since each must then wait for its
    agent's next call. Turn it on for snapshots of a disk alone. See journal/safe-points.md."""
    wait_s: float | None = None
    chosen_limit_s: float | None = None
    is_overdue: Callable[[], bool] = bool
    """A preemption leaves no time for more snapshots."""

    def __post_init__(self) -> None:
        if self.at_once is not None and self.at_once < 1:
            raise ValueError(f"`snapshots_at_once` must be above 0, not {self.at_once}.")
        if self.when not in get_args(When):
            raise ValueError(f'`snapshot_when` must be "now" or "in_call", not {self.when!r}.')
        if self.wait_s is not None and (self.when == "now" or not self.wait_s >= 0):
            raise ValueError(
                '`snapshot_wait_s` must be 0 or more, and goes only with `snapshot_when="in_call"`.'
            )
        if not 0 < self.limit_s <= LONGEST_SNAPSHOT_S:
            raise ValueError(
                f"`snapshot_limit_s` must be above 0 and at most {LONGEST_SNAPSHOT_S:g}, not {self.limit_s}."
            )

    def among(self, fleets: Fleets) -> "Snapshots":
        """Sandboxes never all stand still at once, and a disk alone is taken only at a safe point."""
        if not fleets.all:
            return self
        when = self.when if all(each.platform.keeps_memory for each in fleets.all) else "in_call"
        return replace(self, at_once=self.at_once or ASYNC_AT_ONCE, when=when)

    def when_for(self, task: Task | None) -> When:
        """One with no snapshot to take may make no call either, as when it is restored but not started."""
        return self.when if task and task.snapshot and not task.at_rest else "now"

    @property
    def limit_s(self) -> float:
        return SNAPSHOT_LIMIT_S if self.chosen_limit_s is None else self.chosen_limit_s

    @property
    def hold_limit_s(self) -> float | None:
        return self.limit_s + HOLD_SPARE_S if self.limit_s > SNAPSHOT_LIMIT_S else None

    @property
    def fit_a_pause(self) -> bool:
        return not self.at_once and self.when == "now" and not self.hold_limit_s


def check_timeline(begun: Checkpoint, timeline: int) -> None:
    if begun.timeline != timeline:
        raise TimelineEnded(410, "timeline_ended", "Another job has restored this run.")
