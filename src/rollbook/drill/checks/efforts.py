"""Part of promise 2. A reply's times, server and usage fit what its client saw, and never change."""

from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Effort

_SLACK_S = 0.1


def check(history: History, verdict: Verdict) -> None:
    first_sent, known = dict[str, float](), dict[str, Effort]()
    for attempt in history.record.attempts:
        first_sent[attempt.request] = min(attempt.sent, first_sent.get(attempt.request, attempt.sent))
    for row in (row for listing in history.record.listings for row in listing.rows):
        if not (effort := row.effort):
            continue
        if known.setdefault(row.id, effort) != effort:
            verdict.violate("altered times or usage", f"{row} had {known[row.id]}")
        if not (effort.engine and effort.usage) or effort.failure or row.lengths not in (None, effort.usage):
            verdict.violate("wrong server, usage or failure", str(row))
        if receipt := history.first_receipt.get(row.id):
            verdict.count("replies' times compared")
            if not _fits(effort, receipt.arrived - first_sent[receipt.request]):
                verdict.violate("wrong times", f"{row} is not {history.describe(receipt)}")


def _fits(effort: Effort, waited_s: float) -> bool:
    """Only spans are compared, since the cluster's clocks may not be the drill's."""
    if effort.arrived_at is None or effort.started_at is None or effort.generated_s is None:
        return False
    queued_s = max(0.0, effort.started_at - effort.arrived_at)
    return 0 <= effort.generated_s <= waited_s - queued_s + _SLACK_S
