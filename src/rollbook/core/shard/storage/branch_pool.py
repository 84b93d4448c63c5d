"""Keeping a long rollout from growing with each restore or rewind that it lives through.

Each timeline and each life copies its calls. Once one has ended, its branch mostly serves to
recognise the replies that it sent, and for a copied call the earlier branch does that too. So it loses its
copies. If a checkpoint or a restore needs them, they go to the rollout's pool, which has equal ones once.
"""

from collections import defaultdict
from collections.abc import Iterator

from rollbook.core.call import DISCARDED, Call
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.state.rollout import Rollout, layout_of

LONG_CALLS = 1000
"""A shorter branch stays whole, so that its calls' stories do."""
HEAVY_CALLS = 50_000
"""With so many copies to lose, a rollout is offloaded at once, since each snapshot would have them all."""


Lives = set[tuple[int, int]]
"""Each is a timeline and a life in it."""


def _needed(book: Lookup, rollout: Rollout) -> Lives:
    needed = needed_epochs(book, rollout)
    return {(number, branch.as_of(epoch).life) for branch, number, epochs in needed for epoch in epochs}


def needed_epochs(book: Lookup, rollout: Rollout) -> Iterator[tuple[Branch, int, list[int]]]:
    """Each branch that a checkpoint or a restore can need, with its timeline, and as of which epochs."""
    shard = book.summary
    for number, timeline in shard.timelines.items():
        present = number == shard.timeline
        if not (epochs := [*timeline.seals, *[shard.open_epoch] * present, *[0] * timeline.loading]):
            continue
        if present and (branch := rollout.branches.get(number)):
            epochs += [life.since for life, _ in branch.lives() if life.since > shard.open_epoch]
        while number not in rollout.branches and (base := shard.timelines[number].base):
            number, epochs = base.base_timeline, [base.base_epoch]
        if branch := rollout.branches.get(number):
            yield branch, number, epochs


def _long(book: Lookup, rollout: Rollout, needed: Lives) -> Iterator[tuple[int, Branch, list[Branch]]]:
    """Each long past branch that may still have copies, with those before it that were served."""
    shard, earlier = book.summary, list[Branch]()
    for number, branch in rollout.lives():
        if branch is not rollout.branches.get(shard.timeline) and not shard.timelines[number].dormant:
            loaded = number < 0 and (number, branch.life) in needed  # More of it may be on its way.
            if earlier and len(branch.calls) >= LONG_CALLS and not (branch.layout or loaded):
                yield number, branch, list(earlier)
            earlier.append(branch)


def _is_copy(call: Call, earlier: list[Branch]) -> bool:
    if call.state is DISCARDED:  # No earlier branch knows why, and that decides who may still quote it.
        return False
    return any((same := each.calls.get(call.id)) and same.maybe_received for each in earlier)


def is_large(rollout: Rollout) -> bool:
    """Whether it may be heavy. Only a change to it can make it so."""
    sizes = [len(life.calls) for _, life in rollout.lives()]
    return len(sizes) >= 3 and sum(sizes) >= HEAVY_CALLS


def is_heavy(book: Lookup, rollout: Rollout) -> bool:
    long = _long(book, rollout, _needed(book, rollout))
    return sum(len(branch.calls) for _, branch, _ in long) >= HEAVY_CALLS


def thin(book: Lookup, rollout: Rollout) -> None:
    needed = _needed(book, rollout)
    for number, branch in rollout.lives():
        branch.layout = branch.layout if (number, branch.life) in needed else b""
    if not any(branch.layout for _, branch in rollout.lives()):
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
        kept = branch.with_lookalikes(
            {id for id, call in branch.calls.items() if not _is_copy(call, earlier)}
        )
        if (number, branch.life) in needed:
            branch.layout = layout_of([None if id in kept else pooled(c) for id, c in branch.calls.items()])
        branch.calls, branch.index = kept, None
