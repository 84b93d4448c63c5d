"""Which call a request continues.

A request may end in an assistant turn for the model to go on with. If that turn is an earlier call's reply,
that call is the parent. Otherwise the harness wrote it, as the start of this call's reply, and the parent is
the call that the history before it quotes.
"""

from collections.abc import Iterator
from itertools import islice

from rollbook.core import limits
from rollbook.core.call import Call
from rollbook.core.commands import DISCARDED_HISTORY, NOT_YET_REPLAYED, Refused
from rollbook.core.lineage import (
    ENDING_BYTES,
    ROLES,
    STEP_BYTES,
    Fingerprint,
    HistoryDigest,
    Link,
    answers_same_turns,
    assistant_turns,
    best_matches,
    step,
)
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.shard.inference.divergence import explain, lacks_its_start
from rollbook.core.shard.reads import queries
from rollbook.core.shard.state import shortening, tombstones
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch


def find(book: Book, request: CallRequest, *, from_this_life: bool) -> Link | Refused:
    """The request's link, or a refusal if its history goes on from a reply that this life's agent cannot
    have.

    A link is `verified` only if just one call that the client may have received fits the history. A
    *lookalike* is any other call that fits it too.
    """
    fingerprint, branch = request.fingerprint, book.branch(request.rollout)
    # A prompt of token ids has no steps, and `follows` is then its worker's match and not its client's word.
    matched = fingerprint.quote if fingerprint.follows and not fingerprint.steps else None
    if (
        matched
        and fingerprint.follows not in branch.calls
        and (
            _may_be_own(branch, fingerprint, matched, from_this_life)
            or book.was_asked_again(request.rollout, fingerprint.follows or "")
        )
    ):
        return Link("unresolved", reason="no_match")
    link = _link(book, request, from_this_life)
    if isinstance(link, Link) and (id := link.id or request.fingerprint.follows):
        quoted = queries.named(book, request.rollout, id)
        if isinstance(quoted, Refused):
            return quoted
        if quoted.beyond_restored_client:
            return NOT_YET_REPLAYED
    return _heeding_name(branch, request, link) if request.parent and isinstance(link, Link) else link


def _heeding_name(branch: Branch, request: CallRequest, link: Link) -> Link:
    """If `Rollbook-Parent` names another line of calls, the history may only have come to equal this one."""
    named = branch.calls.get(request.parent or "")
    if link.id and named and named.maybe_received and not _leads_to(branch, [branch.calls[link.id]], named):
        return Link("unresolved", reason="ambiguous", candidates=(link.id, named.id))
    return link


def _link(book: Book, request: CallRequest, from_this_life: bool) -> Link | Refused:
    """The link by the whole history or, if that ends in a prefill of the harness's, by the turns before
    it.
    """
    fingerprint = request.fingerprint
    link = _quoted(book, request, fingerprint, from_this_life)
    if not fingerprint.before_prefill or isinstance(link, Refused) or link.reason != "no_match":
        return link
    before = _quoted(book, request, fingerprint.without_prefill(), from_this_life)
    found = book.branch(request.rollout).calls[before.id] if isinstance(before, Link) and before.id else None
    return link if found and _may_be_a_reply(book, fingerprint, found, from_this_life) else before


