"""Promise 3. Rollouts go on from their last committed call, and nothing discarded comes back."""

import math
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from rollbook.drill.checks import resumable, unconfirmed
from rollbook.drill.checks.history import History
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import DISPLACED, Attempt, Pause, Restore, Rewind, Row

_GONE = ("call_abandoned", "rollout_ended", "timeline_ended", "discarded_history")
_RESTART_S = 30.0


def check(history: History) -> Verdict:
    verdict = Verdict("Continuous", needs="first continuations linked")
    for pause in history.committed:
        _check_first_continuations(history, pause.timeline, partial(_closed, history, pause), verdict)
    for restore in history.record.restores:
        verdict.count("restores")
        _check_first_continuations(history, restore.timeline, lambda _: -math.inf, verdict)
        _check_starts_as_the_checkpoint(history, restore, verdict)
        _check_replays(history, history.base(restore.timeline), restore.timeline, -math.inf, verdict)
        _check_nothing_returns(history, restore, verdict)
        _check_stale_words(history, restore, verdict)
    for rewind in history.record.rewinds:
        _check_rewound_rows(history, rewind, verdict)
        _check_rewound_agents(history, rewind, verdict)
    for attempt in history.record.attempts:
        _check_not_turned_away(history, attempt, verdict)
        _check_displaced(history, attempt, verdict)
    resumable.check(history, verdict)
    return verdict


def _check_not_turned_away(history: History, attempt: Attempt, verdict: Verdict) -> None:
    """No SDK retries a 410, so one that a waiting client did nothing to earn ends its rollout."""
    code, record = attempt.code, history.record
    if attempt.left or attempt.role == "stale" or not (attempt.status == 410 or code in _GONE):
        return
    if attempt.status == 503 and code == "timeline_ended" and _may_be_joining(history, attempt):
        verdict.count("calls that reached a worker before it had joined their timeline")
        return
    moment = Moment(history, attempt.timeline, attempt.ended, attempt.ended)
    asked_again = attempt.parent in history.unconfirmed(
        history.origins.get(attempt.timeline)
    ) and unconfirmed.may_be_discarded(moment, attempt.parent or "", attempt.rollout)
    restored = any(
        each.timeline > attempt.timeline and each.began < attempt.ended for each in record.restores
    )
    # The trainer abandons a rollout's calls only while it sees one of them in doubt.
    doubted = any(
        each.rollout == attempt.rollout and each.seen < attempt.ended and attempt.sent < each.gone
        for each in record.doubts
    )
    if {"timeline_ended": restored, "call_abandoned": doubted, "discarded_history": asked_again}.get(code):
        verdict.count(f"waiting clients told {code}")
    else:
        verdict.violate("wrongly turned away", history.describe(attempt))


def _may_be_joining(history: History, attempt: Attempt) -> bool:
    """A worker that has just started cannot tell whether what waited for it is from before a restore.

    One that has answered a call since then has no such excuse.
    """
    if attempt.timeline == 1:
        return False
    replies = history.replies_by_worker.get((attempt.timeline, attempt.worker), ())
    earlier = [each for each in replies if each.arrived < attempt.sent]
    return any(
        attempt.worker in fault.killed
        and fault.began < attempt.ended < fault.ended + _RESTART_S
        and all(each.sent < fault.ended for each in earlier)
        for fault in history.record.faults
    )


def _check_displaced(history: History, attempt: Attempt, verdict: Verdict) -> None:
    """A try with no key that a retry displaces may be another client's, so it must get an error to retry."""
    if attempt.code in DISPLACED:
        tries = history.tries[attempt.timeline, attempt.request]
        if any(each.retry > attempt.retry and each.sent < attempt.ended for each in tries):
            verdict.count("tries displaced by a retry")
        else:
            verdict.violate("displaced by no retry", history.describe(attempt))
    elif attempt.code == "call_abandoned" and attempt.left == "retry" and not attempt.keyed:
        words = Moment(history, attempt.timeline, attempt.ended, attempt.ended).words(
            attempt.rollout, surely=False
        )
        if all(word.verb in ("start", "ack") for word in words):
            verdict.violate("wrongly turned away", history.describe(attempt))


def _closed(history: History, pause: Pause, rollout: str) -> float:
    pause = history.as_seen_by(rollout, pause)
    return pause.prepared or pause.ended


