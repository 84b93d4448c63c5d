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


def most(shards: int) -> int:
    """Any two sets of so many have a shard in common."""
    return shards // 2 + 1


async def settle_doubt(process: Process) -> None:
    while not await _enough_vouch(process):
        await asyncio.sleep(timing.HEARTBEAT)
    process.view.doubt = None
    process.view.changed.fire()


async def _enough_vouch(process: Process) -> bool:
    """Every shard follows the run's record, so any one will do, unless its seal awaits a decision.

    That decision may have been answered once `most` shards had it.
    """
    view, placements = process.view, process.view.placements
    if not any(each.floor for each in placements):  # No shard has answered yet.
        return True
    for shard in sorted(range(len(placements)), key=lambda each: process.host not in placements[each].voters):
        if standings := await _vouching(process, shard, placements[shard]):
            if all(each.open_epoch <= view.run.epoch for each in standings):
                return True
            vouching = await every(_vouching(process, *each) for each in enumerate(placements))
            return sum(map(bool, vouching)) >= most(len(placements))
    return False


async def _vouching(process: Process, shard: int, placement: Placement) -> list[Standing]:
    """The copies' word, if it is that the store is not old.

    As for a takeover, a copy that has restarted may be old, and counts only if all of them answer.
    """
    voters = placement.voters
    replies = await every(ask(process.network, keeper_name(h), Survey(shard), timing.SURVEY) for h in voters)
    standings = [reply for reply in replies if isinstance(reply, Standing)]
    # A keeper that was running when the store went back still answers.
    if not all(process.view.run.follows(*each.aligned) for each in standings):
        return []
    current = sum(each.current for each in standings)
    return standings if len(standings) == len(voters) or current >= max(1, len(voters) - 1) else []
