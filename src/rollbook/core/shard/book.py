"""A shard's state: the fold of the facts in its log.

Folding reads nothing but the log. Asking about a rollout that is on the shelf raises `Wanted`, and whoever
asked then reads the record and asks again. So "not in memory" is never taken for "unknown".
"""

import math
import sys
from collections.abc import Callable, Iterable, Mapping
from heapq import nsmallest
from typing import Literal, NamedTuple

from msgspec import Struct, msgpack

from rollbook.core import facts
from rollbook.core.call import (
    DELIVERED,
    IN_DOUBT,
    TAKEN,
    TAKEN_SLOWLY,
    WORKER_LOST,
    Call,
    Claim,
    Sighting,
    Stamp,
    Stored,
)
from rollbook.core.cluster.placement import rollout_digest
from rollbook.core.errors import ensure
from rollbook.core.facts import Card
from rollbook.core.shard import summary
from rollbook.core.shard.rollout import Branch, Packed, Rollout, from_record
from rollbook.core.shard.shelf import Shelf
from rollbook.core.shard.summary import Block, Summary, Timeline
from rollbook.core.tally import Tally

PAGE_ROLLOUTS = 100


class Wanted(Exception):
    def __init__(self, records: list[Stored]) -> None:
        self.records = records


class Page(NamedTuple):
    rollouts: list[tuple[int, str]]
    """Each with its place in the order."""
    next: int | None


class _Snapshot(Struct, array_like=True):
    format: Literal[1]
    summary: Summary
    rollouts: list[Packed]
    unsettled: list[tuple[str, str]]


