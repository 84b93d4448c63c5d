"""Questions that read a shard's book and change nothing."""

from itertools import islice

from rollbook.core import commands
from rollbook.core.book import Book
from rollbook.core.call import DELIVERED, IN_DOUBT, Call
from rollbook.core.commands import Answer, Row, Scope
from rollbook.core.tally import Tally

# A page is built without yielding to other requests, so these bound the delay that a listing causes.
PAGE_CALLS = 1000
PAGE_BYTES = 2**21
PAGE_ENDINGS = 100
"""A worker asks every shard at once."""


def answer(book: Book, query: commands.Query) -> Answer:
    if isinstance(query, commands.ListDoubts):
        tallies = book.timelines[book.timeline].tallies
        return commands.Doubts(in_doubt(book), sum(tallies.values(), Tally()))
    if isinstance(query, commands.ListEndings):
        return _endings(book, query)
    if isinstance(query, commands.ReadAncestry):
        return _ancestry(book, query)
    if query.scope and not _has_seal(book, query.scope):
        return commands.Refused(500, "checkpoint_lost", "A shard has lost the end of this checkpoint.")
    match query:
        case commands.FindCut(Scope(timeline, epoch)):
            return commands.Cut(book.timelines[timeline].seals[epoch], book.timelines[timeline].tally(epoch))
        case commands.ListCalls():
            return _calls(book, query)
        case commands.ListRollouts():
            return _rollouts(book, query)
        case commands.ListOutlines():
            return _outlines(book, query)
        case commands.ReadCalls(scope, wanted):
            calls = [
                book.branch(rollout, scope.timeline if scope else 0).calls.get(id) for rollout, id in wanted
            ]
            return commands.CallPage([_row(call, scope, True) for call in calls if call], None)
    raise AssertionError(query)


def in_doubt(book: Book) -> dict[str, str]:
    return {call.id: call.rollout for call in book.unsettled.values() if call.state is IN_DOUBT}


def undecided(book: Book, epoch: int) -> dict[str, str]:
    """The calls that may or may not belong in checkpoint `epoch`."""
    return {
        call.id: call.rollout
        for call in book.unsettled.values()
        if (call.state is IN_DOUBT and call.stamp.epoch <= epoch)
        or (call.state is not DELIVERED and call.sending and call.sending.epoch <= epoch)
    }


def named(book: Book, rollout: str, id: str) -> Call | commands.Refused:
    """The call that a client names in place of its history, if the client can have had its reply."""
    call = book.branch(rollout).calls.get(id)
    if call and call.maybe_received:
        return call
    if any(call.id == id for call in book.discarded(rollout)):
        return commands.DISCARDED
    message = f"`previous_response_id` names no reply that was sent to rollout {rollout}."
    return commands.Refused(400, "previous_response_not_found", message)


def _ancestry(book: Book, query: commands.ReadAncestry) -> Answer:
    calls = book.branch(query.rollout).calls
    child = calls.get(query.call) if query.from_parent else None
    call = named(book, query.rollout, (child and child.parent.id) or query.call)
    if isinstance(call, commands.Refused):
        return call
    line = [call]
    while parent := line[-1].parent.id:
        line.append(calls[parent])
    return commands.CallPage([_row(call, None, True) for call in reversed(line)], None)


def _has_seal(book: Book, scope: Scope) -> bool:
    return scope.timeline in book.timelines and scope.epoch in book.timelines[scope.timeline].seals


def _calls(book: Book, query: commands.ListCalls) -> commands.CallPage:
    scope, (first, skip) = query.scope, query.cursor
    rows: list[Row] = []
    seen = size = 0
    for index in range(first, 1 if query.rollout else len(book.order)):
        branch = book.branch(query.rollout or book.order[index].id, scope.timeline if scope else 0)
        for at, call in enumerate(islice(branch.calls.values(), skip, None), skip):
            if seen >= PAGE_CALLS or size >= PAGE_BYTES:
                return commands.CallPage(rows, (index, at))
            seen += 1
            if not scope or call.in_checkpoint(scope.epoch):
                rows.append(_row(call, scope, query.with_data))
                size += call.stored.size if call.stored and query.with_data else 0
        skip = 0
    return commands.CallPage(rows, None)


