"""A shard's state: the fold of the facts in its log. Folding reads nothing but the log."""

from itertools import islice, takewhile
from typing import Literal

from msgspec import Struct, msgpack
from msgspec.structs import replace

from rollbook.core import epochs, facts
from rollbook.core.asked import Asked
from rollbook.core.call import (
    ASKED_AGAIN,
    CUT_OFF,
    DELIVERED,
    IN_DOUBT,
    LEDGER_LOST,
    OWED,
    PROVEN,
    RESET,
    TAKEN,
    TAKEN_SLOWLY,
    UNKNOWN,
    WORKER_LOST,
    Call,
    Claim,
    Sighting,
    Stamp,
    Stored,
)
from rollbook.core.errors import ensure
from rollbook.core.saved import totals
from rollbook.core.shard.state import legacy_snapshots, saved_tokens, summary, tombstones
from rollbook.core.shard.state.branch import DISPLACED, Branch
from rollbook.core.shard.state.disk_index import DiskIndex
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.state.roll import Roll, RolloutHold
from rollbook.core.shard.state.rollout import Packed, Rollout, from_record
from rollbook.core.shard.state.summary import LOADING, NEVER, Block, Loss, Summary, Timeline
from rollbook.core.tally import Tally
from rollbook.core.weights import interned


class _Snapshot(Struct, array_like=True):
    format: Literal[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13]
    summary: Summary
    rollouts: list[Packed]
    unsettled: list[tuple[str, str]]
    uncarried: list[str] = []


