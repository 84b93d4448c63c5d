"""Promise 2. Every reply that a client took is in the ledger, whole, whatever died since."""

import math
from collections import defaultdict

from rollbook.drill.checks import efforts, samples, unconfirmed
from rollbook.drill.checks.history import History
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict


def check(history: History) -> Verdict:
    verdict = Verdict("Durable", needs="replies found")
    for timeline in list(history.attempts):
        _check_timeline(history, timeline, verdict)
        _check_sample_of_replies(history, timeline, verdict)
    _check_contents(history, verdict)
    _check_acks(history, verdict)
    efforts.check(history, verdict)
    samples.check(history, verdict)
    return verdict


def _check_timeline(history: History, timeline: int, verdict: Verdict) -> None:
    taken = history.kept_replies(timeline)
    rows = history.audit(timeline)
    if rows is None:
        if taken:
            verdict.violate("unreadable", f"the ledger of timeline {timeline} was never read")
        return
    last_fault = max((fault.began for fault in history.record.faults), default=0.0)
    audited = max(listing.at for listing in history.listings("audit") if listing.timeline == timeline)
    began, over = _restore_after(history, timeline)
    moment = Moment(history, timeline, audited, audited)
    verdict.meet("replies", len(taken))
    for attempt in taken:
        row = rows.get(attempt.call or "")
        if began < attempt.arrived < over:
            # The restore discards it, or it is in a checkpoint and its fate is judged there.
            if row:
                verdict.count("replies found, which then raced a restore")
            elif (history.generated(attempt) or math.inf) < audited:
                verdict.violate("lost", history.describe(attempt))
            else:
                near = history.is_near_a_fault(began, attempt.arrived)
                verdict.pass_over("replies", "replies that raced a restore", near_a_fault=near)
        elif not row:
            verdict.violate("lost", history.describe(attempt))
        elif row.fate != "delivered" and unconfirmed.may_be_undelivered(moment, attempt):
            verdict.count("replies found, of which the cluster has no proof")
        elif row.fate != "delivered":
            verdict.violate("taken but not delivered", f"{row.fate}: {history.explain(attempt)}")
        else:
            verdict.count("replies found")
            verdict.count("found after a later fault", attempt.arrived < last_fault < audited)


def _check_acks(history: History, verdict: Verdict) -> None:
    """The trainer names only replies that an agent has read, so the cluster must know each of them."""
    deleted = {rollout for each in history.record.deletions for rollout in each.rollouts}
    for word in history.record.words:
        if not word.call or word.status not in (404, 409) or word.rollout in deleted:
            continue
        restored = history.unconfirmed(history.origins.get(word.timeline))
        moment = Moment(history, word.timeline, word.began, word.began)
        if not (word.call in restored and unconfirmed.may_be_discarded(moment, word.call, word.rollout)):
            verdict.violate("ack refused", str(word))


def _check_sample_of_replies(history: History, timeline: int, verdict: Verdict) -> None:
    """An audit without replies counts only beside some whole rollouts that were read with theirs."""
    if not any(each.bare and each.timeline == timeline for each in history.listings("audit")):
        return
    sample = [row for each in history.listings("replies") if each.timeline == timeline for row in each.rows]
    calls, rollouts = {row.id for row in sample}, {row.rollout for row in sample}
    taken = history.kept_replies(timeline)
    if taken and not any(attempt.call in calls for attempt in taken):
        verdict.violate("unreadable", f"no reply of timeline {timeline} was read back")
    for attempt in taken:
        if attempt.rollout in rollouts and attempt.call not in calls:
            verdict.violate("lost", f"its rollout's listing lacks {history.describe(attempt)}")


def _restore_after(history: History, timeline: int) -> tuple[float, float]:
    """When the restore that ended this timeline began, and when its last reply must have arrived."""
    restore = next((each for each in history.record.restores if each.timeline > timeline), None)
    if not restore:
        return math.inf, math.inf
    return restore.began, restore.ended + (history.slack_s(restore.began, restore.ended) or math.inf)


def _check_contents(history: History, verdict: Verdict) -> None:
    tokens: dict[str, set[str]] = defaultdict(set)
    for attempt in history.record.attempts:
        if attempt.error == "200 malformed":
            verdict.violate("malformed reply", history.describe(attempt))
        if not attempt.call:
            continue
        first = history.first_receipt[attempt.call]
        if (attempt.request, attempt.reply) != (first.request, first.reply):
            verdict.violate("one id, two calls", f"{history.describe(first)}; {history.describe(attempt)}")
        if attempt.tokens:
            tokens[attempt.call].add(attempt.tokens)

    for listing in history.listings("audit", "restore", "tokens", "replies", "ended"):
        for row in listing.rows:
            receipt = history.first_receipt.get(row.id)
            if not receipt or (row.fate == "open" and not row.reply and listing.at < receipt.arrived):
                continue
            if listing.of == "replies":
                verdict.count("replies compared, in a sample of rollouts", receipt.taken)
            same = row.rollout == receipt.rollout and (listing.bare or row.reply == receipt.reply)
            if receipt.taken and not same:
                verdict.violate("altered reply", f"{row} is not {history.describe(receipt)}")
            if listing.of == "tokens" and row.id in tokens:
                verdict.count("calls with the stub's tokens")
                if tokens[row.id] != {row.tokens}:
                    verdict.violate("altered tokens", history.describe(receipt))
