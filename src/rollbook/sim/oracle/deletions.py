"""Deletions take away what was asked for and nothing else, and each ending goes to exactly one rank."""

from collections import Counter

from rollbook.sim.history import NEVER
from rollbook.sim.oracle.evidence import Evidence, Moment, Violation


def check_omissions(evidence: Evidence) -> None:
    """That nothing else is omitted is for the checks of rows to say."""
    history = evidence.history
    views = [
        (pause.name, evidence.moment(pause, ""), list(pause.rows.values()))
        for pause in history.pauses.values()
        if pause.rows
    ]
    if history.final:
        views.append(("The last listing", Moment.last(history.final.timeline), history.final.rows))
    for name, moment, rows in views:
        for rollout in dict.fromkeys(row.rollout for row in rows):
            if evidence.deleted(moment, rollout).must:
                raise Violation("deleted", f"{name} holds {rollout}, which had been deleted.")


def check_late_calls(evidence: Evidence) -> None:
    """A rollout turns calls away exactly if it has ended in this timeline, be it deleted or not."""
    for exchange in evidence.history.exchanges:
        timeline, rollout = exchange.timeline, exchange.prompt.rollout
        sent = Moment(timeline, exchange.sent_at, NEVER, NEVER)
        if exchange.call and (
            evidence.ended(sent, rollout).must or _inherits_tombstone(evidence, sent, rollout)
        ):
            raise Violation("deleted", f"{exchange} was admitted after its rollout had ended.")
        if exchange.error == "rollout_ended" and not evidence.ended(sent, rollout).may:
            raise Violation("deleted", f"{exchange} was turned away, though its rollout had not ended.")


def _inherits_tombstone(evidence: Evidence, moment: Moment, rollout: str) -> bool:
    start = evidence.history.starts.get(moment.timeline)
    if not start or start.base.timeline != moment.timeline - 1:
        return False
    return evidence.deleted(evidence.moment(start.base, rollout), rollout).must


def check_endings(evidence: Evidence) -> None:
    history = evidence.history
    for timeline, followed in history.endings.items():
        for rollout, times in Counter(followed).items():
            if times > 1 or not evidence.ended(Moment.last(timeline), rollout).may:
                raise Violation("endings", f"Timeline {timeline} gave the ending of {rollout} {times} times.")
    if history.final and history.final.timeline in history.endings:
        moment = Moment.last(history.final.timeline)
        called = [exchange.prompt.rollout for exchange in history.exchanges]
        for rollout in dict.fromkeys(called + [word.rollout for word in history.words]):
            due = evidence.ended(moment, rollout).must and not evidence.ever_deleted(moment, rollout)
            if due and rollout not in history.endings[moment.timeline]:
                raise Violation("endings", f"The ending of {rollout} was never given to its follower.")
