"""A shard's account of one call or one rollout, for someone who asks what happened."""

from itertools import islice

from rollbook.core import commands
from rollbook.core.call import Call
from rollbook.core.commands import Answer, Life, Refused, Seen
from rollbook.core.shard.reads.queries import PAGE_CALLS, missing_seal
from rollbook.core.shard.state.book import Book


def trace_call(book: Book, query: commands.TraceCall) -> Answer:
    if query.scope and (refusal := missing_seal(book, query.scope)):
        return refusal
    for id in [query.rollout] if query.rollout else book.starting_with(query.digest):
        rollout = book.find(id)
        timelines = [t for t in rollout.branches if query.call in rollout.whole(t).calls] if rollout else []
        if not timelines:
            continue
        lives = {}
        for timeline in {*timelines, book.summary.timeline, *([query.scope.timeline] if query.scope else [])}:
            call = book.branch(id, timeline).calls.get(query.call)
            lives[timeline] = _life(book, id, timeline, [call] if call else [])
        return commands.CallTrace(id, lives)
    message = f"The ledger has no call {query.call}. If it had one, that was deleted or discarded."
    return Refused(404, "unknown_call", message)


def trace_rollout(book: Book, query: commands.TraceRollout) -> Answer:
    branch = book.branch(query.rollout)
    if branch.deleted_in:
        return Refused(404, "unknown_rollout", f"Rollout {query.rollout} was deleted.")
    if not branch.live and not branch.ended:
        return Refused(404, "unknown_rollout", f"Rollout {query.rollout} has no call in this timeline.")
    page = list(islice(branch.places_in(None, query.first), PAGE_CALLS + 1))
    life = _life(book, query.rollout, book.summary.timeline, [call for _, call in page[:PAGE_CALLS]])
    return commands.RolloutTrace(life, page[-1][0] if len(page) > PAGE_CALLS else None)


def _life(book: Book, rollout: str, timeline: int, calls: list[Call]) -> Life:
    branch, base = book.branch(rollout, timeline), book.summary.timelines[timeline].base
    ending = branch.ended.ending if branch.ended else None
    held = timeline == book.summary.timeline and book.is_held(rollout)
    return Life(
        [_seen(call, held) for call in calls], ending, branch.deleted_in, base.base_epoch if base else 0
    )


def _seen(call: Call, rollout_is_held: bool) -> Seen:
    return Seen(
        call.id,
        call.parent,
        call.worker,
        call.arrived_in,
        call.state,
        call.cause,
        call.stamp,
        recorded=call.stored is not None,
        sending=call.sending is not None,
        trail=call.trail,
        unconfirmed=call.unconfirmed,
        adoption=call.adoption,
        withheld=rollout_is_held and bool(call.claim and call.stored and not call.sending),
    )
