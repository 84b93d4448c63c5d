"""The calls of an agent that outlived a restore, where nothing could turn it away.

Each of its requests is one that its restored copy might send. But the trainer's `last_call` says which line
of calls earned the reward, and a line that contradicts that one from the restore on was another agent's.
"""

from collections.abc import Iterator

from rollbook.core import facts
from rollbook.core.call import Call
from rollbook.core.lineage import ROLES, Fingerprint, Link, Quote, step
from rollbook.core.shard.book import Book
from rollbook.core.shard.divergence import split_steps
from rollbook.core.shard.entry import Entry
from rollbook.core.shard.rollout import Branch


def is_stranger(branch: Branch, fingerprint: Fingerprint, parent: Link, quote: Quote | None) -> bool:
    """Whether a new call goes on from an archive's history with a reply that this cluster never gave."""
    if not (quote and quote.gist and parent.turn) or quote.call:
        return False
    if parent.after:
        return not branch.calls[parent.after].arrived_in
    steps = set(split_steps(fingerprint.steps))  # Its last known reply may have equals.
    loaded = (call.mark for call in branch.calls.values() if not call.arrived_in)
    return any(mark and step("assistant", mark.chain) in steps for mark in loaded)


def leave_behind(entry: Entry, rollout: str, named: str | None, epoch: int) -> None:
    """As the rollout ends. With no call `named` as its last, the latest ack speaks only against strangers."""
    if not (restores := list(_restores(entry.book))):
        return
    calls = entry.book.branch(rollout).calls
    if not (
        last := calls[named] if named else next((c for c in reversed(calls.values()) if c.acked_in), None)
    ):
        return
    line = [last]
    while earlier := calls.get(_source(line[-1])):
        line.append(earlier)
    if not named and all(call.arrived_in for call in line):
        return  # A side call's ack contradicts nothing that goes on from the archive.
    own, results = {call.id for call in line}, {call.parent.id: call for call in line if call.parent.id}

    def has_other_results(call: Call) -> bool:
        """A tool call from before a restore was answered in two ways after it."""
        if (
            not named
            or not (rival := results.get(call.parent.id or ""))
            or not (before := calls.get(_source(call)))
        ):
            return False
        steps, since = {_last_result(call), _last_result(rival)}, min(call.arrived_in, rival.arrived_in)
        return len(steps - {b""}) == 2 and any(before.arrived_in < first <= since for first in restores)

    others: dict[str, None] = {}
    begun = False  # A stranger from before the line's first call may be its own harness's.
    for call in calls.values():
        begun |= call.id in own
        if call is last and not (named or last.arrived_in):
            begun = False  # An ack that came with the archive is not about what followed it.
        if call.id not in own and (
            _source(call) in others or (begun and call.stranger) or has_other_results(call)
        ):
            others[call.id] = None
    if others:
        entry.add(facts.LeftBehind(rollout, list(others), epoch))


def _source(call: Call) -> str:
    """The call that it most likely goes on from. Equal candidates have equal histories."""
    candidates = call.parent.candidates or ("",)
    return call.parent.id or (call.quote and call.quote.call) or candidates[-1]


def _last_result(call: Call) -> bytes:
    """The step of its last tool result, which also hashes those before it."""
    return next((each for each in reversed(split_steps(call.steps)) if ROLES.get(each[:1]) == "tool"), b"")


def _restores(book: Book) -> Iterator[int]:
    """The first epoch of each timeline that the present one descends from, but the first."""
    base = book.present.base
    while base:
        yield base.first_epoch
        base = book.summary.timelines[base.base_timeline].base