def _quoted(
    book: Book, request: CallRequest, fingerprint: Fingerprint, from_this_life: bool
) -> Link | Refused:
    """The link by `fingerprint.quote`: the calls that fit it, narrowed by ids and marks, and then counted."""
    if not fingerprint.quote or (fingerprint.unresolved and not from_this_life):
        return fingerprint.unresolved or Link("root")
    rollout, chain = request.rollout, fingerprint.quote.chain
    branch = book.branch(rollout)
    calls, pointed = branch.calls, _pointed_at(branch, request)
    picked = [
        call for call in best_matches(fingerprint.quote, pointed) if not _is_asked_again(fingerprint, call)
    ]
    if len(picked) == 1 and fingerprint.follows in (None, picked[0].id):
        return Link("verified", picked[0].id)
    if fingerprint.follows:
        named = queries.named(book, rollout, fingerprint.follows)
        if isinstance(named, Refused):
            return named
        candidates = [named]
    elif len(equal := branch.candidates(chain)) > limits.EQUAL_CALLS:
        return Link("unresolved", reason="ambiguous")
    else:
        candidates = [
            c for c in equal if c.history_digest and c.history_digest.ends_in(chain) and c.maybe_received
        ]
        candidates += book.discarded(rollout, chain)
        candidates = [call for call in candidates if not _is_asked_again(fingerprint, call)]
    matches = best_matches(fingerprint.quote, candidates)
    if not matches:
        buried = not any(call.history_digest and call.history_digest.ends_in(chain) for call in candidates)
        refused = (
            buried
            and book.echoes(rollout, chain)
            and not _may_be_in_prefix(branch, fingerprint, from_this_life)
        )
        return DISCARDED_HISTORY if refused else explain(fingerprint, branch)
    if not (picked or fingerprint.follows) and _is_anothers_reply(branch, request, pointed, matches):
        return explain(fingerprint, branch)
    present = [call for call in matches if calls.get(call.id) is call and call.maybe_received]
    if len(present) < len(matches) and not picked and _quotes_a_first_draw(book, request, matches, present):
        return Link("unresolved", reason="no_match")
    if not present:
        assert matches[0].history_digest
        served = _may_be_own(branch, fingerprint, matches[0].history_digest, from_this_life)
        return explain(fingerprint, branch) if served else DISCARDED_HISTORY
    if from_this_life and len(present) > 1:
        present = [call for call in present if not call.beyond_restored_client] or present
    if len(present) == 1 and not (fingerprint.follows and fingerprint.steps):  # No id names it.
        present = [*_look_alikes(branch, fingerprint, present[0]), *present]
    if len(present) > 1 or (
        not from_this_life and _may_be_a_lookalikes(book, fingerprint, present[0], matches)
    ):
        ids = tuple(call.id for call in present[-limits.CANDIDATES_SHOWN :])
        return Link("unresolved", reason="ambiguous", candidates=ids)
    return Link("verified", present[0].id)


def _quotes_a_first_draw(book: Book, request: CallRequest, matches: list[Call], present: list[Call]) -> bool:
    """Whether the request goes on from an unconfirmed call that was discarded because it was asked for again.

    That is so if the request names that call, or fits no other.
    """
    named = {request.parent, *(mark.name for mark in request.marks[-1:])}
    gone = {call.id for call in matches} - {call.id for call in present}
    return any(
        book.was_asked_again(request.rollout, id) for id in gone if not present or named & {id, mark_name(id)}
    )


def _look_alikes(branch: Branch, fingerprint: Fingerprint, match: Call) -> list[Call]:
    """The calls whose history would equal this one's, with the reply's end or the first turns cut off.

    A window comes to equal only a history that its agent has already gone on from. That includes its own
    start, so a call that descends from `match` can be a look-alike too.
    """
    assert match.history_digest
    found = branch.longer_than(match.history_digest)
    if match.has_child:
        since = (
            c for c in _given_again(branch, match.history_digest) if c.sending or c.delivery > match.delivery
        )
        alike = (c for c in since if not c.beyond_restored_client and _ends_alike(branch, match, c))
        longer = (c for c in alike if _is_longer(branch, fingerprint, match.history_digest, c))
        found += islice(longer, 1)
    return found and [call for call in found if _has_reasoning(fingerprint, call)]


def _has_reasoning(fingerprint: Fingerprint, call: Call) -> bool:
    """Whether the quote has the call's reasoning or none.

    A harness may leave it out, but makes up no other.
    """
    return bool(
        fingerprint.quote
        and call.history_digest
        and fingerprint.quote.reasoning in (b"", call.history_digest.reasoning)
    )


