"""How a leader changes its shard's set of copies, one step at a time.

Every step keeps this true: each confirmed entry is on two of the voters that the control store names.

    three voters --one is silent--> two voters and a learner --it catches up--> three voters
                                                  |  it stays away
                                                  +--> another host becomes the learner
"""

import asyncio
import logging
from collections import Counter

from msgspec.structs import replace

from rollbook.core.placement import COPIES, Placement, host_of
from rollbook.protocol import timing
from rollbook.protocol.leader import Leader
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process

logger = logging.getLogger(__name__)


async def tend_copies(process: Process, leader: Leader, rebuild_after_s: float) -> None:
    view = process.view
    while not leader.deposed:
        try:
            if _next(process, leader, rebuild_after_s):
                # Find out that the store is up before dropping a voter stops its copy from counting.
                await view.refresh()
                await _step(process, leader, rebuild_after_s)
        except ControlUnavailable:
            pass
        await asyncio.sleep(2 * timing.HEARTBEAT if leader.placement.floor else 0.01)


async def _step(process: Process, leader: Leader, rebuild_after_s: float) -> None:
    old, new = leader.placement, _next(process, leader, rebuild_after_s)
    if not new:
        return
    if new.learner in old.voters:
        # Until we see a later placement, the write below may land at any time.
        leader.dropping = (new.learner, old.serial)
    placed = await process.view.place(leader.shard, old, replace(new, floor=max(old.floor, leader.confirmed)))
    if placed and (placed.voters, placed.learner) != (old.voters, old.learner):
        logger.info("Shard %d has voters %s and learner %s.", leader.shard, placed.voters, placed.learner)


def _next(process: Process, leader: Leader, rebuild_after_s: float) -> Placement | None:
    """The placement to move to, if there is a step to take."""
    old = leader.placement
    if leader.deposed:
        return None
    if leader.dropping and leader.dropping[1] == old.serial:
        return _without(old, leader.dropping[0])
    if len(old.voters) == COPIES:
        silent = max(old.voters, key=leader.silence)
        rest = _without(old, silent)
        if leader.silence(silent) > timing.DROP_VOTER and leader.confirmed and _all_have(leader, rest.voters):
            return rest
    elif old.learner and leader.silence(old.learner) < timing.PEER:
        voters = (*old.voters, old.learner)
        if _all_have(leader, voters if len(old.voters) == 1 else (old.learner,)):
            return replace(old, voters=voters, learner=None)
    elif (not old.learner or leader.silence(old.learner) > rebuild_after_s) and (
        spare := _spare(process, old)
    ):
        return replace(old, learner=spare)
    # Noting a floor once a term lets a takeover see that every disk is old.
    return old if old.floor < leader.opening <= leader.confirmed else None


def _without(placement: Placement, voter: str) -> Placement:
    return replace(placement, voters=tuple(host for host in placement.voters if host != voter), learner=voter)


def _all_have(leader: Leader, hosts: tuple[str, ...]) -> bool:
    """Whether these hosts have every confirmed entry, of this term or an earlier one."""
    return all(leader.durable(host) >= max(leader.confirmed, leader.opening) for host in hosts)


def _spare(process: Process, placement: Placement) -> str | None:
    """The running host with the fewest copies, among those with no copy of this shard."""
    copies = Counter(host for other in process.view.placements for host in other.members)
    running = {host_of(worker) for worker in process.view.run.roster}
    spares = sorted(running - set(placement.members))
    process.random.shuffle(spares)
    return min(spares, key=lambda host: copies[host], default=None)
