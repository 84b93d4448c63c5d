"""Which replies a request shows its sender to have. Every look-up here is by an exact name or digest."""

from typing import NamedTuple

from rollbook.core import limits
from rollbook.core.asked import shared_proofs
from rollbook.core.call import DELIVERED, NO_ROOM, Call
from rollbook.core.commands import DISCARDED_HISTORY, NOT_YET_REPLAYED, Refused
from rollbook.core.epochs import is_set
from rollbook.core.lineage import Link
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch

_NEAREST = 4
"""A row leads to all of its history.

A request copies this much, in case its retry finds a lookalike beside it.
"""


class Shown(NamedTuple):
    """The calls that a request proves, by the kind of proof.

    But for `returned`, the fields are those of `Asked`.
    """

    quoted: tuple[str, ...] = ()
    marked: tuple[str, ...] = ()
    echoed: tuple[str, ...] = ()
    matched: tuple[str, ...] = ()
    returned: tuple[str, ...] = ()
    """The calls that the request delivers, beside those quoted and marked: it has sent their replies back
    whole.
    """
    contested: tuple[str, ...] = ()


def shown(book: Book, request: CallRequest, link: Link, *, from_this_life: bool) -> Shown | Refused:
    """The replies that the request proves, beyond its verified parent.

    The request is refused if only an agent of an earlier life can have one of them.
    """
    if isinstance(own := _own(book, request, link, from_this_life), Refused) or not link.candidates:
        return own
    branch = book.branch(request.rollout)
    history = _shared_history(branch, link.candidates)
    if any(id in own.returned or branch.calls[id].state is DELIVERED for id in own.matched):
        history = history._replace(echoed=history.echoed[:_NEAREST], matched=history.matched[:_NEAREST])
    shared = (tuple(call.id for call in _had(branch, ids) if call.maybe_received) for ids in history)
    return Shown(*(tuple(dict.fromkeys(ids + more)) for ids, more in zip(own, shared, strict=True)))


def _own(book: Book, request: CallRequest, link: Link, from_this_life: bool) -> Shown | Refused:
    """The proofs in the request itself, without those that it shares with the candidates for its parent."""
    rollout, branch = request.rollout, book.branch(request.rollout)
    if isinstance(quoted := _quoted(book, request, link), Refused):
        return quoted
    matched = _matched(branch, request, link.candidates) if link.candidates else ()
    returned = [id for id in matched if _may_have_read(book, request, branch.calls[id], from_this_life)]
    if link.candidates and not matched and not request.by_receipt:  # Or it says which one it has read.
        fitted = (branch.calls[id] for id in _fitted(branch, request, link.candidates))
        doubtful = (call for call in fitted if call.sending or is_set(call.unconfirmed, None))
        returned = [
            c.id for c in doubtful if c.as_restored or _may_have_read(book, request, c, from_this_life)
        ]
    if not (request.marks or request.echoes):
        return Shown(quoted, matched=matched, returned=tuple(returned))
    left, marked, echoed = _Unexplained(branch, request), list[str](), list[str]()
    for id in (link.id, *quoted) if link.id else quoted:
        left.explain_by(branch.calls[id])
    if matched and branch.calls[matched[0]].state is DELIVERED:
        left.explain_by(branch.calls[matched[0]])
    while left.marks:
        name, last = left.marks.popitem()
        present = [call for call in branch.marked(name) if call.maybe_received]
        discarded = book.discarded(rollout, mark=name)
        unknown = any(book.was_asked_again(rollout, call.id) for call in discarded)
        if not (present or unknown) and (discarded or book.echoes(rollout, name.encode())):
            return DISCARDED_HISTORY
        if len(present) == 1 and not discarded:  # Among many thousands of calls, two may share a name.
            if present[0].beyond_restored_client:
                return NOT_YET_REPLAYED
            if last:
                marked.append(present[0].id)
                left.explain_by(present[0])
    contested = list[str]()
    while left.echoes:
        if not (call := _echoed(branch, request, digest := left.echoes.popitem()[0])):
            continue
        lookalikes = [] if from_this_life else book.discarded(rollout, reply=digest)
        if all(
            lookalike.history_digest
            and call.history_digest
            and lookalike.history_digest.chain == call.history_digest.chain
            for lookalike in lookalikes
        ):
            echoed.append(call.id)
            returned += [call.id] * (not lookalikes or _may_have_read(book, request, call, from_this_life))
            if (
                call.state is DELIVERED or not lookalikes
            ):  # Or it may never be a row, and no chain would pass it.
                left.explain_by(call)
        else:
            contested.append(call.id)
    return Shown(quoted, tuple(marked), tuple(echoed), matched, tuple(returned), tuple(contested))


def _may_have_read(book: Book, request: CallRequest, call: Call, from_this_life: bool) -> bool:
    """Whether the request may be from the client that this life sent the reply to.

    It may have that text from elsewhere. But a client that reads a reply and sends it back must get its row.
    """
    if call.cause == NO_ROOM and not (call.unconfirmed or call.sending):
        return False
    keys = None, request.sender.name if request.sender else ""
    life = book.summary.timeline, book.branch(call.rollout).life
    return any(
        (asked.life_name, asked.from_this_life) == (life, from_this_life) and asked.key in keys
        for asked in call.asked
    )


