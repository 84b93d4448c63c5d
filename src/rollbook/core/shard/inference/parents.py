"""Which call a request continues.

A request may end in an assistant turn for the model to go on with. If that turn is an earlier call's reply,
that call is the parent. Otherwise the harness wrote it, as the start of this call's reply, and the parent is
the call that the history before it quotes.
"""

import math
from itertools import islice
from typing import NamedTuple

from rollbook.core import limits
from rollbook.core.basis import decode_basis
from rollbook.core.call import DELIVERED, RESTORED, Call
from rollbook.core.commands import DISCARDED_HISTORY, Refused
from rollbook.core.epochs import is_set
from rollbook.core.lineage import (
    STEP_BYTES,
    Fingerprint,
    Gist,
    Link,
    Mark,
    Quote,
    answers_same_turns,
    assistant_turns,
    best_matches,
    ends_in_assistant_turn,
)
from rollbook.core.shard.inference.divergence import explain
from rollbook.core.shard.reads import queries
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Branch

TELLING_BYTES = 16
"""A reply that opens with fewer could be anybody's words."""
_TELLING_TOKENS = 12
_TELLING = Gist.IDS, Gist.RECENT, Gist.EARLIER
_NOT_YET_REPLAYED = Refused(
    410,
    DISCARDED_HISTORY.code,
    "This history continues a reply that was sent after the restored checkpoint's snapshots were taken. "
    "Restore the agent from its snapshot, which asks for that reply again.",
)


def find(book: Book, rollout: str, fingerprint: Fingerprint) -> Link | Refused:
    link = _link(book, rollout, fingerprint)
    if isinstance(link, Link) and (quoted := link.id or fingerprint.follows):
        return _NOT_YET_REPLAYED if book.branch(rollout).calls[quoted].beyond_restored_client else link
    lost = lost_source(book, rollout, fingerprint, link) if isinstance(link, Link) else None
    if lost and lost.sure:
        return _NOT_YET_REPLAYED if lost.owed else DISCARDED_HISTORY
    return link


class Lost(NamedTuple):
    sure: bool = False
    """It has all the replies of such a call's history, and no other call gave the last."""
    owed: bool = False


def lost_source(book: Book, rollout: str, fingerprint: Fingerprint, link: Link) -> Lost | None:
    """Whether a changed history goes on from a reply that only an agent from before a restore can have."""
    if link.reason != "no_match" or not book.present.base or fingerprint.follows:
        return None
    branch, before = book.branch(rollout), fingerprint.goes_on_from
    if not fingerprint.quote:
        owed = before and before.call in branch.calls and branch.calls[before.call].beyond_restored_client
        return Lost() if fingerprint.discarded or owed else None
    replies = assistant_turns(fingerprint.steps)
    for at, gist in enumerate(quote.gist for quote in (fingerprint.quote, before) if quote and quote.gist):
        giving = branch.replying(gist[Gist.REPLY])
        held = [call for call in giving if call.beyond_restored_client]
        present = _givers([call for call in giving if not call.beyond_restored_client], fingerprint, gist)
        lost = _givers([*held, *book.discarded(rollout, reply=gist[Gist.REPLY])], fingerprint, gist)
        best = max(lost.values(), default=None)
        # A lone turn may be the harness's example, and a prefill its own words.
        telling = best and (best.ids or (best.recent and replies - at > 1))
        if best and telling and best.outranks(max(present.values(), default=None)):
            if not best.ids and _cut_from(branch, fingerprint, gist):
                return None
            edited = [
                m.gist for m in _loose_ends(branch).values() if m.gist[Gist.EARLIER] == gist[Gist.EARLIER]
            ]
            if any(not best.ids or each[Gist.IDS] == gist[Gist.IDS] for each in edited) or _is_an_example(
                book, rollout, gist
            ):
                return None
            prefill = not at and ends_in_assistant_turn(fingerprint.steps)
            sure = best.earlier and not (present or prefill or edited)
            return Lost(sure, owed=any(lost.get(call.id) == best for call in held))
        if present:
            break
    return None


def _loose_ends(branch: Branch) -> dict[str, Mark]:
    """By call, the replies that nothing went on from as they were, so that the client may edit them."""
    continued = {id for call in branch.calls.values() if not branch.has_cut(call) for id in call.sources}
    return {
        call.id: call.mark
        for call in branch.calls.values()
        if call.mark and call.id not in continued and call.maybe_received and not call.beyond_restored_client
    }


