"""A shard's side of saving and loading.

A save reads a shard in *blocks*: runs of rollouts in the order that they first appeared. Rollouts that began
together end together, so an old block stops changing, and later saves pass over it.

A load builds a *frozen* timeline, which has a negative number, is never the present one, and holds just that
checkpoint. Until it is restored, nothing in the present timeline depends on it.
"""

from rollbook.core import commands, facts
from rollbook.core.book import Book
from rollbook.core.facts import SavedRollout
from rollbook.core.saved import SavedCall

BLOCK_ROLLOUTS = 128
_PAGE_CALLS = 500
_PAGE_BYTES = 2**20


def changed_blocks(book: Book, since: int) -> commands.Blocks:
    blocks = (book.order[at : at + BLOCK_ROLLOUTS] for at in range(0, len(book.order), BLOCK_ROLLOUTS))
    return commands.Blocks([any(rollout.changed_in > since for rollout in block) for block in blocks])


def read_block(book: Book, query: commands.ReadBlock) -> commands.BlockPage:
    first, epoch = query.block * BLOCK_ROLLOUTS, query.scope.epoch
    found: list[SavedRollout] = []
    seen = size = 0
    for at, rollout in enumerate(book.order[first + query.skip : first + BLOCK_ROLLOUTS], query.skip):
        if seen >= _PAGE_CALLS or size >= _PAGE_BYTES:
            return commands.BlockPage(found, at)
        branch = book.branch(rollout.id, query.scope.timeline)
        seen += len(branch.calls)
        calls = [SavedCall.of(call, epoch) for call in branch.calls.values() if call.in_checkpoint(epoch)]
        if (ended := branch.ended_by(epoch)) or calls:
            found.append(SavedRollout(rollout.id, ended, calls))
            size += len(ended.metadata) if ended else 0
    return commands.BlockPage(found, None)


def unimported(book: Book, command: commands.Import) -> tuple[facts.Imported, bytes]:
    """The fact and the rows for what the frozen timeline lacks of `command`."""
    rollouts, rows = list[SavedRollout](), list[bytes]()
    for saved in command.rollouts:
        known = book.rollouts.get(saved.id)
        branch = known.branches.get(command.timeline) if known else None
        calls = [call for call in saved.calls if not branch or call.id not in branch.calls]
        ended = None if branch and branch.ended else saved.ended
        if calls or ended:
            rollouts.append(SavedRollout(saved.id, ended, calls))
            rows += (command.rows[call.id] for call in calls)
    return facts.Imported(command.timeline, rollouts), b"".join(rows)
