"""A restore: one compare-and-set, which each shard's leader then follows by itself.

It may be repeated on any worker, even at the same time.
"""

from rollbook.core import commands
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.run import Change, Checkpoint, Run, committed
from rollbook.core.errors import ApiError
from rollbook.protocol.control.announcements import tell_everyone
from rollbook.protocol.process import Process
from rollbook.protocol.view import View
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.ledger import Ledger


async def restore(process: Process, ledger: Ledger, name: str, from_timeline: int | None) -> int:
    """Returns the new timeline, once no worker can take a call into the old one."""
    try:
        timeline = await _start_timeline(process.view, ledger, name, from_timeline)
    except ApiError as error:
        # An earlier try may have restored it before it was deleted, and perhaps loaded again.
        deleted = error.code in (
            "unknown_checkpoint",
            "checkpoint_deleted",
            "not_committed",
            "timeline_changed",
        )
        origins = (await process.view.read()).run.origins if deleted else ()
        started = [each.timeline for each in origins if (each.left, each.name) == (from_timeline, name)]
        if not started:
            raise
        timeline = started[0]
    await tell_everyone(process, "Restored")
    # A worker that was dropped without hearing of it gets no further than the shards.
    await every(ledger.ask(shard, commands.ListDoubts(), 0) for shard in ledger.shards)
    return timeline


async def _start_timeline(view: View, ledger: Ledger, name: str, from_timeline: int | None) -> int:
    reading = await view.read(name)
    checkpoint = committed(reading.latest(name))
    start = reading.run.timeline if from_timeline is None else from_timeline
    shards = () if checkpoint.rest else ledger.shards
    cuts = await every(ledger.ask(shard, commands.FindCut(checkpoint.scope), 0) for shard in shards)
    if tuple(cuts) != checkpoint.cuts:
        raise ApiError(500, "checkpoint_lost", f"The ledger no longer matches the digests of {name}.")

    def write(run: Run, stored: Checkpoint | None) -> Change | None:
        kept = stored and (stored.state, stored.scope) == ("committed", checkpoint.scope)
        if run.timeline == start and not kept:  # The shards may be freeing its calls.
            raise ApiError(404, "checkpoint_deleted", f"Checkpoint {name} was deleted meanwhile.")
        return barrier.restore(run, checkpoint) if run.timeline == start else None

    run = (await view.update(write, name)).run
    started = [each.timeline for each in run.origins if (each.left, each.base) == (start, checkpoint.scope)]
    if not started:
        raise ApiError(409, "timeline_changed", f"The run is in timeline {run.timeline}, not {start}.")
    return started[0]
