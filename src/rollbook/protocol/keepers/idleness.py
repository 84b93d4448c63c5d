"""Which of a shard's rollouts should leave memory. A look takes only a comparison for each busy one."""

import math
from collections import deque

from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.storage import branch_pool, upkeep
from rollbook.protocol import timing
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.waiting import now


def _is_discarded(book: Book, rollout: Rollout) -> bool:
    present = rollout.branches.get(book.summary.timeline)
    return not (present and present.calls) and upkeep.discarded_whole(book, rollout)


class Idleness:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._ends = deque([(-math.inf, -1)])
        """When it looked, and where the log ended then. That dates a rollout's last change."""
        self._large: set[str] = set()

    def _end_before(self, seconds: float) -> int:
        moment = now() - seconds
        return next(end for at, end in reversed(self._ends) if at <= moment)

    def look(self) -> tuple[list[str], list[str]]:
        """Those that are idle, and the others that are heavy."""
        book, ends, looked = self._log.book, self._ends, self._ends[-1][1]
        ends.append((now(), self._log.end))
        while ends[1][0] < now() - timing.OFFLOAD_IDLE:
            ends.popleft()
        quiet, long_quiet = self._end_before(timing.OFFLOAD_ENDED), self._end_before(timing.OFFLOAD_IDLE)
        restored, rollouts = book.summary.timeline > 1, book.rollouts
        idle = [
            id
            for id, each in rollouts.items()
            if each.touched < quiet
            and (each.resting or each.touched < long_quiet or (restored and _is_discarded(book, each)))
        ]
        changed = [id for id, each in rollouts.items() if each.touched >= looked]
        suspects = (id for id in (*self._large, *changed) if id in rollouts)
        self._large = {id for id in suspects if branch_pool.is_large(rollouts[id])}
        busy = sorted(self._large.difference(idle))
        return idle, [id for id in busy if branch_pool.is_heavy(book, rollouts[id])]