def _check_first_continuations(
    history: History, timeline: int, since: Callable[[str], float], verdict: Verdict
) -> None:
    rows, base = history.audit(timeline) or {}, history.base(timeline)
    firsts: dict[str, Attempt] = {}
    for attempt in history.attempts[timeline]:
        if attempt.role == "stale":
            continue  # It continues a discarded call, to which it must not be linked.
        if attempt.rollout in firsts or attempt.sent <= since(attempt.rollout):
            continue
        if attempt.parent and attempt.call in rows and attempt.call not in base:
            firsts[attempt.rollout] = attempt
    for attempt in firsts.values():
        link = rows[attempt.call or ""].parent
        if link.link == "verified" and link.id == attempt.parent:
            verdict.count("first continuations linked")
        elif link.reason == "ambiguous" and not history.is_plain(attempt):
            verdict.count("first continuations of equal replies")
        else:
            verdict.violate("broken link", f"{link}, not {attempt.parent}: {history.describe(attempt)}")


def _check_starts_as_the_checkpoint(history: History, restore: Restore, verdict: Verdict) -> None:
    base = history.base(restore.timeline)
    origin = history.origins[restore.timeline]
    cancelled = set(origin.without if origin else ())
    expected = {
        call: "delivered" if row.kind != "held" else "abandoned" if row.rollout in cancelled else "owed"
        for call, row in base.items()
    }
    for listing in history.listings("restore"):
        if listing.timeline != restore.timeline:
            continue
        fates = {row.id: row.fate for row in listing.rows}
        for call in fates.keys() | expected.keys():
            if fates.get(call) != expected.get(call):
                verdict.violate(
                    "restored wrongly" if call in expected else "reappeared",
                    f"{restore.checkpoint}: {call} is {fates.get(call)}, not {expected.get(call)}",
                )


def _check_rewound_rows(history: History, rewind: Rewind, verdict: Verdict) -> None:
    """Each rollout has its rows of the checkpoint, and no other call of its old life."""
    saved = history.checkpoints.get(rewind.checkpoint, {})
    base = {call: row for call, row in saved.items() if row.rollout in rewind.states}
    begun = {row.rollout for row in base.values()}
    ledger = history.audit(rewind.timeline) or {}
    delivered = {call for call in base if call in ledger and ledger[call].fate == "delivered"}
    for lost in base.keys() - ledger.keys():
        verdict.violate("rewound wrongly", f"the ledger lacks {base[lost]} of {rewind.checkpoint}")
    for rollout, state in rewind.states.items():
        verdict.count(f"rollouts {state}")
        if state != "rewound" and (state != "restarted" or rollout in begun):
            verdict.violate("rewound wrongly", f"{rollout} was live, and is {state}")
        tries = [each for each in history.of_rollout.get(rollout, ()) if each.timeline == rewind.timeline]
        had = {each.call for each in tries if history.in_ended_life(each) and not history.was_undone(each)}
        again = {each.call for each in tries if not history.in_ended_life(each)}
        for attempt in filter(history.was_undone, tries):
            if not (call := attempt.call) or call in had:
                continue
            if call not in base:
                verdict.count("calls discarded by a rewind")
                if call in ledger or call in again:
                    verdict.violate("reappeared", f"after the rewind: {history.describe(attempt)}")
            elif base[call].kind == "held" and call in delivered and call not in again:
                verdict.violate("rewound wrongly", f"it is not owed: {history.describe(attempt)}")
    _check_replays(history, base, rewind.timeline, rewind.began, verdict)


def _check_rewound_agents(history: History, rewind: Rewind, verdict: Verdict) -> None:
    def since(rollout: str) -> float:
        return rewind.began if rollout in rewind.states else math.inf

    _check_first_continuations(history, rewind.timeline, since, verdict)
    served = 0
    for rollout in rewind.states:
        tries = [each for each in history.of_rollout.get(rollout, ()) if each.timeline == rewind.timeline]
        kept = {None, *(each.call for each in tries if each.taken and not history.was_undone(each))}
        later = [each for each in tries if not history.in_ended_life(each)]
        served += any(each.taken for each in later)
        if not later or any(each.parent not in kept for each in later):
            verdict.violate("did not go back", f"{rollout} did not go on from {rewind.checkpoint}")
    verdict.count("agents served after a rewind", served)
    if not served:
        verdict.violate("did not go back", "no agent got a reply after the rewind")


