"""Decisions that keep a shard small: which rollouts leave memory, and what nothing needs any more.

A rollout's rows stay while the present timeline or any checkpoint has it. Then only a tombstone is left, to
turn its late calls away. An id that never got a call or an ending leaves nothing, but is remembered for a
while first, which makes a late repeat of its request harmless.
"""

import dataclasses
from collections.abc import Iterator
from functools import partial
from heapq import nsmallest
from itertools import islice

from msgspec import msgpack
from msgspec.structs import replace

from rollbook.core import facts
from rollbook.core.batches import batches
from rollbook.core.call import DELIVERED, Stored
from rollbook.core.facts import Locator, SavedRollout
from rollbook.core.saved import totals
from rollbook.core.shard.state import labour, tombstones
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.rollout import Rollout, record_in_steps, record_of
from rollbook.core.shard.state.summary import LOADING
from rollbook.core.shard.storage import branch_pool, shares, spare_rows, spent_tokens
from rollbook.core.shard.storage.takeover import Terms
from rollbook.core.tally import Tally

TOMBSTONE_ROLLOUTS = 1000
"""That while lasts until the shard has seen this many more rollouts."""
_LOCATOR_BYTES = 220
"""With the id three times and the `pasts` twice, what moving a record adds.

If that were waste, moving might never end."""
_TOMBSTONES_READ, _SMALL_ONES_READ, _SMALL_BYTES = 32, 1000, 2**11
"""At a time. The tombstone of the longest rollout has 400 KB, but each reading scans the recent changes."""

Seal = tuple[int, int]
"""A timeline and an epoch."""


def seals(book: Book) -> Iterator[Seal]:
    """What the shard keeps for checkpoints, the latest first."""
    for number, timeline in reversed(book.summary.timelines.items()):
        for epoch in [LOADING] if timeline.loading else reversed(timeline.seals):
            yield number, epoch


def suspect(book: Book, locator: Locator) -> bool:
    """Whether the reason for keeping this rollout may have gone since it got its locator."""
    if locator.pin:
        restored = locator.timeline != book.summary.timeline and len(locator.pasts or ()) > 1
        return restored or not book.summary.timelines[locator.pin[0]].keeps(locator.pin[1])
    timelines, timeline, seen = book.summary.timelines, book.summary.timeline, True
    while timeline != locator.timeline and (base := timelines[timeline].base):
        timeline, seen = base.base_timeline, locator.changed_in < base.base_epoch
    return not seen or timeline != locator.timeline


def may_be_discarded(book: Book, locator: Locator) -> bool:
    """Whether it may stay only so that its calls can be explained."""
    return bool(locator.pin and locator.pin[0] != book.summary.timeline)


def discarded_whole(book: Book, rollout: Rollout) -> bool:
    """Whether a restore has discarded all of its calls. Deriving its branch would copy them."""
    timelines, timeline, epoch = book.summary.timelines, book.summary.timeline, None
    while timeline not in rollout.branches and (base := timelines[timeline].base):
        timeline, epoch = base.base_timeline, base.base_epoch
    branch = rollout.whole(timeline, epoch)
    return not (branch.calls if epoch is None else branch.keeps_any_in(epoch)) and _has_run(book, rollout)


def _has_run(book: Book, rollout: Rollout) -> bool:
    return any(life.calls for life in book.served(rollout))


