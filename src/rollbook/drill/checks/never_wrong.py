"""Promise 4. A parent link is the call that the agent really continued from, or says that it is unsure."""

from collections import defaultdict

from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Row

LEAST_VERIFIED = 0.999
"""Of plain continuations. Without this, answering `unresolved` every time would pass."""


def check(history: History) -> Verdict:
    verdict = Verdict("Never wrong", needs="plain continuations verified")
    # No client learnt the id of an abandoned call, so it may be any of its rollout's unanswered requests.
    unanswered: dict[str, set[str | None]] = defaultdict(set)
    for attempt in history.record.attempts:
        if not attempt.call:
            unanswered[attempt.rollout].add(attempt.parent)

    rows = {
        (row.id, row.parent.link, row.parent.id): row for each in history.record.listings for row in each.rows
    }
    missed: list[Row] = []
    for row in rows.values():
        receipt, link = history.first_receipt.get(row.id), row.parent
        parents = {receipt.parent} if receipt else unanswered[row.rollout]
        verdict.count(f"{link.link} links")
        if link.link == "unresolved":
            right = bool(link.reason) and link.id is None
        else:
            right = link.id in parents and link.link == ("verified" if link.id else "root")
        if not right:
            verdict.violate("wrong parent", f"{row} should link to {' or '.join(map(str, parents))}")
        elif receipt and receipt.role != "stale" and history.is_plain(receipt):
            if link.link == "verified":
                verdict.count("plain continuations verified")
            else:
                missed.append(row)

    verified = verdict.counts["plain continuations verified"]
    verdict.count("plain continuations unresolved", len(missed))
    if verified < LEAST_VERIFIED * (verified + len(missed)):
        verdict.violate(
            "too few verified", f"{len(missed)} of {verified + len(missed)} are not, such as {missed[0]}"
        )
    return verdict
