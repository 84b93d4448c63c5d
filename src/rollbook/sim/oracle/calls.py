"""Rows are durable and rightly linked, restores are continuous, and abandoned calls stay out."""

from collections import Counter
from collections.abc import Iterator

from rollbook.core.commands import Row
from rollbook.core.lineage import Link
from rollbook.sim.history import NEVER, Exchange, Listing, Prompt
from rollbook.sim.oracle import limits
from rollbook.sim.oracle.evidence import Evidence, Moment, Violation
from rollbook.sim.oracle.forks import has_prefix


def check_rows(evidence: Evidence) -> None:
    history = evidence.history
    equals = Counter(
        (made.exchange.prompt.rollout, made.history_digest.chain) for made in history.calls.values()
    )
    listings = _listings(evidence)
    links = {row.id: row.parent for _, rows, *_ in listings for row in rows}
    for timeline, rows, *_ in listings:
        for row in rows:
            made = history.calls.get(row.id)
            if not evidence.belongs(row.id, timeline):
                raise Violation("continuous", f"Timeline {timeline} lists {row.id}, which was discarded.")
            if row.data is not None and (not made or row.data != made.row):
                raise Violation("durable", f"The row of {row.id} is not what the model made.")
            if made:
                quote = made.exchange.prompt.quote
                has_equals = bool(quote and equals[row.rollout, quote.chain] > 1)
                _check_parent(evidence, row, made.exchange, has_equals, links)


def _listings(evidence: Evidence) -> list[Listing]:
    pauses = (pause for pause in evidence.history.pauses.values() if pause.rows)
    return evidence.history.listings + [
        Listing(each.timeline, [*(each.rows or {}).values()]) for each in pauses
    ]


def _check_parent(
    evidence: Evidence, row: Row, exchange: Exchange, has_equals: bool, links: dict[str, Link]
) -> None:
    link, prompt = row.parent, exchange.prompt
    message = f"{exchange} continues {prompt.parent}, but its link is {link}."
    if prompt.prefix:
        right = link.id == prompt.prefix or (link.link == "unresolved" and not has_prefix(evidence, exchange))
    elif link.link == "root" or not prompt.quote:
        right = link.link == "root" and not prompt.quote
    elif link.link == "unresolved":
        right = not prompt.parent or evidence.may_be_forgotten(prompt.parent, exchange.timeline)
        has_rivals = len(link.candidates or ()) != 1 or not exchange.from_this_life
        right |= has_equals and has_rivals and link.reason == "ambiguous"
        right = right or (link.reason == "ambiguous" and _may_be_a_window(evidence, exchange, link))
        right |= link.reason == "no_match" and _may_be_asked_again(evidence, prompt.parent, exchange)
        right |= link.reason == "no_match" and _points_at_an_equal_reply(evidence, prompt)
        right = right or (link.reason == "no_match" and _was_given_again(evidence, exchange, links))
    else:
        right = bool(link.id and evidence.belongs(link.id, exchange.timeline))
        if right and link.id != prompt.parent:
            right = bool(link.id and prompt.parent and _stands_in(evidence, link.id, prompt.parent, exchange))
            right = right and _has_lost_its_parent(evidence, exchange)
            evidence.known_bugs.append(Violation("equal_parent", message))
    if not right:
        raise Violation("parent", message)


def _has_lost_its_parent(evidence: Evidence, quote: Exchange) -> bool:
    """Its agent has outlived a restore or a rewind, or a trainer has abandoned what the agent had."""
    words = (each for each in evidence.history.words if each.rollout == quote.prompt.rollout)
    return quote.stale or not quote.home or any(each.kind == "abandon" for each in words)