def were_no_edits(book: Book, rollout: str, line: list[Call]) -> set[str]:
    """The calls beside `line` whose discarded reply passed for an edit of another, which it cannot be."""
    branch, own = book.branch(rollout), {call.quote for call in line}
    answered = {_point(call.mark) for call in line if call.mark}
    loose, earlier, found = _loose_ends(branch), list[tuple[str, Mark]](), set[str]()
    first = line[-1].quote  # Most edits end a line.
    edits = any(map(branch.has_cut, line)) or (
        first and any(mark.gist[Gist.EARLIER] == first.gist[Gist.EARLIER] for mark in loose.values())
    )

    def is_passed_over(id: str) -> bool:
        return _point(loose[id]) in answered or is_set(branch.calls[id].left_behind, None)

    def may_be_an_edit(lost: Call, gist: bytes) -> bool:
        assert lost.mark
        shared = [part for part in (Gist.EARLIER, Gist.IDS) if lost.mark.gist[part] == gist[part]]
        if Gist.EARLIER not in shared or not (lost.sources or Gist.IDS in shared):  # A lone turn says little.
            kept = (id for id, _ in earlier if not is_set(branch.calls[id].left_behind, None))
            return not _is_long(lost) or any(kept)
        start = lost.mark.opening
        return any(
            all(mark.gist[part] == gist[part] for part in shared)
            and (
                not is_passed_over(id)
                or (mark.opening.startswith(start) and (edits or mark.opening != start))
            )
            for id, mark in reversed(earlier)
        )

    def is_discarded(gist: bytes, arrived_in: int) -> bool:
        return not branch.replying(gist[Gist.REPLY]) and any(
            not may_be_an_edit(lost, gist) and not _is_an_example(book, rollout, gist, until=timeline)
            for lost in book.discarded(rollout, reply=gist[Gist.REPLY])
            if (timeline := book.timeline_of(lost.arrived_in)) < book.timeline_of(arrived_in)
        )

    for call in branch.calls.values():
        if call.quote and call.quote.gist and not call.quote.call and call.quote not in own:
            found |= {call.id} if is_discarded(call.quote.gist, call.arrived_in) else set()
        if mark := loose.get(call.id):
            earlier.append((call.id, mark))
    return found


def _is_long(call: Call) -> bool:
    """Of a reply's text, only the first line is kept. Its tokens count too, unless some are reasoning."""
    assert call.mark
    if len(call.mark.opening) >= TELLING_BYTES:
        return True
    if call.mark.reasoning or not call.basis:
        return False
    asked, whole = decode_basis(call.basis[1:]).prefixes[-2:]
    return whole.tokens - asked.tokens >= _TELLING_TOKENS


def _point(mark: Mark) -> bytes:
    """Equal for two draws at one point. Only a reply in words records the turn that it answered."""
    return mark.gist[Gist.EARLIER] + (mark.gist[Gist.IDS] if mark.opening else b"")


def _is_an_example(book: Book, rollout: str, gist: bytes, until: float = math.inf) -> bool:
    """Whether a request had these very turns when no call had given them, so that they are the harness's.

    `until` is the last timeline that counts.
    """
    unsourced, branches = Quote(gist=gist), (book.branch(rollout), *book.served_before(rollout))
    calls = (call for branch in branches for call in branch.calls.values() if call.quote == unsourced)
    return any(not call.stranger and book.timeline_of(call.arrived_in) <= until for call in calls)


def _link(book: Book, rollout: str, fingerprint: Fingerprint) -> Link | Refused:
    link = _quoted(book, rollout, fingerprint)
    if not fingerprint.before_prefill or isinstance(link, Refused) or link.reason != "no_match":
        return link
    before, branch = _quoted(book, rollout, fingerprint.without_prefill()), book.branch(rollout)
    found = branch.calls[before.id] if isinstance(before, Link) and before.id else None
    return link if found and _may_be_a_reply(book, fingerprint, found) else before


def quote_of(branch: Branch, fingerprint: Fingerprint) -> Quote | None:
    """What a request with an unresolved link goes on from, if anything shows that."""
    if fingerprint.follows:
        return Quote(fingerprint.follows)
    last = Quote(gist=fingerprint.quote.gist) if fingerprint.quote and fingerprint.quote.gist else None
    if last and (found := _source(branch, fingerprint, last)):
        return found
    if (before := fingerprint.goes_on_from) and before.call:
        return before if before.call in branch.calls else None
    return (_source(branch, fingerprint, before) or before) if before else last


def gone_on_from(branch: Branch, link: Link, quote: Quote | None) -> list[Call]:
    """The call whose reply a request seems to have, or else the equal ones from a checkpoint that it fits."""
    if id := quote.call if quote else link.id:
        return [branch.calls[id]]
    if not link.candidates or len(link.candidates) == 1:  # A lone one had a twin that was discarded.
        return []
    fitting = [branch.calls[id] for id in link.candidates if id in branch.calls]
    kept = (
        call.inherited and call.state is DELIVERED and not is_set(call.left_behind, None) for call in fitting
    )
    return fitting if all(kept) else []


def _source(branch: Branch, fingerprint: Fingerprint, quote: Quote) -> Quote | None:
    """With the call that gave the reply, unless several did so after the very same replies."""
    giving = [call for call in branch.replying(quote.gist[Gist.REPLY]) if not call.beyond_restored_client]
    if not (likeness := _givers(giving, fingerprint, quote.gist)):
        return None
    best = max(likeness.values())
    if not best.ids and (cut := _cut_from(branch, fingerprint, quote.gist)):
        return Quote(cut, quote.gist)
    *others, latest = (id for id, each in likeness.items() if each == best)
    return quote if others and best.earlier else Quote(latest, quote.gist)