def offload(
    decision: Entry,
    ids: list[str],
    decided: int,
    moves: dict[int, int] | None = None,
    *,
    crowded: bool = False,
) -> None:
    """Take these rollouts out of memory, or look again at them in the disk index, and drop what nothing
    needs.

    The caller has seen that the epochs before `decided` are over, so they get no more checkpoints.
    With `moves`, a record offloaded is written afresh with its rows' new places.
    If the shard is `crowded`, no rollout stays only so that its discarded calls can be explained.
    """
    book = decision.book
    unread = [
        locator
        for locator in map(book.locator, ids)
        if locator and moves is None and is_expunged(book, locator)
    ]
    book.require(ids := [id for id in ids if all(id != locator.rollout for locator in unread)])
    for each in filter(None, map(book.find, ids)):
        _rehearse(book, each, deleted=any(life.deleted_in for _, life in each.lives()))
        if (
            (each.id in book.rollouts) == (moves is None)
            and _calls(each) >= labour.LONG_CALLS
            and _is_plain(each)
        ):
            book.worked_out(each.id, "record", _calls(each), partial(_relocated_record, each, moves or {}))
    book.labour.allow(None)  # Thinning and relocating change a rollout before any fact does.
    for locator in unread:
        keep_unread(decision, locator, locator)
    busy = {call.rollout for call in book.unsettled.values()}
    for id in ids:
        was = book.locator(id)
        rollout = book.find(id) if was else book.rollouts.get(id)
        spare_rows.free(decision, id)
        if rollout and not was and moves is not None:
            own = {row.entry: moves[row.entry] for row in rollout.rows() if row.entry in moves}
            decision.add(facts.Relocated(id, own))
        elif rollout and id not in busy and (was or _settled_in(book, rollout) <= decided):
            spent_tokens.free(decision, id)
            if spare := was and spare_rows.needless(book, rollout):
                rollout.forget_rows(spare)
            rollout.relocate(moves or {})
            if rewritten := bool(not was or spare or moves is not None):
                branch_pool.thin(book, rollout)
            if was and rewritten and (firsts := spent_tokens.needless(book, rollout)):
                rollout.forget_tokens(firsts)
            _put(decision, rollout, was, _locator(decision, rollout, None if rewritten else was, crowded))


def _rehearse(book: Book, rollout: Rollout, *, deleted: bool) -> None:
    """Ask for the long jobs that its next locator or its tombstone will need, while they may be put off."""
    if _calls(rollout) >= labour.LONG_CALLS:
        shares.pasts_of(book, rollout)
        if deleted:
            _tombstone(book, rollout)


def _is_plain(rollout: Rollout) -> bool:
    """Offloading changes nothing in it but the places of its rows."""
    (_, life), *others = rollout.lives()
    return not (others or life.tokens or life.layout or rollout.pool)


def _relocated_record(rollout: Rollout, moves: dict[int, int]) -> bytes:
    """Of a plain rollout. Past lives or a pool that it has got since are the book's, and must not move."""
    branches = {timeline: labour.copy_of(branch) for timeline, branch in rollout.branches.items()}
    for branch in branches.values():
        branch.earlier = []
    (moved := dataclasses.replace(rollout, branches=branches, pool=[])).relocate(moves)
    return record_in_steps(moved)


def _calls(rollout: Rollout) -> int:
    return len(rollout.pool) + sum(len(life.calls) for _, life in rollout.lives())


def is_expunged(book: Book, locator: Locator) -> bool:
    return bool(
        locator.remains
        and book.derived(tombstones.exhumed(locator.remains), book.summary.timeline).deleted_in
    )


def keep_unread(decision: Entry, was: Locator, locator: Locator) -> None:
    """For a deleted rollout whose record is lost. Any checkpoint that lacks the deletion may need it."""
    book = decision.book
    assert locator.remains
    remains = tombstones.exhumed(locator.remains, locator.number)
    pins = (seal for seal in seals(book) if not book.derived(remains, seal[0]).deleted_by(seal[1]))
    pin = next(pins, None)
    kept = replace(locator, timeline=book.summary.timeline, pin=pin) if pin else None
    decision.add(facts.Offloaded(locator.rollout, locator.number, was, kept))
    if not kept:
        bury_remains(decision, locator)


def bury_remains(decision: Entry, locator: Locator) -> None:
    if tombstone := locator.remains:
        if old := decision.book.tombstone(locator.rollout):
            tombstone = replace(old, deletions=old.deletions + tombstone.deletions)
        decision.add(facts.Buried(tombstone, tombstones.size_of(old)))


def first_deletable(branch: Branch) -> int:
    """No checkpoint may hold a part of it, or owe one of its replies, and yet count it as deleted."""
    stamps = [call.stamp.epoch + call.stamp.held for call in branch.calls.values()]
    return max([branch.ended.epoch if branch.ended else 0, *stamps])


def _put(decision: Entry, rollout: Rollout, was: Locator | None, locator: Locator | None) -> None:
    tombstone = None
    if not locator:
        tombstone = _tombstone(decision.book, rollout)  # If this fails, nothing has changed yet.
    decision.add(facts.Offloaded(rollout.id, rollout.number, was, locator))
    if tombstone:
        old = decision.book.tombstone(rollout.id)
        needed = old or not decision.book.summary.has_retired(rollout.id)
        if needed and tombstone != old and (tombstone.deletions or tombstone.echoes):
            decision.add(facts.Buried(tombstone, tombstones.size_of(old)))


