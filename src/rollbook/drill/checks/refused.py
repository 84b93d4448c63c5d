"""Promise 5. A checkpoint that cannot be known is refused, the gate reopens, and no call waits over 30 s."""

from itertools import pairwise

from rollbook.drill.checks import losses, rolls
from rollbook.drill.checks.history import LONGEST_WAIT_S, History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Attempt, Pause

REOPENING_S = 5.0
"""How soon replies must flow again after a worker is killed in a pause, or the pause reaches its limit."""


def check(history: History) -> Verdict:
    verdict = Verdict("Refused, not guessed", needs="waits within 30 s")
    for pause in history.record.pauses:
        verdict.count(f"checkpoints {pause.state}")
        _check_outcome(history, pause, verdict)
        if pause.rolling:
            rolls.check_holds(history, pause, verdict)
        if (delay_s := reopening_s(history, pause)) is not None:
            verdict.count("reopened unasked")
            if delay_s > REOPENING_S:
                verdict.violate(
                    "slow to reopen", f"{pause.name} stayed closed {delay_s:.1f} s longer than it had to"
                )
    _check_catalogues(history, verdict)
    for first, second in pairwise(pause for pause in history.pauses if pause.prepared):
        _check_admitted_between(history, first, second, verdict)
    for attempt in history.record.attempts:
        if history.wait_s(attempt) <= LONGEST_WAIT_S:
            verdict.count("waits within 30 s")
        elif _worker_was_cut_off(history, attempt):
            verdict.pass_over_for_a_fault("long waits on a worker that was cut off")
        else:
            _check_long_wait(history, attempt, verdict)
    return verdict


def _check_long_wait(history: History, attempt: Attempt, verdict: Verdict) -> None:
    """The promise runs from the arrival of a request's last byte."""
    left_s = history.wait_s(losses.as_its_worker_had_it(history, attempt))
    story = f"{history.wait_s(attempt):.1f} s, of which {left_s:.1f} count: {history.explain(attempt)}"
    if left_s <= LONGEST_WAIT_S:
        verdict.excuse("long waits for lost packets", story)
    else:
        verdict.violate("waited too long", story)


def _doomed_at(history: History, pause: Pause) -> float | None:
    """The first moment between prepare's answer and the commit after which it must not commit."""
    if pause.prepared is None:
        return None
    faults = [] if pause.rolling else history.record.faults  # The shards know what a roll holds.
    moments = [fault.ended for fault in faults if fault.killed and fault.began > pause.prepared]
    first = min([pause.prepared + pause.limit_s, *moments])
    return first if first < (pause.released or pause.ended) else None


def _check_outcome(history: History, pause: Pause, verdict: Verdict) -> None:
    story = f"{pause.name} is {pause.state} ({pause.reason}: {pause.detail})"
    if pause.state == "committed" and (pause.expect in ("refused", "aborted") or _doomed_at(history, pause)):
        verdict.violate(
            "guessed", f"{pause.name} committed after it lost a worker, ran out of time or was aborted"
        )
    elif pause.expect not in ("any", pause.state):
        verdict.violate("unexpected outcome", f"{story}, and should be {pause.expect}")
    elif pause.state == "refused" and not pause.reason:
        verdict.violate("no reason given", story)
    elif pause.reason == "in_doubt" and (
        pause.on_doubt == "keep" or not history.follows_a_fault(pause.ended)
    ):
        verdict.violate(
            "refused for a doubt", f"{story}, though only a lost worker's doubts refuse, and not if kept"
        )


def reopening_s(history: History, pause: Pause) -> float | None:
    """From a killed worker or the time limit to the next reply, if a client was waiting for one by then."""
    kills = [fault.ended for fault in history.record.faults if fault.killed and pause.began < fault.began]
    due = min([pause.began + pause.limit_s, *kills])
    if pause.rolling or pause.state != "refused" or due > (pause.released or pause.ended):
        return None
    arrivals = (
        attempt.arrived
        for attempt in history.attempts[pause.timeline]
        if attempt.call and attempt.sent + attempt.latency_s < due < attempt.arrived
    )
    return first - due if (first := min(arrivals, default=None)) else None


def _check_admitted_between(history: History, first: Pause, second: Pause, verdict: Verdict) -> None:
    """A call that one pause queued is admitted as it ends, so the next holds it if it is long enough."""
    if not (first.prepared and first.released and second.released and second.state == "committed"):
        return
    slack_s = history.usual_slack_s(first.began, second.ended)
    for attempt in history.attempts[second.timeline]:
        queued = first.prepared < attempt.sent < first.released - slack_s - attempt.stuck_s
        ready = first.ended + attempt.latency_s + slack_s < second.released
        if queued and ready and attempt.taken and not attempt.reset and attempt.arrived > second.released:
            if attempt.call in history.checkpoints.get(second.name, ()):
                verdict.count("queued by one pause and held by the next")
            elif history.may_have_suffered([attempt.worker], first.began, second.ended):
                verdict.pass_over_for_a_fault("queued by one pause and not held by the next, near a fault")
            else:
                verdict.violate("waited through two pauses", history.describe(attempt))


def _check_catalogues(history: History, verdict: Verdict) -> None:
    for catalogue in history.record.catalogues:
        told = {pause.name: pause.state for pause in history.record.pauses if pause.ended < catalogue.at}
        for dropped in history.record.dropped:
            told |= dict.fromkeys(dropped.names if dropped.at < catalogue.at else (), "deleted")
        for name, state in told.items():
            if (state == "committed") != (catalogue.states.get(name) == "committed"):
                verdict.violate(
                    "two outcomes", f"{name} was {state}, and is listed as {catalogue.states.get(name)}"
                )


def _worker_was_cut_off(history: History, attempt: Attempt) -> bool:
    """The promise starts when a call arrives, and none arrives at a frozen or unreachable worker."""
    # Only the time until it woke is excused.
    return any(
        attempt.worker in fault.frozen
        and fault.began < attempt.ended
        and history.wait_s(attempt, excused_s=fault.ended - attempt.sent) <= LONGEST_WAIT_S
        for fault in history.record.faults
    )
