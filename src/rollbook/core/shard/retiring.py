"""Ranges of ids that the trainer has retired: no rollout can begin under one of them again.

A range turns late requests away as tombstones do, so its rollouts need none. It holds in every timeline. The
rollouts that the ledger has under it go on, and so do those that a restore brings back.
"""

from rollbook.core import commands, facts
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.summary import joined

REFUSED = commands.Refused(410, "rollout_ended", "This id was retired, and the ledger has no such rollout.")


def retire(entry: Entry, command: commands.Retire) -> commands.RetiredRanges:
    shard = entry.book.summary
    loaded = shard.timelines.get(command.frozen)
    known = joined(shard.retired, loaded.retired if loaded else {})
    for first, before in command.ranges.items():
        if before > known.get(first, first):
            entry.add(facts.Retired(first, before, command.frozen))
    return commands.RetiredRanges(joined(known, command.ranges))


def is_closed(book: Book, id: str) -> bool:
    """Whether a request would begin a rollout under a retired id."""
    if not book.summary.retired or (branch := book.branch(id)).live or branch.ended:
        return False
    return book.summary.has_retired(id)