def _may_be_a_window(evidence: Evidence, quote: Exchange, link: Link) -> bool:
    """It goes back to a reply that was sent back before, and that each other candidate has given since."""
    calls, parent = evidence.history.calls, quote.prompt.parent
    if not parent or not (others := set(link.candidates or ()) - {parent}):
        return False
    if not all(evidence.may_have(call, quote.timeline) for call in others):
        return False
    first = min(each.ready_at for each in evidence.sends[parent])
    earlier = (e for e in evidence.history.exchanges if e is not quote and e.arrived_at < quote.admitted_at)
    return any(parent in evidence.shown_by(each) for each in earlier) and all(
        calls[call].history_digest.whole == calls[parent].history_digest.whole
        and any(first < _known_by(each) or evidence.unsure(each, NEVER) for each in evidence.sends[call])
        for call in others
    )


def _known_by(send: Exchange) -> float:
    """When its worker knew its outcome at the latest. A receipt comes after the socket has been let go."""
    if not send.by_receipt:
        return send.settled_at
    return max(send.settled_at, min(send.receipted_at, send.settled_at + limits.RECEIPT_S))


def _may_be_asked_again(evidence: Evidence, call: str | None, quote: Exchange) -> bool:
    """It was unconfirmed, and an equal request may have discarded it, for good, before this came."""
    at = quote.timeline
    while call and not _may_be_redrawn(evidence, call, quote, at):
        if evidence.may_have(call, at) or not (start := evidence.history.starts.get(at)):
            return False
        at = start.base.timeline
    return bool(call)


def _may_be_redrawn(evidence: Evidence, call: str, quote: Exchange, timeline: int) -> bool:
    if call not in evidence.unconfirmed(timeline):
        return False
    listed = (row for each in _listings(evidence) if each.timeline == timeline for row in each.rows)
    if any(row.id == call and row.fate == "delivered" for row in listed):
        return False
    repeats = _equals(evidence, timeline, evidence.history.calls[call].exchange)
    return any(each.arrived_at < quote.admitted_at for each in repeats)


def _points_at_an_equal_reply(evidence: Evidence, prompt: Prompt) -> bool:
    """It has no mark of its parent, and ends with one of another call that said the same."""
    if not (prompt.part and prompt.parent) or prompt.parent in prompt.marks:
        return False
    return (
        evidence.history.calls[prompt.part].history_digest.whole
        == evidence.history.calls[prompt.parent].history_digest.whole
    )


def _was_given_again(evidence: Evidence, quote: Exchange, links: dict[str, Link]) -> bool:
    """Its parent is discarded, and a changed history of this life ends in the same reply, yet to be quoted.

    So it may be that history with its start dropped. `links` has those of the rows that were ever listed.
    """
    calls, parent, by = evidence.history.calls, quote.prompt.parent, quote.admitted_at
    if not parent or evidence.surely_has(parent, quote.timeline, by):
        return False
    own = evidence.by_rollout[quote.timeline, quote.prompt.rollout]
    quoted = {links[e.call].id for e in own if e.call in links and e.written_at < quote.arrived_at}
    return any(
        made.exchange.prompt.quote and (each.call not in links or links[each.call].link == "unresolved")
        for each in own
        if each.call not in quoted and (made := calls.get(each.call)) and _may_be_sent(evidence, each, quote)
        if made.exchange.timeline == quote.timeline
        and made.history_digest.whole == calls[parent].history_digest.whole
    )


def _may_be_sent(evidence: Evidence, send: Exchange, quote: Exchange) -> bool:
    """It was written, or its worker may not yet have told the ledger otherwise when `quote` came."""
    told_by = send.served_until + evidence.outcome_s
    untold = quote.arrived_at < told_by or send.sender in evidence.history.left_roster
    return send.ready_at < quote.admitted_at and (send.written_at < NEVER or untold)


