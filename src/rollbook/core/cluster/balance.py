"""Which copy or lead to move next, so that the running hosts have equal shares and draining ones have none.

Each shard's leader asks about its own shard. It starts the move only if no placement has changed since it
asked, so every move is an improvement and the limit on moves holds with no planner in charge.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from rollbook.core.cluster import hosts
from rollbook.core.cluster.placement import COPIES, Placement
from rollbook.core.cluster.run import Run


def takers(run: Run) -> list[str]:
    """The hosts that can be given a copy."""
    running = hosts.running(run)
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
    old, among = placements[shard], takers(run)
    if (len(old.voters) < COPIES and len(run.hosts) >= COPIES) or old.learner or not among:
        return None
    busy = sum(bool(each.leaving) or each.learner in among for each in placements)
    if busy >= at_once or not all(each.floor for each in placements):
        return None
    counts = copies(placements, among)
    if move := _copy_move(run, old, counts, cramped):
        source, target = move
        # A leader cannot drop its own copy, so the lead goes to a voter that stays.
        staying = [host for host in old.voters if host != source]
        home = old.favourite if old.favourite in staying else min(staying, key=lambda h: h not in among)
        return replace(old, learner=target, leaving=source, home=home)
    if busy or max(counts.values()) - min(counts.values()) > 1 or _handing_over(placements, among):
        return None
    lead = _lead_move(placements, among)
    return replace(old, home=lead[1]) if lead and lead[0] == shard else None


def settled(run: Run, placements: Sequence[Placement]) -> bool:
    """Whether no copy and no lead is moving, or due to."""
    among = takers(run)
    return not (
        any(each.leaving or each.learner in among for each in placements)
        or any(_due_a_learner(each, among) for each in placements)
        or _handing_over(placements, among)
        or any(next_move(run, placements, shard, 1) for shard in range(len(placements)))
    )


def _due_a_learner(placement: Placement, among: Sequence[str]) -> bool:
    """It lacks a copy that a host could take, and its leader has yet to notice."""
    short = len(placement.voters) < COPIES and not placement.learner
    return short and any(host not in placement.voters for host in among)


def _copy_move(
    run: Run, old: Placement, counts: dict[str, int], cramped: Collection[str]
) -> tuple[str, str] | None:
    targets = (host for host in counts if host not in old.voters and host not in cramped)
    target = min(targets, key=counts.__getitem__, default=None)
    if not target or len(old.voters) < COPIES:
        return None
    if unwanted := [host for host in old.voters if host in run.draining or host not in run.hosts]:
        return unwanted[0], target
    # Of equally full hosts, one that does not lead this shard saves a takeover.
    source = max(old.voters, key=lambda host: (counts.get(host, -1), host != old.favourite))
    fullest, emptiest = max(counts.values()), min(counts.values())
    return (source, target) if counts.get(source) == fullest > 1 + emptiest == 1 + counts[target] else None


def _handing_over(placements: Sequence[Placement], among: Sequence[str]) -> bool:
    return any(each.favourite in among and each.favourite != each.leader for each in placements)


def _lead_move(placements: Sequence[Placement], among: Sequence[str]) -> tuple[int, str] | None:
    """A shard and its new home.

    A lead can go only to a voter, so it may take a chain of moves to get from a host with many to one with
    two fewer. This is the last link of the shortest chain.
    """
    homes: dict[str, list[int]] = {host: [] for host in among}
    for shard, placement in enumerate(placements):
        if placement.favourite in homes:
            homes[placement.favourite].append(shard)
    sizes = sorted({len(shards) for shards in homes.values()}, reverse=True)
    for size in (size for size in sizes if size > sizes[-1] + 1):
        reached = [host for host in among if len(homes[host]) == size]
        for host in reached:
            for shard in homes[host]:
                for voter in placements[shard].voters:
                    if voter in homes and len(homes[voter]) < size - 1:
                        return shard, voter
                    if voter in homes and len(homes[voter]) == size - 1 and voter not in reached:
                        reached.append(voter)
    return None
