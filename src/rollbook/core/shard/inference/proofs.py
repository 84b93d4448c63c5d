"""Which replies a request shows its sender to have. Every look-up here is by an exact name or digest."""

from typing import NamedTuple

from rollbook.core import limits
from rollbook.core.asked import shared_proofs
from rollbook.core.call import DELIVERED, Call
from rollbook.core.commands import DISCARDED_HISTORY, NOT_YET_REPLAYED, Refused
from rollbook.core.lineage import Link
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Branch


class Shown(NamedTuple):
    """As in `Asked`."""

    quoted: tuple[str, ...] = ()
    marked: tuple[str, ...] = ()
    echoed: tuple[str, ...] = ()


def shown(book: Book, request: CallRequest, link: Link) -> Shown | Refused:
    """Beyond its verified parent. It is refused if only an agent of an earlier life can have one of them."""
    rollout, branch = request.rollout, book.branch(request.rollout)
    if isinstance(quoted := _quoted(book, request, link), Refused):
        return quoted
    if not (request.marks or request.echoes):
        return Shown(quoted)
    left, marked, echoed = _Unexplained(branch, request), list[str](), list[str]()
    for id in (link.id, *quoted) if link.id else quoted:
        left.explain_by(branch.calls[id])
    while left.marks:
        name, last = left.marks.popitem()
        present = [call for call in branch.marked(name) if call.maybe_received]
        discarded = book.discarded(rollout, mark=name)
        if not present and (discarded or book.echoes(rollout, name.encode())):
            return DISCARDED_HISTORY
        if len(present) == 1 and not discarded:  # Among many thousands of calls, two may share a name.
            if present[0].beyond_restored_client:
                return NOT_YET_REPLAYED
            if last:
                marked.append(present[0].id)
                left.explain_by(present[0])
    while left.echoes:
        if call := _echoed(book, rollout, left.echoes.popitem()[0]):
            echoed.append(call.id)
            if call.state is DELIVERED:  # Otherwise it may never be a row, and no chain would pass it.
                left.explain_by(call)
    return Shown(quoted, tuple(marked), tuple(echoed))


def _quoted(book: Book, request: CallRequest, link: Link) -> tuple[str, ...] | Refused:
    calls, found = book.branch(request.rollout).calls, list[str | None]()
    followed = calls.get(request.fingerprint.follows or "")
    if followed and followed.maybe_received and not link.candidates:
        found.append(followed.id)
    if link.candidates:
        found.append(_shared_parent(book.branch(request.rollout), link.candidates))
    if named := request.parent:
        if (call := calls.get(named)) and call.maybe_received:
            if call.beyond_restored_client:
                return NOT_YET_REPLAYED
            found.append(named)
        elif book.was_discarded(request.rollout, named):
            return DISCARDED_HISTORY
    return tuple({id: None for id in found if id and id != link.id}) if found else ()


def _shared_parent(branch: Branch, candidates: tuple[str, ...]) -> str | None:
    """A client with any one of these twins has it. A full list may lack some of them."""
    if not all(id in branch.calls for id in candidates):
        return None
    twins = [branch.calls[id] for id in candidates]
    if len(twins) == limits.CANDIDATES_SHOWN:
        for chain in {call.mark.chain for call in twins if call.mark}:
            twins += (c for c in branch.candidates(chain) if c.mark and c.mark.ends_in(chain))
    parent, *others = {call.parent.id for call in twins}
    return None if others else parent


def _echoed(book: Book, rollout: str, digest: bytes) -> Call | None:
    """The only call that gave this reply, if nobody else could have written it."""
    givers = [call for call in book.branch(rollout).replying(digest) if call.maybe_received]
    if len(givers) != 1 or not ((call := givers[0]).mark and call.mark.telling):
        return None
    sent = call.state is DELIVERED or call.sending
    return call if sent and not book.discarded(rollout, reply=digest) else None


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
        reached = [proven]
        for call in reached:
            if self.marks:
                self.marks.pop(mark_name(call.id), None)
            for digest in call.mark.whole if call.mark else ():
                self.echoes.pop(digest, None)
            if len(reached) < limits.PROOFS_FOLLOWED and (self.marks or self.echoes):
                for id in call.parent.id, *dict(shared_proofs(call.asked)):
                    if id and (earlier := self._calls.get(id)) and earlier.state is DELIVERED:
                        reached.append(earlier)