def _stands_in(
    evidence: Evidence, linked: str, parent: str, quote: Exchange, *, redone: bool = False
) -> bool:
    """The quote is the same bytes as a restored agent's first, or this cluster never heard of `parent`.

    With `redone`, it may also be the same bytes as the quote of a turn that this timeline has done again.
    """
    calls = evidence.history.calls
    made = calls[parent].exchange
    if evidence.surely_has(parent, quote.timeline, NEVER):
        return False
    if parent in quote.prompt.by_id and not evidence.may_be_forgotten(parent, quote.timeline):
        return False
    own, other = calls[parent].history_digest, calls[linked].history_digest
    sent = any(send.ready_at < quote.admitted_at for send in evidence.sends[linked])
    forgotten = evidence.may_be_forgotten(parent, quote.timeline)
    told_apart = quote.prompt.quote and quote.prompt.quote.ids == own.ids != other.ids
    if own.chain != other.chain or not sent or (told_apart and not forgotten):
        return False
    if forgotten or calls[linked].exchange.timeline == quote.timeline:
        return forgotten or redone
    return not evidence.belongs(linked, made.timeline) or any(
        send.ready_at < NEVER
        and send.timeline > made.timeline
        and not evidence.surely_has(parent, send.timeline, NEVER)
        for send in evidence.sends[linked]
    )


def report_untaken(evidence: Evidence, timeline: int, row: Row, by: float, violation: Violation) -> None:
    """It is a known bug only if the reply left, and an old agent's history then had an equal one of its own.

    That agent must have the key and URL that the reply went to, and not have been turned away as old.
    """
    left = (e for e in evidence.by_call[timeline, row.id] if e.written_at < by and not e.never_left)
    senders = [(each.credential, each.pinned) for each in left]
    if not any(
        _stands_in(evidence, row.id, had, quote, redone=True)
        for quote in evidence.by_rollout[timeline, row.rollout]
        if quote.stale and quote.prompt.parent and quote.arrived_at < by
        if (quote.credential, quote.pinned) in senders
        if quote.refusal not in ("agent_replaced", "discarded_history")
        for had in (quote.prompt.parent, *quote.prompt.echoes)
        if had == quote.prompt.parent or evidence.history.calls[had].history_digest.telling
    ):
        raise violation
    evidence.known_bugs.append(Violation("equal_parent", str(violation)))


def _has_only_another_trys_word(evidence: Evidence, send: Exchange) -> bool:
    """No receipt for this send reached the ledger, and its client left another send of the reply unread."""
    sends = evidence.by_call[send.timeline, send.call]
    left_one = any(each.seen == "cut" and each.taken_at < NEVER and not each.read for each in sends)
    return left_one and send.by_receipt and send.seen is None and send.receipted_at == NEVER


def check_final(evidence: Evidence) -> None:
    """Once all is quiet, the ledger has every reply that a client took, and knows which those are."""
    if not evidence.history.final:
        return
    timeline, listed, *_ = evidence.history.final
    rows, inherited = {row.id: row for row in listed}, evidence.inherited(timeline) or {}
    omitted = evidence.omitted(Moment.last(timeline), listed)
    for call, restored_row in inherited.items():
        if restored_row.rollout not in omitted and (call not in rows or not rows[call].data):
            raise Violation("continuous", f"{call} was restored, and is not listed.")
    for exchange in (each for each in evidence.written if each.prompt.rollout not in omitted):
        row = rows.get(exchange.call)
        if exchange.timeline == timeline and not (row and row.data):
            raise Violation("durable", f"The reply to {exchange} was sent, and is not in the ledger.")
        due = exchange.timeline == timeline and evidence.delivered(exchange, NEVER)
        if row and due and row.fate != "delivered":
            message = f"The reply to {exchange} was taken, but is {row.fate}."
            if row.fate != "abandoned" or not _has_only_another_trys_word(evidence, exchange):
                raise Violation("fate", message)
            evidence.known_bugs.append(Violation("anothers_unread", message))
    for row in listed:
        restored = row.id in inherited and not inherited[row.id].held
        restored |= row.id in evidence.unconfirmed(timeline)
        restored |= row.id in inherited and evidence.snapshot_had(timeline, row, NEVER)
        taken = restored or any(each.taken_at < NEVER for each in evidence.by_call[timeline, row.id])
        if row.fate == "open":
            raise Violation("fate", f"{row.id} is open, though no client waits for it.")
        if row.fate == "delivered" and not taken:
            violation = Violation("fate", f"{row.id} is delivered, though no client has it.")
            report_untaken(evidence, timeline, row, NEVER, violation)


