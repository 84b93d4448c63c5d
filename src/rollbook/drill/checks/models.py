"""Part of promise 6. Each call is of the model that was asked for, and a rollout's own settings hold."""

from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import OwnSettings, Row


def _settings(history: History, rollout: str) -> OwnSettings | None:
    """Its agent calls only once they are set, and they are the same in every timeline."""
    return next((word.settings for word in history.words.get(rollout, ()) if word.settings), None)


def check_requests(history: History, verdict: Verdict) -> None:
    for word in history.record.words:
        if word.settings and word.status not in (None, 200, 410):
            verdict.violate("start refused", f"rollout {word.rollout} got {word.status}")
    for rollout, attempts in history.of_rollout.items():
        for refused in (each for each in attempts if each.code == "budget_spent"):
            own = _settings(history, rollout)
            earlier = [
                each
                for each in attempts
                if each.sent < refused.ended and each.status != 400 and not each.judged
            ]
            if refused.judged or not own or len(earlier) < own.max_calls:
                verdict.violate("refused within its budget", history.describe(refused))
            verdict.count("calls refused for their budget")


def check_rows(history: History, rollout: str, rows: list[Row], verdict: Verdict) -> None:
    """Parallel calls may overshoot a budget, but no line of calls that each had the one before can."""
    own, depths = _settings(history, rollout), dict[str | None, int]()
    for row in rows:
        made = history.first_receipt.get(row.id)
        trains = not row.judged and (not own or own.train)
        if row.train != trains or (made and made.judged != row.judged):
            verdict.violate("wrong model or settings", f"{row.id} of rollout {rollout}")
        depths[row.id] = depths.get(row.parent.id, 0) + (not row.judged)
        if own and depths[row.id] > own.max_calls:
            verdict.violate("over its budget", f"{row.id} of rollout {rollout}")
