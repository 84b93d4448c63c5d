"""Which new call gets the generation of which abandoned one.

A sandbox's snapshot may drop its connections, a balancer may cut a silent one, and a slow ledger may fail a
finished reply. The abandoned call's worker then keeps the generation, as an *orphan*, and the shard names it
to one equal request. The tokens go from worker to worker. The shard has no clock, so it may name an orphan
that has expired, and the new call then generates afresh.
"""

from collections.abc import Sequence

from rollbook.core import commands, facts
from rollbook.core.call import DROPPED, OPEN, Call
from rollbook.core.commands import Answer, Interruption, Orphan
from rollbook.core.lineage import Link
from rollbook.core.request import CallRequest
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.entry import Entry

LEFT = ("client_left", "client_silent")
"""Apart from a retry and the ledger's own delay, the only causes that leave an orphan."""


def note_lapse(entry: Entry, rollout: str) -> None:
    """The roll keeps no trace of that hold, and a snapshot that failed may have dropped connections too."""
    for call in list(entry.book.branch(rollout).calls.values()):
        if call.state is OPEN and not _is_marked(call):
            entry.add(facts.Interrupted(rollout, call.id))


def note_exclusion(entry: Entry, rollout: str) -> None:
    """A roll forgets that it held a rollout which it goes without, so the calls have to remember."""
    for call in list(entry.book.branch(rollout).calls.values()) if entry.book.summary.roll else ():
        if call.state is OPEN and not _is_marked(call) and was_held(entry.book, call):
            entry.add(facts.Interrupted(rollout, call.id))


def _is_marked(call: Call) -> bool:
    return bool(call.adoption and call.adoption.interrupted)


def was_held(book: Book, call: Call) -> bool:
    """Whether a roll has held its rollout since it arrived, for a worker that takes one to be open."""
    if not (roll := book.summary.roll):
        return True  # It has just ended, and with it the record of its holds.
    cut = call.arrived_in <= roll.epoch and call.rollout in roll.cuts
    return cut or call.rollout in roll.holds or _is_marked(call)


def may_be_cut(request: CallRequest) -> bool:
    """Whether a balancer may have closed its connection, so that its client is back at once with its key."""
    return bool(request.key) and request.by_receipt and not request.direct


def was_interrupted(book: Book, call: Call, retry: commands.Arrive) -> bool:
    """Whether a snapshot or a cut may be why this open call is retried before its worker has noticed."""
    if retry.request.cut and may_be_cut(retry.request) and call.key == retry.request.key:
        return True
    adopts = bool(call.adoption and call.adoption.source)
    met_pause = call.arrived_in < retry.epoch or _is_marked(call) or adopts
    return (retry.after_pause and met_pause) or (retry.in_roll and was_held(book, call))


def leave_orphan(entry: Entry, call: Call, cause: str, interruption: Interruption) -> None:
    """Only in the entry that abandons the call, so that a late copy cannot undo the trainer's word."""
    left = call.state is DROPPED and (cause in LEFT or interruption == "delay")
    given_up = call.adoption and call.adoption.given_up
    if left and not given_up and (interruption != "roll" or was_held(entry.book, call)):
        only_cut = interruption == "cut" and not (entry.book.summary.roll and was_held(entry.book, call))
        entry.add(facts.Orphaned(call.rollout, call.id, for_its_key=only_cut))


def hand_back(entry: Entry, call: Call) -> None:
    """It has ended before its worker heard of the generation that it was given, so that still waits."""
    if not call.stored and (given := source(entry.book, call)):
        entry.add(facts.Adopted(call.rollout, call.id, None))
        entry.add(facts.Orphaned(call.rollout, given.call))


def give_up(entry: Entry, call: Call) -> bool:
    """For the trainer's abandon or ending. Returns whether the call had left an orphan.

    One that has permission to send is beyond that word, but its client may yet leave with nothing sent.
    """
    orphaned = bool(call.adoption and call.adoption.orphaned)
    if orphaned or (call.state is OPEN and call.sending):
        entry.add(facts.Orphaned(call.rollout, call.id, on=False))
    return orphaned


def verdict(book: Book, outcome: commands.Settle) -> Answer:
    """For the worker that has the abandoned call's generation."""
    call = book.branch(outcome.rollout).calls.get(outcome.attempt)
    if call and call.adoption and (call.adoption.orphaned or call.adoption.adopter):
        return commands.Keep(book.is_held(call.rollout))
    return commands.Done()


def choose(
    equal: Sequence[Call], request: CallRequest, parent: Link, replaced: str | None, *, evicted: bool
) -> Call | None:
    """For a new call: the orphan of the one that it replaced, or else the latest.

    `evicted` says that the replaced call was still open, and that a snapshot may have dropped its connection
    or that it may be another client's.
    """
    orphans = [
        call
        for call in reversed(equal)
        if ((call.adoption and call.adoption.orphaned) or (evicted and call.id == replaced))
        and call.parent.id == parent.id
        and ((request.cut and call.key == request.key) or not (call.adoption and call.adoption.for_its_key))
    ]
    return max(orphans, key=lambda call: call.id == replaced, default=None)


def source(book: Book, call: Call, *, deep: bool = True) -> Orphan | None:
    if not (id := call.adoption and call.adoption.source):
        return None
    given = book.branch(call.rollout).calls[id]
    return Orphan(id, given.worker, source(book, given, deep=False) if deep else None)


def confirm(entry: Entry, call: Call, adopted: Orphan | None) -> bool:
    """The call's row has come, with the tokens of `adopted`. Returns whether it had the right to those."""
    given = source(entry.book, call)
    if given and not adopted:
        entry.add(facts.Adopted(call.rollout, call.id, None))
    return not adopted or bool(given and given.call == adopted.call)
