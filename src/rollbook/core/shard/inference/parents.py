"""Which call a request continues.

A request may end in an assistant turn for the model to go on with. If that turn is an earlier call's reply,
that call is the parent. Otherwise the harness wrote it, as the start of this call's reply, and the parent is
the call that the history before it quotes.
"""

from rollbook.core import limits
from rollbook.core.call import Call
from rollbook.core.commands import DISCARDED_HISTORY, NOT_YET_REPLAYED, Refused
from rollbook.core.lineage import (
    ENDING_BYTES,
    ROLES,
    STEP_BYTES,
    Fingerprint,
    Link,
    Mark,
    answers_same_turns,
    assistant_turns,
    best_matches,
)
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.shard.inference.divergence import explain
from rollbook.core.shard.reads import queries
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Branch


def find(book: Book, request: CallRequest) -> Link | Refused:
    fingerprint, branch = request.fingerprint, book.branch(request.rollout)
    # A prompt of token ids has no steps, and `follows` is then its worker's match and not its client's word.
    matched = fingerprint.quote if fingerprint.follows and not fingerprint.steps else None
    if matched and fingerprint.follows not in branch.calls and _was_given_again(branch, fingerprint, matched):
        return Link("unresolved", reason="no_match")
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
    if not (picked or fingerprint.follows) and _is_anothers_reply(branch, request, pointed, matches):
        return explain(fingerprint, branch)
    present = [call.id for call in matches if calls.get(call.id) is call]
    if len(present) > 1:
        return Link("unresolved", reason="ambiguous", candidates=tuple(present[-limits.CANDIDATES_SHOWN :]))
    if not present:
        assert matches[0].mark
        again = _was_given_again(branch, fingerprint, matches[0].mark)
        return explain(fingerprint, branch) if again else DISCARDED_HISTORY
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


def _is_anothers_reply(
    branch: Branch, request: CallRequest, pointed: list[Call], matches: list[Call]
) -> bool:
    """The client points at another call as this reply's, so its history only came to equal these."""
    if not pointed or {mark.name for mark in request.marks} & {mark_name(call.id) for call in matches}:
        return False
    replies = {reply for call in matches if call.mark for reply in call.mark.whole}
    givers = (call for call in pointed if call.mark and not replies.isdisjoint(call.mark.whole))
    if any(
        not _leads_to(branch, matches, call) for call in givers
    ):  # An earlier turn may have said the same.
        return True
    # A reply whose tool call is answered has the last mark, unless it got none and its request had that one.
    since = request.fingerprint.steps[request.fingerprint.quoted_size :]
    if not (request.marks and request.marks[-1].last and ROLES.get(since[:1]) == "tool"):
        return False
    marked = branch.marked(request.marks[-1].name)
    return len(marked) == 1 and not _leads_to(branch, matches, marked[0])


def _leads_to(branch: Branch, calls: list[Call], earlier: Call) -> bool:
    reached, seen = list(calls), set[str]()
    for call in reached:
        if call is earlier:
            return True
        shown = {call.parent.id or "", *(id for asked in call.asked for id in asked.certain)} - seen
        reached += (branch.calls[id] for id in shown if id in branch.calls)
        seen |= shown
    return False


def _was_given_again(branch: Branch, fingerprint: Fingerprint, discarded: Mark) -> bool:
    """A longer history of this life ends in the same reply, so this may be that one with its start dropped.

    Nobody knows whose it is, so it is served and proves nothing. A refusal could end a restored agent.
    """

    def is_longer(call: Call) -> bool:
        if not fingerprint.steps and call.mark:
            return call.mark.size > discarded.size or call.parent.link == "unresolved"
        left = assistant_turns(fingerprint.steps)
        while (left := left - 1 - assistant_turns(call.steps)) >= 0 and call.parent.id:
            call = branch.calls[call.parent.id]
        return left < 0 or call.parent.link == "unresolved"

    givers = (call for reply in discarded.whole for call in branch.replying(reply))
    return any(c.maybe_received and not (c.has_child or c.went_back) and is_longer(c) for c in givers)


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
    own, present = fingerprint.steps_after(parent.mark), book.branch(parent.rollout)
    return any(
        call.maybe_received and call.request != fingerprint.request
        for life in (present, *book.served_before(parent.rollout))
        for step in {own[-ENDING_BYTES:-STEP_BYTES], b""}
        for alike in life.children(parent.id, step)
        if not alike[0].steps or answers_same_turns(alike[0].steps, own)
        for call in alike
    )
