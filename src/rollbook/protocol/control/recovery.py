"""An operator's way out when a shard has lost more than the one copy that it can afford to."""

from typing import NamedTuple

from rollbook.core.cluster.placement import Placement, first_quorum, keeper_name
from rollbook.core.shard.storage.takeover import Stalled, Standing, choose_log
from rollbook.protocol import timing
from rollbook.protocol.messages import Declined, Survey
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every


class Stall(NamedTuple):
    shard: int
    placement: Placement
    why: str
    survivor: str | None
    """The running host with the best copy."""
    awaited: tuple[str, ...] = ()
    """The hosts that must answer before a survivor can be chosen."""


async def find_stall(process: Process, shard: int) -> Stall | None:
    """None if the shard has a leader, or can get one by itself."""
    await process.view.refresh()
    placement = process.view.placements[shard]
    hosts, reached = placement.members, await process.view.reached(shard)
    replies = await every(ask(process.network, keeper_name(h), Survey(shard), timing.PEER) for h in hosts)
    standings = {host: s for host, s in zip(hosts, replies, strict=True) if isinstance(s, Standing)}
    if any(standing.led for standing in standings.values()):
        return None
    try:
        choose_log(placement, {host: s for host, s in standings.items() if host in placement.voters}, reached)
    except Stalled as why:
        best = max(standings, key=lambda host: (standings[host].whole, standings[host].rank), default=None)
        # One that is still reading its log may have it all. So may any other, if the best copy has nothing.
        empty = best is not None and not (standings[best].end and standings[best].whole)
        awaited = tuple(
            host
            for host, reply in zip(hosts, replies, strict=True)
            if isinstance(reply, Declined) or (empty and not reply and host in placement.voters)
        )
        return Stall(shard, placement, str(why), None if awaited else best, awaited)
    return None


async def recover(process: Process, stall: Stall) -> bool:
    """Make the survivor's copy the whole truth. Whatever only other copies hold is lost for good.

    The shard answers again once a second host has that copy. Returns False if the shard changed meanwhile.
    """
    assert stall.survivor
    old = stall.placement
    alone = Placement(
        (stall.survivor,), term=old.term + 1, home=old.home, quorum=first_quorum(process.view.run)
    )
    return await process.view.place(stall.shard, old, alone) is not None
