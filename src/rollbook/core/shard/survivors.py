"""The calls of an agent that outlived a restore, where nothing could turn it away.

Each of its requests is one that its restored copy might send. But the trainer's `last_call` says which line
of calls earned the reward, and a line that contradicts that one from the restore on was another agent's.
"""

from collections.abc import Iterator

from rollbook.core import facts
from rollbook.core.call import Call
from rollbook.core.lineage import ROLES, STEP_BYTES
from rollbook.core.shard.book import Book
from rollbook.core.shard.entry import Entry


def leave_behind(entry: Entry, last: Call, epoch: int) -> None:
    """As the rollout ends with `last`."""
    if not (restores := list(_restores(entry.book))):
        return
    calls = entry.book.branch(last.rollout).calls
    line = [last]
    while earlier := calls.get(_source(line[-1])):
        line.append(earlier)
    own, results = {call.id for call in line}, {call.parent.id: call for call in line if call.parent.id}

    def has_other_results(call: Call) -> bool:
        """A tool call from before a restore was answered in two ways after it."""
        if not (rival := results.get(call.parent.id or "")) or not (before := calls.get(_source(call))):
            return False
        steps, since = {_last_result(call), _last_result(rival)}, min(call.arrived_in, rival.arrived_in)
        return len(steps - {b""}) == 2 and any(before.arrived_in < first <= since for first in restores)

    def has_a_lost_reply(call: Call) -> bool:
        """It goes on from an archive's history with a reply that this cluster never gave."""
        after = calls.get(call.parent.after or "")
        unknown = call.quote and call.quote.gist and not call.quote.call
        return bool(
            unknown and call.arrived_in and after and not after.arrived_in and not line[-1].arrived_in
        )

    others: dict[str, None] = {}
    for call in calls.values():
        if call.id not in own and (
            _source(call) in others or has_other_results(call) or has_a_lost_reply(call)
        ):
            others[call.id] = None
    if others:
        entry.add(facts.LeftBehind(last.rollout, list(others), epoch))


def _source(call: Call) -> str:
    """The call that it most likely goes on from. Equal candidates have equal histories."""
    candidates = call.parent.candidates or ("",)
    return call.parent.id or (call.quote and call.quote.call) or candidates[-1]


def _last_result(call: Call) -> bytes:
    """The step of its last tool result, which also hashes those before it."""
    steps = (call.steps[at - STEP_BYTES : at] for at in range(len(call.steps), 0, -STEP_BYTES))
    return next((step for step in steps if ROLES.get(step[:1]) == "tool"), b"")


def _restores(book: Book) -> Iterator[int]:
    """The first epoch of each timeline that the present one descends from, but the first."""
    base = book.present.base
    while base:
        yield base.first_epoch
        base = book.summary.timelines[base.base_timeline].base
