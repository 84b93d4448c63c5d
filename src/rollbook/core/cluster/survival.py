"""The largest loss that the cluster would ride out now, with no stall and nothing lost."""

from collections.abc import Collection, Sequence
from itertools import combinations
from typing import Literal, NamedTuple

from rollbook.common.racks import ENOUGH, Racks
from rollbook.core.cluster.run import Run


class Survival(NamedTuple):
    survives: Literal["rack", "host", "nothing"]
    weakness: str | None
    """Why not more."""


class Cuts(NamedTuple):
    """The pairs of hosts of which the first cannot reach the second's keepers, or its etcd member."""

    keepers: Collection[tuple[str, str]] = ()
    members: Collection[tuple[str, str]] = ()


_NO_CUTS = Cuts()


def _are_linked(cut: Collection[tuple[str, str]], one: str, other: str) -> bool:
    return (one, other) not in cut and (other, one) not in cut


def survival(
    run: Run, copies: Sequence[Collection[str]], absent: Collection[str], cuts: Cuts = _NO_CUTS
) -> Survival:
    """`copies` are each shard's sound voters, and `absent` the hosts whose etcd member does not vote."""
    racks, members = Racks(run.hosts, run.racks), {*run.seats, *run.unseated}
    voting = members.difference(absent)

    def harm(lost: list[str]) -> str | None:
        for shard, hosts in enumerate(copies):
            if len(left := [host for host in hosts if host not in lost]) < 2:
                return f"shard {shard} would have {'one copy' if left else 'no copy'}"
            if not any(_are_linked(cuts.keepers, *pair) for pair in combinations(left, 2)):
                return f"shard {shard} would be left to {' and '.join(left)}, which cannot reach each other"
        left = sorted(voting.difference(lost))
        if members and 2 * len(left) <= len(members):
            return "etcd would have no majority"
        votes = (sum(_are_linked(cuts.members, leader, host) for host in left) for leader in left)
        if members and 2 * max(votes) <= len(members):
            return f"etcd would be left to {' and '.join(left)}, which cannot all reach one another"
        if set(run.hosts) <= {*lost, *run.quarantined}:  # Only an operator's outlast a shortage of workers.
            return "every other host would be quarantined"
        return None

    for host in run.hosts:
        if found := harm([host]):
            return Survival("nothing", f"without host {host}, {found}")
    if unnamed := [host for host in run.hosts if host not in run.racks]:
        return Survival("host", f"host {unnamed[0]} names no rack" if run.racks else "no host names its rack")
    if len(racks.groups) < ENOUGH:
        return Survival("host", f"that takes {ENOUGH} racks, and there are only {len(racks.groups)}")
    for rack, hosts in racks.groups.items():
        if found := harm(hosts):
            return Survival("host", f"without rack {rack}, {found}")
    return Survival("rack", None)