def check_restores(evidence: Evidence) -> None:
    history = evidence.history
    for exchange in history.exchanges:
        timeline = exchange.timeline
        if exchange.replay and not evidence.belongs(exchange.call, timeline):
            raise Violation("continuous", f"{exchange} was a replay of a discarded call.")
        if evidence.inherited(timeline) is not None:
            _check_history(evidence, exchange)
        successor = history.starts.get(timeline + 1)
        over = exchange.final and exchange.error == "timeline_ended"
        if over and history.final and history.final.timeline == timeline:
            raise Violation("continuous", f"{exchange} was told that the present timeline has ended.")
        ready_at = min(exchange.ready_at, exchange.written_at)  # A silent client's reply may have no date.
        if successor and successor.answered_at < ready_at and exchange.written_at < NEVER:
            raise Violation("continuous", f"{exchange} was answered after its timeline had ended.")
    for word in history.words:
        known = all(evidence.surely_has(call, word.timeline, NEVER) for call in word.acks)
        if word.refusal == "unknown_call" and known:
            raise Violation("continuous", f"The trainer was wrongly told that one of {word.acks} is unknown.")
        if word.refusal == "already_ended":
            others = (each for each in history.words if each.ends and each.rollout == word.rollout)
            unsnapshotted = (pause.without for pause in history.pauses.values())
            cancelled = any(word.rollout in each for each in (history.doubted, *unsnapshotted))
            if not (word.ends and word.acks) or not (cancelled or any(each is not word for each in others)):
                raise Violation("continuous", f"{word} was wrongly told that it differs from an ending.")
    for timeline in history.starts:
        for row in (evidence.inherited(timeline) or {}).values():
            if row.held:
                _check_owed(evidence, timeline, row)


def _check_history(evidence: Evidence, exchange: Exchange) -> None:
    """A request is turned away if it shows a call that was discarded. It may be if it names an owed one."""
    prompt, timeline = exchange.prompt, exchange.timeline
    if exchange.error == "discarded_history" and all(
        _has_history(evidence, exchange, life) for life in evidence.lives_met(exchange)
    ):
        raise Violation("continuous", f"{exchange} was wrongly told that its history is discarded.")
    for call in prompt.by_id if exchange.call else ():
        unknown = evidence.may_be_forgotten(call, timeline) or _may_be_asked_again(evidence, call, exchange)
        if not (evidence.belongs(call, timeline) or unknown):
            raise Violation(
                "continuous", f"{exchange} was served, though it names {call}, which is discarded."
            )


def _has_history(evidence: Evidence, exchange: Exchange, timeline: int) -> bool:
    prompt, rows = exchange.prompt, evidence.inherited(timeline) or {}
    named = [*prompt.by_id, *filter(None, [prompt.part])]
    shown = list(filter(None, (prompt.parent, *named)))
    owed = any(call in rows and rows[call].held for call in (shown if exchange.stale else named))
    if prompt.prefix and not has_prefix(evidence, exchange):
        return False
    return not owed and all(evidence.surely_has(call, timeline, NEVER) for call in shown)


def _equals(evidence: Evidence, timeline: int, exchange: Exchange) -> list[Exchange]:
    others = evidence.by_rollout[timeline, exchange.prompt.rollout]
    return [other for other in others if other.prompt.digest == exchange.prompt.digest]


