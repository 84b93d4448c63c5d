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
    view = process.view
    reading = await view.read(name)
    start = reading.run.timeline if from_timeline is None else from_timeline
    try:
        timeline = await _leave_timeline(view, ledger, start, committed(reading.latest(name)))
    except ApiError:
        # Another try may have done it, even of a checkpoint that has since been deleted.
        if not (origin := (await view.read()).run.restore_of(name, start)):
            raise
        timeline = origin.timeline
    await tell_everyone(process, "Restored")
    # A worker that was dropped without hearing of it gets no further than the shards.
    await every(ledger.ask(shard, commands.ListDoubts(), 0) for shard in ledger.shards)
    return timeline


async def _leave_timeline(view: View, ledger: Ledger, start: int, checkpoint: Checkpoint) -> int:
    name = checkpoint.name
    shards = () if checkpoint.rest else ledger.shards
    cuts = await every(ledger.ask(shard, commands.FindCut(checkpoint.scope), 0) for shard in shards)
    if tuple(cuts) != checkpoint.cuts:
        raise ApiError(500, "checkpoint_lost", f"The ledger no longer matches the digests of {name}.")

    def write(run: Run, stored: Checkpoint | None) -> Change:
        if run.timeline != start:
            raise ApiError(409, "timeline_changed", f"The run is in timeline {run.timeline}, not {start}.")
        if not stored or (stored.state, stored.scope) != ("committed", checkpoint.scope):
            # The shards may be freeing its calls.
            raise ApiError(404, "checkpoint_deleted", f"Checkpoint {name} was deleted meanwhile.")
        return barrier.restore(run, checkpoint)

    return (await view.update(write, name)).run.timeline