def _row(call: Call, scope: Scope | None, with_data: bool) -> Row:
    held = bool(scope and call.held_in(scope.epoch))
    stored = call.stored if with_data else None
    fate = call.state.fate
    return Row(
        call.id,
        call.rollout,
        call.stamp.epoch,
        call.worker,
        fate,
        call.cause,
        call.parent,
        held,
        stored,
        weight_version=call.weight_version,
    )


def _rollouts(book: Book, query: commands.ListRollouts) -> commands.RolloutPage:
    epoch = query.scope.epoch
    found: list[commands.Resumable] = []
    seen = 0
    for index in range(query.cursor[0], len(book.order)):
        if seen >= PAGE_CALLS:
            return commands.RolloutPage(found, (index, 0))
        rollout = book.order[index].id
        branch = book.branch(rollout, query.scope.timeline)
        seen += 1 + len(branch.calls)
        calls = [call for call in branch.calls.values() if call.in_checkpoint(epoch)]
        if calls and not branch.ended_by(epoch):
            found.append(commands.Resumable(rollout, calls[-1].id, [c.id for c in calls if c.held_in(epoch)]))
    return commands.RolloutPage(found, None)


def _outlines(book: Book, query: commands.ListOutlines) -> commands.OutlinePage:
    """A rollout is never divided between pages: whether one call is left out depends on the others."""
    scope = query.scope
    found: list[commands.Outline] = []
    seen = size = 0
    for index in range(query.cursor[0], 1 if query.rollout else len(book.order)):
        if seen >= PAGE_CALLS or size >= PAGE_BYTES:
            return commands.OutlinePage(found, (index, 0))
        rollout = query.rollout or book.order[index].id
        branch = book.branch(rollout, scope.timeline if scope else 0)
        ended = branch.ended_by(scope.epoch) if scope else branch.ended
        calls = [call for call in branch.calls.values() if not scope or call.in_checkpoint(scope.epoch)]
        seen += 1 + len(branch.calls)
        size += len(ended.metadata) if ended else 0
        if calls or query.rollout:
            found.append(commands.Outline(rollout, ended, [_step(call, scope) for call in calls]))
    return commands.OutlinePage(found, None)


def _step(call: Call, scope: Scope | None) -> commands.Step:
    return commands.Step(
        call.id,
        call.parent,
        call.state.fate,
        call.cause,
        call.request,
        call.delivery,
        used=any(epoch and (not scope or epoch <= scope.epoch) for epoch in (call.quoted_in, call.acked_in)),
        reasoned=bool(call.mark and call.mark.reasoning),
        sending=call.state is not DELIVERED and call.sending is not None,
        held=bool(scope and call.held_in(scope.epoch)),
        size=call.stored.size if call.stored else 0,
    )


def _endings(book: Book, query: commands.ListEndings) -> Answer:
    if query.start >= len(book.endings) and query.lazy:
        return commands.Wait()
    if query.start > len(book.endings):
        return commands.Refused(400, "invalid_cursor", "This cursor is ahead of the ledger.")
    page = commands.EndingPage([], query.start, more=False)
    seen = size = 0
    for ended in book.endings[query.start : query.start + PAGE_ENDINGS]:
        if seen >= PAGE_CALLS or size >= PAGE_BYTES:
            break
        branch = book.branch(ended.rollout)
        page.next += 1
        seen += 1 + len(branch.calls)  # After a restore, finding the branch copies its calls.
        if branch.ended is ended:  # Otherwise a restore has undone it.
            page.items.append((page.next, ended))
            size += len(ended.metadata)
    page.more = page.next < len(book.endings)
    return page
