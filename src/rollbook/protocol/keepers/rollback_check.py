"""Making sure, after a start, that the control store has not been put back from an old copy.

A keeper starts only if its logs show nothing against the store. But one with no copies, or with old ones,
has no way to tell. So it leaves the roster alone until it has heard how far the others' logs have come.
"""

import asyncio

from rollbook.core.cluster.placement import Placement, keeper_name
from rollbook.core.shard.storage.takeover import Standing
from rollbook.protocol import timing
from rollbook.protocol.messages import Survey
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every

DOUBT = "Too few copies of the shards have answered to show that the control store is not an old one."


async def settle_doubt(process: Process) -> None:
    """Every shard follows the run's record, so any one will do."""
    while not await _any_vouches(process):
        await asyncio.sleep(timing.HEARTBEAT)
    process.view.doubt = None
    process.view.changed.fire()


async def _any_vouches(process: Process) -> bool:
    placements = process.view.placements
    if not any(each.floor for each in placements):  # No shard has answered yet.
        return True
    for shard in sorted(range(len(placements)), key=lambda each: process.host not in placements[each].voters):
        if await _vouches(process, shard, placements[shard]):
            return True
    return False


async def _vouches(process: Process, shard: int, placement: Placement) -> bool:
    """As for a takeover, a copy that has restarted may be old, and counts only if all of them answer."""
    voters = placement.voters
    replies = await every(ask(process.network, keeper_name(h), Survey(shard), timing.SURVEY) for h in voters)
    standings = [reply for reply in replies if isinstance(reply, Standing)]
    # A keeper that was running when the store went back still answers.
    if not all(process.view.run.follows(*each.aligned) for each in standings):
        return False
    return len(standings) == len(voters) or sum(each.current for each in standings) >= max(1, len(voters) - 1)
