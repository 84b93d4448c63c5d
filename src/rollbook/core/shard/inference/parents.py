"""Which call a request continues.

A request may end in an assistant turn for the model to go on with. If that turn is an earlier call's reply,
that call is the parent. Otherwise the harness wrote it, as the start of this call's reply, and the parent is
the call that the history before it quotes.
"""

from rollbook.core import limits
from rollbook.core.call import Call
from rollbook.core.commands import DISCARDED_HISTORY, NOT_YET_REPLAYED, Refused
from rollbook.core.lineage import STEP_BYTES, Fingerprint, Link, answers_same_turns, best_matches
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.shard.inference.divergence import explain
from rollbook.core.shard.reads import queries
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Branch


def find(book: Book, request: CallRequest) -> Link | Refused:
    link = _link(book, request)
    if isinstance(link, Link) and (id := link.id or request.fingerprint.follows):
        quoted = queries.named(book, request.rollout, id)
        if isinstance(quoted, Refused):
            return quoted
        if quoted.beyond_restored_client:
            return NOT_YET_REPLAYED
    return link


def _link(book: Book, request: CallRequest) -> Link | Refused:
    fingerprint = request.fingerprint
    link = _quoted(book, request, fingerprint)
    if not fingerprint.before_prefill or isinstance(link, Refused) or link.reason != "no_match":
        return link
    before, branch = _quoted(book, request, fingerprint.without_prefill()), book.branch(request.rollout)
    found = branch.calls[before.id] if isinstance(before, Link) and before.id else None
    return link if found and _may_be_a_reply(book, fingerprint, found) else before


def _quoted(book: Book, request: CallRequest, fingerprint: Fingerprint) -> Link | Refused:
    if not fingerprint.quote:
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
        candidates = [c for c in equal if c.mark and c.mark.ends_in(chain) and c.maybe_received]
        candidates += book.discarded(rollout, chain)
        candidates = [call for call in candidates if not _is_asked_again(fingerprint, call)]
    matches = best_matches(fingerprint.quote, candidates)
    if not matches:
        buried = not any(call.mark and call.mark.ends_in(chain) for call in candidates)
        return DISCARDED_HISTORY if buried and book.echoes(rollout, chain) else explain(fingerprint, branch)
    if not (picked or fingerprint.follows) and _is_anothers_reply(request, pointed, matches):
        return explain(fingerprint, branch)
    present = [call.id for call in matches if calls.get(call.id) is call]
    if len(present) > 1:
        return Link("unresolved", reason="ambiguous", candidates=tuple(present[-limits.CANDIDATES_SHOWN :]))
    if not present:
        return explain(fingerprint, branch) if _was_given_again(branch, matches[0]) else DISCARDED_HISTORY
    discarded = [*fingerprint.discarded, *(call.id for call in matches if call.id != present[0])]
    if discarded and _had_a_twin(book, calls[present[0]], discarded):
        return Link("unresolved", reason="ambiguous", candidates=(present[0],))
    return Link("verified", present[0])


def _pointed_at(branch: Branch, request: CallRequest) -> list[Call]:
    """The calls of its last mark and of `Rollbook-Parent`. They choose among matches, and make none."""
    found = branch.marked(request.marks[-1].name) if request.marks else []
    if (named := branch.calls.get(request.parent or "")) and all(call is not named for call in found):
        found = [*found, named]
    return [call for call in found if call.maybe_received]


def _is_anothers_reply(request: CallRequest, pointed: list[Call], matches: list[Call]) -> bool:
    """The client points at another call that gave this reply, so its history only came to equal these."""
    replies = {reply for call in matches if call.mark for reply in call.mark.whole} if pointed else set()
    if not any(call.mark and not replies.isdisjoint(call.mark.whole) for call in pointed):
        return False
    return {mark.name for mark in request.marks}.isdisjoint(mark_name(call.id) for call in matches)


def _was_given_again(branch: Branch, discarded: Call) -> bool:
    """A call of this life gave its reply too, so the history may be that one's with its start dropped."""
    assert discarded.mark
    givers = (call for reply in discarded.mark.whole for call in branch.replying(reply))
    return any(call.maybe_received and not (call.has_child or call.went_back) for call in givers)


def _had_a_twin(book: Book, call: Call, discarded: list[str]) -> bool:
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
        if any((twin := life.calls.get(id)) and twin.maybe_received for id in discarded)
    )


def _is_asked_again(fingerprint: Fingerprint, call: Call) -> bool:
    """A client that never had an empty reply can send the call's own turns again, so they are no quote."""
    return call.request == fingerprint.request or (
        call.added_nothing and fingerprint.steps.endswith(call.steps[-STEP_BYTES:])
    )


def _may_be_a_reply(book: Book, fingerprint: Fingerprint, parent: Call) -> bool:
    """Whether the client has had another kind of answer to these very turns, which it may have edited.

    Then the true parent may be that call, and not the `parent` that the history before the prefill quotes.
    """
    # After a restore, `has_child` leaves out the children that are unconfirmed or were discarded.
    if not (parent.has_child or parent.went_back):
        return False
    own = fingerprint.steps_after(parent.mark)
    return any(
        call.parent.id == parent.id
        and call.maybe_received
        and call.request != fingerprint.request
        and (not call.steps or answers_same_turns(call.steps, own))
        for call in (*book.branch(parent.rollout).calls.values(), *book.discarded(parent.rollout))
    )
