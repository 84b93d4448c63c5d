"""How a leader changes its shard's set of copies, one step at a time.

Every step keeps this true: each confirmed entry is on two of the voters that the control store names.

    three voters --one is silent--> two voters and a learner --it catches up--> three voters
        |                                         |  it stays away, or is draining
        |                                         +--> another host becomes the learner
        +--a move is due--> three voters and a learner --it catches up--> it replaces the one that is leaving

A step that takes a voter away is checked against the new voters, and from that moment the leader does not
count the one that goes. It confirms only what the two that stay both have, which holds under either record.
"""

import asyncio
import logging
from dataclasses import dataclass

from msgspec.structs import replace

from rollbook.core.cluster import balance, hosts
from rollbook.core.cluster.placement import COPIES, Placement
from rollbook.protocol import timing
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import until_tick

logger = logging.getLogger(__name__)


@dataclass
class _Tending:
    process: Process
    leader: Leader
    rebuild_after_s: float
    lately: int = 0
    """What was confirmed at the last look. Under load, the third copy is always a little behind."""
    pending: Placement | None = None
    """The write that `leader.dropping` is for."""


async def tend_copies(process: Process, leader: Leader, rebuild_after_s: float) -> None:
    tending = _Tending(process, leader, rebuild_after_s)
    trouble = Trouble(logger, f"Changing the copies of shard {leader.shard}")
    while not leader.deposed:
        if _next(tending):
            with trouble.catching(ControlUnavailable):
                # Find out that the store is up before dropping a voter stops its copy from counting.
                await process.view.refresh()
                await _step(tending)
        tending.lately = leader.confirmed
        await asyncio.sleep(until_tick(2 * timing.HEARTBEAT) if leader.placement.floor else 0.01)


async def _step(tending: _Tending) -> None:
    leader, view = tending.leader, tending.process.view
    old, new = leader.placement, _next(tending)
    if not new:
        return
    for gone in (host for host in old.voters if host not in new.voters):
        # Until we see a later placement, the write below may land at any time.
        leader.dropping, tending.pending = (gone, old.serial), new
    planned = new.home != old.home or bool(new.leaving and not old.leaving)
    new = replace(new, floor=max(old.floor, leader.confirmed))
    placed = await view.place(leader.shard, old, new, alone=planned)
    if placed and (placed.voters, placed.learner) != (old.voters, old.learner):
        logger.info("Shard %d has voters %s and learner %s.", leader.shard, placed.voters, placed.learner)


def _next(tending: _Tending) -> Placement | None:
    """The placement to move to, if there is a step to take."""
    leader, process = tending.leader, tending.process
    old, view = leader.placement, process.view
    if leader.deposed:
        return None
    if leader.dropping and leader.dropping[1] == old.serial:
        return tending.pending
    if step := _with_three(tending) if len(old.voters) == COPIES else _with_fewer(tending):
        return step
    if old.floor < leader.opening <= leader.confirmed:
        return old  # Noting a floor once a term lets a takeover see that every disk is old.
    if leader.confirmed and all(leader.silence(host) < timing.PEER for host in old.voters):
        return balance.next_move(view.run, view.placements, leader.shard, process.pace.moves)
    return None


def _with_three(tending: _Tending) -> Placement | None:
    leader = tending.leader
    old = leader.placement
    silent = max(old.voters, key=leader.silence)
    rest = tuple(host for host in old.voters if host != silent)
    if leader.silence(silent) > timing.DROP_VOTER and leader.confirmed and _all_have(leader, rest):
        learner = old.learner if silent == old.leaving else silent
        return replace(old, voters=rest, learner=learner, leaving=None)
    if not old.learner:
        return None
    if _lost(tending, old.learner):
        return replace(old, learner=None, leaving=None)
    voters = (*(host for host in old.voters if host != old.leaving), old.learner)
    if old.leaving != tending.process.host and _can_swap_to(tending, voters):
        return replace(old, voters=voters, learner=None, leaving=None)
    return None


def _can_swap_to(tending: _Tending, voters: tuple[str, ...]) -> bool:
    """Two of them have every confirmed entry, and the third is as near as a voter's copy ever is."""
    leader = tending.leader
    near = max(tending.lately, leader.opening)
    return (
        bool(tending.lately)
        and all(map(leader.is_whole, voters))
        and sum(_all_have(leader, (host,)) for host in voters) >= 2
        and all(leader.durable(host) >= near and leader.silence(host) < timing.PEER for host in voters)
    )


def _with_fewer(tending: _Tending) -> Placement | None:
    leader = tending.leader
    old = leader.placement
    if old.learner and leader.silence(old.learner) < timing.PEER:
        voters = (*old.voters, old.learner)
        if _all_have(leader, voters if len(old.voters) == 1 else (old.learner,)):
            return replace(old, voters=voters, learner=None)
    elif (not old.learner or _lost(tending, old.learner)) and (spare := _spare(tending.process, old)):
        return replace(old, learner=spare)
    return None


def _lost(tending: _Tending, learner: str) -> bool:
    wanted = learner in hosts.active(tending.process.view.run)
    return not wanted or tending.leader.silence(learner) > tending.rebuild_after_s


def _all_have(leader: Leader, hosts: tuple[str, ...]) -> bool:
    """Whether these hosts have every confirmed entry, of this term or an earlier one."""
    return all(leader.durable(host) >= max(leader.confirmed, leader.opening) for host in hosts)


def _spare(process: Process, placement: Placement) -> str | None:
    """The running host with the fewest copies, among those with no copy of this shard.

    A copy on a host that is draining or short of space is better than none.
    """
    run = process.view.run
    spares = sorted(hosts.running(run).intersection(run.hosts) - set(placement.members))
    process.random.shuffle(spares)
    copies, takers = balance.copies(process.view.placements, spares), balance.takers(run)
    return min(spares, key=lambda host: (host not in takers, copies[host]), default=None)
