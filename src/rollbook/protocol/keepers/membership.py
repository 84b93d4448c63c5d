"""How a leader changes its shard's set of copies, one step at a time.

Every step keeps this true: each confirmed entry is on two of the voters that the control store names.

    three voters --one is silent, slow or full--> two voters and a learner --it catches up--> three voters
        |                                         |  it stays away, is draining or has no room
        |                                         +--> another host becomes the learner, and
        |                                              at once if one of the two is silent too
        +--a move is due--> three voters and a learner --it catches up--> it replaces the one that is leaving

A step that takes a voter away is checked against the new voters, and from that moment the leader does not
count the one that goes. It confirms only what the two that stay both have, which holds under either record.

A cluster of one host confirms on one copy. Its leader goes to two in the same way: it begins to count the
learner, waits until that has all that was confirmed before, and only then writes the record. Back to one, it
first reads its own copy back, and counts both until the record is written. With under three active hosts, a
draining voter is not replaced.

A host becomes a voter only if its rack has room beside the voters that stay, and a learner never counts. So
once three voters are in three racks, any two that confirm are in two, even while a copy moves or is rebuilt.
"""

import asyncio
import logging
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from rollbook.core.cluster import balance, hosts, space
from rollbook.core.cluster.placement import COPIES, Placement, Unfitness
from rollbook.core.limits import MIB
from rollbook.protocol import timing
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.read_back import read_back
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.room import gauge
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import now, until_tick

logger = logging.getLogger(__name__)

_CRAMPED_S = 3.0
"""How long a host that had no room for a copy is left alone."""
_HAND_OVER_S = timing.RETURN_HOME + timing.PEER
"""A home that wants the lead has taken it by then."""


@dataclass
class _Tending:
    process: Process
    leader: Leader
    log: Log
    rebuild_after_s: float
    lately: int = 0
    """What was confirmed at the last look. Under load, the third copy is always a little behind."""
    pending: Placement | None = None
    """The write that `leader.dropping` or `leader.joining` is for."""
    cramped: dict[str, float] = field(default_factory=dict)
    """The hosts that lately had no room for a copy, and when."""
    ungauged: set[str] = field(default_factory=set)
    """Those that were passed over only because they did not say what room they have."""
    jammed: set[str] = field(default_factory=set)
    """Those whose keepers ran very late when they were last asked for room."""
    unfit: dict[str, Unfitness] = field(default_factory=dict)
    """What the placement is to say, so that no other shard's move waits for one of this shard's to them."""
    awaited: tuple[str | None, float] = None, 0.0
    """The home that could take the lead from this leader, if any, and since when."""
    balanced: object = None
    """What was known when no move was due."""
    began: float = field(default_factory=now)
    reading: asyncio.Task[bool] | None = None
    """The reading back of its own copy, while that is due to become the only one."""


async def tend_copies(process: Process, leader: Leader, log: Log, rebuild_after_s: float) -> None:
    tending = _Tending(process, leader, log, rebuild_after_s)
    trouble = Trouble(logger, f"Changing the copies of shard {leader.shard}")
    for host, why in leader.placement.unfit.items():
        _pass_over(tending, host, why)
    due_since = now()
    while not leader.deposed:
        _note_room(tending)
        _note_home(tending)
        _note_second_copy(tending)
        due_since = due_since if _is_replaceable(tending) else now()
        leader.retiring = now() - due_since > _HAND_OVER_S and not process.view.run.pause
        if _next(tending):
            with trouble.catching(ControlUnavailable):
                # Find out that the store is up before dropping a voter stops its copy from counting.
                await process.view.refresh()
                await _step(tending)
        tending.lately = leader.confirmed
        await asyncio.sleep(until_tick(2 * timing.HEARTBEAT) if leader.placement.floor else 0.01)