def _ends_alike(branch: Branch, short: Call, long: Call) -> bool:
    """Whether the turns from one history's first reply on can be the other's last, as far as links show."""
    for _ in range(limits.PROOFS_FOLLOWED):
        assert short.history_digest and long.history_digest
        if set(short.history_digest.whole).isdisjoint(long.history_digest.whole):
            return False
        if short.parent.id and not shortening.may_answer_one_turn(
            short.history_digest.outline, long.history_digest.outline
        ):
            return False
        if not (short.parent.id and long.parent.id):
            break
        short, long = branch.calls[short.parent.id], branch.calls[long.parent.id]
    return True


def _may_be_a_lookalikes(book: Book, fingerprint: Fingerprint, call: Call, matches: list[Call]) -> bool:
    """Whether an old agent may have this very history from another call than this, the only present one."""
    lookalikes = [*fingerprint.discarded, *(each.id for each in matches if each is not call)]
    if call.went_back:
        calls = book.branch(call.rollout).calls
        owed = any(id in calls and calls[id].maybe_received for id in lookalikes)
        return owed or (bool(lookalikes) and _had_a_lookalike(book, call, lookalikes))
    assert fingerprint.quote
    return not call.forked_from and (bool(lookalikes) or book.echoes(call.rollout, fingerprint.quote.chain))


def _may_be_in_prefix(branch: Branch, fingerprint: Fingerprint, from_this_life: bool) -> bool:
    """Whether the quoted reply may be part of the history that this rollout was forked with.

    An earlier child with this id may have been forked at that reply, and then discarded. Or a discarded draw
    may equal what the parent's harness wrote. No fork keeps that, so only this life's agent is believed.
    """
    if not ((prefix := branch.prefix) and prefix.history_digest and (quote := fingerprint.quote)):
        return False
    if step("assistant", quote.chain) in prefix.steps:
        return True
    if earlier := tombstones.echoes_in(prefix.history_digest.earlier):
        if any(tombstones.echo(digest) in earlier for digest in (quote.chain, quote.tokens) if digest):
            return True
        if not from_this_life:  # An earlier release's fork has no `earlier`, so any agent is believed.
            return False
    if not fingerprint.steps:
        return 0 < quote.size < prefix.history_digest.size
    return bool(prefix.steps) and lacks_its_start(branch)


def _pointed_at(branch: Branch, request: CallRequest) -> list[Call]:
    """The calls that the request's last mark and `Rollbook-Parent` name.

    They choose among matches, and make none.
    """
    found = branch.marked(request.marks[-1].name) if request.marks else []
    if (named := branch.calls.get(request.parent or "")) and all(call is not named for call in found):
        found = [*found, named]
    return [call for call in found if call.maybe_received]


def _is_anothers_reply(
    branch: Branch, request: CallRequest, pointed: list[Call], matches: list[Call]
) -> bool:
    """Whether the client points at another call as its last reply's, so its history only came to equal
    `matches`.
    """
    if not pointed or {mark.name for mark in request.marks} & {mark_name(call.id) for call in matches}:
        return False
    replies = {reply for call in matches if call.history_digest for reply in call.history_digest.whole}
    givers = (
        call for call in pointed if call.history_digest and not replies.isdisjoint(call.history_digest.whole)
    )
    # An earlier turn may have said the same.
    if any(not _leads_to(branch, matches, call, by_text=True) for call in givers):
        return True
    # A reply whose tool call is answered has the last mark, unless it got none and its request had that one.
    since = request.fingerprint.steps[request.fingerprint.quoted_size :]
    if not (request.marks and request.marks[-1].last and ROLES.get(since[:1]) == "tool"):
        return False
    marked = branch.marked(request.marks[-1].name)
    return len(marked) == 1 and not _leads_to(branch, matches, marked[0], by_text=True)


def _leads_to(branch: Branch, calls: list[Call], earlier: Call, *, by_text: bool = False) -> bool:
    """Whether a chain of verified links and certain proofs leads from any of `calls` back to `earlier`.

    With `by_text`, it may also pass through a call whose very prompt and reply a history has.
    """
    reached, seen = list(calls), set[str]()
    for call in reached:
        if call is earlier:
            return True
        shown = {id for asked in call.asked for id in asked.certain + asked.matched * by_text}
        shown = (shown | {call.parent.id or ""}) - seen
        reached += (branch.calls[id] for id in shown if id in branch.calls)
        seen |= shown
    return False


