"""A shard's account of one call or one rollout, for someone who asks what happened."""

from itertools import islice

from rollbook.core import commands
from rollbook.core.call import Call
from rollbook.core.commands import Answer, Life, Refused, Scope, Seen
from rollbook.core.shard.reads.queries import PAGE_CALLS, missing_seal
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.rollout import Rollout


def trace_call(book: Book, query: commands.TraceCall) -> Answer:
    if query.scope and (refusal := missing_seal(book, query.scope)):
        return refusal
    for id in [query.rollout] if query.rollout else book.starting_with(query.digest):
        rollout = book.find(id)
        copies = (life.calls.get(query.call) for _, life in rollout.lives()) if rollout else ()
        if rollout and any(call and not call.forked_from for call in copies):
            return _trace(book, rollout, query)
    message = f"The ledger has no call {query.call}. If it had one, that was deleted or discarded."
    return Refused(404, "unknown_call", message)


def _trace(book: Book, rollout: Rollout, query: commands.TraceCall) -> commands.CallTrace:
    def life_in(scope: Scope | None) -> Life:
        branch = book.branch_in(rollout.id, scope)
        call, timeline = branch.calls.get(query.call), scope.timeline if scope else book.summary.timeline
        return _life(book, rollout.id, timeline, branch, [call] if call else [])

    present, scoped = life_in(None), life_in(query.scope) if query.scope else None
    lives = ((timeline, rollout.filled(life)) for timeline, life in rollout.lives())
    having = ((timeline, life) for timeline, life in lives if query.call in life.calls)
    timeline, last = max(having, key=lambda each: (each[0], each[1].life))
    (call,) = _life(book, rollout.id, timeline, last, [last.calls[query.call]]).calls
    return commands.CallTrace(rollout.id, call, timeline, last.life, present, scoped)


def trace_rollout(book: Book, query: commands.TraceRollout) -> Answer:
    branch = book.branch(query.rollout)
    if branch.deleted_in:
        message = f"Rollout {query.rollout} was deleted. If it was released, its transcript may be left."
        return Refused(404, "unknown_rollout", message)
    if not branch.live and not branch.ended:
        return Refused(404, "unknown_rollout", f"Rollout {query.rollout} has no call in this timeline.")
    if query.life not in (0, branch.life):
        return commands.OUTLIVED_LISTING
    page = list(islice(branch.places_in(None, query.first), PAGE_CALLS + 1))
    life = _life(book, query.rollout, book.summary.timeline, branch, [call for _, call in page[:PAGE_CALLS]])
    return commands.RolloutTrace(life, page[-1][0] if len(page) > PAGE_CALLS else None)


def _life(book: Book, rollout: str, timeline: int, branch: Branch, calls: list[Call]) -> Life:
    base = branch.rewound or book.summary.timelines[timeline].base
    ending = branch.ended.ending if branch.ended else None
    held = timeline == book.summary.timeline and book.is_held(rollout)
    seen = [_seen(call, held) for call in calls]
    return Life(seen, ending, branch.deleted_in, base.base_epoch if base else 0, branch.life)


def _seen(call: Call, rollout_is_held: bool) -> Seen:
    return Seen(
        call.id,
        call.parent,
        call.worker,
        call.arrived_in,
        call.state,
        call.cause,
        call.stamp,
        recorded=call.history_digest is not None,
        sending=call.sending is not None,
        trail=call.trail,
        unconfirmed=call.unconfirmed,
        adoption=call.adoption,
        withheld=rollout_is_held and bool(call.claim and call.stored and not call.sending),
        arrived_ms=call.arrived_ms,
        effort=call.effort,
        failure=call.failure,
    )
