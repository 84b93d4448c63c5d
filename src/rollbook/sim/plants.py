"""Bugs to plant in the protocol, to show that the simulator catches them. The protocol has no hooks for this.

Each one rewrites one expression in one function, for the length of a run. If that function has changed so
that the expression is gone, planting fails loudly.
"""

import inspect
import textwrap
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from types import CodeType
from typing import Any, NamedTuple

from rollbook.archive.archivist import Archivist
from rollbook.core.cluster import retention, run
from rollbook.core.saved import SavedCall
from rollbook.core.shard import adoption, evidence, queries, repeats, rolling, takeover, transfer, upkeep
from rollbook.core.shard.book import Book
from rollbook.core.shard.lookup import Lookup
from rollbook.core.shard.roll import Roll
from rollbook.core.shard.rollout import Branch
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.shelf import Shelf
from rollbook.core.worker import samples
from rollbook.core.worker.gate import Gate
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.rolling import Roller
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.keepers import membership
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.workers import tries
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.hold import Hold
from rollbook.protocol.workers.orphans import Orphans
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker


class Plant(NamedTuple):
    function: Any
    right: str
    wrong: str
    backstop: "Plant | None" = None
    """A second guard that would hide the bug, and goes with it."""


PLANTS = {
    # Replication
    "send_before_fsync": Plant(Quorum.durable, "self._log.durable if", "self._log.end if"),
    "ack_before_fsync": Plant(
        Replica._appended, "Appended(log.end, log.durable)", "Appended(log.end, log.end)"
    ),
    "one_copy_commit": Plant(
        Quorum._count,
        "durable(host) for host in counted])[-needed]",
        "durable(host) for host in counted])[-1]",
    ),
    "reply_on_a_sighting": Plant(Leader._enough_for, "kind is commands.Arrive", "kind is commands.Record"),
    "no_term_fence": Plant(Replica.fence, "if self.leader:", "if False:"),
    "trusted_old_disk": Plant(Replica.__init__, "self.current = term == 0", "self.current = True"),
    "trusted_empty_disks": Plant(takeover.choose_log, "if placement.floor and", "if False and"),
    "conflicting_tail_kept": Plant(takeover.common_prefix, "if same < len(terms)", "if False"),
    "unsafe_voter_drop": Plant(
        membership._all_have,
        "max(leader.confirmed, leader.opening)",
        "0",
        Plant(membership._step, "max(old.floor, leader.confirmed)", "max(old.floor, leader.opening)"),
    ),
    # Moving copies
    "swap_before_caught_up": Plant(
        membership._can_swap_to,
        "leader.durable(host) >= near",
        "True",
        Plant(Quorum.is_whole, "host == self._process.host", "True"),
    ),
    "moves_not_serialized": Plant(membership._step, "alone=planned", "alone=False"),
    # Sending
    "no_worker_fence": Plant(Decision.align, "not run.enrols(call.claim.holder)", "False"),
    "lost_send_guessed": Plant(Decision.align, "UNKNOWN if call.sending", "Event.CUT if call.sending"),
    "written_means_delivered": Plant(
        Attempt._outcome, "TAKEN if not progress.unacknowledged", "TAKEN if True"
    ),
    "no_second_probe": Plant(Attempt._write_reply, "        await self._check_presence()", "        pass"),
    "no_second_permission": Plant(
        Attempt._write_reply, "_record(draft, None)", "_record(draft, Stamp(self._gate.epoch, True))"
    ),
    "stale_permission": Plant(Attempt._permission, "now() - asked < timing.FRESH_PERMISSION", "True"),
    "straggler_not_awaited": Plant(Coordinator._ask_shards, "answer.straggling_s for", "0 for"),
    "lease_not_awaited": Plant(Leader._straggling_s, "timing.SEND_LEASE", "timing.FRESH_PERMISSION"),
    "stale_resume": Plant(
        Attempt._outcome,
        "now() - self._permitted_at < timing.FRESH_PERMISSION",
        "True",
        Plant(vars(Attempt)["_lease_s"].fget, "self._permitted_at", "now()"),
    ),
    "retry_evicts_nothing": Plant(
        Decision._arrive, "if action is not Action.NEW:", "if action is Action.REPLAY:"
    ),
    # Adoption
    "adopted_twice": Plant(
        Branch.note_adoption,
        "orphaned=False",
        "orphaned=True",
        Plant(Orphans.hand_over, "orphan.adopter not in (None, asked.adopter)", "False"),
    ),
    "adopted_after_abandon": Plant(adoption.give_up, "call.adoption and call.adoption.orphaned", "False"),
    "adopted_with_no_checkpoint": Plant(
        Orphans.interruption,
        "self._gate.closed or (",
        "True or (",
        Plant(Orphans.keep, "self._reopened_at", "now()"),
    ),
    "evicted_not_adopted": Plant(adoption.choose, "(evicted and", "(False and"),
    "orphan_never_expires": Plant(Orphans.observe, "timing.ADOPTION", "3 * timing.ADOPTION"),
    # The barrier
    "replies_not_held": Plant(Gate.ready, "if self.closed:", "if False:"),
    "admission_not_closed": Plant(Gate.enter, "if self.closed", "if False"),
    "start_not_awaited": Plant(Gate.unsettled, "if not self.closed or epoch != self.epoch:", "if True:"),
    "vote_after_timer": Plant(Coordinator._poll_workers, '("timer", "decided")', '("decided",)'),
    "no_pause_timer": Plant(Session._expire, 'self._reopen(epoch, "timer")', "return"),
    "pause_too_long": Plant(
        Session._start_timer,
        "(seconds, self._expire",
        "(seconds + 40, self._expire",
        Plant(Attempt._admission, "arrived + timing.ADMISSION", "arrived + 999"),
    ),
    "lost_worker_ignored": Plant(run.evict, "if not run.pause:", "if True:"),
    "seal_ignores_doubt": Plant(
        queries.answer,
        "call.lost_with_worker",
        "False",
        Plant(queries.undecided, "call.lost_with_worker and", "False and"),
    ),
    "seal_ignores_sends": Plant(queries.undecided, "call.state is not DELIVERED and", "False and"),
    "late_evidence": Plant(Book.apply, "max(shard.open_epoch, fact.epoch + 1)", "shard.open_epoch"),
    # Rolling checkpoints
    "hold_keeps_nothing_back": Plant(Decision._record, "in roll.holds:", "in ():"),
    "hold_ignores_sends": Plant(rolling._sending, "if call.sending", "if False"),
    "hold_ignores_doubt": Plant(
        rolling._hold,
        "if call.lost_with_worker",
        "if False",
        Plant(rolling.obstacle, "if doubts", "if False"),
    ),
    "hold_ignores_stragglers": Plant(Roller.hold, "now() + answer.straggling_s", "0"),
    "late_hold_hides_a_lapse": Plant(rolling._is_current, " and hold.token == release.token", ""),
    "arrival_in_a_hold_released": Plant(rolling._ready, "in roll.holds[id].attempts", "in branch.calls"),
    "newcomer_is_inside": Plant(
        rolling.epoch_of, "_is_uncut(book, roll, rollout)", "rollout not in roll.cuts"
    ),
    "inside_by_its_number": Plant(rolling._is_inside, "0 < branch.begun_in <= roll.epoch and ", ""),
    "deletion_ignores_the_roll": Plant(rolling.epoch_of_deletion, "roll.epoch + 1", "roll.epoch"),
    "arrival_in_a_hold_dated_late": Plant(
        rolling.epoch_of_arrival, "roll, rollout)", "roll, rollout) + book.is_held(rollout)"
    ),
    "seal_ignores_released_replies": Plant(
        rolling._may_yet_count, "call.claim.attempt in roll.released", "False"
    ),
    "excluded_rollouts_run_on": Plant(
        Roll.follow,
        "if fact.epoch == self.epoch",
        "if False",
        Plant(rolling.obstacle, "if roll.uncut", "if False"),
    ),
    "cut_redone": Plant(rolling._hold, "roll, id):", "roll, id) and id not in roll.cuts:"),
    "uncut_rollouts_committed": Plant(
        Roller._conclude, "if uncut:", "if False:", Plant(rolling.obstacle, "if roll.uncut", "if False")
    ),
    "hold_never_lapses": Plant(Hold.lifted, "self._left_s < _TIMER_ERROR_S", "False"),
    # Restores and lineage
    "no_owed_replay": Plant(
        repeats.find_repeat, "if call.listed and", "if call.listed and call.state is not OWED and"
    ),
    "restore_keeps_later_calls": Plant(
        Branch.restored,
        "return Branch(copies,",
        "return Branch({id: c for id, c in self.calls.items() if c.state is DELIVERED} | copies,",
    ),
    "parent_guessed": Plant(Decision._quoted, "if len(present) > 1:", "if False:"),
    "discarded_calls_forgotten": Plant(Lookup.echoes, "return known is not None and", "return False and"),
    "word_crosses_restore": Plant(Shards.require_timeline, "if not timeline:", "if True:"),
    "waiting_word_crosses_restore": Plant(Worker.require_present, "if reached +", "if False and reached +"),
    "callless_rollout_omitted": Plant(Decision._arrive, "if not 0 < branch.begun_in <= epoch:", "if False:"),
    "without_ignored": Plant(Decision._exclude, "in command.rollouts:", "in ():"),
    # Retries with no key
    "first_try_not_overtaken": Plant(repeats.find_repeat, "if not request.key and (", "if False and ("),
    "tries_reordered": Plant(tries._may_be_tries, "return one.retry", "return False and one.retry"),
    "equal_counts_evict": Plant(
        repeats.find_repeat, "call.count < count", "call.count < count + (count > 0)"
    ),
    "replaced_try_gets_410": Plant(Decision._arrive, "if request.key else commands.DISPLACED", ""),
    "stale_twin_absorbs_retry": Plant(repeats.find_repeat, "call.count == count - 1, ", ""),
    # Unconfirmed calls
    "reset_means_unread": Plant(evidence.note_outcome, "event in (CUT, UNKNOWN)", "event is UNKNOWN"),
    "silence_refuses": Plant(queries.answer, "call.lost_with_worker", "call.state is IN_DOUBT"),
    "unconfirmed_not_restored": Plant(
        Branch.restored, "(ended and call.unconfirmed_in", "(call.unconfirmed_in"
    ),
    "unconfirmed_never_discarded": Plant(Decision._arrive, "if call.state is UNCONFIRMED:", "if False:"),
    # Samples
    "unproven_tail_trained": Plant(evidence.judge, "and tail_is_suspect", "and False"),
    "every_tail_left_out": Plant(evidence.judge, "and tail_is_suspect", "and ended"),
    "later_delivery_wins": Plant(evidence.judge, "count_in(call.tries, epoch)", "0"),
    "quote_does_not_outrank": Plant(evidence.judge, 'rank = proofs[call.id] != "socket"', "rank = False"),
    "rerun_not_noticed": Plant(evidence.note_new_call, "in branch.take_inherited_siblings(new)", "in ()"),
    "old_snapshot_not_noticed": Plant(evidence._leave_behind, "if call.parent.id in passed:", "if False:"),
    "used_call_left_behind": Plant(evidence.note_use, "if call.inherited:", "if False:"),
    "left_behind_not_restored": Plant(
        Branch.restored, "left_behind=call.left_behind and", "left_behind=() and"
    ),
    "counts_not_saved": Plant(SavedCall.revived, "tries=self.tries", "tries=()"),
    "later_proof_counts": Plant(evidence._by_then, "0 < since <= (epoch or since)", "0 < since"),
    "quote_dated_late": Plant(
        Attempt._arrive,
        "self._epoch,",
        "self._gate.open_epoch,",
        Plant(evidence._proofs, " or call.id in parents", ""),
    ),
    "shared_turns_trained_twice": Plant(samples._sample, "split is None,", "True,"),
    # Deletions
    "kept_seal_released": Plant(Janitor._release, "(timeline, epoch) not in kept", "True"),
    "undecided_seal_released": Plant(Janitor._release, "epoch < run.epoch and", ""),
    "seals_never_released": Plant(Janitor._free_deleted, "await self._release()", "pass"),
    "no_sweep": Plant(Janitor._sweep, "upkeep.suspect(book, card)", "False"),
    "pin_ignored": Plant(upkeep._pin, "if first < end and", "if False and"),
    "freed_during_the_pause": Plant(upkeep.shelve, "_settled_in(book, rollout) <= decided", "True"),
    "deletion_ignores_the_pause": Plant(Decision._delete, "max(asked,", "max(0,"),
    "struck_in_the_pause": Plant(Decision._delete, "epoch <= command.decided and ", ""),
    "card_deletions_ignored": Plant(Lookup.unpack, "in card.deletions", "in ()"),
    "deletion_does_nothing": Plant(Decision._delete, "self.add(facts.Deleted(command.rollout, epoch))", "0"),
    "restore_keeps_a_deletion": Plant(Branch.restored, "self.deleted_by(epoch)", "self.deleted_in"),
    "no_tombstone": Plant(upkeep._put, "if not card:", "if False:"),
    "tombstones_stay": Plant(upkeep._card, ">= TOMBSTONE_ROLLOUTS", "< 0"),
    "keep_last_keeps_one": Plant(retention.surplus, "[-keep_last:]", "[-1:]"),
    "shelved_endings_skipped": Plant(Book.by_ending, " + self.shelf.by_ending(first, PAGE_ROLLOUTS + 1)", ""),
    # Storage
    "shelved_while_open": Plant(upkeep.shelve, "id not in busy and", ""),
    "trim_ignores_memory": Plant(upkeep.oldest, "in_memory + ", ""),
    "graves_trimmed": Plant(Janitor._compact, " shard.graves_from or log.end,", ""),
    "no_relocation": Plant(Janitor._compact, "size - shard.live_bytes <= allowed", "True"),
    "record_keeps_old_places": Plant(upkeep.shelve, "None if moves is not None else was", "was"),
    "snapshot_omits_open_calls": Plant(Book._resume, "in snapshot.unsettled", "in ()"),
    "index_keeps_old_keys": Plant(Shelf.replace, ", *_other_keys(was)", ""),
    "unconfirmed_trim": Plant(Log._write, "self._confirmed if end == self.end else self._vouched", "end"),
    "old_index_kept": Plant(Log.load, "if not at:\n        await self._index.clear()", "if not at:"),
    "lagging_copy_not_emptied": Plant(Replica.agree, "common if common >= first else 0", "common"),
    "damaged_row_served": Plant(Log.rows, "crc32(row) == each.crc", "True"),
    "no_scrub": Plant(Log.scrub, "if start < self.durable else 0", "if False else 0"),
    # Archives
    "changed_block_not_saved": Plant(Archivist._plan, "and not changed ", ""),
    "import_repeated": Plant(transfer.unimported, "if not branch or call.id not in branch.calls", ""),
    "endings_not_loaded": Plant(transfer.unimported, "else saved.ended", "else None"),
    "late_import_uncounted": Plant(Book._count_imported, "if base and stamp", "if False and stamp"),
}


@contextmanager
def planted(bug: Plant) -> Iterator[None]:
    edits = [plant for plant in (bug, bug.backstop) if plant]
    sound = [plant.function.__code__ for plant in edits]
    try:
        for plant in edits:
            plant.function.__code__ = _faulty_code(*plant[:3])
        yield
    finally:
        for plant, code in zip(edits, sound, strict=True):
            plant.function.__code__ = code


@cache
def _faulty_code(function: Any, right: str, wrong: str) -> CodeType:
    source = textwrap.dedent(inspect.getsource(function))
    if right not in source:
        raise LookupError(f"Cannot plant the bug: {function.__qualname__} no longer has `{right}`.")
    made: dict[str, Any] = {}
    faulty = "class Planted:\n" + textwrap.indent(source.replace(right, wrong), " ")  # For `super()`.
    exec(compile(faulty, "<planted>", "exec"), dict(function.__globals__), made)
    member = vars(made["Planted"])[function.__name__]
    code: CodeType = getattr(member, "fget", member).__code__
    return code
