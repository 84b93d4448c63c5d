"""What the ledger knows of whether an agent has a reply.

A socket shows only that a kernel had a reply. The agent's own requests and the trainer's word outrank it:

| The socket       | Then a quote or an ack | Then a sign that the agent lacks it           |
| ---------------- | ---------------------- | --------------------------------------------- |
| acknowledged it  | It is *proven*         | It stays delivered, and is *left out*         |
| cannot tell      | It is delivered        | It was *unconfirmed*, and is now simply out   |

This file notes evidence as it comes, and `verdicts.py` judges by it. Each note has the epoch
in which it was made, which is never a sealed one. So a checkpoint is judged the same way for ever, and
passes exactly its own evidence on to a restore or an archive.
"""

from collections.abc import Sequence

from rollbook.core import facts
from rollbook.core.call import CUT, DELIVERED, NO_ROOM, TAKEN, UNKNOWN, Call, Event
from rollbook.core.epochs import count_in, is_set
from rollbook.core.lineage import (
    Fingerprint,
    Gist,
    Mark,
    Quote,
    answers_same_turns,
    ends_in_assistant_turn,
    last_assistant_step,
)
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.rollout import Branch, first_calls

_ALIKE_BYTES = 4


def note_outcome(entry: Entry, call: Call, event: Event, cause: str) -> None:
    """Of the send that the call's claim has permission for."""
    if not (send := call.sending):
        return
    may_have_arrived = event in (CUT, UNKNOWN) and cause != NO_ROOM
    if event is TAKEN or may_have_arrived:
        note_try(entry, call)
    if event is TAKEN:
        note_use(entry, call, send.epoch, replayed=True)
    elif may_have_arrived and call.state is not DELIVERED:
        note_unconfirmed(entry, call, send.epoch)


def note_try(entry: Entry, call: Call) -> None:
    """The send under way may have reached its client, so its retry count ranks the call among its equals."""
    claim, send = call.claim, call.sending
    if claim and send and claim.retry > count_in(call.tries, None):
        entry.add(facts.Counted(call.rollout, call.id, _unsealed(entry, send.epoch), claim.retry))


def note_unconfirmed(entry: Entry, call: Call, epoch: int) -> None:
    if not is_set(call.unconfirmed, None):
        entry.add(facts.Unconfirmed(call.rollout, call.id, _unsealed(entry, epoch), on=True))
        if ended := entry.book.branch(call.rollout).ended:
            note_known(entry, call, ended.epoch)


def note_known(entry: Entry, call: Call, epoch: int) -> None:
    """From `epoch` on, the call is delivered or given up."""
    epoch = _unsealed(entry, epoch)
    if is_set(call.unconfirmed, None) or (call.unconfirmed and call.unconfirmed[-1] > epoch):
        entry.add(facts.Unconfirmed(call.rollout, call.id, epoch, on=False))


def note_use(entry: Entry, call: Call, epoch: int, *, replayed: bool = False) -> None:
    """The agent quoted this reply or took a replay of it, so it has not left it or its ancestors behind."""
    base = entry.book.present.base
    if call.inherited:
        epoch = _unsealed(entry, epoch)
        for side in _side_calls_before(entry.book, call):
            entry.add(facts.Used(call.rollout, side.id, epoch, replayed=False))
        entry.add(facts.Used(call.rollout, call.id, epoch, replayed))
    elif replayed and not call.replayed_in and base and call.arrived_in < base.first_epoch:
        # The agent's next request came before the acknowledgement.
        entry.add(facts.Used(call.rollout, call.id, _unsealed(entry, epoch), replayed))


def _side_calls_before(book: Book, quoted: Call) -> list[Call]:
    """If the restored agent has this reply from its snapshot, its process ran after those were delivered.

    The restore has spared them already if the checkpoint proved that reply.
    """
    assert book.present.base
    restored_in = book.present.base.first_epoch
    if quoted.ever_proven or not _is_as_restored(quoted, restored_in):
        return []
    calls = book.branch(quoted.rollout).calls.values()
    repeated = {quoted.request, *(call.request for call in calls if call.arrived_in >= restored_in)}
    return [
        call
        for call in first_calls(calls)
        if call.inherited and call.state is DELIVERED and call.delivery < quoted.delivery
        if not (call.ever_proven or call.went_on)
        if call.request not in repeated and not is_set(call.left_behind, restored_in - 1)
    ]


def _is_as_restored(call: Call, restored_in: int) -> bool:
    """The checkpoint had it as delivered, and it has not been sent again."""
    sent_again = any(sighting.epoch >= restored_in for sighting in call.trail)
    return call.state is DELIVERED and call.arrived_in < restored_in and not sent_again