def _check_owed(evidence: Evidence, timeline: int, row: Row) -> None:
    """The restored agent asks again for its held reply. Generating afresh would make the row a phantom."""
    owed = evidence.history.calls[row.id].exchange
    # An agent that quotes another call, by other tool-call ids, is due no reply of this one's.
    repeats = [
        each
        for each in _equals(evidence, timeline, owed)
        if each.replay or each.prompt.parent == owed.prompt.parent or each.prompt.quote == owed.prompt.quote
    ]
    spent = _spent_keys(evidence, timeline, row)
    repeats = [each for each in repeats if each.replay or not each.call or each.prompt.key not in spent]
    if not repeats or not (first := repeats[0]).call or first.replay:
        return
    if all(other.sent_at > first.admitted_at for other in repeats[1:]):
        message = f"{first} was generated afresh, though {row.id} was owed to it."
        if not _its_double_quoted(evidence, first, row):
            raise Violation("owed", message)
        evidence.known_bugs.append(Violation("quoted_while_owed", message))


def _its_double_quoted(evidence: Evidence, repeat: Exchange, owed: Row) -> bool:
    """An old agent with the same key and URL came first, and the reply had also left before the snapshot."""
    closed_at = evidence.history.starts[repeat.timeline].base.closed_at(owed.rollout)
    return any(e.written_at < closed_at and not e.never_left for e in evidence.sends[owed.id]) and any(
        owed.id in evidence.shown_by(each) and each.arrived_at < repeat.admitted_at
        for each in evidence.by_rollout[repeat.timeline, owed.rollout]
        if each.stale and (each.credential, each.pinned) == (repeat.credential, repeat.pinned)
        if each.refusal not in ("agent_replaced", "discarded_history")
    )


def _spent_keys(evidence: Evidence, timeline: int, owed: Row) -> set[bytes]:
    """Each names an equal call that was open or has a child in the checkpoint, so a retry with it is new."""
    calls, rows = evidence.history.calls, evidence.inherited(timeline) or {}
    parents = {row.parent.id for row in rows.values() if row.rollout == owed.rollout}
    digest = calls[owed.id].exchange.prompt.digest

    def keys(call: str) -> set[bytes]:
        return {key for each in evidence.sends[call] if each.timeline < timeline and (key := each.prompt.key)}

    equal = (call for call in rows if call in parents and calls[call].exchange.prompt.digest == digest)
    waiting = (each.prompt for each in evidence.maybe_unanswered(timeline, owed.rollout))
    own_calls = {prompt.key for prompt in waiting if prompt.key and prompt.digest == digest}
    return own_calls.union(*map(keys, equal)) - keys(owed.id)


def check_evictions(evidence: Evidence) -> None:
    """A retry, or the trainer's word, keeps a call out even if its connection looks alive."""
    for exchange in evidence.written:
        rivals = [other for other in _equals(evidence, exchange.timeline, exchange) if other is not exchange]
        for other in rivals:
            _check_not_replaced(evidence, exchange, other, rivals)
            _check_not_overtaken(exchange, other)
        _check_not_late(evidence, exchange, rivals)
        _check_own_reply(evidence, exchange)
        for word in evidence.words[exchange.timeline, exchange.prompt.rollout]:
            covered = word.ends or exchange.admitted_at < word.asked_at
            unsent = word.answered_at < exchange.ready_at or any(
                start < word.answered_at < end and start < exchange.written_at
                for start, end in _silences(evidence, exchange)
            )
            fenced_at = evidence.history.left_roster.get(exchange.sender, NEVER) if exchange.sender else NEVER
            unsent |= evidence.calm and word.answered_at < min(exchange.written_at, fenced_at)
            if word.kind != "ack" and covered and unsent:
                raise Violation("abandoned", f"{exchange} was answered after the trainer's {word.kind}.")


