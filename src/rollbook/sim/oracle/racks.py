"""Checks on what keeps a rack's loss harmless."""

from collections import Counter
from collections.abc import Iterable, Mapping

from rollbook.core.cluster.placement import Placement
from rollbook.core.cluster.run import Run
from rollbook.sim.history import Exchange
from rollbook.sim.world import World


def rack_count(run: Run) -> int:
    return len({run.racks.get(host, host) for host in run.hosts if host not in run.draining})


def _most_in_one(run: Run, hosts: Iterable[str]) -> int:
    return max(Counter(run.racks.get(host, host) for host in hosts).values())


def _allowed(run: Run) -> int:
    return {1: 3, 2: 2}.get(rack_count(run), 1)


def room_for_copies(run: Run, running: Iterable[str]) -> int:
    """How many copies a shard can have on these hosts."""
    sizes = Counter(run.racks.get(host, host) for host in running)
    return min(3, sum(min(size, _allowed(run)) for size in sizes.values()))


def witness_run(world: World, old: Run, new: Run) -> None:
    """A cluster that is founded in three racks has the promise until an operator leaves it fewer."""
    world.racks_apart = (world.racks_apart if old.serial else bool(new.racks)) and rack_count(new) >= 3


def witness_placement(world: World, run: Run, shard: int, placement: Placement) -> None:
    if world.racks_apart and _most_in_one(run, placement.voters) > 1:
        world.fail("racks", f"Two of shard {shard}'s voters {placement.voters} share a rack: {run.racks}.")


def check_holders(world: World, exchange: Exchange, holders: list[str]) -> None:
    if world.racks_apart and len({world.shape.rack_names.get(host, host) for host in holders}) < 2:
        world.fail("racks", f"The reply to {exchange} was sent while it was synced in one rack: {holders}.")


def misplaced(run: Run, placements: Mapping[int, Placement]) -> str | None:
    """A copy that crowds its rack, or that could go to a host with two fewer and crowd none."""
    active = [host for host in run.hosts if host not in run.draining]
    copies = Counter(host for placement in placements.values() for host in placement.voters)
    for shard, placement in placements.items():
        voters = set(placement.voters)
        if _most_in_one(run, voters) > _allowed(run):
            return f"shard {shard} is still on {placement.voters}, and the racks are {run.racks}"
        for source in placement.voters:
            for target in (
                host for host in active if host not in voters and copies[host] < copies[source] - 1
            ):
                if _most_in_one(run, voters - {source} | {target}) <= _allowed(run):
                    return f"shard {shard} could move from {source} to {target}, given the copies {copies}"
    return None
