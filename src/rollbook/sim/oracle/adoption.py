"""A generation that is interrupted goes to its retry, once, and does not outlast the wait for that."""

from rollbook.sim.history import NEVER, Exchange
from rollbook.sim.oracle.evidence import Evidence, Violation

_WINDOW_S = 10.0
_SLACK_S = 2.0
"""For a worker to hear of a reopening or a release, when nothing is at fault."""
_SETTLE_S = 0.1
"""Likewise, for a shard to hear of a call's outcome."""


def check_adoptions(evidence: Evidence) -> None:
    taken: dict[int, Exchange] = {}
    history = evidence.history
    for exchange in (each for each in history.exchanges if each.sent_at >= history.founded_at):
        if source := exchange.adopted_from:
            if (other := taken.setdefault(source.number, exchange)) is not exchange:
                raise Violation("adoption", f"Both {other} and {exchange} adopted the tokens of {source}.")
            _check_right_to(evidence, exchange, source)
        if evidence.calm:
            _check_not_wasted(evidence, exchange)
            _check_not_kept(evidence, exchange)


def _check_right_to(evidence: Evidence, adopter: Exchange, source: Exchange) -> None:
    what = f"{adopter} adopted the tokens of {source}"
    if source.written_at < NEVER:
        raise Violation("adoption", f"{what}, which were sent.")
    if source.timeline != adopter.timeline:
        raise Violation("adoption", f"{what}, across a restore.")
    if source.prompt[:2] != adopter.prompt[:2] or source.basis != adopter.basis:
        raise Violation("adoption", f"{what}, which has another request or another parent.")
    for word in evidence.words[source.timeline, source.prompt.rollout]:
        if word.kind != "ack" and source.admitted_at < word.asked_at and word.answered_at < adopter.sent_at:
            raise Violation("adoption", f"{what}, after the trainer's {word.kind}.")
    if source.refusal == "ledger_unavailable" and source.generated_at <= source.orphaned_at:
        return  # A finished reply that could not be stored in time is kept for its retry.
    late_s = _WINDOW_S + _SLACK_S if evidence.calm else NEVER
    if not _had_rivals(evidence, source) and not any(
        pause.began_at < source.orphaned_at <= pause.ended_at + late_s
        for pause in evidence.history.pauses.values()
    ):
        raise Violation("adoption", f"{what}, which no checkpoint had interrupted.")


def _had_rivals(evidence: Evidence, source: Exchange) -> bool:
    """A retry with no key replaced it, which may have been its client's, and may have been another try's."""
    counts = [
        each.retry or 0
        for each in _equals(evidence, source)
        if not each.prompt.key and each.arrived_at <= source.orphaned_at
    ]
    own = source.retry or 0
    # The tries that count one less than a retry shut out those before them.
    rivals = (
        other == own or max(other, own) < retry - 1 for retry in counts if retry > own for other in counts
    )
    left_first = not source.refusal and source.hung_up_at <= source.orphaned_at  # So it was told nothing.
    return (source.refusal == "call_replaced" or left_first) and not source.prompt.key and any(rivals)


def _equals(evidence: Evidence, exchange: Exchange) -> list[Exchange]:
    others = evidence.by_rollout[exchange.timeline, exchange.prompt.rollout]
    return [each for each in others if each is not exchange and each.prompt.digest == exchange.prompt.digest]


def _check_not_wasted(evidence: Evidence, dropped: Exchange) -> None:
    """Where it is plain whose retry a request is."""
    if not dropped.admitted_at < dropped.dropped_at < NEVER or dropped.replay or dropped.written_at < NEVER:
        return
    others = [each for each in _equals(evidence, dropped) if each.dropped_at > dropped.sent_at]
    if not others or evidence.words[dropped.timeline, dropped.prompt.rollout]:
        return
    retry, *rest = others
    marked = retry.prompt == dropped.prompt and (retry.prompt.key or retry.retry == (dropped.retry or 0) + 1)
    in_time = dropped.dropped_at < retry.sent_at and retry.arrived_at < dropped.dropped_at + _WINDOW_S / 2
    alone = all(each.sent_at > retry.admitted_at for each in rest)
    if marked and alone and in_time and retry.generated and retry.basis == dropped.basis:
        message = f"{retry} was generated afresh, though a snapshot had dropped {dropped}."
        if not _looks_like_anothers_retry(evidence, retry, dropped):
            raise Violation("adoption", message)
        evidence.known_bugs.append(Violation("anothers_retry", message))


def _looks_like_anothers_retry(evidence: Evidence, retry: Exchange, dropped: Exchange) -> bool:
    """Two tries with one count were open together, and only the other is known to have been given up."""
    unnoticed = not retry.prompt.key and retry.arrived_at < dropped.served_until + _SETTLE_S
    return unnoticed and any(
        dropped.arrived_at < each.served_until + _SETTLE_S
        and each.served_until < retry.admitted_at
        and (each.written_at, each.retry or 0, each.prompt.key) == (NEVER, dropped.retry or 0, None)
        for each in _equals(evidence, dropped)
    )


def _check_not_kept(evidence: Evidence, orphan: Exchange) -> None:
    if orphan.orphaned_at == NEVER or _equals(evidence, orphan):
        return
    ends = [
        pause.ended_at for pause in evidence.history.pauses.values() if pause.began_at < orphan.orphaned_at
    ]
    due = max([orphan.orphaned_at, *ends]) + _WINDOW_S + _SLACK_S
    if due < orphan.discarded_at < NEVER:
        raise Violation("adoption", f"The generation of {orphan} was kept, though nobody came for it.")
