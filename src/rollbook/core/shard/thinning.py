"""Keeping a long rollout from growing with each restore that it lives through.

Each timeline that touches it copies its calls. Once a timeline has ended and has no checkpoint, its branch
only serves to recognise the replies that it sent. For a copied call, the earlier branch does that too.
"""

from collections.abc import Iterator

from rollbook.core.call import Call
from rollbook.core.shard.lookup import Lookup
from rollbook.core.shard.rollout import Branch, Rollout

LONG_CALLS = 1000
"""A shorter branch stays whole, so that its calls' stories do."""
HEAVY_CALLS = 50_000
"""With so many copies to lose, a rollout is shelved at once, since each snapshot would have them all."""


def _spent(book: Lookup, rollout: Rollout) -> Iterator[tuple[Branch, list[Branch]]]:
    """Each long branch that no checkpoint or restore can need, with those before it that were served."""
    shard, needed = book.summary, set[int]()
    for number, timeline in shard.timelines.items():
        if number == shard.timeline or timeline.seals or timeline.loading:
            while number not in rollout.branches and (base := shard.timelines[number].base):
                number = base.base_timeline
            needed.add(number)
    earlier: list[Branch] = []
    for number, branch in rollout.branches.items():
        if number != shard.timeline and not shard.timelines[number].dormant:
            if number not in needed and len(branch.calls) >= LONG_CALLS:
                yield branch, list(earlier)
            earlier.append(branch)


def _is_copy(call: Call, earlier: list[Branch]) -> bool:
    return any((same := each.calls.get(call.id)) and same.maybe_received for each in earlier)


def is_heavy(book: Lookup, rollout: Rollout) -> bool:
    if len(rollout.branches) < 3 or sum(len(each.calls) for each in rollout.branches.values()) < HEAVY_CALLS:
        return False
    return sum(len(branch.calls) for branch, earlier in _spent(book, rollout) if earlier) >= HEAVY_CALLS


def thin(book: Lookup, rollout: Rollout) -> None:
    for branch, earlier in _spent(book, rollout):
        own = {id for id, call in branch.calls.items() if not _is_copy(call, earlier)}
        # Two equal replies in one branch show that a quote of them was ambiguous.
        chains = {chain for id in own if (mark := branch.calls[id].mark) for chain in mark.chains}
        branch.calls = {
            id: call
            for id, call in branch.calls.items()
            if id in own or (call.mark and not chains.isdisjoint(call.mark.chains))
        }
        branch.index = None