def _is_replaceable(tending: _Tending) -> bool:
    """The shard's home then takes over, unless it is quarantined or starved."""
    leader, old = tending.leader, tending.leader.placement
    return bool(
        old.leaving == tending.process.host
        and old.learner
        and leader.durable(old.learner)
        and leader.is_whole(old.learner)
    )


def _note_home(tending: _Tending) -> None:
    """No home takes over in a pause, or before it has caught up, so that time does not count."""
    leader, process = tending.leader, tending.process
    home = leader.placement.favourite
    able = home in leader.placement.voters and leader.silence(home) < timing.PEER
    able = able and leader.durable(home) >= leader.opening and leader.is_whole(home)
    awaited = home if home != process.host and able and not process.view.run.pause else None
    if awaited != tending.awaited[0]:
        tending.awaited = awaited, now()


def _note_second_copy(tending: _Tending) -> None:
    """Under load, a learner has all that a lone voter has confirmed only once confirming waits for it."""
    leader, old = tending.leader, tending.leader.placement
    if old.quorum == 1 and not _is_pending(tending):
        learner, near = old.learner, max(tending.lately, leader.opening)
        if learner and tending.lately and _is_fit(tending, learner) and leader.durable(learner) >= near:
            leader.joining = (learner, old.serial) if leader.is_whole(learner) else None
        else:
            leader.joining = None
        if leader.needed != (2 if leader.joining else 1):
            leader.count()
            leader.confirm_by(now())


def _is_read_back(tending: _Tending) -> bool:
    """Whether this leader's own copy has been read back. The first question starts that."""
    process = tending.process
    if not (reading := tending.reading):
        tending.reading = process.crew.spawn(read_back(tending.leader, tending.log, process.pace.bytes_per_s))
    return bool(reading and reading.done() and reading.result())


def _is_pending(tending: _Tending) -> bool:
    return tending.pending is not None and tending.pending.serial == tending.leader.placement.serial


def _pass_over(tending: _Tending, host: str, why: Unfitness) -> None:
    async def until_fit() -> None:
        process, leader = tending.process, tending.leader
        while not leader.deposed and host in hosts.may_run(process.view.run):
            await asyncio.sleep(tending.rebuild_after_s if tending.unfit[host] == "dying" else _CRAMPED_S)
            if leader.deposed or (await _has_room(tending, host))[0]:
                break
            tending.unfit[host] = _unfitness(tending, host)
        del tending.unfit[host]

    if host not in tending.unfit:
        tending.unfit[host] = why
        tending.process.crew.spawn(until_fit())


def _unfitness(tending: _Tending, host: str) -> Unfitness:
    return "silent" if host in tending.ungauged else "cramped"


def _note_room(tending: _Tending) -> None:
    leader, run = tending.leader, tending.process.view.run
    placement, was = leader.placement, tending.cramped
    tending.cramped = {host: at for host, at in was.items() if now() - at < _CRAMPED_S}
    if placement.learner and leader.starved(placement.learner):
        was[placement.learner] = tending.cramped[placement.learner] = now()
    elif placement.learner and leader.silence(placement.learner) < timing.PEER:
        was = {}
    wanting = len(placement.voters) < COPIES or not set(placement.voters).isdisjoint(run.draining)
    if len(placement.voters) == 1 < leader.needed and not placement.learner and not was:
        leader.hindrances["copies"] = "no host runs in another rack: drain those that are gone for good"
    elif wanting and (full := sorted(was.keys() - tending.ungauged)):
        size = f"{leader.size / MIB:,.0f} MiB"
        leader.hindrances["copies"] = f"there is no room for its copy of {size} on {', '.join(full)}"
    elif not wanting or (placement.learner and leader.silence(placement.learner) < timing.PEER):
        leader.hindrances.pop("copies", None)