class Book(Lookup):
    """One shard's state.

    Every copy has the same book at the same log position, since only `apply` changes it.
    """

    def __init__(self, disk_index: DiskIndex | None = None, snapshot: bytes = b"") -> None:
        super().__init__(disk_index or DiskIndex())
        self.unsettled: dict[str, Call] = {}
        """The present timeline's calls that are claimed or in doubt.

        A seal and a fencing look only at these.
        """
        self.uncarried: dict[str, None] = {}
        """The rollouts that the latest snapshot still lacks."""
        self._unsettled_ids: dict[str, list[str]] = {}
        """The ids of the `unsettled` calls of the rollouts that a `partial` book has yet to get."""
        if snapshot:
            self._resume(stored := msgpack.decode(snapshot, type=_Snapshot))
            if stored.format == 1:
                legacy_snapshots.from_format_1(self, snapshot)
            if stored.format < 3:
                legacy_snapshots.from_format_2(self)

    def snapshot(self) -> bytes:
        """The state at the start of a segment, without the rollouts, which follow in `Carried` facts.

        Packing and storing them all at once would stop every copy for that long.
        """
        unsettled = [(call.rollout, call.id) for call in self.unsettled.values()]
        return msgpack.encode(_Snapshot(13, self.summary, [], unsettled, list(self.rollouts)))

    def _resume(self, snapshot: _Snapshot) -> None:
        self.summary, self.uncarried = snapshot.summary, dict.fromkeys(snapshot.uncarried)
        for rollout, id in snapshot.unsettled:
            self._unsettled_ids.setdefault(rollout, []).append(id)
        for packed in snapshot.rollouts:
            self._resume_rollout(packed.unpacked())

    def _resume_rollout(self, rollout: Rollout) -> None:
        self.rollouts[rollout.id] = rollout
        self._changed.add(rollout.id)
        for id in self._unsettled_ids.pop(rollout.id, ()):
            self.unsettled[id] = self.branch(rollout.id).calls[id]

    @property
    def partial(self) -> bool:
        """Whether the book began at a snapshot whose rollouts have not all come.

        It can then only fold facts.
        """
        return not self.uncarried.keys() <= self.rollouts.keys()

    def is_held(self, rollout: str) -> bool:
        """Whether a rolling checkpoint holds the rollout, so that none of its replies may be sent."""
        return self._hold(rollout) is not None

    def _hold(self, rollout: str) -> RolloutHold | None:
        return self.summary.roll.holds.get(rollout) if self.summary.roll else None

    def needed_by(self, fact: facts.Fact) -> list[str]:
        """The rollouts in memory that `apply` looks at for this fact."""
        match fact:
            case facts.RolloutFact() | facts.Offloaded() | facts.Relocated() | facts.RowsFreed():
                return [fact.rollout]
            case facts.Imported():
                return [saved.id for saved in fact.rollouts]
            case facts.Restored():
                return [call.rollout for call in self.unsettled.values() if call.sending]
        return []

    def apply(self, fact: facts.Fact, position: int) -> None:
        """Take in a fact of the log entry that starts at `position`."""
        if isinstance(fact, facts.RolloutFact):
            self._apply_to_rollout(fact, position)
            return
        shard = self.summary
        match fact:
            case facts.Elected():
                shard.cluster = fact.cluster
            case facts.Aligned():
                shard.serial, shard.stamp = fact.serial, fact.stamp
            case facts.Sealed():
                rolled = shard.roll if shard.roll and shard.roll.epoch == fact.epoch else None
                self.present.seal(fact.epoch, position, rolled.outside if rolled else ())
                self.present.bare_until = self.present.bare_until if fact.lists_begun else fact.epoch
                shard.open_epoch = max(shard.open_epoch, fact.epoch + 1)
            case facts.Restored():
                self._restore(fact)
            case facts.Imported():
                self._import(fact, position)
            case facts.Stowed():
                self._stow(fact, position)
            case facts.Expected():
                self._frozen(fact.timeline).expected = fact.rollouts
                self._frozen(fact.timeline).foreseen = fact.total
            case facts.Frozen():
                frozen = self._frozen(fact.timeline)
                frozen.seal(fact.epoch, position)
                frozen.expected, frozen.unended = None, {}
            case facts.Released():
                shard.timelines[fact.timeline].release(fact.epoch)
                shard.timelines[fact.timeline].expected = None
                self._forget_losses(fact.timeline)
            case facts.Expunged():
                self.present.expunge(fact)
                if known := shard.blocks.get(fact.number // summary.BLOCK_ROLLOUTS):
                    known.changed_in = max(known.changed_in, fact.epoch)
            case facts.WrittenOff():
                self._write_off(fact, position)
            case facts.Swept():
                shard.swept, shard.pinned = fact.released, fact.pinned
            case facts.Offloaded():
                self._offload(fact, position)
            case facts.Revived():
                self._revive(fact, position)
            case facts.Struck():
                self.present.add(Stamp(fact.epoch), -fact.tally)
                block = self._block(fact.number)
                block.changed_in = max(block.changed_in, fact.epoch)
            case facts.Buried():
                self._bury(fact, position)
            case facts.Reburied():
                self.disk_index.rebury(fact.tombstones, position)
                shard.tombstones_from = fact.since or shard.tombstones_from
            case facts.Retired():
                (self._frozen(fact.frozen) if fact.frozen else shard).retired[fact.first] = fact.before
            case facts.Forgotten():
                self._forget(fact, position)
            case facts.Exhumed():
                id = fact.tombstone.rollout
                self.rollouts[id] = tombstones.exhumed(fact.tombstone, self._touch(id, position).number)
                self._borrowed.pop(id, None)
            case facts.Relocated():
                self.rollouts[fact.rollout].relocate(fact.moves)
            case facts.RowsFreed():
                shard.live_bytes -= self.rollouts[fact.rollout].forget_rows(set(fact.rows))
            case facts.Attached():
                shard.place(fact.piece, fact.stored)
            case facts.Detached():
                for piece in fact.pieces:
                    shard.place(piece, None)
            case facts.Trimmed():
                shard.start = fact.start
            case facts.Snapshot(sliced=True):
                self.uncarried |= dict.fromkeys(self.rollouts)
            case facts.Carried():
                del self.uncarried[fact.rollout]
                if fact.rollout not in self.rollouts:
                    self._resume_rollout(from_record(fact.record))
            case facts.RollOpened():
                shard.roll = Roll(fact.epoch, self.present.unended_in(fact.epoch))
            case facts.RollEnded():
                shard.roll = None
            case _ if shard.roll and isinstance(fact, facts.RollFact):
                shard.roll.apply(fact, position)

    def _restore(self, fact: facts.Restored) -> None:
        """Starts a timeline from a checkpoint.

        Only counts are copied now, and a rollout's calls when it is next used.
        """
        shard = self.summary
        # Only `rollbook recover` can leave a shard without the base, and readers' digests then differ.
        base = shard.timelines.setdefault(fact.base_timeline, Timeline())
        base.dormant, shard.retired = False, summary.joined(shard.retired, base.retired)
        owed = Stamp(fact.base_epoch, held=True)
        kept = {s: tally for s, tally in base.tallies.items() if s.epoch <= fact.base_epoch and s != owed}
        if base.expected is not None and base.foreseen is not None:
            to_come, last = base.foreseen + -sum(kept.values(), Tally()), Stamp(fact.base_epoch)
            kept[last] = kept.get(last, Tally()) + Tally(to_come.rows, 0, to_come.digest)
        without = base.without_in(fact.base_epoch)
        unended = {number: NEVER for number in base.resumable_in(fact.base_epoch) if number not in without}
        counted = base.unconfirmed_in(fact.base_epoch).items()
        unconfirmed = {(n, fact.base_epoch): count for n, count in counted if n not in without}
        # Their places come after every cursor that the trainer can have saved, so a follower gets them.
        cancelled = {number: place for place, number in enumerate(sorted(without), shard.endings + 1)}
        shard.endings += len(cancelled)
        self.present.unended, self.present.unconfirmed = {}, {}
        lost, left = base.lost_in(fact.base_epoch), shard.timeline
        shard.timeline, shard.pinned = fact.timeline, True
        self._forget_losses(left)
        shard.timelines[fact.timeline] = Timeline(
            fact, kept, unended=unended, unconfirmed=unconfirmed, cancelled=cancelled, lost=lost
        )
        shard.open_epoch = fact.first_epoch
        shard.lost_sends += sum(bool(call.sending) for call in self.unsettled.values())
        self.unsettled, self._unsettled_ids = {}, {}

    def _offload(self, fact: facts.Offloaded, position: int) -> None:
        shard = self.summary
        shard.live_bytes -= (fact.was or self.rollouts.pop(fact.rollout)).size
        self.disk_index.replace(fact.was, fact.locator, position)
        self._last_places.pop(fact.rollout, None)
        self._changed.discard(fact.rollout)
        self._locators.pop(fact.rollout, None)
        self._borrowed.pop(fact.rollout, None)
        if fact.locator:
            shard.live_bytes += fact.locator.size
            shard.pinned |= bool(fact.locator.pin)
        else:
            for timeline in shard.timelines.values():
                timeline.unended.pop(fact.number, None)
                timeline.cancelled.pop(fact.number, None)
            if shard.roll:
                shard.roll.uncut.discard(fact.number)
            self._block(fact.number).rollouts -= 1
            if not self._block(fact.number).rollouts:
                del shard.blocks[fact.number // summary.BLOCK_ROLLOUTS]

    def _write_off(self, fact: facts.WrittenOff, position: int) -> None:
        """Forgets a rollout whose record no copy has.

        Its number stays among the unended, so that no list of those passes for whole.
        """
        shard, locator = self.summary, fact.locator
        unended = [(each, each.unended.get(locator.number)) for each in shard.timelines.values()]
        self._offload(facts.Offloaded(locator.rollout, locator.number, locator, None), position)
        for timeline, ending in unended:
            timeline.unended |= {locator.number: ending} if ending else {}
        for number, until in fact.until.items():
            shard.timelines[number].lost.setdefault(locator.rollout, Loss(locator, until))

    def _forget_losses(self, number: int) -> None:
        timeline = self.summary.timelines[number]
        first = min(timeline.seals, default=NEVER - (number == self.summary.timeline))
        timeline.lost = {id: loss for id, loss in timeline.lost.items() if loss.until > first}

    def _bury(self, fact: facts.Buried, position: int) -> None:
        shard, grown = self.summary, tombstones.size_of(fact.tombstone) - fact.replaced
        self.disk_index.bury(fact.tombstone, position)
        self._tombstones.pop(fact.tombstone.rollout, None)
        self._borrowed.pop(fact.tombstone.rollout, None)
        shard.tombstones_from = shard.tombstones_from or position
        shard.tombstone_bytes += grown
        shard.live_bytes += grown

    def _forget(self, fact: facts.Forgotten, position: int) -> None:
        self.disk_index.forget(fact.rollouts, position)
        for id in fact.rollouts:
            self._tombstones.pop(id, None)
            self._borrowed.pop(id, None)
        self.summary.tombstone_bytes -= fact.size
        self.summary.live_bytes -= fact.size

    def _revive(self, fact: facts.Revived, position: int) -> None:
        id = fact.locator.rollout
        borrowed = self._borrowed.pop(id, None)
        rollout = self.rollouts[id] = borrowed or self.unpack(fact.locator, fact.record)
        self._changed.add(id)
        self.summary.live_bytes += rollout.size - fact.locator.size
        self.disk_index.replace(fact.locator, None, position)

    def _block(self, number: int) -> Block:
        blocks, (at, earlier) = self.summary.blocks, divmod(number, summary.BLOCK_ROLLOUTS)
        if at not in blocks:  # If it had earlier rollouts they are forgotten, but a save may still have them.
            blocks[at] = Block(changed_in=self.summary.open_epoch if earlier else 0)
        return blocks[at]

    def _touch(self, id: str, position: int) -> Rollout:
        """The rollout in memory that a fact is about to change. An unknown id becomes a new one."""
        rollout = self.rollouts.get(id)
        if not rollout:
            ensure(id not in self.uncarried, "A fact came before its rollout's part of the snapshot")
            rollout = self.rollouts[id] = Rollout(id, self.summary.numbered)
            self._block(rollout.number).rollouts += 1
            self.summary.numbered += 1
        rollout.touched, rollout.buried = position, 0
        self._changed.add(id)
        return rollout

    def _end(self, timeline: Timeline, number: int, branch: Branch, ended: facts.Ended) -> None:
        self.summary.endings += 1
        branch.ended, branch.place = ended, self.summary.endings
        for call in branch.calls.values():
            if call.unconfirmed:
                timeline.recount_unconfirmed(number, call.unconfirmed, branch.while_live(call.unconfirmed))

    def _note_ending(self, rollout: Rollout, branch: Branch) -> None:
        if (ending := branch.ended.epoch if branch.ended else NEVER) > self.summary.open_epoch:
            self.present.unended[rollout.number] = ending
        else:
            self.present.unended.pop(rollout.number, None)

    def _add_row(self, rollout: Rollout, stored: Stored) -> None:
        rollout.add_row(stored)
        self.summary.live_bytes += stored.size

    def _frozen(self, timeline: int) -> Timeline:
        return self.summary.timelines.setdefault(timeline, Timeline(dormant=True))

    def _import(self, fact: facts.Imported, position: int) -> None:
        timeline = self._frozen(fact.timeline)
        self._count_imported(timeline, *totals([call for saved in fact.rollouts for call in saved.calls]))
        for saved in fact.rollouts:
            rollout = self._touch(saved.id, position)
            tombstones.take_in(rollout, fact.timeline, saved)
            if saved.is_tombstone:
                continue
            branch = self._branch(rollout, fact.timeline)
            if saved.ended:
                self._end(timeline, rollout.number, branch, saved.ended)
            rollout.resting, branch.begun_in = bool(branch.ended), saved.begun_in or branch.begun_in
            branch.unanswered = saved.unanswered or branch.unanswered
            branch.newest_key = max(saved.newest_key, branch.newest_key)
            branch.unkept = saved.unkept or branch.unkept
            branch.lost = saved.lost or branch.lost
            branch.settings = saved.settings or branch.settings
            for asked in (*saved.unkept, *(asked for call in saved.calls for asked in call.asked)):
                self.summary.ticks = max(self.summary.ticks, asked.tick + 1)
            if saved.without:
                timeline.without.setdefault(LOADING, set()).add(rollout.number)
            if branch.ended:
                timeline.unended.pop(rollout.number, None)
            else:
                timeline.unended[rollout.number] = NEVER
            for each in saved.calls:
                branch.calls[each.id_in_ledger] = each.revived(rollout.id, position)
                self._add_row(rollout, Stored(position, each.size, each.crc))
                timeline.count_unconfirmed(rollout.number, branch.while_live(each.unconfirmed))
                position += each.size
            branch.tokens += saved.tokens
            for chunk in (chunk for tokens in saved.tokens for chunk in tokens.chunks):
                self._add_row(rollout, chunk.stored)
            self.summary.arrivals += len(saved.calls)

    def _stow(self, fact: facts.Stowed, position: int) -> None:
        shard = self.summary
        self._count_imported(self._frozen(fact.timeline), fact.tallies, fact.delivery)
        for locator in fact.locators:
            self.disk_index.replace(None, locator, position)
            self._locators.pop(locator.rollout, None)
            self._block(locator.number).rollouts += 1
            shard.numbered, shard.endings = locator.number + 1, locator.places[-1]
            shard.arrivals += locator.calls
            shard.live_bytes += locator.size
            shard.pinned |= bool(locator.pin)

    def _count_imported(self, timeline: Timeline, tallies: dict[Stamp, Tally], delivery: int) -> None:
        ensure(not timeline.seals, "An import would change a sealed checkpoint")
        base = self.present.base if self.unfinished_base is timeline and timeline.foreseen is None else None
        for stamp, tally in tallies.items():
            timeline.add(stamp, tally)
            if base and stamp != Stamp(base.base_epoch, held=True):  # As the restore would have counted it.
                self.present.add(stamp, tally)
        self.summary.ticks = max(self.summary.ticks, delivery)  # Whatever is delivered here comes after it.

    def _apply_to_rollout(self, fact: facts.RolloutFact, position: int) -> None:
        shard, rollout = self.summary, self._touch(fact.rollout, position)
        epoch = facts.epoch_of(fact)
        if epoch > rollout.changed_in or shard.open_epoch > rollout.changed_in:
            epoch, block = max(epoch, shard.open_epoch), self._block(rollout.number)
            rollout.changed_in, block.changed_in = epoch, max(epoch, block.changed_in)
        branch = self._branch(rollout, shard.timeline)
        # Every call has these four on every copy, and `match` takes several times as long to find one.
        if type(fact) is facts.Moved:
            self._move(branch, call := branch.calls[fact.call], fact)
            if branch.index:
                branch.index.moved(call)
            if fact.state is DELIVERED:
                self._note_ending(rollout, branch)
        elif type(fact) is facts.Permitted:
            call = branch.calls[fact.call]
            assert call.claim
            shard.ticks += 1
            call.claim.stamp, call.claim.permitted = fact.stamp, shard.ticks
            call.claim.by_receipt = fact.by_receipt
            call.resent |= call.state is CUT_OFF or epochs.is_set(call.unconfirmed, None)
            if call.claim.maybe_old and (sent_in := self.open_epoch_of(branch)) not in call.sent_to_old:
                call.sent_to_old += (sent_in,)
            if branch.index:
                branch.index.moved(call)
        elif type(fact) is facts.Recorded:
            call = branch.calls[fact.call]
            call.history_digest, call.basis, call.effort = fact.history_digest, fact.basis, fact.effort
            call.stored = Stored(position + fact.offset, fact.size, fact.crc)
            call.weight_version = interned(fact.weight_version)
            self._add_row(rollout, call.stored)
            if branch.index:
                branch.index.recorded(call)
        elif type(fact) is facts.Arrived:
            self._arrive(branch, fact)
        else:
            self._apply_rarer(rollout, branch, fact)
        rollout.resting = branch.ended is not None
        if shard.roll:
            shard.roll.follow(fact, rollout.number)

    def _apply_rarer(self, rollout: Rollout, branch: Branch, fact: facts.RolloutFact) -> None:
        match fact:
            case facts.Claimed():
                call = self.unsettled[fact.call] = branch.calls[fact.call]
                call.claim = Claim(fact.attempt, fact.holder, retry=fact.retry)
                call.claim.maybe_old = bool(fact.asked and fact.asked.base and not fact.asked.from_this_life)
                if not fact.key:  # The reply may be another client's. A late try with a key is known by that.
                    call.unseen_tries = max(call.unseen_tries, fact.retry)
                call.rekey(call.key if fact.key is None else fact.key or None, self.open_epoch_of(branch))
                call.note(Sighting(None, "replay", fact.holder.worker, self.summary.open_epoch))
                branch.note_attempt(fact.attempt, call.id)
                if fact.asked:
                    self._note_request(branch, call, fact.asked)
                if branch.index:
                    branch.index.claimed(call)
            case facts.Streaming():
                claim = branch.calls[fact.call].claim
                assert claim
                claim.streaming = True
            case facts.CalledOff():
                claim = branch.calls[fact.call].claim
                assert claim
                claim.called_off = fact.cause
            case facts.Unread():
                call = branch.calls[fact.call]
                call.unread = epochs.switched(call.unread, fact.epoch, on=fact.on)
            case facts.Interrupted() | facts.Orphaned() | facts.Adopted():
                branch.note_adoption(fact)
            case facts.Acked(by_agent=True):
                branch.calls[fact.call].read_in = fact.epoch
                if hold := self._hold(fact.rollout):
                    hold.read.append(fact.call)
            case facts.Acked():
                branch.calls[fact.call].acked_in = fact.epoch
                if hold := self._hold(fact.rollout):
                    hold.acked.append(fact.call)
            case facts.ProofPostponed():
                for id in fact.quoted:
                    branch.calls[id].quoted_in = fact.epoch
                for id in fact.acked:
                    branch.calls[id].acked_in = fact.epoch
                for id in fact.read:
                    branch.calls[id].read_in = fact.epoch
                for id, was in fact.behind.items():
                    call = branch.calls[id]
                    call.left_behind = epochs.postponed(call.left_behind, fact.epoch, was=was)
                for id, at in fact.asked:
                    branch.put_request(id, at, replace(branch.requests_of(id)[at], epoch=fact.epoch))
            case facts.Failed():
                branch.note_failure(fact)
            case facts.Drawn():
                branch.note_draws(fact)
            case facts.TokensSaved() | facts.TokensTaken() | facts.TokensSpent():
                saved_tokens.apply(branch.tokens, branch.calls, fact)
                if type(fact) is facts.TokensSaved:
                    self._add_row(rollout, fact.stored)
            case facts.TokensFreed():
                self.summary.live_bytes -= rollout.forget_tokens(fact.firsts)
            case facts.Salted():
                branch.salt = fact.salt
            case facts.Placed():
                rollout.engine_queues[fact.model] = fact.engine_queue
            case facts.Started():
                branch.settings = fact.settings
            case facts.Forked():
                prefix = fact.prefix.call_of(rollout.id, fact.epoch, fact.stored)
                branch.calls[prefix.id], branch.index = prefix, None
                self._add_row(rollout, fact.stored)
            case facts.OverBudget():
                self._keep_request(branch, "", fact.asked, self._hold(fact.rollout))
            case facts.Rekeyed():
                branch.rekeyed = True
            case facts.Withdrawn():
                branch.note_attempt(fact.attempt, None)
            case facts.Displaced():
                branch.note_attempt(fact.attempt, DISPLACED)
            case facts.Overtaken():
                branch.note_overtaken(fact)
            case facts.Began():
                branch.begun_in = fact.epoch
                self._note_ending(rollout, branch)
            case facts.Excluded():
                self.present.without.setdefault(fact.epoch, set()).add(rollout.number)
            case facts.Unconfirmed() | facts.LeftBehind() | facts.Used() | facts.Counted():
                self._note_evidence(rollout, branch, fact)
            case facts.Ended():
                self._end(self.present, rollout.number, branch, fact)
                for at, without in self.present.without.items():
                    if fact.epoch <= at:  # That checkpoint has it as ended, so it needs no snapshot.
                        without.discard(rollout.number)
                self._note_ending(rollout, branch)
            case facts.Obeyed():
                rollout.note_obeyed(fact.request_id, self.summary.timeline)
            case facts.Deleted():
                if calls := branch.calls_in(fact.epoch):
                    self.present.add(Stamp(fact.epoch), -Tally.of_all(calls, held=False))
                branch.deleted_in = fact.epoch
            case facts.Rewound():
                self._rewind(rollout, branch, fact)

    def _rewind(self, rollout: Rollout, last: Branch, fact: facts.Rewound) -> None:
        """Starts a rollout's next life from a checkpoint.

        Earlier facts have ended the last life's claims and doubts.
        """
        new = self.derived(rollout, fact.base_timeline, fact.base_epoch).restored(fact.base_epoch)
        gone, back = (Tally.of_all(life.calls_in(fact.epoch), held=False) for life in (last, new))
        self.present.add(Stamp(fact.epoch), back + -gone)
        unconfirmed = sum(call.unconfirmed_in(fact.epoch) for call in new.calls.values())
        self.present.count_unconfirmed(rollout.number, (fact.epoch,), unconfirmed)
        new.succeed(last, fact)
        if fact.refuses_old_keys:
            new.newest_key = self.summary.timeline, fact.life
        rollout.branches[self.summary.timeline] = new

    def _note_evidence(self, rollout: Rollout, branch: Branch, fact: facts.RolloutFact) -> None:
        match fact:
            case facts.Unconfirmed():
                call = branch.calls[fact.call]
                was = branch.while_live(call.unconfirmed)
                call.unconfirmed = epochs.switched(call.unconfirmed, fact.epoch, on=fact.on)
                self.present.recount_unconfirmed(rollout.number, was, branch.while_live(call.unconfirmed))
                if fact.final and (hold := self._hold(fact.rollout)):
                    hold.discarded.remove(call.id)
                self._note_ending(rollout, branch)
            case facts.LeftBehind():
                for call in map(branch.calls.__getitem__, fact.calls):
                    self._set_behind(call, fact.epoch, on=True)
            case facts.Used():
                used = branch.calls.get(fact.call)
                if used and fact.replayed:
                    used.replayed_in = used.replayed_in or fact.epoch
                while used and used.inherited:
                    used.inherited = fact.replayed and used.id == fact.call
                    self._set_behind(used, fact.epoch, on=False)
                    used = branch.calls.get(used.parent.id or "")
            case facts.Counted():
                call = branch.calls[fact.call]
                call.tries = epochs.raised(call.tries, fact.epoch, fact.retry)

    def _set_behind(self, call: Call, epoch: int, *, on: bool) -> None:
        was = epochs.is_set(call.left_behind, None)
        if was != on and (hold := self._hold(call.rollout)):
            hold.behind.setdefault(call.id, was)
        call.left_behind = epochs.switched(call.left_behind, epoch, on=on)

    def _count_before_hold(self, used: Call) -> None:
        """A cut does not postpone that this call and its ancestors are no longer left behind."""
        hold = self._hold(used.rollout)
        call: Call | None = used
        while call and hold and hold.behind:
            if not epochs.is_set(call.left_behind, None):
                hold.behind.pop(call.id, None)
            call = self.branch(used.rollout).calls.get(call.parent.id or "")

    def _arrive(self, branch: Branch, fact: facts.Arrived) -> None:
        self.summary.arrivals += 1
        branch.begun_in = branch.begun_in or fact.epoch  # Before format 3, no fact said so.
        branch.calls[fact.call] = self.unsettled[fact.call] = Call(
            id=fact.call,
            rollout=self.rollouts[fact.rollout].id,
            worker=fact.holder.worker,
            request=fact.request,
            key=fact.key,
            parent=fact.parent,
            stamp=Stamp(fact.epoch),
            claim=Claim(fact.call, fact.holder, retry=fact.retry),
            uncounted=fact.uncounted,
            steps=fact.steps,
            arrived_in=fact.epoch,
            quote=fact.quote,
            unseen_tries=fact.unseen_tries,
            source=fact.source,
            arrived_ms=fact.arrived_ms,
        )
        if branch.index:
            branch.index.arrived(branch.calls[fact.call])
        if quoted := fact.parent.id or fact.quotes:
            # A late quote never changes a sealed checkpoint.
            self._note_quote(branch.calls[quoted], max(fact.epoch, self.summary.open_epoch), fact.asked)
        if fact.asked:
            self._note_request(branch, branch.calls[fact.call], fact.asked)
        if fact.replaces:
            branch.calls[fact.replaces].retried = True
        for id in fact.outdates:
            branch.calls[id].outdated = True
        if fact.came_back:
            branch.note_came_back(fact.request, fact.retry)

    def _note_request(self, branch: Branch, call: Call, asked: Asked) -> None:
        """Keeps the request that has just got the call's claim."""
        assert call.claim
        hold = self._hold(call.rollout)
        self._keep_request(
            branch, call.id, asked, hold if hold and call.claim.attempt not in hold.attempts else None
        )

    def _keep_request(self, branch: Branch, call: str, asked: Asked, hold: RolloutHold | None) -> None:
        """Adds a request to those of `call`. Every request passes here.

        If it came in `hold`, that hold's cut will postpone it. It takes the place of the last of two or more
        equal ones, if no checkpoint can tell them apart.
        """
        at = len(known := branch.requests_of(call))
        if asked.opened_by and asked.key and asked.key not in branch.other_agents:
            branch.other_agents += (asked.key,)
        if asked.tick > self.summary.ticks:
            self.summary.ticks = asked.tick
        elif any(each.undated == asked.undated for each in known):
            return  # Frame format 8 gave it no tick of its own, and later facts count on its absence.
        if at > 1:
            name, own = (
                asked.undated,
                takewhile(lambda n: known[n].life_name == asked.life_name, range(at)[::-1]),
            )
            equal = list(islice((n for n in own if known[n].undated == name), 2))
            if (
                equal[1:]
                and known[equal[0]].epoch == asked.epoch
                and (not hold or (call, equal[0]) in hold.asked)
            ):
                at, hold = equal[0], None
        branch.put_request(call, at, asked)
        if hold:
            hold.asked.append((call, at))
        for id in asked.certain if call else ():
            self._note_quote(branch.calls[id], asked.epoch, asked)
        for id in asked.matched if call else ():
            branch.calls[id].has_child |= branch.calls[id].state is DELIVERED

    def _note_quote(self, quoted: Call, epoch: int, by: Asked | None) -> None:
        quoted.only_old_quoted = bool(by and not by.from_this_life) and (
            quoted.only_old_quoted or not quoted.has_child
        )
        if not quoted.quoted_in and (hold := self._hold(quoted.rollout)):
            hold.quoted.append(quoted.id)
        quoted.has_child, quoted.quoted_in = True, min(quoted.quoted_in or epoch, epoch)

    def _move(self, branch: Branch, call: Call, fact: facts.Moved) -> None:
        """Changes a call's state. This is the one place where a call of the present timeline is delivered."""
        if fact.event is not TAKEN:
            call.note(Sighting(fact.event, fact.cause, fact.by, self.summary.open_epoch, call.sending))
        elif call.trail and call.claim:
            call.note(
                Sighting(TAKEN, fact.cause, call.claim.holder.worker, self.summary.open_epoch, call.sending)
            )
        if fact.state is DELIVERED and call.state is not DELIVERED:
            first = self.open_epoch_of(branch)
            ensure(fact.stamp.epoch >= first, "A delivery would change a sealed checkpoint")
            ensure(call.stored, "A delivered call has no row")
            self.present.count(call, fact.stamp)
            if fact.event is PROVEN:  # What makes it a row of that checkpoint counts there.
                call.left_behind = epochs.switched(call.left_behind, fact.stamp.epoch, on=False)
                self._count_before_hold(call)
            # A client can have a reply, ask again and get the next one before its kernel acknowledges the
            # first. So a delivery dates from its permission, unless the reply was seen to be held up.
            self.summary.ticks += 1
            at_once = fact.event is TAKEN and fact.cause != TAKEN_SLOWLY
            call.delivery = call.claim.permitted if call.claim and at_once else self.summary.ticks
        call.delivery = (
            fact.sent or call.delivery
        )  # Proof that comes later dates from the send that it proves.
        if fact.state is not call.state or (fact.state, fact.event, fact.cause) == (
            IN_DOUBT,
            UNKNOWN,
            WORKER_LOST,
        ):
            call.cause = fact.cause
            call.as_restored, call.ledger_lost = False, fact.cause == LEDGER_LOST
            if fact.event is UNKNOWN:
                call.worker_lost = fact.cause == WORKER_LOST
        call.state, call.stamp = fact.state, fact.stamp
        if fact.draws is not None:
            call.draws = fact.draws
        if fact.cause == ASKED_AGAIN and (hold := self._hold(call.rollout)):
            hold.discarded.append(call.id)
        if call.state is OWED and call.sending and fact.event in (RESET, UNKNOWN):
            call.resent = True  # An `abandon` may clear `unconfirmed`, and a quote must still deliver it.
        if fact.event is TAKEN:
            call.restored_leaf = False
            self._count_before_hold(call)  # A hold is answered only once its rollout's sends have ended.
        if call.sending and fact.cause == WORKER_LOST:
            self.summary.lost_sends += 1
        if fact.event.ends_claim and call.claim:
            call.retry, call.claim = max(call.retry, call.claim.retry), None
        if not call.claim and call.state is not IN_DOUBT:
            self.unsettled.pop(call.id, None)
