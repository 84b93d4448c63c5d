"""Freeing saved tokens that no request can go on from, in the present or after any restore."""

from rollbook.core import facts
from rollbook.core.call import Stored
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.storage.branch_pool import needed_epochs


def free(entry: Entry, id: str) -> None:
    if (rollout := entry.book.rollouts.get(id)) and (firsts := needless(entry.book, rollout)):
        entry.add(facts.TokensFreed(id, firsts))


def needless(book: Book, rollout: Rollout) -> list[Stored]:
    """The first chunk of each generation that neither a checkpoint nor the present has any of."""
    if not (firsts := {each.chunks[0].stored for _, life in rollout.lives() for each in life.tokens}):
        return []
    for branch, timeline, epochs in needed_epochs(book, rollout):
        # Any epoch that is still open may get a checkpoint.
        later = range(book.summary.open_epoch, max(rollout.changed_in, book.summary.open_epoch) + 1)
        for epoch in (*epochs, *later) if timeline == book.summary.timeline else epochs:
            firsts -= {each.chunks[0].stored for each in branch.as_of(epoch).tokens if each.chunks_in(epoch)}
    return sorted(firsts)
