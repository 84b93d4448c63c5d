"""What a locator says of its rollout's part in the digests, so that it can be deleted without its record.

A locator has a `Past` for each branch that the present or a kept checkpoint goes back to. `share_of` follows
the restores from there, as `Lookup.derived` does with the branches themselves.
"""

from collections import defaultdict
from functools import partial

from rollbook.core.call import DELIVERED, Call
from rollbook.core.facts import Locator, Past, Share
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.tally import Tally


def pasts_of(book: Book, rollout: Rollout) -> tuple[Past, ...]:
    shard, firsts = book.summary, dict[int, int]()
    fresh = rollout.branches.keys() <= {shard.timeline}  # Nothing descends from the present timeline.
    for number in [shard.timeline] if fresh else shard.timelines:
        timeline = shard.timelines[number]
        epochs = [*timeline.seals, *[shard.open_epoch] * (number == shard.timeline), *[0] * timeline.loading]
        while epochs and number not in rollout.branches and (base := shard.timelines[number].base):
            number, epochs = base.base_timeline, [base.base_epoch]
        if epochs and number in rollout.branches:
            firsts[number] = min([*epochs, firsts.get(number, epochs[0])])
    return tuple(_past(book, rollout, number, first) for number, first in firsts.items())


def _past(book: Book, rollout: Rollout, timeline: int, first: int) -> Past:
    branch, lives = rollout.branches[timeline], book.lives_in(rollout, timeline)
    calls = sum(len(life.calls) for life, _ in lives)
    tallies = book.worked_out(
        rollout.id, ("tallies", timeline, first), calls, partial(_tallies, lives, first)
    )
    ended = (branch.ended.epoch, branch.ended.ending) if branch.ended else None
    return Past(timeline, first, tallies, ended, branch.deleted_in)


def _tallies(lives: list[tuple[Branch, int | None]], first: int) -> tuple[tuple[int, Tally], ...]:
    tallies = defaultdict[int, Tally](Tally)
    for life, until in lives:
        kept, since, total = defaultdict[int, list[Call]](list), max(first, life.since), Tally()
        for call in life.calls.values():
            if call.state is DELIVERED:
                kept[max(since, call.stamp.epoch + call.stamp.held)].append(call)
        for epoch, calls in kept.items():
            tallies[epoch] += (tally := Tally.of_all(calls, held=False))
            total += tally
        if until:
            tallies[max(first, until)] += -total
    return tuple(tallies.items())


def share_of(book: Book, locator: Locator) -> Share | None:
    """In the present timeline, as if the locator had no `remains`. None if the locator does not say."""
    if locator.pasts is None:
        return None
    pasts, timeline, epoch = {past.timeline: past for past in locator.pasts}, book.summary.timeline, None
    while timeline not in pasts and (base := book.summary.timelines[timeline].base):
        timeline, epoch = base.base_timeline, base.base_epoch
    if not (past := pasts.get(timeline)):
        return Share(Tally(), None, 0, 0)
    if epoch is not None and epoch < past.first:
        return None

    def counts(at: int) -> bool:
        return epoch is None or at <= epoch

    ended_in, ending = past.ended if past.ended and counts(past.ended[0]) else (0, None)
    if past.deleted_in and counts(past.deleted_in):
        return Share(Tally(), ending, past.deleted_in, past.deleted_in)
    kept = {at: tally for at, tally in past.tallies if counts(at)}
    return Share(sum(kept.values(), Tally()), ending, max([ended_in, *kept]), 0)