def _tombstone(book: Book, rollout: Rollout) -> facts.Tombstone:
    dormant = {t for t in rollout.branches if book.summary.timelines[t].dormant}
    what, job = ("echoes", *sorted(dormant)), partial(tombstones.echoes_left, rollout, dormant)
    return tombstones.tombstone_of(rollout, dormant, book.worked_out(rollout.id, what, _calls(rollout), job))


def rebury(decision: Entry, after: str, most: int, most_bytes: int, since: int) -> str | None:
    """Copy or drop the next tombstones, in a pass that began at `since`. Returns the last, if any."""
    page, size = list[facts.Tombstone](), 0
    for tombstone in islice(tombstones_after(decision.book, after), most):
        page.append(tombstone)
        if (size := size + len(tombstone.echoes)) >= most_bytes:
            break
    is_retired = decision.book.summary.has_retired
    if retired := [each for each in page if is_retired(each.rollout)]:
        ids, size = [each.rollout for each in retired], sum(map(tombstones.size_of, retired))
        decision.add(facts.Forgotten(ids, size))
    kept = [each for each in page if not is_retired(each.rollout)]
    decision.add(facts.Reburied(kept, None if page else since))
    return page[-1].rollout if page else None


def tombstones_after(book: Book, after: str) -> Iterator[facts.Tombstone]:
    most = _TOMBSTONES_READ
    while page := book.disk_index.tombstones(after, most):
        yield from page
        small = sum(len(each.echoes) for each in page) < len(page) * _SMALL_BYTES
        after, most = page[-1].rollout, _SMALL_ONES_READ if small else _TOMBSTONES_READ


def strike(decision: Entry, id: str, epoch: int) -> None:
    """Delete an offloaded rollout without writing its record again. The epochs before `epoch` are over."""
    book = decision.book
    was, rollout, branch = book.locator(id), book.find(id), book.branch(id)
    assert was and rollout
    _rehearse(book, rollout, deleted=True)
    tally = book.worked_out(
        id, ("tally", epoch), len(branch.calls), lambda: Tally.of_all(branch.calls_in(epoch), held=False)
    )
    decision.add(facts.Struck(was.number, epoch, tally))
    branch.deleted_in, rollout.changed_in = epoch, max(rollout.changed_in, epoch)
    deletions = (*was.deletions, (book.summary.timeline, epoch))
    struck = replace(was, changed_in=rollout.changed_in, deletions=deletions)
    _put(decision, rollout, was, _locator(decision, rollout, struck))


def stow(decision: Entry, timeline: int, ended: list[SavedRollout], rows: dict[str, bytes]) -> None:
    """Import new rollouts as records, so that no copy has to hold them in memory or fold their calls."""
    shard, locators = decision.book.summary, list[Locator]()
    decision.book.labour.allow(None)  # Their records name this entry's position.
    for at, saved in enumerate(ended):
        branch = Branch(
            ended=saved.ended,
            place=shard.endings + at + 1,
            begun_in=saved.begun_in,
            unkept=saved.unkept,
            settings=saved.settings,
        )
        rollout = Rollout(
            saved.id, shard.numbered + at, {timeline: branch}, resting=True, echoes=saved.echoes
        )
        for call in saved.calls:
            rollout.add_row(stored := decision.attach(rows[call.id]))
            branch.calls[call.id_in_ledger] = call.revived(saved.id, stored.entry)
        locator = _locator(decision, rollout, None)
        assert locator
        locators.append(locator)
    decision.add(facts.Stowed(timeline, locators, *totals([call for saved in ended for call in saved.calls])))


def _settled_in(book: Book, rollout: Rollout) -> int:
    """A checkpoint before this epoch may need it for a reason that shows only once that is sealed."""
    present = rollout.branches.get(book.summary.timeline)
    excluded = [epoch + 1 for epoch, numbers in book.present.without.items() if rollout.number in numbers]
    return max([present.deleted_in if present else 0, *excluded])


