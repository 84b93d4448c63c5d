"""Which call a request continues.

A request may end in an assistant turn for the model to go on with. If that turn is an earlier call's reply,
that call is the parent. Otherwise the harness wrote it, as the start of this call's reply, and the parent is
the call that the history before it quotes.
"""

from rollbook.core import limits
from rollbook.core.call import Call
from rollbook.core.commands import DISCARDED_HISTORY, Refused
from rollbook.core.lineage import STEP_BYTES, Fingerprint, Link, best_matches
from rollbook.core.shard import queries
from rollbook.core.shard.book import Book
from rollbook.core.shard.divergence import explain
from rollbook.core.shard.rollout import Branch


def find(book: Book, rollout: str, fingerprint: Fingerprint) -> Link | Refused:
    link = _quoted(book, rollout, fingerprint)
    if not fingerprint.before_prefill or isinstance(link, Refused) or link.reason != "no_match":
        return link
    before, branch = _quoted(book, rollout, fingerprint.without_prefill()), book.branch(rollout)
    found = branch.calls[before.id] if isinstance(before, Link) and before.id else None
    return link if found and _may_be_a_reply(fingerprint, found, branch) else before


def _quoted(book: Book, rollout: str, fingerprint: Fingerprint) -> Link | Refused:
    if not fingerprint.quote:
        return fingerprint.unresolved or Link("root")
    branch, chain = book.branch(rollout), fingerprint.quote.chain
    calls = branch.calls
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
        return DISCARDED_HISTORY if book.echoes(rollout, chain) else explain(fingerprint, branch)
    present = [call.id for call in matches if calls.get(call.id) is call]
    if len(present) > 1:
        return Link("unresolved", reason="ambiguous", candidates=tuple(present[-limits.CANDIDATES_SHOWN :]))
    return Link("verified", present[0]) if present else DISCARDED_HISTORY


def _is_asked_again(fingerprint: Fingerprint, call: Call) -> bool:
    """A client that never had an empty reply can send the call's own turns again, so they are no quote."""
    return call.request == fingerprint.request or (
        call.added_nothing and fingerprint.steps.endswith(call.steps[-STEP_BYTES:])
    )


def _may_be_a_reply(fingerprint: Fingerprint, parent: Call, branch: Branch) -> bool:
    """Whether the client has had another kind of answer to these very turns, which it may have edited.

    Then the true parent may be that call, and not the `parent` that the history before the prefill quotes.
    """
    own = fingerprint.steps_after(parent.mark)
    return parent.has_child and any(
        call.parent.id == parent.id
        and call.maybe_received
        and call.request != fingerprint.request
        and call.steps != own
        and (not call.steps or own[:-STEP_BYTES] in (call.steps, call.steps[:-STEP_BYTES]))
        for call in branch.calls.values()
    )
