"""Saved tokens go into one reply of a life, come only from its own past, and are not wasted."""

from collections import Counter, defaultdict

from rollbook.sim.history import NEVER, Exchange
from rollbook.sim.oracle.evidence import Evidence, Violation

_SETTLE_S = 0.1
"""For a shard to hear of a call's outcome, when nothing is at fault."""


def check_saving(evidence: Evidence, counts: Counter[str]) -> None:
    _check_unshared(evidence)
    history = evidence.history
    for exchange in (each for each in history.exchanges if each.sent_at >= history.founded_at):
        for data in exchange.went_on_from or ():
            _check_right_to(evidence, exchange, data, counts)
        if evidence.calm and exchange.generated_at < NEVER and exchange.went_on_from == ():
            _check_not_wasted(evidence, exchange)


def _check_unshared(evidence: Evidence) -> None:
    """A life's replies are those that were sent in it, and those that its checkpoint says may have been."""
    history, replies = evidence.history, defaultdict[int, set[str]](set)
    for each in evidence.written:
        replies[each.timeline].add(each.call)
    for life, (base, _) in history.starts.items():
        replies[life] |= {*(base.rows or ()), *base.unconfirmed}
    for calls in replies.values():
        first: dict[bytes, str] = {}
        for call in sorted(calls & history.calls.keys()):
            for data in history.calls[call].exchange.tokens:
                if (other := first.setdefault(data, call)) != call:
                    raise Violation("saving", f"The replies {other} and {call} share the tokens {data!r}.")


def _check_right_to(evidence: Evidence, taker: Exchange, data: bytes, counts: Counter[str]) -> None:
    history, what = evidence.history, f"{taker} went on from {data!r}"
    tokens = history.tokens[data]
    if not (made := history.calls.get(tokens.call)) or made.exchange.prompt[:2] != taker.prompt[:2]:
        raise Violation("saving", f"{what}, which answer another request.")
    maker, life, rollout = made.exchange, taker.timeline, taker.prompt.rollout
    for word in evidence.words[life, rollout]:
        since = tokens.asked_at < word.asked_at and (
            maker.timeline != life or tokens.saved_at < word.asked_at
        )
        if word.kind == "abandon" and not word.refusal and since and word.answered_at < taker.sent_at:
            raise Violation("saving", f"{what}, after the trainer's abandon.")
    counts["saving.taken_over" if life == maker.timeline else "saving.taken_from_a_checkpoint"] += 1
    counts["saving.taken_from_an_archive"] += maker.sent_at < history.founded_at
    while life != maker.timeline and (start := history.starts.get(life)):
        life = start.base.timeline
        counts["saving.taken_from_a_roll"] += start.base.rolling
        late = tokens.asked_at > evidence.moment(start.base, rollout).prepared_at
        if late or life < maker.timeline:
            raise Violation("saving", f"{what}, which checkpoint {start.base.name} cannot have.")


def _check_not_wasted(evidence: Evidence, fresh: Exchange) -> None:
    """Where one call had saved some, and had no reply, and nothing else could have had them."""
    history, life, rollout = evidence.history, fresh.timeline, fresh.prompt.rollout

    def equals(life: int) -> list[Exchange]:
        others = evidence.by_rollout[life, rollout]
        return [each for each in others if each is not fresh and each.prompt.digest == fresh.prompt.digest]

    others = [each for each in equals(life) if each.sent_at < fresh.generated_at]
    saved_by = open_at = NEVER
    if evidence.words[life, rollout]:
        return
    if not others and (start := history.starts.get(life)):
        life, saved_by, open_at = start.base.timeline, start.base.began_at, start.base.ended_at
        others = equals(life) if rollout in (start.base.rollouts or ()) else []
    if len(others) != 1 or evidence.words[life, rollout]:
        return
    [lost] = others
    ended = life != fresh.timeline or lost.served_until + _SETTLE_S < fresh.sent_at
    if not ended or lost.generated_at < open_at or (lost.prompt, lost.basis) != (fresh.prompt, fresh.basis):
        return
    if any(history.tokens[data].saved_at < saved_by for data in lost.tokens):
        raise Violation("saving", f"{fresh} was generated afresh, though {lost} had saved its tokens.")