def _silences(evidence: Evidence, exchange: Exchange) -> Iterator[tuple[float, float]]:
    """The pauses and holds in which no request of its rollout can have had permission to send."""
    rollout = exchange.prompt.rollout
    for pause in evidence.history.pauses.values():
        if not pause.rolling:
            yield evidence.surely_closed(pause.seen_by(rollout))
        elif pause.began_at >= evidence.history.founded_at:
            for hold in (each for each in pause.holds.get(rollout, ()) if each.timeline == exchange.timeline):
                yield hold.held_at, evidence.surely_held_until(pause, rollout, hold)


def _check_not_replaced(
    evidence: Evidence, earlier: Exchange, retry: Exchange, equals: list[Exchange]
) -> None:
    """A retry takes the place of the try with its key. With no key, that is each that counts one less,
    unless one of them has failed.
    """
    in_order = earlier.worker == retry.worker and earlier.arrived_at < retry.arrived_at
    within = (in_order or earlier.admitted_at < retry.sent_at) and retry.admitted_at < earlier.written_at
    # A worker that was fenced with a permission still sends, and its reply may have gone to a third try.
    fenced_at = evidence.history.left_roster.get(earlier.sender, NEVER) if earlier.sender else NEVER
    if not within or earlier.ready_at < fenced_at < retry.admitted_at:
        return
    if retry.replay or earlier.replay or not retry.marked or retry.prompt != earlier.prompt:
        return
    others = [each for each in equals if each is not retry and each.arrived_at < retry.admitted_at]
    if retry.prompt.key:
        only = not others
    else:
        count, last = earlier.retry or 0, (retry.retry or 0) - 1
        only = count <= last and all(count == last != (each.retry or 0) for each in others)
        # One that has permission to send goes on, and the last retry to come is replayed its reply.
        # A stream that has begun may be spared.
        unsent = count == last and retry.admitted_at < min(earlier.ready_at, earlier.begun_at)
        only |= unsent and all(_is_rival(evidence, each, earlier) for each in others)
    if only:
        raise Violation("abandoned", f"{earlier} was answered after {retry} had taken its place.")


def _is_rival(evidence: Evidence, other: Exchange, of: Exchange) -> bool:
    """It was the same request, and nothing went wrong with it before the retry came."""
    sound = other.error == "call_replaced" or (other.seen == "taken" and not evidence.unsure(other, NEVER))
    return sound and (other.prompt, other.retry or 0) == (of.prompt, of.retry or 0)


def _check_not_overtaken(late: Exchange, retry: Exchange) -> None:
    """A keyless try that states its count makes no call while a higher count is open and unsent."""
    if late.retry is None or late.prompt.key or retry.prompt.key or (retry.retry or 0) <= late.retry:
        return
    open_meanwhile = retry.admitted_at < late.arrived_at and late.admitted_at < retry.ready_at
    if open_meanwhile and retry.written_at < NEVER and not late.replay and not retry.replay:
        raise Violation("abandoned", f"{late} was answered, though {retry} had overtaken it.")


def _check_not_late(evidence: Evidence, late: Exchange, equals: list[Exchange]) -> None:
    """Nor once that has been answered, if no other try can have passed for this one."""
    if (count := late.retry) is None or late.prompt.key:
        return
    if all(each.prompt == late.prompt and (each.retry or 0) > count for each in equals):
        for retry in equals:
            if retry.written_at < late.arrived_at and not evidence.unsure(retry, NEVER):
                raise Violation("abandoned", f"{late} was answered after its retry, {retry}.")


def _check_own_reply(evidence: Evidence, replay: Exchange) -> None:
    """A keyless try gets a delivered reply only if it counts higher. Or else that was another client's."""
    first = evidence.history.calls[replay.call].exchange
    if replay.replay and not replay.prompt.key and first.timeline == replay.timeline:
        taken = first.seen == "taken" and not evidence.unsure(first, NEVER)
        if taken and (replay.retry or 0) <= (first.retry or 0):
            raise Violation("replay", f"{replay} was given the reply that {first} had taken.")