def _locator(
    decision: Entry, rollout: Rollout, unchanged: Locator | None, crowded: bool = False
) -> Locator | None:
    book, shard = decision.book, decision.book.summary
    present, pin = book.derived(rollout, shard.timeline), None
    if rollout.buried:
        if shard.numbered - rollout.buried >= TOMBSTONE_ROLLOUTS:
            return None
    elif present.deleted_in or not (present.live or present.ended):
        pin = _pin(book, rollout, discarded=not (present.deleted_in or crowded))
        if not pin and (present.deleted_in or not (present.other_attempts or rollout.obeyed)):
            return None
        if not pin:
            rest = tombstones.exhumed(_tombstone(book, rollout), rollout.number)
            if present.other_attempts:  # An empty one would hide what a load brings.
                rest.branches[shard.timeline] = present
            rest.obeyed, rest.changed_in, rest.buried = rollout.obeyed, rollout.changed_in, shard.numbered
            rest.obeyed_in = rollout.obeyed_in
            rollout, unchanged = rest, None
    elif rollout.has_past_lives:
        pin = spare_rows.holder(book, rollout, list(seals(book)))
    pasts = shares.pasts_of(book, rollout)
    if unchanged:
        return replace(unchanged, timeline=shard.timeline, pin=pin, pasts=pasts)
    record = decision.attach(
        book.worked_out(rollout.id, "record", _calls(rollout), partial(record_of, rollout))
    )
    return Locator(
        rollout.id,
        rollout.number,
        record,
        oldest=record.entry if rollout.oldest is None else rollout.oldest,
        size=rollout.size
        + record.size
        + _LOCATOR_BYTES
        + 3 * len(rollout.id)
        + 2 * len(msgpack.encode(pasts)),
        calls=_calls(rollout),
        places=tuple(sorted(rollout.places())),
        timeline=shard.timeline,
        changed_in=rollout.changed_in,
        pin=pin,
        pasts=pasts,
    )


def _pin(book: Book, rollout: Rollout, *, discarded: bool) -> Seal | None:
    """A checkpoint that needs a rollout which the present timeline does not.

    Calls that a restore discarded can be explained until the trainer has deleted every checkpoint from before
    that restore.
    """
    shard = book.summary
    discarded &= _has_run(book, rollout)
    spans: dict[int, tuple[float, float]] = {}
    for timeline, epoch in seals(book):
        if discarded and timeline != shard.timeline and not shard.timelines[timeline].dormant:
            return timeline, epoch
        if rollout.number in shard.timelines[timeline].without_in(epoch):
            return timeline, epoch
        if timeline not in spans:
            spans[timeline] = _span(book, rollout, timeline)
        first, end = spans[timeline]
        if first < end and (epoch == LOADING or first <= epoch < end):
            return timeline, epoch
    return None


def _span(book: Book, rollout: Rollout, timeline: int) -> tuple[float, float]:
    """The epochs of this timeline whose checkpoints hold any of the rollout. Its lives share `begun_in`."""
    branch, never = book.derived(rollout, timeline), float("inf")
    epochs = [call.stamp.epoch for call in branch.calls.values() if call.state is DELIVERED]
    epochs += [call.unconfirmed[0] for call in branch.calls.values() if call.unconfirmed]
    epochs += [branch.ended.epoch] if branch.ended else []
    epochs += [branch.begun_in] if branch.begun_in else []
    return min(epochs, default=never), branch.deleted_in or never


def begin_snapshot(decision: Entry, terms: Terms, shard: int | None = None) -> None:
    """The entry must be empty, and the last snapshot complete."""
    decision.add(facts.Snapshot(list(terms), sliced=True, shard=shard))
    decision.attach(decision.book.snapshot())


def carry_slice(decision: Entry, most_calls: int, most: int) -> None:
    book = decision.book
    decision.carry(next(batches(list(islice(book.uncarried, most)), book.weight, most_calls, most), []))


def oldest(book: Book, most: int) -> list[tuple[int, str]]:
    """The rollouts that need the earliest parts of the log, each with its first position."""
    in_memory = [(each.oldest, id) for id, each in book.rollouts.items() if each.oldest is not None]
    return nsmallest(most, in_memory + book.disk_index.by_age(most))


def rows_of(book: Book, ids: list[str]) -> list[Stored]:
    book.require(ids)
    rollouts = ((each, spare_rows.needless(book, each)) for each in filter(None, map(book.find, ids)))
    return [row for rollout, spare in rollouts for row in rollout.rows() if row not in spare]
