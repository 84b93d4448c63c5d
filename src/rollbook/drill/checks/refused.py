"""Promise 5. A checkpoint that cannot be known is refused, the gate reopens, and no call waits over 30 s."""

from bisect import bisect
from itertools import pairwise

from msgspec.structs import replace

from rollbook.drill.checks import losses, rolls
from rollbook.drill.checks.history import LONGEST_WAIT_S, History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Attempt, Pause

REOPENING_S = 5.0
"""How soon replies must flow again after a worker is killed in a pause, or the pause reaches its limit."""
OUTAGE_S = 2.0
"""A worker that gives no reply for this long may have been cut off, or have lost power and restarted."""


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
            verdict.pass_over("long waits on a worker that was cut off")
        else:
            _check_long_wait(history, attempt, verdict)
    return verdict


def _check_long_wait(history: History, attempt: Attempt, verdict: Verdict) -> None:
    """The promise runs from the arrival of a request's last byte."""
    left_s = history.wait_s(losses.as_its_worker_had_it(history, attempt))
    story = f"{history.wait_s(attempt):.1f} s, of which {left_s:.1f} count: {history.explain(attempt)}"
    if left_s <= LONGEST_WAIT_S:
        verdict.excuse("long waits for lost packets", story)
    elif (part_s := history.longer_part_s(attempt)) is not None and part_s <= LONGEST_WAIT_S:
        verdict.excuse("failed calls that reached the model in time by their rows", story)
    elif history.spans_two_pauses_as_a_replay(attempt):
        verdict.pass_over("retries that waited across two pauses")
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
                verdict.pass_over("queued by one pause and not held by the next, near a fault")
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
    if history.record.start.outside_faults and _died_under(history, attempt):
        return True
    if history.record.start.outside_faults and attempt.status is None:
        return not _served_throughout(history, attempt)
    # Only the time until it woke is excused.
    return any(
        attempt.worker in fault.frozen
        and fault.began < attempt.ended
        and history.wait_s(attempt, excused_s=fault.ended - attempt.sent) <= LONGEST_WAIT_S
        for fault in history.record.faults
    )


def _died_under(history: History, attempt: Attempt) -> bool:
    """Whether its worker, which had not answered, refused a connection before this one had waited too long.

    A machine that loses power closes nothing, so the client goes on waiting, in the middle of a stream too.
    """
    if attempt.call or attempt.status not in (None, 200):
        return False
    heard = max(attempt.sent, attempt.arrived)
    # A lost SYN is sent again, so the worker is known to be dead only from when the refusal came back.
    dead = [each.ended for each in history.refusals[attempt.worker] if each.sent > heard]
    return bool(dead) and (
        history.wait_s(replace(attempt, ended=min(dead), status=None, left=None)) <= LONGEST_WAIT_S
    )


def _served_throughout(history: History, attempt: Attempt) -> bool:
    """Whether its worker kept answering others, or voting for checkpoints, for as long as this one waited."""
    end = attempt.gave_up if attempt.left == "silent" else attempt.ended
    arrivals = history.arrivals[attempt.worker]
    alive = [(at, at) for at in arrivals[bisect(arrivals, attempt.sent) : bisect(arrivals, end)]]
    voted = (pause for pause in history.committed if not pause.rolling)
    alive += [(pause.began, pause.ended) for pause in voted if attempt.sent < pause.began < end]
    seen = attempt.sent
    for since, until in sorted([*alive, (end, end)]):
        if since - seen > OUTAGE_S:
            return False
        seen = max(seen, until)
    return True
