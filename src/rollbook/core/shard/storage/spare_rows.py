"""Freeing the rows of a rollout's lives that neither the present nor any checkpoint goes back to.

A load brings its own copy of each row. Such a life keeps its calls, which turn old agents away.
"""

from rollbook.core import facts
from rollbook.core.call import Stored
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.storage.branch_pool import needed_epochs


def free(entry: Entry, id: str) -> None:
    if (rollout := entry.book.rollouts.get(id)) and (rows := needless(entry.book, rollout)):
        entry.add(facts.RowsFreed(id, sorted(rows)))


def needless(book: Lookup, rollout: Rollout) -> set[Stored]:
    if not rollout.has_past_lives:
        return set()
    lives = (branch.as_of(epoch) for branch, _, epochs in needed_epochs(book, rollout) for epoch in epochs)
    needed = (_rows(rollout, life) for life in {id(life): life for life in lives}.values())
    return {call.stored for call in rollout.calls() if call.stored}.difference(*needed)


def holder(book: Lookup, rollout: Rollout, seals: list[tuple[int, int]]) -> tuple[int, int] | None:
    """The first of these checkpoints that keeps a row which the present does not."""
    present = _life(book, rollout, book.summary.timeline, None)
    own, seen = _rows(rollout, present), {id(present)}
    for seal in seals:
        if id(life := _life(book, rollout, *seal)) not in seen and not _rows(rollout, life) <= own:
            return seal
        seen.add(id(life))
    return None


def _life(book: Lookup, rollout: Rollout, timeline: int, epoch: int | None) -> Branch | None:
    while timeline not in rollout.branches and (base := book.summary.timelines[timeline].base):
        timeline, epoch = base.base_timeline, base.base_epoch
    return branch.as_of(epoch) if (branch := rollout.branches.get(timeline)) else None


def _rows(rollout: Rollout, life: Branch | None) -> set[Stored]:
    return {call.stored for call in rollout.filled(life).calls.values() if call.stored} if life else set()
