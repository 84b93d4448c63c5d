"""Holding the engines to the pace at which a shard stores rows, so that a refusal costs no generation.

Only the leader sees enough of a shard's calls to judge that. Rows come long after their calls were admitted,
so it counts the open calls: those beyond what it stores in a generation's time will have to wait.
That is a forecast, and far out while the first long generations are still running. So it only counts while
rows really wait.
"""

import math

from rollbook.core import commands
from rollbook.core.backlog import CALM_S, STANDING_S, Backlog
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.open_rows import OpenRows
from rollbook.protocol.waiting import now

SHORT_S = 1.0
"""In a lasting overload, a row waits for about this long."""
_BUSY = "Calls are coming faster than the ledger can store them. Try again."
_LEAST_CALLS = 2
_RECOUNT_S = 0.5
_GENERATIONS = 64
"""About how many of the latest make the estimate of a generation's time."""


class _Calls:
    def __init__(self, log: Log, *, first: bool) -> None:
        self._log, self._first = log, first
        self._backlog = Backlog(SHORT_S, _LEAST_CALLS)
        self._open = self._delayed = 0
        self._waited_s = 0.0
        self._counted = self._reported = self._jammed = -math.inf
        self._clear_s = 0.0
        """For how long rows have been stored with hardly a wait."""

    def refusal_s(self, new: int) -> int:
        moment = now()
        if moment > self._reported + STANDING_S:
            self._waited_s = 0
        if (self._waited_s or self._backlog.stands) and moment > self._counted + _RECOUNT_S:
            calls = self._log.book.unsettled.values()
            self._open = sum(not call.stored and self._first != bool(call.parent.id) for call in calls)
            self._counted, self._waited_s = moment, self._waited_s * bool(self._open)
        refusal_s = self._backlog.refusal_s(moment, self._open, self._waited_s, new)
        if self._clear_s > CALM_S:
            refusal_s = 0
        self._open += not refusal_s
        return refusal_s

    def stored(self, delay: commands.Delay | None) -> None:
        backlog = self._backlog
        backlog.served += 1
        self._open -= 1
        if delay:
            self._waited_s, self._reported = (self._waited_s + delay.waited_s) / 2, now()
            self._delayed = min(self._delayed + 1, _GENERATIONS)
            backlog.lead_s += (delay.generated_s - backlog.lead_s) / self._delayed
        else:
            self._waited_s /= 2
        if self._waited_s > SHORT_S / 2:
            self._jammed, self._clear_s = now(), 0
        elif backlog.stands:
            self._clear_s = now() - self._jammed
            backlog.stands = self._clear_s < STANDING_S


class Admission:
    """A first call's row holds a whole history. A crowd of those must not shut out the running rollouts."""

    def __init__(self, log: Log, rows: OpenRows) -> None:
        self._kinds, self._rows = (_Calls(log, first=False), _Calls(log, first=True)), rows

    def __call__(self, arrival: commands.Arrive, first: bool) -> commands.Refused | None:
        if after_s := self._kinds[first].refusal_s(arrival.kept_back + (not arrival.request.retry)):
            return commands.Refused(503, commands.BUSY, _BUSY, retry_after_s=after_s)
        return self._rows.refusal(arrival)

    def stored(self, record: commands.Record) -> None:
        assert record.draft
        self._rows.stored(record.attempt, len(record.draft.row))
        self._kinds[not record.built_on or record.built_on.basis is None].stored(record.delay)
