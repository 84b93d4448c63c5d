"""Part of promise 1. No reply is sent long after its client has retried or been cancelled.

A socket that stays open acknowledges whatever it is sent, so only the ledger's order keeps such a reply out.
"""

import math

from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Attempt

_LONGEST_CANCEL_S = 15
"""With no fault, a cancel that takes longer is no excuse."""
_PERMIT_S = 4
"""Nothing is sent under a permission that was asked for 3.5 s ago. The rest is for the packet's way."""
_RULE = "tries that a retry or a cancel called off"


def check(history: History, verdict: Verdict) -> None:
    for attempt in history.record.attempts:
        if attempt.left not in ("retry", "cancel"):
            continue
        verdict.meet(_RULE)
        if not attempt.call:
            verdict.count(f"kept out by a {attempt.left} elsewhere")
        elif any(
            each.sent > attempt.sent and each.arrived < attempt.arrived for each in _sharers(history, attempt)
        ):
            verdict.count("late tries replayed what their retry had got")
        elif _after_the_ledger_knew(history, attempt) or _beside_its_retry(history, attempt):
            verdict.violate("sent after it was called off", _with_its_calling_off(history, attempt))
        elif attempt.arrived <= attempt.gave_up + 1:
            verdict.set_aside(_RULE, "sent within a second of a retry or a cancel")
        elif history.may_have_suffered(_workers(history, attempt), attempt.sent, attempt.arrived):
            _pass_over(history, attempt, verdict, "sent after a retry or a cancel, near a fault")
        elif _long_after(history, attempt, _slack_s(history, attempt)):
            verdict.violate("sent after it was called off", _with_its_calling_off(history, attempt))
        elif _may_never_have_heard(history, attempt, _slack_s(history, attempt)):
            _pass_over(history, attempt, verdict, "sent after a retry that was itself given up at once")
        elif _long_after(history, attempt, slack_s=1):
            _pass_over(
                history, attempt, verdict, "sent after a retry or a cancel, while other calls were as slow"
            )


def _pass_over(history: History, attempt: Attempt, verdict: Verdict, why: str) -> None:
    verdict.pass_over(_RULE, why, near_a_fault=history.is_near_a_fault(attempt.sent, attempt.arrived))


def _workers(history: History, attempt: Attempt) -> set[str]:
    return {each.worker for each in history.tries[attempt.timeline, attempt.request]}


def _slack_s(history: History, attempt: Attempt) -> float:
    """How long its retry or cancel may have taken to reach the ledger."""
    return history.usual_slack_s(attempt.sent, attempt.arrived)


def _after_the_ledger_knew(history: History, attempt: Attempt) -> bool:
    """However slow or harmed the ledger is, it then permits no send."""
    known, made = _known(history, attempt), attempt.sent + attempt.latency_s
    if attempt.left == "cancel" and known < made and not history.may_be_replay(attempt):
        return True
    # A worker may be frozen between its last look at the clock and its write.
    return known + _PERMIT_S < attempt.arrived and not history.was_struck(attempt, after_s=0)


def _known(history: History, attempt: Attempt) -> float:
    """By when the ledger surely had its cancel, or a retry, since it had answered that."""
    if attempt.left == "cancel":
        return attempt.gave_up + (math.inf if attempt.cancel_s is None else attempt.cancel_s)
    later = (each for each in history.tries[attempt.timeline, attempt.request] if each.sent > attempt.sent)
    retries = (each for each in later if each.retry > attempt.retry and each.role == attempt.role)
    return min((each.arrived for each in retries if each.call not in (None, attempt.call)), default=math.inf)


def _with_its_calling_off(history: History, attempt: Attempt) -> str:
    words = [history.explain(attempt)]
    if attempt.left == "cancel":
        words.append(
            f"its cancel was sent and answered after {attempt.cancel_sent_s} and {attempt.cancel_s} s"
        )
    others = (each for each in history.tries[attempt.timeline, attempt.request] if each is not attempt)
    return "; ".join(words + [f"another try: {history.describe(each)}" for each in others][:3])


def _sharers(history: History, attempt: Attempt) -> list[Attempt]:
    return history.receipts[attempt.timeline][attempt.call or ""] if attempt.left == "retry" else []


def _beside_its_retry(history: History, attempt: Attempt) -> bool:
    """It and its retry each got a call of their own. Whatever the times and faults, there should be one."""
    if attempt.left == "retry" and history.was_overtaken(attempt):
        return True
    tries = history.tries[attempt.timeline, attempt.request]
    if attempt.left != "retry" or len(tries) != 2 or tries[0] is not attempt:
        return False
    retry, base = tries[1], history.base(attempt.timeline)
    fresh = attempt.call not in base and retry.call not in (None, attempt.call)
    return fresh and retry.retry > attempt.retry and retry.role == attempt.role


def _cancel_s(history: History, attempt: Attempt) -> float:
    """Until the cancel was answered. Its own slowness is excused only as far as calls were slow as well."""
    if attempt.cancel_sent_s is None:
        return math.inf
    answered_s = math.inf if attempt.cancel_s is None else attempt.cancel_s
    return min(answered_s, attempt.cancel_sent_s + history.worst_lag_s(attempt.gave_up, attempt.arrived))


def _may_never_have_heard(history: History, attempt: Attempt, slack_s: float) -> bool:
    """A request that is given up at once may never arrive, and the ledger does not say which row is whose."""
    tries = history.tries[attempt.timeline, attempt.request] if attempt.left == "retry" else ()
    return not all(each.call or (each.gave_up or each.ended) - each.sent > slack_s / 4 for each in tries)


def _long_after(history: History, attempt: Attempt, slack_s: float) -> bool:
    if attempt.left == "cancel":
        own = [
            pause if pause.rolling else history.as_seen_by(attempt.rollout, pause)
            for pause in history.pauses_of(attempt.rollout)
        ]
        due = attempt.gave_up + slack_s
        # A cancel may have to wait for a busy ledger, but never for the trainer to end a hold.
        if any(due < (pause.released or 0) < attempt.arrived for pause in own):
            return True
        return attempt.arrived > due + min(_cancel_s(history, attempt), _LONGEST_CANCEL_S)
    if _may_never_have_heard(history, attempt, slack_s):
        return False
    tries = history.tries[attempt.timeline, attempt.request]
    later = [each for each in tries if each.sent > attempt.sent]
    if any(each.taken for each in _sharers(history, attempt)):
        # Another worker with no room refuses a retry unread. That did no harm, as the agent took this reply.
        later = [each for each in later if each.code != "worker_busy" or each.worker == attempt.worker]
    # A retry that came and went before this one was whole could do nothing about it.
    word = [each.uploaded for each in later if each.call or each.uploaded >= attempt.uploaded]
    return attempt.arrived > min(word, default=math.inf) + slack_s