async def _has_room(tending: _Tending, host: str) -> tuple[bool, bool]:
    """Whether a new copy fits beside those being filled there, and whether it would beside any number."""
    process, leader = tending.process, tending.leader
    if not (gauged := await gauge(process, host, leader.shard, 0)):
        tending.ungauged.add(host)
        return False, False
    tending.ungauged.discard(host)
    tending.jammed = tending.jammed | {host} if gauged.jammed else tending.jammed - {host}
    # A lone voter can record no deletion until it has a second.
    room = gauged.spare if len(leader.placement.voters) > 1 else gauged.working
    filling = sum(each.learner == host for each in process.view.placements)  # Shards are about equal.
    return leader.size * (1 + filling) <= room, leader.size * len(process.view.placements) <= room


async def _step(tending: _Tending) -> None:
    leader, view = tending.leader, tending.process.view
    old, new = leader.placement, _next(tending)
    if not new:
        return
    ample = True
    if new.learner and new.learner not in old.members:
        known, jammed = list(view.placements), tending.jammed
        fits, ample = await _has_room(tending, new.learner)
        if new.leaving and view.placements != known:  # The move may no longer be due.
            return
        if not new.leaving and new.learner in tending.jammed - jammed:  # Another spare may be prompt.
            return
        if not fits:
            tending.cramped[new.learner] = now()
            _pass_over(tending, new.learner, _unfitness(tending, new.learner))
        if not fits or leader.deposed:
            return
    if old.learner and old.learner not in new.members and leader.dying_s(old.learner):
        _pass_over(tending, old.learner, "dying")
    if new.quorum > old.quorum:
        tending.pending = new
    elif new.quorum > 1:
        for gone in (host for host in old.voters if host not in new.voters):
            # Until we see a later placement, the write below may land at any time.
            leader.dropping, tending.pending = (gone, old.serial), new
    planned = new.home != old.home or bool(new.leaving and not old.leaving) or not ample
    new = replace(new, floor=max(old.floor, leader.confirmed), unfit=dict(tending.unfit))
    placed = await view.place(leader.shard, old, new, alone=planned)
    if placed and (placed.voters, placed.learner) != (old.voters, old.learner):
        logger.info("Shard %d has voters %s and learner %s.", leader.shard, placed.voters, placed.learner)


def _next(tending: _Tending) -> Placement | None:
    """The placement to move to, if there is a step to take."""
    leader = tending.leader
    old = leader.placement
    if leader.deposed:
        return None
    if _is_pending(tending):
        return tending.pending
    if not old.floor and len(old.voters) == COPIES and (blank := _yet_to_write(leader)):
        return _without_blank(tending, blank)
    if step := _with_three(tending) if len(old.voters) == COPIES else _with_fewer(tending):
        return step
    if old.floor < leader.opening <= leader.confirmed:
        return old  # Noting a floor once a term lets a takeover see that every disk is old.
    if leader.confirmed and old.unfit != tending.unfit:
        return old
    home, since = tending.awaited
    if home and home != old.declined and now() - since > _HAND_OVER_S:
        return replace(old, declined=home)
    if leader.confirmed and all(leader.silence(host) < timing.PEER for host in old.voters):
        return _next_move(tending)
    return None


def _yet_to_write(leader: Leader) -> list[str]:
    return [host for host in leader.placement.voters if leader.durable(host) < leader.opening]


def _without_blank(tending: _Tending, blank: list[str]) -> Placement | None:
    """A new shard answers only once every voter has written, or the one that has not is a learner.

    To a takeover, an empty voter is a lost disk. So beside it, the shard could not lose a real one.
    """
    leader, old = tending.leader, tending.leader.placement
    rest = tuple(host for host in old.voters if host not in blank)
    is_due = now() - tending.began > timing.PEER and leader.confirmed and tending.process.host in rest
    if is_due and len(blank) == 1 and all(_can_stand_in(leader, host) for host in rest):
        return replace(old, voters=rest, learner=blank[0], leaving=None)
    return None


