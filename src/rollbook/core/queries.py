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


def answer(book: Book, query: commands.Query) -> Answer:
    if isinstance(query, commands.ListDoubts):
        tallies = book.timelines[book.timeline].tallies
        return commands.Doubts(in_doubt(book), sum(tallies.values(), Tally()))
    if query.scope and not _has_seal(book, query.scope):
        return commands.Refused(500, "checkpoint_lost", "A shard has lost the end of this checkpoint.")
    match query:
        case commands.FindCut(Scope(timeline, epoch)):
            return commands.Cut(book.timelines[timeline].seals[epoch], book.timelines[timeline].tally(epoch))
        case commands.ListCalls():
            return _calls(book, query)
        case commands.ListRollouts():
            return _rollouts(book, query)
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
        call.id, call.rollout, call.stamp.epoch, call.worker, fate, call.cause, call.parent, held, stored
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
