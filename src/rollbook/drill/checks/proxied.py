"""What a proxy excuses. It acknowledges a reply itself, so a row may be delivered to a client that has left.

That is allowed only while nothing could have told the cluster: neither the proxy, nor a retry, nor a cancel.
"""

import math
from collections import defaultdict

from rollbook.drill.checks.history import History
from rollbook.drill.record import Attempt, Row

PROBING_S = 3.0
"""How long the example configurations take to drop a client that has vanished."""


class Proxied:
    def __init__(self, history: History, timeline: int) -> None:
        self._history, self._timeline = history, timeline
        self._proxy = history.record.start.settings.get("proxy")
        self._departed: dict[tuple[str, str | None], list[Attempt]] = defaultdict(list)
        for attempt in history.attempts[timeline] if self._proxy else ():
            if attempt.left and not attempt.call and attempt.status in (None, 200):
                self._departed[attempt.rollout, attempt.parent].append(attempt)

    def excuses(self, row: Row, *, asked_before: float = math.inf, sent_before: float = math.inf) -> bool:
        """Whether the proxy may have taken this reply for a client that left. Each client excuses one row."""
        for (rollout, parent), attempts in self._departed.items():
            if rollout != row.rollout or (row.parent.link != "unresolved" and parent != row.parent.id):
                continue
            for attempt in attempts:
                if attempt.sent > asked_before or not self._may_have_made(attempt, row):
                    continue
                sent = self._earliest_reply(attempt, row)
                slack_s = self._history.slack_s(attempt.sent, sent)
                if sent < sent_before and (slack_s is None or sent < self._made_known(attempt) + slack_s):
                    attempts.remove(attempt)
                    return True
        return False

    def _may_have_made(self, attempt: Attempt, row: Row) -> bool:
        """A client that did get this reply must have got it as a replay of the same request."""
        receipt = self._history.first_receipt.get(row.id)
        if not receipt:
            return True
        if receipt.request != attempt.request:
            return False
        made = self._history.generated(receipt)
        restored = row.id in self._history.base(self._timeline)
        return restored or made is None or made < receipt.sent + receipt.latency_s

    def _earliest_reply(self, attempt: Attempt, row: Row) -> float:
        replay = row.id in self._history.base(self._timeline)
        return self._once_open(self._once_open(attempt.sent) + (0 if replay else attempt.latency_s))

    def _once_open(self, moment: float) -> float:
        for pause in self._history.committed:
            if pause.prepared and pause.released and pause.prepared < moment < pause.released:
                return pause.released
        return moment

    def _made_known(self, attempt: Attempt) -> float:
        """When word that this client had left first set out for the cluster."""
        assert self._proxy
        tries = self._history.tries[self._timeline, attempt.request]
        moments = [later.sent for later in tries if later.retry and later.sent > attempt.sent]
        if attempt.left == "cancel":
            moments.append(attempt.gave_up)
        if not self._proxy["hides"]:
            moments.append(attempt.gave_up + PROBING_S if attempt.left == "silent" else attempt.ended)
        return min(moments, default=math.inf)