def _check_replays(
    history: History, base: dict[str, Row], timeline: int, since: float, verdict: Verdict
) -> None:
    """An agent that was put back, and repeats a committed request, must get the committed reply."""
    committed: dict[str, set[str]] = defaultdict(set)
    for call in base:
        # A stale client's call was no restored agent's, so it is due to none.
        if call in history.first_receipt and history.first_receipt[call].role != "stale":
            committed[history.first_receipt[call].request].add(call)
    replayed = 0
    for request, calls in committed.items():
        tries = [each for each in history.tries.get((timeline, request), ()) if each.sent > since]
        answers = [each for each in tries if each.call]
        held = {call for call in calls if base[call].kind == "held"}
        if answers and answers[0].role == "parallel":
            # Which of them gets which is free, but none is generated anew while a held reply is owed.
            given = {each.call for each in answers}
            replayed += len(held & given)
            if len(answers) == len(tries) and held - given and given - calls:
                verdict.violate(
                    "not replayed", f"{sorted(held - given)} was due: {history.describe(answers[0])}"
                )
            continue
        # An agent that already had one reply to this request, and asks again, wants a new one.
        if not answers or (answers[0].role == "resample" and not held):
            continue
        if answers[0].call in (held or calls):
            replayed += bool(held)
        elif all(
            _stale_client_went_on_from(history, call, timeline, since, answers[0]) for call in held or calls
        ):
            verdict.count("replies that a lost cluster's client went on from")
        else:
            verdict.violate(
                "not replayed", f"{sorted(held or calls)} was due: {history.describe(answers[0])}"
            )
    verdict.count("held replies replayed", replayed)
    verdict.count("held replies not asked for", sum(row.kind == "held" for row in base.values()) - replayed)


def _stale_client_went_on_from(
    history: History, call: str, timeline: int, since: float, repeat: Attempt
) -> bool:
    """A new cluster serves a lost one's client. Its mark proves the reply used, so no replay is owed."""
    is_new = any(each.new_cluster and each.timeline == timeline for each in history.record.restores)
    return (is_new and history.first_receipt[call].marked) and any(
        each.role == "stale"
        and each.call
        and since < each.sent
        and each.arrived < repeat.sent
        and call in history.ancestry(each.parent)
        for each in history.attempts[timeline]
    )


def _check_stale_words(history: History, restore: Restore, verdict: Verdict) -> None:
    """Whatever is said of a timeline after it has ended must not touch the next."""
    until = min(
        (each.began for each in history.record.restores if each.began > restore.began), default=math.inf
    )
    for word in history.record.words:
        if word.timeline < restore.timeline and restore.ended < word.began < until and word.status:
            if word.status == 410:
                verdict.count("stale endings turned away")
            else:
                verdict.violate("stale ending obeyed", str(word))


def _check_nothing_returns(history: History, restore: Restore, verdict: Verdict) -> None:
    base = history.base(restore.timeline)
    earlier = {call for call, receipt in history.first_receipt.items() if receipt.timeline < restore.timeline}
    listings = history.record.listings
    earlier.update(
        row.id for listing in listings if listing.timeline < restore.timeline for row in listing.rows
    )
    confirmable = unconfirmed.confirmable(Moment(history, restore.timeline, math.inf, math.inf))
    discarded = earlier - base.keys() - confirmable
    verdict.count("discarded calls", len(discarded))
    # Those of earlier timelines too, since a checkpoint may hold them.
    stale = {each.call for each in history.record.attempts if each.role == "stale" and each.call}
    for attempt in history.attempts[restore.timeline]:
        if attempt.call in discarded:
            verdict.violate("reappeared", history.describe(attempt))
        elif attempt.role != "stale" and attempt.call in stale:
            verdict.violate("stale client's call replayed", history.describe(attempt))
        elif attempt.role == "stale" and attempt.call and restore.new_cluster:
            # This cluster never saw that history, so it cannot tell it from one that a harness rewrote.
            row = (history.audit(restore.timeline) or {}).get(attempt.call)
            if row and (row.parent.link, row.parent.reason) == ("unresolved", "no_match"):
                verdict.count("stale clients of a lost cluster left unresolved")
            else:
                verdict.violate("discarded history linked", history.describe(attempt))
        elif attempt.role == "stale" and attempt.call:
            verdict.violate("discarded history served", history.describe(attempt))
        elif attempt.role == "stale" and attempt.status == 410:
            verdict.count("stale clients turned away")
    for listing in listings:
        if listing.timeline == restore.timeline:
            for row in listing.rows:
                if row.id in discarded or row.parent.id in discarded:
                    verdict.violate("reappeared", f"timeline {restore.timeline} lists {row}")