def _may_be_own(
    branch: Branch, fingerprint: Fingerprint, discarded: HistoryDigest, from_this_life: bool
) -> bool:
    """Whether this life's agent can have edited a history of its own to equal the discarded one.

    Nobody then knows whose the request is, so it is served and proves nothing. A refusal could end a restored
    agent.
    """
    edited = branch.beside(discarded) if from_this_life else branch.longer_than(discarded)
    longer = (call for call in edited if _has_reasoning(fingerprint, call))
    again = (call for call in _given_again(branch, discarded) if not call.went_back)
    return (
        any(
            from_this_life or call.went_back or not all(each.from_this_life for each in call.asked)
            for call in longer
        )
        or any(_is_longer(branch, fingerprint, discarded, call) for call in again)
        or _may_be_in_prefix(branch, fingerprint, from_this_life)
    )


def _given_again(branch: Branch, quoted: HistoryDigest) -> Iterator[Call]:
    """The last few calls that gave the same reply, and that nobody has gone on from. The latest is first."""
    givers = (call for reply in quoted.whole for call in reversed(branch.replying(reply)))
    return islice(
        (call for call in givers if call.maybe_received and not call.has_child), limits.CANDIDATES_SHOWN
    )


def _is_longer(branch: Branch, fingerprint: Fingerprint, quoted: HistoryDigest, call: Call) -> bool:
    """Whether the call's history may be longer than the quoted one."""
    if not fingerprint.steps and call.history_digest:
        return call.history_digest.size > quoted.size or call.parent.link == "unresolved"
    left = assistant_turns(fingerprint.steps)
    while (left := left - 1 - assistant_turns(call.steps)) >= 0 and call.parent.id:
        call = branch.calls[call.parent.id]
    return left < 0 or call.parent.link == "unresolved"


def _had_a_lookalike(book: Book, call: Call, discarded: list[str]) -> bool:
    """Whether the quote was ambiguous until a restore or a rewind discarded the others. It still is.

    A reply that has been sent since is another matter: the restored agent has that one.
    """
    known = book.find(call.rollout)
    if not known or not call.as_restored or call.sending or call.replayed_in:
        return False
    sent_in = book.timeline_of(epoch := max(call.stamp.epoch, call.replayed_before))
    return any(
        call.id in known.filled(life).calls
        for timeline, branch in known.branches.items()
        if not 0 < timeline < sent_in
        for life, until in branch.lives()
        if not until or epoch < until
        if any((lookalike := life.calls.get(id)) and lookalike.maybe_received for id in discarded)
    )


def _is_asked_again(fingerprint: Fingerprint, call: Call) -> bool:
    """Whether the request only repeats the call's own turns, and so does not quote it.

    A client that never had an empty reply sends a history that looks like a quote of that reply.
    """
    return call.request == fingerprint.request or (
        call.added_nothing and fingerprint.steps.endswith(call.steps[-STEP_BYTES:])
    )


def _may_be_a_reply(book: Book, fingerprint: Fingerprint, parent: Call, from_this_life: bool) -> bool:
    """Whether the client has had another kind of answer to these very turns, which it may have edited.

    Then the true parent may be that call, and not the `parent` that the history before the prefill quotes.
    """
    # After a restore, `has_child` leaves out the children that are unconfirmed or were discarded.
    if not (parent.has_child or parent.went_back):
        return False
    own, present = fingerprint.steps_after(parent.history_digest), book.branch(parent.rollout)
    return any(
        call.maybe_received and call.request != fingerprint.request
        for life in (present, *(() if from_this_life else book.served_before(parent.rollout)))
        for turn in {own[-ENDING_BYTES:-STEP_BYTES], b""}
        for alike in life.children(parent.id, turn)
        if not alike[0].steps or answers_same_turns(alike[0].steps, own)
        for call in alike
        if not (from_this_life and call.beyond_restored_client)
    )
