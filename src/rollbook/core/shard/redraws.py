"""How many generations a reply has taken, over all the calls that asked for it.

A long generation is likelier to be lost, so a trainer needs to know which replies were drawn again.
The count of a call that gave no reply passes to one equal call, and so to one reply.
"""

from collections.abc import Sequence

from rollbook.core import commands, facts
from rollbook.core.call import DISCARDED, DROPPED, OPEN, Call
from rollbook.core.shard.state.entry import Entry


def inherit(
    entry: Entry, new: Call, equal: Sequence[Call], replaces: str | None, goes_on: str | None
) -> None:
    """From the calls that it replaces or adopts, or else another that is lost, or one that a restore lost.

    With `goes_on`, it has the saved tokens of that call, and so begins no generation of its own.
    """
    adopts = new.adoption and new.adoption.source
    lost = [call for call in equal if call.state in (DROPPED, DISCARDED) and not call.redrawn_in]
    taken = [(call.id, call.draws) for call in lost if call.id in (replaces, adopts, goes_on)]
    if not taken:
        before = entry.book.branch(new.rollout).lost.items()
        others = [
            (id, each.draws) for id, each in before if each.request == new.request and not each.redrawn_in
        ]
        others += [(call.id, call.draws) for call in lost if call.draws and not _is_anothers(call, new)]
        taken = others[-1:]
    if taken:
        draws = sum(count for _, count in taken)
        draws = draws + (not adopts) if goes_on is None else max(draws, 1)
        entry.add(facts.Drawn(new.rollout, new.id, draws, tuple(id for id, _ in taken)))


def _is_anothers(lost: Call, new: Call) -> bool:
    """Its generation waits for another request, or its key says that it is another sample."""
    return bool((lost.adoption and lost.adoption.orphaned) or (lost.key and new.key and lost.key != new.key))


def before(call: Call) -> int:
    """Of an open call's draws, those that earlier calls began."""
    return call.draws - (not (call.adoption and call.adoption.source))


def note_retry(entry: Entry, call: Call, retry: commands.Arrive) -> None:
    """A call that came in this same pause is still at the gate, unless calls go ahead."""
    came_in_pause = call.adoption and call.adoption.interrupted and call.arrived_in == retry.epoch
    if retry.in_pause and not retry.ahead and came_in_pause and (draws := corrected(call, None)) is not None:
        entry.add(facts.Drawn(call.rollout, call.id, draws))


def corrected(call: Call, draws: int | None) -> int | None:
    """The count as its claim ends, if that is news. It was taken to begin one, and None says it did not."""
    draws = before(call) if draws is None else draws
    return draws if call.state is OPEN and draws != call.draws else None
