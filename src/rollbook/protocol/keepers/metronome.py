"""Starting the rounds of all of a keeper's shards at once, for the commands that can wait.

What they have for one peer then leaves in one write, each keeper wakes once for it, and their syncs reach the
disk together. See journal/rounds-in-step.md.
"""

import math
from collections.abc import Callable

from rollbook.protocol import timing
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import running_loop


def period_for(gap_s: float, *, on_beat: bool) -> float:
    """The beat that is nearest to the gap which a worker allows, or 0 if that gap is too short for any."""
    if gap_s >= timing.BEAT * math.sqrt(2):
        return 2 * timing.BEAT
    return timing.BEAT if on_beat or gap_s >= timing.BEAT / math.sqrt(2) else 0


class Metronome:
    """It goes by the Unix clock, just after the beat of workers that are short of CPU."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._due: dict[float, dict[Callable[[], None], None]] = {}

    def join(self, period_s: float, push: Callable[[], None]) -> None:
        if (due := self._due.get(period_s)) is None:
            due = self._due[period_s] = {}
            least_s = 0.001  # Loops round timers to the millisecond, so the last beat may have come early.
            wait_s = least_s + (timing.BEAT_SPREAD - self._process.unix_time() - least_s) % period_s
            running_loop().call_later(wait_s, self._strike, period_s)
        due[push] = None

    def _strike(self, period_s: float) -> None:
        for push in self._due.pop(period_s):
            self._process.crew.soon(push)
