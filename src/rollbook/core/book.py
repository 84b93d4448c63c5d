"""A shard's state: the fold of the facts in its log.

A rollout has one branch for each timeline that touched it. Only the present timeline's branch changes.
It starts as a copy of what the restored checkpoint holds, made when the rollout is next needed, so that
a restore costs the same at any size.
"""

import sys
from collections.abc import Collection
from dataclasses import dataclass, field, replace

from rollbook.core import facts
from rollbook.core.call import (
    CUT_OFF,
    DELIVERED,
    IN_DOUBT,
    OWED,
    TAKEN,
    TAKEN_SLOWLY,
    WORKER_LOST,
    Call,
    Claim,
    Stamp,
    Stored,
)
from rollbook.core.call_index import SCANNED_CALLS, CallIndex
from rollbook.core.errors import ensure
from rollbook.core.tally import Tally


@dataclass(slots=True)
class Branch:
    calls: dict[str, Call] = field(default_factory=dict)
    """In order of arrival."""
    other_attempts: dict[str, Call | None] = field(default_factory=dict)
    """Requests that made no call: replays, and those withdrawn before they arrived."""
    ended: facts.Ended | None = None
    index: CallIndex | None = field(default=None, compare=False, repr=False)

    def indexed(self) -> CallIndex | None:
        """The index, if there are enough calls to need one. The book keeps it up to date from then on."""
        if not self.index and len(self.calls) > SCANNED_CALLS:
            self.index = CallIndex(self.calls.values())
        return self.index

    def candidates(self, chain: bytes | None) -> Collection[Call]:
        """Some calls, among which are all whose reply ends in `chain`. With None, all of them."""
        index = self.indexed() if chain else None
        return index.ending_in(chain) if index and chain else self.calls.values()

    def ended_by(self, epoch: int) -> facts.Ended | None:
        return self.ended if self.ended and self.ended.epoch <= epoch else None

    def restored(self, epoch: int) -> "Branch":
        """The start of a timeline restored from checkpoint `epoch`."""
        ended = self.ended_by(epoch)
        kept = [call for call in self.calls.values() if call.in_checkpoint(epoch)]
        parents = {call.parent.id for call in kept}
        unreceived = CUT_OFF if ended else OWED
        copies = {
            call.id: replace(
                call,
                state=unreceived if call.held_in(epoch) else DELIVERED,
                cause="restored",
                claim=None,
                has_child=call.id in parents,
                acked_in=call.acked_in if call.acked_in <= epoch else 0,
                quoted_in=call.quoted_in if call.quoted_in <= epoch else 0,
                restored_leaf=call.id not in parents,
            )
            for call in kept
        }
        return Branch(copies, ended=ended)


@dataclass(slots=True)
class Rollout:
    id: str
    branches: dict[int, Branch] = field(default_factory=dict)
    obeyed: tuple[str, ...] = ()
    changed_in: int = 0
    """The checkpoints of one timeline from this epoch on all hold the same of it."""


@dataclass(slots=True)
class Timeline:
    base: facts.Restored | None = None
    tallies: dict[Stamp, Tally] = field(default_factory=dict)
    """Its delivered calls, by stamp."""
    seals: dict[int, int] = field(default_factory=dict)
    """The log position of each epoch's seal."""
    dormant: bool = False
    """It was loaded from an archive and never restored, so it is no part of this run's past."""

    def count(self, call: Call, stamp: Stamp) -> None:
        self.tallies[stamp] = self.tallies.get(stamp, Tally()) + Tally.of(
            call.id, call.parent, held=stamp.held
        )

    def tally(self, epoch: int) -> Tally:
        total = Tally()
        for stamp, tally in self.tallies.items():
            if stamp.epoch <= epoch:
                total += tally if stamp.epoch == epoch else Tally(tally.rows, 0, tally.digest)
        return total


