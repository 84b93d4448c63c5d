"""Which copy or lead to move next, so that the running hosts have equal shares and draining ones have none.

Keeping a shard's copies in different racks comes before equal shares.

Each shard's leader asks about its own shard. It starts the move only if no placement has changed since it
asked, so every move is an improvement and the limit on moves holds with no planner in charge.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from rollbook.common.racks import Racks
from rollbook.core.cluster import hosts
from rollbook.core.cluster.placement import COPIES, Placement
from rollbook.core.cluster.run import Run


class _Move(NamedTuple):
    worth: tuple[bool, int, int]
    """Whether it parts copies that share a rack. Or else the source's count, and minus the target's."""
    source: str
    target: str


def takers(run: Run, placements: Sequence[Placement]) -> list[str]:
    """The hosts that can be given a copy. Dying takes long to show, so one shard's word on it counts."""
    dying = {host for each in placements for host, why in each.unfit.items() if why == "dying"}
    running = hosts.running(run) - dying
    return [host for host in hosts.active(run) if host in running and host not in run.crowded]


def copies(placements: Sequence[Placement], among: Sequence[str]) -> dict[str, int]:
    """As they will be once the moves under way have ended."""
    counts = dict.fromkeys(among, 0)
    for placement in placements:
        for host in placement.members:
            if host in counts and host != placement.leaving:
                counts[host] += 1
    return counts


def next_move(
    run: Run, placements: Sequence[Placement], shard: int, at_once: int, cramped: Collection[str] = ()
) -> Placement | None:
    """The placement that starts this shard's next move, if it is due one. The `cramped` lack room for it."""
    old, among = placements[shard], takers(run, placements)
    if len(old.voters) < hosts.copies_wanted(run) or old.learner or not among:
        return None
    busy = sum(bool(each.leaving) or each.learner in among for each in placements)
    if busy >= at_once or not all(each.floor for each in placements):
        return None
    counts = copies(placements, among)
    if move := _copy_move(run, placements, old, counts, cramped):
        source, target = move
        # A leader cannot drop its own copy, so the lead goes to a voter that stays.
        staying = [host for host in old.voters if host != source]
        home = old.favourite if old.favourite in staying else min(staying, key=lambda h: h not in among)
        return replace(old, learner=target, leaving=source, home=home)
    lead = None if busy or _handing_over(placements, among) else _lead_move(placements, among)
    if not lead or lead[0] != shard or _worthiest(hosts.racks(run), placements, counts):
        return None
    return replace(old, home=lead[1])


def settled(run: Run, placements: Sequence[Placement]) -> bool:
    """Whether no copy and no lead is moving, or due to."""
    among, racks = takers(run, placements), hosts.racks(run)
    return not (
        any(each.leaving or each.learner in among or hosts.surplus_voter(run, each) for each in placements)
        or any(_due_a_learner(each, among, racks) for each in placements)
        or _handing_over(placements, among)
        or any(next_move(run, placements, shard, 1) for shard in range(len(placements)))
    )


def _due_a_learner(placement: Placement, among: Sequence[str], racks: Racks) -> bool:
    """It lacks a copy that a host could take, and its leader has yet to notice."""
    short = len(placement.voters) < COPIES and not placement.learner
    return short and _target(racks, _fit(among, placement), placement.voters, None) is not None


def _fit(among: Iterable[str], placement: Placement) -> list[str]:
    return [host for host in among if host not in placement.unfit]


def _copy_move(
    run: Run,
    placements: Sequence[Placement],
    old: Placement,
    counts: dict[str, int],
    cramped: Collection[str],
) -> tuple[str, str] | None:
    if len(old.voters) < COPIES:
        return None
    racks = hosts.racks(run)
    targets = sorted((host for host in _fit(counts, old) if host not in cramped), key=counts.__getitem__)
    for source in (host for host in old.voters if host not in racks.hosts):
        if target := _target(racks, targets, old.voters, source):
            return source, target
    move = _best_move(racks, old, counts, targets)
    if move and move.worth == _worthiest(racks, placements, counts):
        return move.source, move.target
    return None


def _target(racks: Racks, targets: Sequence[str], voters: Sequence[str], source: str | None) -> str | None:
    """The first that could take the place of `source`."""
    staying = [host for host in voters if host != source]
    return next((host for host in targets if host not in voters and racks.fits(host, staying, COPIES)), None)


def _best_move(racks: Racks, old: Placement, counts: dict[str, int], targets: Sequence[str]) -> _Move | None:
    """Once any move under way has ended. `targets` has the emptiest first."""
    voters = [host for host in old.members if host != old.leaving]
    if len(voters) < COPIES or not targets:
        return None
    surplus, moves = racks.surplus(voters, COPIES), []
    # Of equally full hosts, one that does not lead this shard saves a takeover.
    for source in sorted(voters, key=lambda host: (-counts.get(host, -1), host == old.favourite)):
        count = counts.get(source, -1)
        if source not in surplus and count <= counts[targets[0]] + 1:
            continue
        if (target := _target(racks, targets, voters, source)) and source in surplus:
            return _Move((True, 0, 0), source, target)
        if target and count > counts[target] + 1:
            moves.append(_Move((False, count, -counts[target]), source, target))
    return max(moves, key=lambda move: move.worth, default=None)


def _worthiest(
    racks: Racks, placements: Sequence[Placement], counts: dict[str, int]
) -> tuple[bool, int, int] | None:
    """Only the best of all the shards' moves are made, so that few are."""
    targets = sorted(counts, key=counts.__getitem__)
    moves = (
        _best_move(racks, each, counts, _fit(targets, each))
        for each in placements
        if len(each.voters) == COPIES
    )
    return max((move.worth for move in moves if move), default=None)


def _handing_over(placements: Sequence[Placement], among: Sequence[str]) -> bool:
    due = (each for each in placements if each.favourite in among and not each.is_declined)
    return any(each.favourite != each.leader for each in due)


def _lead_move(placements: Sequence[Placement], among: Sequence[str]) -> tuple[int, str] | None:
    """A shard and its new home.

    A lead can go only to a voter, so it may take a chain of moves to get from a host with many to one with
    two fewer. This is the last link of the shortest chain.

    A host that declines a lead gets no more. That shard keeps its home, and counts for its leader.
    """
    declining = {each.declined for each in placements if each.is_declined}
    homes: dict[str, list[int]] = {host: [] for host in among if host not in declining}
    for shard, placement in enumerate(placements):
        if (host := placement.leader if placement.is_declined else placement.favourite) in homes:
            homes[host].append(shard)
    sizes = sorted({len(shards) for shards in homes.values()}, reverse=True)
    for size in (size for size in sizes if size > sizes[-1] + 1):
        reached = [host for host in homes if len(homes[host]) == size]
        for host in reached:
            for shard in (each for each in homes[host] if not placements[each].is_declined):
                for voter in placements[shard].voters:
                    if voter in homes and len(homes[voter]) < size - 1:
                        return shard, voter
                    if voter in homes and len(homes[voter]) == size - 1 and voter not in reached:
                        reached.append(voter)
    return None
