"""Noting in the control store how far each copy has come, so that a takeover can tell old from slow.

No call waits for it, so the latest is in no note. The workers remember that, and a takeover asks them.
"""

import asyncio
import logging

from rollbook.core.cluster.placement import Reached, worker_name
from rollbook.core.shard.storage.takeover import Stalled, Standing
from rollbook.protocol import timing
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.messages import Recall, Recalled
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import ask, every

logger = logging.getLogger(__name__)

_AT_FULL_RATE = 16
"""More shards than this note it less often, so that the store's load stays the same."""


async def note_progress(process: Process, leader: Quorum, noted: Reached) -> None:
    view = process.view
    trouble = Trouble(logger, f"Noting how far shard {leader.shard} has come")
    while True:
        await asyncio.sleep(timing.REACHED * max(1, view.run.shards / _AT_FULL_RATE))
        if leader.deposed:
            return
        # A copy that has gone back must not pass for sound until it has all that again.
        reached = Reached(
            {
                host: max(noted.copies.get(host, 0), min(leader.durable(host), leader.confirmed))
                for host in leader.placement.voters
            }
        )
        if reached != noted and leader.placement.floor and not view.problem:
            with trouble.catching(ControlUnavailable):
                if await view.note_reached(leader.shard, reached):
                    noted = reached


async def require_recalled(
    process: Process, shard: int, best: Standing, noted: Reached, per_host: int
) -> None:
    """Stalls if any worker was confirmed a row that `best` lacks. The note then outlasts that worker.

    What it recalls of an earlier term was taken over whole, or was given up by `rollbook recover`.
    """
    run, (term, end) = process.view.run, best.rank
    workers = sorted({*run.roster, *(worker_name(host, at) for host in run.hosts for at in range(per_host))})
    replies = await every(ask(process.network, worker, Recall(shard), timing.SURVEY) for worker in workers)
    most = max((each.end for each in replies if isinstance(each, Recalled) and each.term >= term), default=0)
    if most > end:
        await process.view.note_reached(shard, Reached(noted.copies | {"": most}))
        raise Stalled(f"every copy ends before position {most}, which was confirmed")