class Book:
    def __init__(self) -> None:
        self.cluster = ""
        self.serial = 0
        self.timeline = 1
        self.timelines = {1: Timeline()}
        self.open_epoch = 1
        """No seal covers this epoch or any later one."""
        self.rollouts: dict[str, Rollout] = {}
        self.order: list[Rollout] = []
        """The rollouts as they first appeared, for listing in pages."""
        self.unsettled: dict[str, Call] = {}
        """The present timeline's calls that are claimed or in doubt."""
        self.endings: list[facts.Ended] = []
        """Those of every timeline, in order, so that a place in this list outlives a restore."""
        self.arrivals = 0
        self.ticks = 0
        """Counts permissions and deliveries, to put them in one order."""
        self.lost_sends = 0
        """Counts permissions that were given up while their workers might still use them."""

    def branch(self, rollout: str, timeline: int = 0) -> Branch:
        """A rollout in `timeline`, by default the present one. An unknown rollout has an empty branch."""
        known = self.rollouts.get(rollout)
        if not known:
            return Branch()
        timeline = timeline or self.timeline
        missing: list[tuple[int, facts.Restored]] = []
        while timeline not in known.branches and (base := self.timelines[timeline].base):
            missing.append((timeline, base))
            timeline = base.base_timeline
        branch = known.branches.get(timeline) or known.branches.setdefault(timeline, Branch())
        for later, base in reversed(missing):
            branch = known.branches[later] = branch.restored(base.base_epoch)
        return branch

    def discarded(self, rollout: str, chain: bytes | None = None) -> list[Call]:
        """The rollout's calls that a client may have received and that a restore has since discarded.

        With `chain`, those whose reply does not end in it may be left out.
        """
        present = self.branch(rollout)
        return [
            call
            for timeline, branch in (
                self.rollouts[rollout].branches.items() if rollout in self.rollouts else ()
            )
            if branch is not present and not self.timelines[timeline].dormant
            for call in branch.candidates(chain)
            if call.id not in present.calls and call.maybe_received
        ]

    def apply(self, fact: facts.Fact, position: int) -> None:
        """Take in a fact of the log entry that starts at `position`."""
        match fact:
            case facts.Elected():
                self.cluster = fact.cluster
            case facts.Aligned():
                self.serial = fact.serial
            case facts.Sealed():
                self.timelines[self.timeline].seals[fact.epoch] = position
                self.open_epoch = max(self.open_epoch, fact.epoch + 1)
            case facts.Restored():
                self._restore(fact)
            case facts.Imported():
                self._import(fact, position)
            case facts.Frozen():
                self.timelines.setdefault(fact.timeline, Timeline(dormant=True)).seals[fact.epoch] = position
            case _:
                self._apply_to_rollout(fact, position)

    def _restore(self, fact: facts.Restored) -> None:
        # Only `rollbook recover` can leave a shard without the base, and readers' digests then differ.
        base = self.timelines.setdefault(fact.base_timeline, Timeline())
        base.dormant = False
        owed = Stamp(fact.base_epoch, held=True)
        kept = {s: tally for s, tally in base.tallies.items() if s.epoch <= fact.base_epoch and s != owed}
        self.timeline = fact.timeline
        self.timelines[fact.timeline] = Timeline(fact, kept)
        self.open_epoch = fact.first_epoch
        self.lost_sends += sum(bool(call.sending) for call in self.unsettled.values())
        self.unsettled = {}

    def _rollout(self, id: str) -> Rollout:
        if id not in self.rollouts:
            self.rollouts[id] = Rollout(id)
            self.order.append(self.rollouts[id])
        return self.rollouts[id]

    def _import(self, fact: facts.Imported, position: int) -> None:
        timeline = self.timelines.setdefault(fact.timeline, Timeline(dormant=True))
        ensure(not timeline.seals, "An import would change a sealed checkpoint")
        for saved in fact.rollouts:
            rollout = self._rollout(saved.id)
            branch = self.branch(rollout.id, fact.timeline)
            if saved.ended:
                branch.ended = saved.ended
                self.endings.append(saved.ended)
            for each in saved.calls:
                call = branch.calls[each.id] = each.revived(rollout.id, position)
                timeline.count(call, call.stamp)
                position += each.size
                self.arrivals += 1
                self.ticks = max(self.ticks, call.delivery)  # Whatever is delivered here comes after it.

    def _apply_to_rollout(self, fact: facts.RolloutFact, position: int) -> None:
        rollout = self._rollout(fact.rollout)
        epoch = fact.stamp.epoch if type(fact) is facts.Moved else getattr(fact, "epoch", 0)
        rollout.changed_in = max(rollout.changed_in, self.open_epoch, epoch)
        branch = self.branch(fact.rollout)
        match fact:
            case facts.Arrived():
                self._arrive(branch, fact)
            case facts.Recorded():
                call = branch.calls[fact.call]
                call.mark, call.basis = fact.mark, fact.basis
                call.stored = Stored(position, fact.size, fact.crc)
                call.weight_version = fact.weight_version and sys.intern(fact.weight_version)
                if branch.index:
                    branch.index.recorded(call)
            case facts.Permitted():
                claim = branch.calls[fact.call].claim
                assert claim
                self.ticks += 1
                claim.stamp, claim.permitted = fact.stamp, self.ticks
            case facts.Moved():
                self._move(branch.calls[fact.call], fact)
                if branch.index and fact.event.ends_claim:
                    branch.index.released(branch.calls[fact.call])
            case facts.Claimed():
                call = self.unsettled[fact.call] = branch.calls[fact.call]
                call.claim = Claim(fact.attempt, fact.holder)
                call.key = fact.key or call.key
                branch.other_attempts[fact.attempt] = call
                if branch.index:
                    branch.index.claimed(call)
            case facts.Acked():
                branch.calls[fact.call].acked_in = fact.epoch
            case facts.Withdrawn():
                branch.other_attempts[fact.attempt] = None
            case facts.Ended():
                branch.ended = fact
                self.endings.append(fact)
            case facts.Obeyed():
                self.rollouts[fact.rollout].obeyed += (fact.request_id,)

    def _arrive(self, branch: Branch, fact: facts.Arrived) -> None:
        self.arrivals += 1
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
        )
        if branch.index:
            branch.index.arrived(branch.calls[fact.call])
        if quoted := fact.parent.id or fact.quotes:
            parent = branch.calls[quoted]
            epoch = max(fact.epoch, self.open_epoch)  # A late quote never changes a sealed checkpoint.
            parent.has_child, parent.quoted_in = True, min(parent.quoted_in or epoch, epoch)
        if fact.replaces:
            branch.calls[fact.replaces].retried = True

    def _move(self, call: Call, fact: facts.Moved) -> None:
        if fact.state is DELIVERED and call.state is not DELIVERED:
            ensure(fact.stamp.epoch >= self.open_epoch, "A delivery would change a sealed checkpoint")
            ensure(call.stored, "A delivered call has no row")
            self.timelines[self.timeline].count(call, fact.stamp)
            # A client can have a reply, ask again and get the next one before its kernel acknowledges the
            # first. So a delivery dates from its permission, unless the reply was seen to be held up.
            self.ticks += 1
            at_once = fact.event is TAKEN and fact.cause != TAKEN_SLOWLY
            call.delivery = call.claim.permitted if call.claim and at_once else self.ticks
        if fact.state is not call.state:
            call.cause = fact.cause
        call.state, call.stamp = fact.state, fact.stamp
        if fact.event is TAKEN:
            call.restored_leaf = False
        if call.sending and fact.cause == WORKER_LOST:
            self.lost_sends += 1
        if fact.event.ends_claim:
            call.claim = None
        if not call.claim and call.state is not IN_DOUBT:
            self.unsettled.pop(call.id, None)