def _cut_from(branch: Branch, asker: Fingerprint, gist: bytes) -> str | None:
    """The call that answered the turn before the quoted reply, with one that begins like it."""
    quoted = asker.quote if asker.quote and asker.quote.gist == gist else asker.before_prefill
    if not (quoted and quoted.opening):
        return None  # Tool calls do not record the turn that they answered.
    latest = islice(reversed(branch.calls.values()), limits.EQUAL_CALLS)
    alike = [c for c in latest if c.mark and c.mark.opening.startswith(quoted.opening)]
    likeness = _givers([call for call in alike if not call.beyond_restored_client], asker, gist)
    return max(
        (id for id, like in likeness.items() if like.ids and like.kept),
        key=likeness.__getitem__,
        default=None,
    )


class _Likeness(NamedTuple):
    """Of a call's gist and a quote's, the most telling part first."""

    ids: bool
    recent: bool
    kept: bool
    """It is not left behind. A window's replies can by chance be all that such a call had."""
    earlier: bool

    def outranks(self, other: "_Likeness | None") -> bool:
        return not other or self._replace(kept=True) > other._replace(kept=True)


def _givers(calls: list[Call], asker: Fingerprint, gist: bytes) -> dict[str, _Likeness]:
    """Those of these calls, which all have the quoted reply, that the client may have had it from."""
    found = {}
    for call in calls:
        if call.mark and call.maybe_received and not call.added_nothing and call.request != asker.request:
            ids, recent, earlier = (call.mark.gist[part] == gist[part] for part in _TELLING)
            found[call.id] = _Likeness(ids, recent or earlier, not is_set(call.left_behind, None), earlier)
    return found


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
        buried = not any(call.mark and call.mark.ends_in(chain) for call in candidates)
        if buried and book.echoes(rollout, chain) and not _may_be_changed(branch, fingerprint):
            return DISCARDED_HISTORY
        return explain(fingerprint, branch)
    present = [call.id for call in matches if calls.get(call.id) is call]
    if len(present) > 1:
        return Link("unresolved", reason="ambiguous", candidates=tuple(present[-limits.CANDIDATES_SHOWN :]))
    if not present:
        return explain(fingerprint, branch) if _may_be_changed(branch, fingerprint) else DISCARDED_HISTORY
    discarded = [*fingerprint.discarded, *(call.id for call in matches if call.id != present[0])]
    if discarded and _had_a_twin(book, calls[present[0]], discarded):
        return Link("unresolved", reason="ambiguous", candidates=(present[0],))
    return Link("verified", present[0])


def _may_be_changed(branch: Branch, fingerprint: Fingerprint) -> bool:
    """Whether a history that equals a discarded call's may be one of this timeline's with a change.

    A window may have dropped its start, or the harness may have trimmed its reply.
    """
    assert fingerprint.quote
    quoted = assistant_turns(fingerprint.steps)

    def replies(call: Call | None) -> int:
        """In its history and after it, as far as they need counting."""
        count = 0
        while call and count <= quoted:
            count += 1 + assistant_turns(call.steps)
            call = branch.calls.get(call.parent.id or "")
        return count

    gist = fingerprint.quote.gist
    ends = [call for call in branch.replying(gist[Gist.REPLY]) if not (call.has_child or call.inherited)]
    alike = _givers(ends, fingerprint, gist).items()
    givers = (branch.calls[id] for id, like in alike if like.ids and (like.recent or quoted == 1))
    asked = fingerprint.steps[: fingerprint.quoted_size - STEP_BYTES][-STEP_BYTES:]
    return any(call.steps.endswith(asked) or replies(call) > quoted for call in givers)


def _had_a_twin(book: Book, call: Call, discarded: list[str]) -> bool:
    """Whether the quote was ambiguous until a restore discarded the others. It still is.

    A reply that has been sent since is another matter: the restored agent has that one.
    """
    known = book.find(call.rollout)
    if not known or call.cause != RESTORED or call.sending or call.replayed_in:
        return False
    sent_in = book.timeline_of(max(call.stamp.epoch, call.replayed_before))
    return any(
        call.id in known.whole(timeline).calls
        for timeline, branch in known.branches.items()
        if not 0 < timeline < sent_in
        if any((twin := branch.calls.get(id)) and twin.maybe_received for id in discarded)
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
    restored = (base := book.present.base) and parent.arrived_in < base.first_epoch
    if not (parent.has_child or restored):
        return False
    own = fingerprint.steps_after(parent.mark)
    return any(
        call.parent.id == parent.id
        and call.maybe_received
        and call.request != fingerprint.request
        and (not call.steps or answers_same_turns(call.steps, own))
        for call in (*book.branch(parent.rollout).calls.values(), *book.discarded(parent.rollout))
    )
