"""When a worker's calls stand aside for a prepare: from the roll call until it hears of `prepared`.

The sends under way then end while the pause is being written, and the rounds have the loops and the shards
to themselves. It only delays work that the pause would delay anyway, so no promise rests on it.
"""

import math
from enum import IntEnum, auto

from rollbook.core.cluster.run import Run
from rollbook.protocol.waiting import now

LONGEST_S = 0.75
PER_CALL_S = 0.004
"""After each step, calls wait for the next for at most the first, and at most this for each that is open."""
REST_S = 2.0
"""They do not for a checkpoint that comes sooner after they last did, or those in a row would starve them."""


class Step(IntEnum):
    OPEN = auto()
    CALLED = auto()
    CLOSED = auto()
    PREPARED = auto()
    RELEASED = auto()
    LEFT_RUNNING = auto()
    """The trainer has gone on, or the commit waits for some client."""

    @staticmethod
    def of(run: Run) -> "Step":
        if not run.pause:
            return Step.OPEN
        if run.pause.released:
            return Step.LEFT_RUNNING
        return Step.PREPARED if run.pause.checkpoint.state == "prepared" else Step.CLOSED


class Hush:
    def __init__(self) -> None:
        self._reached = 0, Step.OPEN
        self._rested, self._last = True, -math.inf

    def after(self, epoch: int, step: Step, calls: int) -> float | None:
        """How long calls stand aside from now on, or None if that step is no news."""
        if (epoch, step) <= self._reached:
            return None
        if self._reached <= (epoch, Step.OPEN):
            self._rested = now() > self._last + REST_S
        self._reached = epoch, step
        if step not in (Step.CALLED, Step.CLOSED) or not self._rested:
            return 0
        self._last = now()
        return min(LONGEST_S, calls * PER_CALL_S)