class Book:
    def __init__(self, shelf: Shelf | None = None, snapshot: bytes = b"") -> None:
        self.shelf = shelf or Shelf()
        self.summary = Summary(timelines={1: Timeline()})
        self.rollouts: dict[str, Rollout] = {}
        """Those in memory."""
        self.unsettled: dict[str, Call] = {}
        """The present timeline's calls that are claimed or in doubt."""
        self._records: Mapping[Stored, bytes] = {}
        self._cards: dict[str, Card | None] = {}
        self._borrowed: dict[str, Rollout] = {}
        if snapshot:
            self._resume(msgpack.decode(snapshot, type=_Snapshot))

    def snapshot(self) -> bytes:
        unsettled = [(call.rollout, call.id) for call in self.unsettled.values()]
        rollouts = [rollout.packed() for rollout in self.rollouts.values()]
        return msgpack.encode(_Snapshot(1, self.summary, rollouts, unsettled))

    def _resume(self, snapshot: _Snapshot) -> None:
        self.summary = snapshot.summary
        self.rollouts = {packed.id: packed.unpacked() for packed in snapshot.rollouts}
        for rollout, id in snapshot.unsettled:
            self.unsettled[id] = self.branch(rollout).calls[id]

    @property
    def present(self) -> Timeline:
        return self.summary.timelines[self.summary.timeline]

    @property
    def unfinished_base(self) -> Timeline | None:
        """The frozen timeline that the present one was restored from, while some of it is still to come."""
        restored = self.present.base
        base = self.summary.timelines[restored.base_timeline] if restored else None
        return base if base and base.expected is not None else None

    # Reading

    def lend(self, records: Mapping[Stored, bytes]) -> None:
        """Answer from these records, and forget the ones before."""
        self._records, self._cards, self._borrowed = records, {}, {}

    def card(self, id: str) -> Card | None:
        if id in self.rollouts:
            return None
        if id not in self._cards:
            self._cards[id] = self.shelf.card(id)
        return self._cards[id]

    def require(self, ids: Iterable[str]) -> None:
        cards = filter(None, map(self.card, ids))
        if missing := [card.record for card in cards if card.record not in self._records]:
            raise Wanted(missing)

    def find(self, id: str) -> Rollout | None:
        """Changing one that is on the shelf has no effect, unless `revival` is applied first."""
        rollout = self.rollouts.get(id) or self._borrowed.get(id)
        if not rollout and (card := self.card(id)):
            self.require([id])
            rollout = self._borrowed[id] = from_record(self._records[card.record])
        return rollout

    def revival(self, id: str) -> facts.Revived | None:
        self.require([id])
        card = self.card(id)
        return facts.Revived(card, self._records[card.record]) if card else None

    def branch(self, rollout: str, timeline: int = 0) -> Branch:
        """A rollout in `timeline`, by default the present one. An unknown rollout has an empty branch."""
        known = self.find(rollout)
        return self._branch(known, timeline or self.summary.timeline) if known else Branch()

    def _branch(self, rollout: Rollout, timeline: int) -> Branch:
        return rollout.branches.get(timeline) or rollout.branches.setdefault(
            timeline, self.derived(rollout, timeline)
        )

    def derived(self, rollout: Rollout, timeline: int) -> Branch:
        """Like `branch`, but a copy that it has to make is not kept."""
        epochs = []
        while timeline not in rollout.branches and (base := self.summary.timelines[timeline].base):
            epochs.append(base.base_epoch)
            timeline = base.base_timeline
        branch = rollout.branches.get(timeline) or Branch()
        for epoch in reversed(epochs[-2:]):  # The second restore drops what was owed. More change nothing.
            branch = branch.restored(epoch)
        return branch

    def discarded(self, rollout: str, chain: bytes | None = None) -> list[Call]:
        """The rollout's calls that a client may have received and that a restore has since discarded.

        With `chain`, those whose reply does not end in it may be left out.
        """
        present, known = self.branch(rollout), self.find(rollout)
        return [
            call
            for timeline, branch in (known.branches.items() if known else ())
            if branch is not present and not self.summary.timelines[timeline].dormant
            for call in branch.candidates(chain)
            if call.id not in present.calls and call.maybe_received
        ]

    def starting_with(self, digest: bytes) -> list[str]:
        """The rollouts whose `rollout_digest` starts so."""
        in_memory = [id for id in self.rollouts if rollout_digest(id).startswith(digest)]
        return in_memory + self.shelf.starting_with(digest, PAGE_ROLLOUTS)

    def by_number(
        self, first: int, calls: int, end: float = math.inf, skip: Callable[[Card], bool] | None = None
    ) -> Page:
        """The rollouts from number `first` on that have about this many calls between them."""
        in_memory = [(rollout.number, id) for id, rollout in self.rollouts.items()]
        found = in_memory + self.shelf.by_number(first, PAGE_ROLLOUTS + 1)
        return self._page((each for each in found if first <= each[0] < end), calls, skip)

    def by_ending(self, first: int, calls: int) -> Page:
        in_memory = [
            (branch.place, id) for id, each in self.rollouts.items() for branch in each.branches.values()
        ]
        found = in_memory + self.shelf.by_ending(first, PAGE_ROLLOUTS + 1)
        return self._page({each for each in found if first <= each[0]}, calls)

    def _page(
        self, candidates: Iterable[tuple[int, str]], calls: int, skip: Callable[[Card], bool] | None = None
    ) -> Page:
        page = Page([], None)
        for at, (place, id) in enumerate(nsmallest(PAGE_ROLLOUTS + 1, candidates)):
            if calls <= 0 or at == PAGE_ROLLOUTS:
                page = page._replace(next=place)
                break
            if not (skip and (card := self.card(id)) and skip(card)):
                page.rollouts.append((place, id))
                calls -= 1 + self.weight(id)
        self.require(id for _, id in page.rollouts)
        return page

    def weight(self, id: str) -> int:
        """How many calls a known rollout has, in all its branches."""
        card = self.card(id)
        return card.calls if card else sum(len(b.calls) for b in self.rollouts[id].branches.values())

    # Folding

    def apply(self, fact: facts.Fact, position: int) -> None:
        """Take in a fact of the log entry that starts at `position`."""
        shard = self.summary
        match fact:
            case facts.RolloutFact():
                self._apply_to_rollout(fact, position)
            case facts.Elected():
                shard.cluster = fact.cluster
            case facts.Aligned():
                shard.serial = fact.serial
            case facts.Sealed():
                self.present.seals[fact.epoch] = position
                shard.open_epoch = max(shard.open_epoch, fact.epoch + 1)
            case facts.Restored():
                self._restore(fact)
            case facts.Imported():
                self._import(fact, position)
            case facts.Expected():
                self._frozen(fact.timeline).expected = fact.rollouts
            case facts.Frozen():
                self._frozen(fact.timeline).seals[fact.epoch] = position
                self._frozen(fact.timeline).expected = None
            case facts.Released():
                shard.timelines[fact.timeline].seals.pop(fact.epoch, None)
                shard.timelines[fact.timeline].released.add(fact.epoch)
                shard.timelines[fact.timeline].expected = None
            case facts.Swept():
                shard.swept = fact.released
            case facts.Shelved():
                self._shelve(fact, position)
            case facts.Revived():
                self._revive(fact, position)
            case facts.Relocated():
                self.rollouts[fact.rollout].relocate(fact.moves)
            case facts.Trimmed():
                shard.start = fact.start

    def _restore(self, fact: facts.Restored) -> None:
        shard = self.summary
        # Only `rollbook recover` can leave a shard without the base, and readers' digests then differ.
        base = shard.timelines.setdefault(fact.base_timeline, Timeline())
        base.dormant = False
        owed = Stamp(fact.base_epoch, held=True)
        kept = {s: tally for s, tally in base.tallies.items() if s.epoch <= fact.base_epoch and s != owed}
        shard.timeline = fact.timeline
        shard.timelines[fact.timeline] = Timeline(fact, kept)
        shard.open_epoch = fact.first_epoch
        shard.lost_sends += sum(bool(call.sending) for call in self.unsettled.values())
        self.unsettled = {}

    def _shelve(self, fact: facts.Shelved, position: int) -> None:
        shard = self.summary
        shard.live_bytes -= (fact.was or self.rollouts.pop(fact.rollout)).size
        self.shelf.replace(fact.was, fact.card, position)
        self._cards.pop(fact.rollout, None)
        self._borrowed.pop(fact.rollout, None)
        if fact.was:
            self._block(fact.number).unshelve(fact.was)
        if fact.card:
            self._block(fact.number).shelve(fact.card)
            shard.live_bytes += fact.card.size
        else:
            self._block(fact.number).rollouts -= 1
            if not self._block(fact.number).rollouts:
                del shard.blocks[fact.number // summary.BLOCK_ROLLOUTS]

    def _revive(self, fact: facts.Revived, position: int) -> None:
        id = fact.card.rollout
        borrowed = self._borrowed.pop(id, None)
        rollout = self.rollouts[id] = borrowed or from_record(fact.record)
        self.summary.live_bytes += rollout.size - fact.card.size
        self.shelf.replace(fact.card, None, position)
        self._block(rollout.number).unshelve(fact.card)

    def _block(self, number: int) -> Block:
        return self.summary.blocks.setdefault(number // summary.BLOCK_ROLLOUTS, Block())

    def _touch(self, id: str, position: int) -> Rollout:
        rollout = self.rollouts.get(id)
        if not rollout:
            rollout = self.rollouts[id] = Rollout(id, self.summary.numbered)
            self._block(rollout.number).rollouts += 1
            self.summary.numbered += 1
        rollout.touched, rollout.buried = position, 0
        return rollout

    def _end(self, branch: Branch, ended: facts.Ended) -> None:
        self.summary.endings += 1
        branch.ended, branch.place = ended, self.summary.endings

    def _add_row(self, rollout: Rollout, stored: Stored) -> None:
        rollout.add_row(stored)
        self.summary.live_bytes += stored.size

    def _frozen(self, timeline: int) -> Timeline:
        return self.summary.timelines.setdefault(timeline, Timeline(dormant=True))

    def _import(self, fact: facts.Imported, position: int) -> None:
        shard = self.summary
        timeline = self._frozen(fact.timeline)
        base = self.present.base if self.unfinished_base is timeline else None
        ensure(not timeline.seals, "An import would change a sealed checkpoint")
        for saved in fact.rollouts:
            rollout = self._touch(saved.id, position)
            branch = self._branch(rollout, fact.timeline)
            if saved.ended:
                self._end(branch, saved.ended)
            rollout.resting = bool(branch.ended)
            for each in saved.calls:
                call = branch.calls[each.id] = each.revived(rollout.id, position)
                self._add_row(rollout, Stored(position, each.size, each.crc))
                timeline.count(call, call.stamp)
                if base and not call.held_in(base.base_epoch):  # As the restore would have counted it.
                    self.present.count(call, call.stamp)
                position += each.size
                shard.arrivals += 1
                shard.ticks = max(shard.ticks, call.delivery)  # Whatever is delivered here comes after it.

    def _apply_to_rollout(self, fact: facts.RolloutFact, position: int) -> None:
        shard, rollout = self.summary, self._touch(fact.rollout, position)
        epoch = fact.stamp.epoch if type(fact) is facts.Moved else getattr(fact, "epoch", 0)
        if (epoch := max(epoch, shard.open_epoch)) > rollout.changed_in:
            block = self._block(rollout.number)
            rollout.changed_in, block.changed_in = epoch, max(epoch, block.changed_in)
        branch = self._branch(rollout, shard.timeline)
        match fact:
            case facts.Arrived():
                self._arrive(branch, fact)
            case facts.Recorded():
                call = branch.calls[fact.call]
                call.mark, call.basis = fact.mark, fact.basis
                call.stored = Stored(position, fact.size, fact.crc)
                call.weight_version = fact.weight_version and sys.intern(fact.weight_version)
                self._add_row(rollout, call.stored)
                if branch.index:
                    branch.index.recorded(call)
            case facts.Permitted():
                claim = branch.calls[fact.call].claim
                assert claim
                shard.ticks += 1
                claim.stamp, claim.permitted = fact.stamp, shard.ticks
            case facts.Moved():
                self._move(branch.calls[fact.call], fact)
                if branch.index and fact.event.ends_claim:
                    branch.index.released(branch.calls[fact.call])
            case facts.Claimed():
                call = self.unsettled[fact.call] = branch.calls[fact.call]
                call.claim = Claim(fact.attempt, fact.holder, retry=fact.retry)
                call.key = fact.key or call.key
                call.note(Sighting(None, "replay", fact.holder.worker, self.summary.open_epoch))
                branch.other_attempts[fact.attempt] = call.id
                if branch.index:
                    branch.index.claimed(call)
            case facts.Acked():
                branch.calls[fact.call].acked_in = fact.epoch
            case facts.Withdrawn():
                branch.other_attempts[fact.attempt] = None
            case facts.Ended():
                self._end(branch, fact)
            case facts.Obeyed():
                rollout.obeyed += (fact.request_id,)
            case facts.Deleted():
                for call in branch.calls_in(fact.epoch):
                    self.present.add(Stamp(fact.epoch), -Tally.of(call.id, call.parent, held=False))
                branch.deleted_in = fact.epoch
        rollout.resting = branch.ended is not None

    def _arrive(self, branch: Branch, fact: facts.Arrived) -> None:
        self.summary.arrivals += 1
        branch.calls[fact.call] = self.unsettled[fact.call] = Call(
            id=fact.call,
            rollout=self.rollouts[fact.rollout].id,
            worker=fact.holder.worker,
            request=fact.request,
            key=fact.key,
            parent=fact.parent,
            stamp=Stamp(fact.epoch),
            claim=Claim(fact.call, fact.holder, retry=fact.retry),
            steps=fact.steps,
            arrived_in=fact.epoch,
        )
        if branch.index:
            branch.index.arrived(branch.calls[fact.call])
        if quoted := fact.parent.id or fact.quotes:
            parent = branch.calls[quoted]
            epoch = max(
                fact.epoch, self.summary.open_epoch
            )  # A late quote never changes a sealed checkpoint.
            parent.has_child, parent.quoted_in = True, min(parent.quoted_in or epoch, epoch)
        if fact.replaces:
            branch.calls[fact.replaces].retried = True

    def _move(self, call: Call, fact: facts.Moved) -> None:
        if fact.event is not TAKEN:
            call.note(Sighting(fact.event, fact.cause, fact.by, self.summary.open_epoch, call.sending))
        elif call.trail and call.claim:
            call.note(
                Sighting(TAKEN, fact.cause, call.claim.holder.worker, self.summary.open_epoch, call.sending)
            )
        if fact.state is DELIVERED and call.state is not DELIVERED:
            ensure(fact.stamp.epoch >= self.summary.open_epoch, "A delivery would change a sealed checkpoint")
            ensure(call.stored, "A delivered call has no row")
            self.present.count(call, fact.stamp)
            # A client can have a reply, ask again and get the next one before its kernel acknowledges the
            # first. So a delivery dates from its permission, unless the reply was seen to be held up.
            self.summary.ticks += 1
            at_once = fact.event is TAKEN and fact.cause != TAKEN_SLOWLY
            call.delivery = call.claim.permitted if call.claim and at_once else self.summary.ticks
        if fact.state is not call.state:
            call.cause = fact.cause
        call.state, call.stamp = fact.state, fact.stamp
        if fact.event is TAKEN:
            call.restored_leaf = False
        if call.sending and fact.cause == WORKER_LOST:
            self.summary.lost_sends += 1
        if fact.event.ends_claim and call.claim:
            call.retry, call.claim = max(call.retry, call.claim.retry), None
        if not call.claim and call.state is not IN_DOUBT:
            self.unsettled.pop(call.id, None)