def _next_move(tending: _Tending) -> Placement | None:
    """Looking for one goes over every shard and host."""
    view, moves = tending.process.view, tending.process.pace.moves
    given = view.run, list(view.placements), tending.leader.shard, moves, list(tending.cramped)
    if given != tending.balanced and (move := balance.next_move(*given)):
        return move
    tending.balanced = given
    return None


def _with_three(tending: _Tending) -> Placement | None:
    leader = tending.leader
    old = leader.placement
    ailing = _ailing(tending)
    rest = tuple(host for host in old.voters if host != ailing)
    if ailing and leader.confirmed and all(_can_stand_in(leader, host) for host in rest):
        learner = old.learner if ailing == old.leaving else ailing
        return replace(old, voters=rest, learner=learner, leaving=None)
    if not old.learner:
        return None
    staying = [host for host in old.voters if host != old.leaving]
    ailing_learner = _lost(tending, old.learner) or leader.starved(old.learner) or leader.dying_s(old.learner)
    if ailing_learner or not _fits(tending, old.learner, staying):
        return replace(old, learner=None, leaving=None)
    voters = (*staying, old.learner)
    if old.leaving != tending.process.host and _can_swap_to(tending, voters):
        return replace(old, voters=voters, learner=None, leaving=None)
    return None


def _ailing(tending: _Tending) -> str | None:
    """The voter that the shard would be better without. A leader hands over before it is dropped."""
    leader = tending.leader
    if silent := _silent(leader):  # The others are needed, whatever their disks are like.
        # Of two, the other has all that is confirmed.
        behind = min(silent, key=lambda host: (leader.durable(host), leader.has_seen(host)))
        return behind if leader.silence(behind) > timing.DROP_VOTER else None
    others = (host for host in leader.placement.voters if host != tending.process.host)
    for host in others:
        if host == leader.aside or leader.lags(host) or leader.dying_s(host) > timing.DROP_VOTER:
            return host
    return None


def _silent(leader: Leader) -> list[str]:
    return [host for host in leader.placement.voters if leader.silence(host) > timing.PEER]


def _fits(tending: _Tending, host: str, beside: Iterable[str]) -> bool:
    return hosts.racks(tending.process.view.run).fits(host, beside, COPIES)


def _can_swap_to(tending: _Tending, voters: tuple[str, ...]) -> bool:
    """Two of them have every confirmed entry, and the third is as near as a voter's copy ever is."""
    leader = tending.leader
    near = max(tending.lately, leader.opening)
    return (
        bool(tending.lately)
        and all(map(leader.is_whole, voters))
        and sum(_can_stand_in(leader, host) for host in voters) >= 2
        and all(leader.durable(host) >= near and leader.silence(host) < timing.PEER for host in voters)
    )


def _is_near(tending: _Tending, learner: str) -> bool:
    """Two voters have every confirmed entry. Under load, a slower third may never have it all at once."""
    leader = tending.leader
    near = tending.lately if leader.has_calls and tending.lately else leader.confirmed
    return leader.is_whole(learner) and leader.durable(learner) >= max(near, leader.opening)


def _with_fewer(tending: _Tending) -> Placement | None:
    leader = tending.leader
    old = leader.placement
    learner, silent = old.learner, _silent(leader)
    heard = [host for host in old.voters if host not in silent]
    active, own = hosts.active(tending.process.view.run), tending.process.host
    if active == [own] and old.quorum > 1:
        is_sound = _is_read_back(tending) and _all_have(leader, (own,))
        return replace(old, voters=(own,), learner=None, quorum=1) if is_sound else None
    tending.reading = None
    if old.quorum == 1:
        return _with_one(tending)
    if set(active) <= set(old.voters) and len(heard) > 1:
        return replace(old, learner=None) if learner else None
    if not learner:
        return replace(old, learner=spare) if (spare := _spare(tending, old, heard)) else None
    out = leader.starved(learner) or space.stays_out(tending.process.view.run, old, learner)
    out |= leader.dying_s(learner) > (tending.rebuild_after_s if len(heard) >= leader.needed else 0)
    fits = _fits(tending, learner, heard)
    if leader.silence(learner) < timing.PEER and fits and not out:
        if _fits(tending, learner, old.voters):
            voters = (*old.voters, learner)
            if _all_have(leader, voters) if len(old.voters) == 1 else _is_near(tending, learner):
                return replace(old, voters=voters, learner=None)
        elif _all_have(leader, voters := (*heard, learner)):  # It is in the silent one's rack.
            return replace(old, voters=voters, learner=silent[0])
    elif out or not fits or _lost(tending, learner, stalled=len(heard) < leader.needed):
        if spare := _spare(tending, old, heard):
            return replace(old, learner=spare)
        gone = learner in tending.process.view.run.draining and leader.silence(learner) > timing.DROP_VOTER
        if not fits or (gone and len(heard) > 1):  # No spare is needed for its drain to end.
            return replace(old, learner=None)
    return None


