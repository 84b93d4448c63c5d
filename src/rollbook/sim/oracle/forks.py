"""A fork's answers are right, and a child keeps its prefix through everything.

The other checks take a child for any rollout. So they show that its prefix is no row and is never trained on,
and that its samples have the tokens that the model saw.
"""

from rollbook.sim.history import NEVER, Exchange
from rollbook.sim.oracle.evidence import Evidence, Violation
from rollbook.sim.oracle.settings import is_started


def has_prefix(evidence: Evidence, exchange: Exchange) -> bool:
    """Surely, when this request of a child was sent."""
    return is_started(evidence, exchange.timeline, exchange.prompt.rollout, exchange.sent_at)


def check_answers(whole: Evidence) -> None:
    """Of the whole history, since a child and its parent may have had different lives."""
    for asked in whole.history.exchanges:
        if asked.fork_answer and not _is_right(whole, asked, *asked.fork_answer):
            raise Violation("fork", f"{asked}, a fork, was wrongly answered {asked.fork_answer[0]}.")


def _is_right(whole: Evidence, asked: Exchange, state: str, at: float) -> bool:
    history, timeline, child = whole.history, asked.timeline, asked.prompt.rollout
    pauses = (each for each in history.pauses.values() if not each.rolling and each.timeline == timeline)
    if any(start < asked.sent_at and at < end for start, end in map(whole.surely_closed, pauses)):
        return False
    origin = history.families[child].origin
    forked = any(each.started_at < asked.sent_at for each in whole.by_rollout[timeline, child])
    if state == "taken":
        return any(word.rollout == child for word in history.deletions) if forked else _was_used(whole, child)
    if origin.rollout in {each.rollout for each in history.rewinds} | {w.rollout for w in history.deletions}:
        return state == "forked" or not forked
    if state == "forked":
        return whole.belongs(origin.call, timeline)
    sends = (each for each in whole.by_call[timeline, origin.call] if each.taken_at < asked.sent_at)
    return not forked and not any(each.seen == "taken" and not whole.unsure(each, NEVER) for each in sends)


def _was_used(whole: Evidence, child: str) -> bool:
    """Something other than a fork may have begun or ended this id."""
    history = whole.history
    return (
        any(each.prompt.rollout == child and not each.starts for each in history.exchanges)
        or any(word.rollout == child for word in history.words)
        or any(rewind.rollout == child for rewind in history.rewinds)
        or any(child in base.without for base in history.bases.values())
    )


def check_listed(evidence: Evidence) -> None:
    history = evidence.history
    for pause in history.pauses.values():
        for rollout, listed in (pause.rollouts or {}).items():
            origin = family.origin if (family := history.families.get(rollout)) else None
            due = origin and is_started(evidence, pause.timeline, rollout, pause.began_at)
            if (listed.forked_from or due) and listed.forked_from != origin:
                raise Violation("fork", f"{pause.name} resumes {listed}, which was forked from {origin}.")
