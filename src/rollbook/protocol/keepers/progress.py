"""Noting in the control store how far each copy has come, so that a takeover can tell old from slow.

No call waits for it, so the latest is in no note. The workers remember that, and a takeover asks them.
"""

import asyncio
import logging
from collections.abc import Mapping

from rollbook.core.cluster.placement import Reached, worker_name
from rollbook.core.shard.storage.takeover import Stalled, Standing
from rollbook.protocol import timing
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Recall, Recalled
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import ask, every

logger = logging.getLogger(__name__)

_SHARDS_AT_ONCE = 100
"""By default, etcd allows a transaction 128 comparisons and 128 writes."""


async def note_progress(process: Process, replicas: Mapping[int, Replica]) -> None:
    """Notes all the shards that a keeper leads in one write, so the store's load follows the keepers' number.

    If one of their placements has just changed, the write fails as a whole, and the next one makes up for it.
    """
    view = process.view
    trouble = Trouble(logger, "Noting how far the shards have come")
    while True:
        await asyncio.sleep(timing.REACHED)
        shards = list(replicas)
        for first in range(0, len(shards), _SHARDS_AT_ONCE):
            leaders, notes = {}, {}
            for shard in shards[first : first + _SHARDS_AT_ONCE]:
                if shard in replicas and (leader := replicas[shard].leading):
                    noted, reached = leader.noted, _reached(leader)
                    if reached != noted and leader.placement.floor:
                        leaders[shard], notes[shard] = leader, reached
            if notes and not view.problem:
                with trouble.catching(ControlUnavailable):
                    if await view.note_reached(notes):
                        for shard, leader in leaders.items():
                            leader.noted = notes[shard]


def _reached(leader: Quorum) -> Reached:
    """A copy that has gone back must not pass for sound until it has all that again, so no figure falls."""
    return Reached(
        {
            host: max(leader.noted.copies.get(host, 0), min(leader.durable(host), leader.confirmed))
            for host in leader.placement.voters
        }
    )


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
        await process.view.note_reached({shard: Reached(noted.copies | {"": most})})
        raise Stalled(f"every copy ends before position {most}, which was confirmed")