def _matched(branch: Branch, request: CallRequest, candidates: tuple[str, ...]) -> tuple[str, ...]:
    """Of an ambiguous link's candidates, the one that the request goes on from, if that can be told.

    That is the only one that this life's own agent can have, or else the only one that fits as it is and was
    quoted before.
    """
    if len(had := _had(branch, candidates)) == 1:
        known = len(candidates) < limits.CANDIDATES_SHOWN and all(id in branch.calls for id in candidates)
        return (had[0].id,) if known else ()
    return tuple(id for id in _fitted(branch, request, candidates) if branch.calls[id].has_child)


def _fitted(branch: Branch, request: CallRequest, candidates: tuple[str, ...]) -> tuple[str, ...]:
    """The only candidate whose history equals the request's with nothing cut off, if there is just one."""
    had, fingerprint = _had(branch, candidates), request.fingerprint
    quotes = filter(None, (fingerprint.quote, fingerprint.before_prefill))
    fits = [
        call.id
        for quote in quotes
        for call in had
        if call.history_digest and call.history_digest.ends_in(quote.chain)
    ]
    return tuple(fits) if len(fits) == 1 else ()


def _had(branch: Branch, ids: tuple[str, ...]) -> list[Call]:
    """The calls among `ids` whose replies this life's own agent can have."""
    return [call for id in ids if (call := branch.calls.get(id)) and not call.beyond_restored_client]


def _quoted(book: Book, request: CallRequest, link: Link) -> tuple[str, ...] | Refused:
    """The calls that the request names by id, other than its verified parent."""
    calls, found = book.branch(request.rollout).calls, list[str | None]()
    followed = calls.get(request.fingerprint.follows or "")
    if followed and followed.maybe_received and not link.candidates:
        found.append(followed.id)
    if named := request.parent:
        if (call := calls.get(named)) and call.maybe_received:
            if call.beyond_restored_client:
                return NOT_YET_REPLAYED
            found.append(named)
        elif book.was_discarded(request.rollout, named) and not book.was_asked_again(request.rollout, named):
            return DISCARDED_HISTORY
    return tuple({id: None for id in found if id and id != link.id}) if found else ()


def _shared_history(branch: Branch, candidates: tuple[str, ...]) -> Shown:
    """What a client has, whichever of these candidates is its true parent.

    A list of candidates that is at its limit may lack some lookalikes, so those are looked up.
    """
    if not all(id in branch.calls for id in candidates):
        return Shown()
    lookalikes = [branch.calls[id] for id in candidates]
    if len(lookalikes) == limits.CANDIDATES_SHOWN:
        for chain in {call.history_digest.chain for call in lookalikes if call.history_digest}:
            lookalikes += (
                c for c in branch.candidates(chain) if c.history_digest and c.history_digest.ends_in(chain)
            )
    if (parent := lookalikes[0].parent.id) and all(call.parent.id == parent for call in lookalikes):
        return Shown((parent,))
    if not all(call.asked for call in lookalikes):
        return Shown()
    # One lookalike's parent may itself have had a lookalike by the time that the other came.
    first, *others = (
        asked.with_parent(call.parent.id).with_parent(
            call.parent.id and branch.calls[call.parent.id].parent.id
        )
        for call in lookalikes
        for asked in call.asked
    )
    kinds = first.quoted, first.marked, first.echoed, first.matched
    return Shown(*(tuple(id for id in ids if all(each.proves(id) for each in others)) for ids in kinds))


def _echoed(branch: Branch, request: CallRequest, digest: bytes) -> Call | None:
    """The life's only call that gave this reply, if nobody else could have written it."""
    givers = [call for call in branch.replying(digest) if call.maybe_received]
    if len(givers) != 1 or not ((call := givers[0]).history_digest and call.history_digest.telling):
        return None
    return (
        None
        if call.forked_from or call.beyond_restored_client or call.request == request.fingerprint.request
        else call
    )


class _Unexplained:
    """The marks and echoes of a request that its other proofs do not lead to, the latest last."""

    def __init__(self, branch: Branch, request: CallRequest) -> None:
        self._calls = branch.calls
        self.marks: dict[str, bool] = {}
        """For each name, whether it has the mark of that reply's last tool call."""
        for mark in request.marks:
            self.marks[mark.name] = mark.last or self.marks.get(mark.name, False)
        self.echoes = dict.fromkeys(request.echoes)

    def explain_by(self, proven: Call) -> None:
        """Drops the marks and echoes of a proven call and its near ancestors, since it already leads to
        them.
        """
        reached = [proven]
        for call in reached:
            if self.marks:
                self.marks.pop(mark_name(call.id), None)
            for digest in call.history_digest.whole if call.history_digest else ():
                self.echoes.pop(digest, None)
            if len(reached) < limits.PROOFS_FOLLOWED and (self.marks or self.echoes):
                for id in call.parent.id, *dict(shared_proofs(call.asked)):
                    if id and (earlier := self._calls.get(id)) and earlier.state is DELIVERED:
                        reached.append(earlier)