def _with_one(tending: _Tending) -> Placement | None:
    """The shard confirms on one copy."""
    leader, old = tending.leader, tending.leader.placement
    if old.learner and leader.joining == (old.learner, old.serial):
        voters = (*old.voters, old.learner)
        return replace(old, voters=voters, learner=None, quorum=2) if _all_have(leader, voters) else None
    if not old.learner or _lost(tending, old.learner) or leader.starved(old.learner):
        spare = _spare(tending, old, list(old.voters))
        spare = None if spare in tending.process.view.run.draining else spare
        return replace(old, learner=spare) if spare != old.learner else None
    return None


def _is_fit(tending: _Tending, learner: str) -> bool:
    """Whether a lone voter may come to depend on it."""
    leader, run = tending.leader, tending.process.view.run
    sound = leader.silence(learner) < timing.LEADER_SILENCE and not leader.dying_s(learner)
    return sound and learner not in run.draining and run.crowded.get(learner) != "full"


def _lost(tending: _Tending, learner: str, *, stalled: bool = False) -> bool:
    """A shard that is `stalled` can confirm nothing, so it does not wait for a host to come back."""
    run, silence = tending.process.view.run, tending.leader.silence(learner)
    if stalled and silence > (timing.DROP_VOTER if learner in hosts.running(run) else timing.PEER):
        return True
    return learner not in hosts.active(run) or silence > tending.rebuild_after_s


def _all_have(leader: Leader, hosts: tuple[str, ...]) -> bool:
    """Whether these hosts have every confirmed entry, of this term or an earlier one."""
    return all(leader.durable(host) >= max(leader.confirmed, leader.opening) for host in hosts)


def _can_stand_in(leader: Leader, host: str) -> bool:
    """For a voter that goes, which may be the only follower with an arrival that was answered.

    A silent host cannot be sent that, and a lost arrival costs only a retry.
    """
    return _all_have(leader, (host,)) and (leader.has_seen(host) or leader.silence(host) > timing.PEER)


def _spare(tending: _Tending, placement: Placement, heard: list[str]) -> str | None:
    """The running host with the fewest copies, among those with no copy of this shard and a rack that fits.

    A copy on a host that is draining, quarantined or low on space is better than none, if it fits. So is one
    in the rack of a voter that is not among the `heard`, which it then replaces.
    """
    process, run = tending.process, tending.process.view.run
    racks = hosts.racks(run)
    others = hosts.may_run(run).intersection(run.hosts) - {*placement.members, *tending.cramped}
    spares = sorted(host for host in others if racks.fits(host, heard, COPIES))
    process.random.shuffle(spares)
    copies, takers = (
        balance.copies(process.view.placements, spares),
        balance.takers(run, process.view.placements),
    )

    def drawbacks(host: str) -> tuple[bool, bool, bool, bool, int]:
        return (
            host in tending.unfit,
            host not in takers,
            not racks.fits(host, placement.voters, COPIES),
            host in tending.jammed,
            copies[host],
        )

    return min(spares, key=drawbacks, default=None)
