"""Keeping a long rollout from growing with each restore that it lives through.

Each timeline that touches it copies its calls. Once a timeline has ended, its branch mostly serves to
recognise the replies that it sent, and for a copied call the earlier branch does that too. So it loses its
copies. If a checkpoint or a restore needs them, they go to the rollout's pool, which has equal ones once.
"""

from collections import defaultdict
from collections.abc import Iterator

from rollbook.core.call import Call
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.state.rollout import Branch, Rollout, layout_of

LONG_CALLS = 1000
"""A shorter branch stays whole, so that its calls' stories do."""
HEAVY_CALLS = 50_000
"""With so many copies to lose, a rollout is shelved at once, since each snapshot would have them all."""


def _needed(book: Lookup, rollout: Rollout) -> set[int]:
    """The timelines of the branches that a checkpoint or a restore can need."""
    shard, needed = book.summary, set[int]()
    for number, timeline in shard.timelines.items():
        if number == shard.timeline or timeline.seals or timeline.loading:
            while number not in rollout.branches and (base := shard.timelines[number].base):
                number = base.base_timeline
            needed.add(number)
    return needed


def _long(book: Lookup, rollout: Rollout, needed: set[int]) -> Iterator[tuple[int, Branch, list[Branch]]]:
    """Each long past branch that may still have copies, with those before it that were served."""
    shard, earlier = book.summary, list[Branch]()
    for number, branch in rollout.branches.items():
        if number != shard.timeline and not shard.timelines[number].dormant:
            loaded = number < 0 and number in needed  # More of it may be on its way.
            if earlier and len(branch.calls) >= LONG_CALLS and not (branch.layout or loaded):
                yield number, branch, list(earlier)
            earlier.append(branch)


def _is_copy(call: Call, earlier: list[Branch]) -> bool:
    return any((same := each.calls.get(call.id)) and same.maybe_received for each in earlier)


def is_heavy(book: Lookup, rollout: Rollout) -> bool:
    if len(rollout.branches) < 3 or sum(len(each.calls) for each in rollout.branches.values()) < HEAVY_CALLS:
        return False
    long = _long(book, rollout, _needed(book, rollout))
    return sum(len(branch.calls) for _, branch, _ in long) >= HEAVY_CALLS


def thin(book: Lookup, rollout: Rollout) -> None:
    needed = _needed(book, rollout)
    for number, branch in rollout.branches.items():
        branch.layout = branch.layout if number in needed else b""
    if not any(branch.layout for branch in rollout.branches.values()):
        rollout.pool = []
    places = defaultdict[str, list[int]](list)
    for at, call in enumerate(rollout.pool):
        places[call.id].append(at)

    def pooled(call: Call) -> int:
        at = next((at for at in places[call.id] if rollout.pool[at] == call), len(rollout.pool))
        if at == len(rollout.pool):
            rollout.pool.append(call)
            places[call.id].append(at)
        return at

    for number, branch, earlier in _long(book, rollout, needed):
        own = {id for id, call in branch.calls.items() if not _is_copy(call, earlier)}
        # Two equal replies in one branch show that a quote of them was ambiguous.
        chains = {chain for id in own if (mark := branch.calls[id].mark) for chain in mark.chains}
        kept = {
            id: call
            for id, call in branch.calls.items()
            if id in own or (call.mark and not chains.isdisjoint(call.mark.chains))
        }
        if number in needed:
            branch.layout = layout_of([None if id in kept else pooled(c) for id, c in branch.calls.items()])
        branch.calls, branch.index = kept, None