def _done_threads(book: Book, branch: Branch, equal: list[Call]) -> set[str]:
    """Those of these calls whose threads the agent had finished, so that to repeat them is to begin another.

    The checkpoint has a repeat that came after all of it, or the restored agent's snapshot has a later reply.
    """
    assert book.present.base
    restored_in = book.present.base.first_epoch
    had = (c for c in branch.calls.values() if not c.inherited and _is_as_restored(c, restored_in))
    repeats = (call.clues.arrival for call in equal if call.clues and call.arrived_in < restored_in)
    until = max([0, *repeats, *(call.delivery for call in had)])
    roots = {call.id: call.id for call in equal if call.has_child}
    done = set(roots)
    for call in branch.calls.values():
        if root := roots.get(call.id) or roots.get(call.parent.id or ""):
            roots[call.id] = root
            done -= {root} if call.delivery > until else set()
    return done


def note_new_call(entry: Entry, branch: Branch, new: Call, asked: Fingerprint, equal: Sequence[Call]) -> None:
    """A restored agent that asks again where the checkpoint has an answer has gone another way.

    `equal` are the earlier calls with the same request.
    """
    if not entry.book.present.base or branch.was_open(new.request, new.key):
        return
    # Of replies that were replayed, one that is unproven is ranked against its equals like any other.
    passed = [call for call in equal if not call.replayed_in or call.ever_proven]
    if any(call.inherited and call.has_child for call in passed):
        done = _done_threads(entry.book, branch, passed)
        passed = [call for call in passed if call.id not in done]
    if new.request not in branch.unanswered and all(call.listed for call in equal):  # Nor was it unconfirmed.
        # A request from before its worker's gate closed can arrive later, and must find them too.
        passed += _passed_over(branch, new, asked, last=new.arrived_in <= entry.book.summary.open_epoch)
    _leave_behind(entry, branch, passed, new.arrived_in, new.id)


def _passed_over(branch: Branch, new: Call, asked: Fingerprint, *, last: bool) -> list[Call]:
    """The checkpoint's calls that quote the same reply as `new`, and that nothing shows the agent to have."""
    histories, steps = [new.quoted_history], asked.steps
    if new.quote:
        histories.append(last_assistant_step(steps))  # That is how the calls of earlier releases are known.
    if new.quote and branch.has_cut(new):
        histories.append(Quote(gist=new.quote.gist).key)  # A cut is looked for only once a reply equals it.
    prefilled = ends_in_assistant_turn(steps)  # Its prefill may then be one of their replies, with an edit.
    passed = [
        call
        for history in filter(None, histories)
        for call in branch.inherited_after(history, forget=last)
        if not (call.ever_proven or call.went_on or call.replayed_in)
        and not (prefilled and answers_same_turns(call.steps, steps) and _begin_alike(call.mark, asked.quote))
    ]
    if not (passed and new.quote and new.quote.gist):
        return passed
    # Two edited replies may read the same, though each follows the turn that another call answered.
    turns, own = {c.mark.gist[Gist.IDS] for c in branch.calls.values() if c.mark}, new.quote.gist[Gist.IDS]
    others = turns - {own, b""} if own in turns else ()
    return [c for c in passed if not c.quote or c.quote.call or c.quote.gist[Gist.IDS] not in others]


def _begin_alike(reply: Mark | None, prefill: Mark | None) -> bool:
    """Or nothing says how one of them begins."""
    ours, theirs = (mark.opening[:_ALIKE_BYTES] if mark else b"" for mark in (reply, prefill))
    return ours.startswith(theirs) or theirs.startswith(ours)


def note_replay(entry: Entry, branch: Branch, replayed: Call, equal: Sequence[Call], epoch: int) -> None:
    """A request had several replies, and the restored agent asks for one that was delivered long ago.

    So its snapshot is from before it chose among them, and it goes on from this one. If this one has a
    child, which only a key can ask for, then the snapshot is from before that too.
    """
    if replayed.inherited and replayed.state is DELIVERED:
        others = [call for call in equal if call is not replayed and call.ever_proven]
        _leave_behind(entry, branch, [*others, replayed] if replayed.has_child else others, epoch)


def _leave_behind(entry: Entry, branch: Branch, calls: list[Call], epoch: int, by: str | None = None) -> None:
    """These and their descendants, as far as they are inherited. A descendant that was replayed stays."""
    passed = {call.id: call for call in calls}
    if any(call.has_child for call in calls):
        for call in branch.calls.values():
            if call.parent.id in passed:
                passed[call.id] = call
    epoch, repeated = _unsealed(entry, epoch), {call.id for call in calls}
    lacked = (call for call in passed.values() if call.id in repeated or not call.replayed_in)
    if ids := [call.id for call in lacked if call.inherited and not is_set(call.left_behind, epoch)]:
        entry.add(facts.LeftBehind(calls[0].rollout, ids, epoch, by))


def _unsealed(entry: Entry, epoch: int) -> int:
    return max(epoch, entry.book.summary.open_epoch)
