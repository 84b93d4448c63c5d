"""Part of promise 1. A call is unconfirmed only if nobody could know whether its client has the reply, and it
stays so, through checkpoints and restores, until there is evidence."""

from rollbook.drill.checks.history import History
from rollbook.drill.checks.losses import unacknowledged
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Attempt, Pause


def check(history: History, pause: Pause, verdict: Verdict) -> None:
    moment, rows = Moment.of_close(history, pause), history.checkpoints[pause.name]
    listed, inherited = history.unconfirmed(pause), history.unconfirmed(history.origins.get(pause.timeline))
    quoted = {row.parent.id for row in rows.values()}
    for call, rollout in listed.items():
        verdict.count("unconfirmed calls")
        if call in rows or call in quoted or call in moment.acked(rollout, surely=True):
            verdict.violate("wrongly unconfirmed", f"{pause.name} has {call} of {rollout}, which is proven")
        elif call not in inherited and not _is_unknowable(history, pause, call, rollout):
            why = "whose client did not reset or go silent before the close"
            tries = [each for each in history.of_rollout.get(rollout, ()) if each.call in (None, call)]
            why += "".join(f". {history.explain(each)}" for each in tries if each.sent < pause.ended)
            verdict.violate("wrongly unconfirmed", f"{pause.name} has {call} of {rollout}, {why}")
    for call, rollout in inherited.items():
        if pause.name in history.registers and call not in rows and call not in listed:
            if may_be_discarded(moment, call, rollout):
                verdict.count("unconfirmed calls discarded")
            else:
                verdict.violate("missing", f"{pause.name} lacks {call}, which was restored as unconfirmed")
    for rollout in pause.doubted if pause.on_doubt == "keep" else ():
        if rollout in listed.values():
            verdict.count("rollouts whose doubts were kept")
        elif not moment.ended(rollout, surely=False) and not _heard_from(history, rollout, pause):
            verdict.violate("missing", f"{pause.name} doubts {rollout}, and has no unconfirmed call of it")
    for register in history.record.registers:
        if register.checkpoint == pause.name:
            if register != history.registers[pause.name]:
                verdict.violate(
                    "changed", f"{pause.name} lists other rollouts or unconfirmed calls than it did"
                )
            claimed = pause.counts.get("unconfirmed", 0)
            if claimed != len(register.unconfirmed) + register.foreign:
                found = len(register.unconfirmed)
                verdict.violate("miscounted", f"{pause.name} counts {claimed} unconfirmed, and lists {found}")


def _heard_from(history: History, rollout: str, pause: Pause) -> bool:
    """Whether a request during the pause may have settled a doubt before the commit."""
    return any(
        each.sent < pause.ended and pause.began < each.ended
        for each in history.of_rollout[rollout]
        if each.call
    )


def _is_unknowable(history: History, pause: Pause, call: str, rollout: str) -> bool:
    """A client that never got the whole reply did not learn its id, so any such may be the one."""
    whole, pause = pause, history.as_seen_by(rollout, pause)
    made, close = history.first_receipt.get(call), pause.prepared or pause.ended
    for attempt in history.of_rollout.get(rollout, ()):
        if attempt.timeline != pause.timeline or attempt.sent > close or attempt.call not in (None, call):
            continue
        if made and attempt.request != made.request:
            continue
        gone = attempt.left and (attempt.gave_up or attempt.ended) < _sent_by(history, whole, attempt)
        if gone or unacknowledged(history, attempt) or _lost_its_worker(history, pause, attempt):
            return True
        if _was_replayed_after_a_lost_release(history, whole, attempt, call):
            return True
    return False


def _sent_by(history: History, pause: Pause, attempt: Attempt) -> float:
    """A commit answers once the held replies have left. A release answers as they begin to."""
    own = history.as_seen_by(attempt.rollout, pause)
    if not pause.rolling or attempt.call or attempt.rollout not in history.cuts(pause).cut:
        return own.ended
    return min(pause.ended, own.ended + history.worst_lag_s(own.ended, own.ended))


def _was_replayed_after_a_lost_release(history: History, pause: Pause, attempt: Attempt, call: str) -> bool:
    """Whether its worker was lost as it sent the held reply, and a retry ended that doubt before the commit.

    Nothing is then left to refuse the commit. The replay is past the cut, so it makes no row either."""
    released = history.as_seen_by(attempt.rollout, pause).released
    if attempt.call or not released or attempt.ended < released:
        return False
    lost = any(
        attempt.worker in fault.killed + fault.frozen
        and released < fault.ended
        and fault.began < attempt.ended
        for fault in history.record.faults
    )
    return lost and any(
        released < retry.sent < pause.ended for retry in history.receipts[pause.timeline].get(call, ())
    )


def _lost_its_worker(history: History, pause: Pause, attempt: Attempt) -> bool:
    struck = (
        fault for fault in history.record.faults if attempt.sent < fault.ended and fault.began < pause.ended
    )
    return pause.on_doubt == "keep" and any(attempt.worker in fault.killed + fault.frozen for fault in struck)


def may_be_discarded(moment: Moment, call: str, rollout: str) -> bool:
    """By an equal request, an abandon or an ending, since the checkpoint that first had it."""
    made = moment.history.first_receipt.get(call)
    words = moment.words(rollout, surely=False)
    if moment.ended(rollout, surely=False) or any(word.verb == "abandon" for word in words):
        return True
    tries = moment.attempts(rollout)
    unanswered = {each.request for each in tries if not each.call and each.timeline < moment.timeline}
    requests = {made.request} if made else unanswered
    return any(each.timeline == moment.timeline and each.request in requests for each in tries)


def confirmable(moment: Moment) -> set[str]:
    """The calls that were restored as unconfirmed, and that an agent may since have shown to have."""
    inherited = moment.history.unconfirmed(moment.history.origins.get(moment.timeline))
    return {
        call
        for call, rollout in inherited.items()
        if call in moment.claimed(rollout) or _stale_client_showed_mark(moment, call, rollout)
    }


def _stale_client_showed_mark(moment: Moment, call: str, rollout: str) -> bool:
    """A new cluster serves a lost one's client, and a mark is proof from anywhere in its history."""
    made = moment.history.first_receipt.get(call)
    served = (each for each in moment.attempts(rollout) if each.role == "stale" and each.call)
    return bool(made and made.marked) and any(call in moment.history.ancestry(each.parent) for each in served)


def disowned(moment: Moment, taken: Attempt) -> bool:
    """Whether a fault may have left this side call in doubt, and its rollout then ended with no ack of it."""
    history, rollout = moment.history, taken.rollout
    stale = taken.role == "stale" and taken.reset  # So may its own reset, and no trainer acks for it.
    if not (history.was_struck(taken) or stale) or taken.call in moment.claimed(rollout):
        return False
    return moment.ended(rollout, surely=False)


def may_be_undelivered(moment: Moment, taken: Attempt) -> bool:
    """Whether a reply that was read may lack the evidence for it: no acknowledgement, and no proof."""
    rollout = taken.rollout
    quotes = (each for each in moment.attempts(rollout) if each.parent == taken.call and each.call)
    # A quote that fits two equal replies proves neither. No agent resets one of those on purpose.
    quoted = any(taken.reset or moment.history.is_plain(each) for each in quotes)
    unproven = not quoted and taken.call not in moment.acked(rollout, surely=True)
    return (unproven and unacknowledged(moment.history, taken)) or disowned(moment, taken)
