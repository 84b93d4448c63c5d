"""On a busy shard, a reply's outcome leaves with the worker's next command for it.

No client waits for an outcome, and its leader would keep it for the next sync anyway. This saves the leader
a wake-up, and all three copies an entry if that command is a row. See journal/keepers-in-a-steady-run.md.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable

from rollbook.core.call import TAKEN
from rollbook.core.commands import Arrive, Settle
from rollbook.protocol import timing
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now, running_loop
from rollbook.protocol.workers.batching import Question


class LateOutcomes:
    def __init__(self, view: View, send: Callable[[Question], None]) -> None:
        self._view, self._send = view, send
        self._busy_until = defaultdict[int, float](lambda: -math.inf)
        self._kept: dict[int, tuple[asyncio.TimerHandle, list[Question]]] = {}

    def add(self, question: Question) -> None:
        shard, command = question.shard, question.command
        if type(command) is Arrive:
            self._busy_until[shard] = question.began + 2 * timing.OUTCOME_WAIT
        elif type(command) is Settle and command.event is TAKEN and self._may_wait(shard, command):
            if shard not in self._kept:
                self._kept[shard] = running_loop().call_later(timing.OUTCOME_WAIT, self._release, shard), []
            self._kept[shard][1].append(question)
            return
        if shard in self._kept:
            self._release(shard)
        self._send(question)

    def _may_wait(self, shard: int, outcome: Settle) -> bool:
        """Not a replay's: until the shard has that, it takes an equal request for another client's."""
        run, is_replay = self._view.run, outcome.draws is None
        return now() < self._busy_until[shard] and not (is_replay or run.pause or run.rolling)

    def _release(self, shard: int) -> None:
        timer, questions = self._kept.pop(shard)
        timer.cancel()
        for question in questions:
            self._send(question)

    def release(self) -> None:
        for shard in list(self._kept):
            self._release(shard)
