"""Every change that can be made to a cluster's set of hosts. Each is one compare-and-set, safe to repeat.

    (not a member) --add--> active --drain--> draining --remove, once it holds nothing--> (not a member)
                              ^-------add--------'

These only say what is wanted. Shard leaders move the copies, and nodes move etcd's members.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from rollbook.core.cluster.placement import COPIES, Placement, host_of
from rollbook.core.cluster.run import Change, Run, Site
from rollbook.core.errors import ApiError

SEATS = 3
"""How many hosts run an etcd member."""


def active(run: Run) -> list[str]:
    return [host for host in run.hosts if host not in run.draining]


def running(run: Run) -> set[str]:
    return {host_of(worker) for worker in run.roster}


def register(run: Run, host: str, site: Site, seats: tuple[str, ...]) -> Change | None:
    """A host that starts says where it listens. `seats` are the etcd members that its file implies."""
    if host not in run.hosts or (run.sites.get(host) == site and (run.seats or not seats)):
        return None
    return Change(replace(run, sites={**run.sites, host: site}, seats=run.seats or seats))


def add(run: Run, host: str, site: Site | None, ports: int) -> Change | None:
    """`site` may be left out for a member. A host uses `ports` ports."""
    if host in run.hosts:
        known = run.sites.get(host)
        if site and known and site != known:
            where = f"Host {host} is a member already, at port {known[1]} of {known[0]}."
            raise ApiError(409, "host_exists", f"{where} Give the new host another name.")
        draining = tuple(each for each in run.draining if each != host)
        return Change(replace(run, draining=draining)) if host in run.draining else None
    if len(run.hosts) == 1:
        # Its entries were confirmed on one copy, and no moment is safe for all to start asking for two.
        raise ApiError(
            409,
            "one_host",
            "A cluster of one host cannot grow. Save a checkpoint, and load it into a new one.",
        )
    assert site
    for other, (address, port) in run.sites.items():
        if address == site[0] and abs(port - site[1]) < ports:
            used = f"Host {other} uses ports {port} to {port + ports - 1} of {address}."
            raise ApiError(409, "address_in_use", f"{used} Give {host} another address or port.")
    return Change(replace(run, hosts=(*run.hosts, host), sites={**run.sites, host: site}))


def drain(run: Run, host: str) -> Change | None:
    if host not in run.hosts:
        raise ApiError(404, "unknown_host", f"No host is named {host}. The hosts are {', '.join(run.hosts)}.")
    if host in run.draining:
        return None
    if (left := len(active(run)) - 1) < COPIES:
        why = f"Without {host}, {left} hosts would be left for {COPIES} copies of each shard."
        raise ApiError(409, "too_few_hosts", f"{why} Add a host first.")
    return Change(replace(run, draining=(*run.draining, host)))


def holds(run: Run, placements: Sequence[Placement], host: str) -> str | None:
    """What the cluster still keeps on this host."""
    if copies := sum(host in placement.members for placement in placements):
        return f"{copies} {'copy' if copies == 1 else 'copies'}"
    return "an etcd member" if host in (*run.seats, *run.unseated) else None


def remove(run: Run, placements: Sequence[Placement], host: str) -> Change | None:
    if host not in run.hosts:
        return None
    if host not in run.draining:
        raise ApiError(409, "host_not_drained", f"Host {host} is active. Drain it first.")
    if what := holds(run, placements, host):
        raise ApiError(409, "host_not_drained", f"Host {host} still has {what}. Wait for the drain to end.")
    if host in running(run):
        raise ApiError(409, "host_running", f"Host {host} still has workers. Send its node SIGTERM first.")
    return Change(
        replace(
            run,
            hosts=tuple(each for each in run.hosts if each != host),
            draining=tuple(each for each in run.draining if each != host),
            sites={each: site for each, site in run.sites.items() if each != host},
            crowded={each: level for each, level in run.crowded.items() if each != host},
        )
    )


def seats_wanted(run: Run) -> int:
    """Two members would stop when either did."""
    return SEATS if run.seats and len(active(run)) >= SEATS else len(run.seats)


def take_seat(run: Run, host: str, away: Sequence[str], stuck: str | None = None) -> Change | None:
    """`host` offers to run an etcd member: an added one, or in place of one that is `away` or draining.

    Or of the one that is `stuck` out of the quorum though its host runs.
    """
    if host not in active(run) or host in run.seats:
        return None
    unseated = tuple(each for each in run.unseated if each != host)
    if len(run.seats) < seats_wanted(run):
        return Change(replace(run, seats=(*run.seats, host), unseated=unseated))
    lost = [each for each in run.seats if each == stuck or (each in away and each not in running(run))]
    # A planned move waits for the last one to end, unless it is from the host that the last one waits for.
    leaving = lost or [each for each in run.seats[-1 if run.unseated else 0 :] if each in run.draining]
    if not leaving:
        return None
    seats = (*(each for each in run.seats if each != leaving[0]), host)
    return Change(replace(run, seats=seats, unseated=(*unseated, leaving[0])))


def seats_moved(run: Run, seats: tuple[str, ...]) -> Change | None:
    """etcd's members were found to be exactly `seats`."""
    return Change(replace(run, unseated=())) if run.unseated and run.seats == seats else None
