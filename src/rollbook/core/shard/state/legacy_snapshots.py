"""Making up for what earlier snapshots lack.

Format 1 did not say which rollouts had not ended at each seal.
It counted each block's ended rollouts offloaded instead. A block that those counts do not clear is taken
whole, which costs a listing time and never changes its answer.
"""

from collections import defaultdict
from collections.abc import Iterator

from msgspec import Raw, Struct, msgpack

from rollbook.core.shard.state import summary
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.state.summary import NEVER, pack_numbers

_BLOCKS_FIELD = 10


class _Snapshot(Struct, array_like=True):
    format: int
    summary: list[Raw]


class _Block(Struct, array_like=True):
    rollouts: int
    changed_in: int
    ended: int = 0
    endings: tuple[int, int] | None = None
    """Those endings are in these epochs or between them."""


def from_format_1(book: Lookup, snapshot: bytes) -> None:
    fields = msgpack.decode(snapshot, type=_Snapshot).summary
    blocks = msgpack.decode(fields[_BLOCKS_FIELD], type=dict[int, _Block])
    for number, timeline in book.summary.timelines.items():
        for epoch in timeline.seals:
            timeline.resumable[epoch] = pack_numbers(_unended(book, blocks, number, epoch))
        if timeline is book.present or timeline.loading:
            epoch = book.summary.open_epoch if timeline is book.present else NEVER
            timeline.unended = dict.fromkeys(_unended(book, blocks, number, epoch), NEVER)


def from_format_2(book: Lookup) -> None:
    for number, timeline in book.summary.timelines.items():
        timeline.bare_until = max(timeline.seals, default=0) if number > 0 else 0


def _unended(book: Lookup, blocks: dict[int, _Block], timeline: int, epoch: int) -> Iterator[int]:
    shard, size, in_memory = book.summary, summary.BLOCK_ROLLOUTS, defaultdict(list)
    for rollout in book.rollouts.values():
        in_memory[rollout.number // size].append(rollout)
    unseen, ancestor = [(epoch + 1, NEVER)], timeline
    while base := shard.timelines[ancestor].base:
        unseen.append((base.base_epoch + 1, base.first_epoch))
        ancestor = base.base_timeline
    for at, block in blocks.items():
        first, last = block.endings or (0, 0)
        seen = all(end < first or last < start for start, end in unseen)
        if seen and block.ended + len(in_memory[at]) == block.rollouts:
            yield from (r.number for r in in_memory[at] if not _ended(book.derived(r, timeline), epoch))
        else:
            yield from range(at * size, min((at + 1) * size, shard.numbered))


def _ended(branch: Branch, epoch: int) -> bool:
    return bool(branch.ended and branch.ended.epoch <= epoch)
