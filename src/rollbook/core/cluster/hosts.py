"""Every change that can be made to a cluster's set of hosts. Each is one compare-and-set, safe to repeat.

    (not a member) --add--> active --drain--> draining --remove, once it holds nothing--> (not a member)
                              ^-------add--------'

These only say what is wanted. Shard leaders move the copies, and nodes move etcd's members.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from rollbook.common.racks import FEW_SEATS, Racks
from rollbook.core.cluster.placement import COPIES, Placement, host_of
from rollbook.core.cluster.run import Change, Run, Site
from rollbook.core.errors import ApiError


def active(run: Run) -> list[str]:
    return [host for host in run.hosts if host not in run.draining]


def copies_wanted(run: Run) -> int:
    return min(COPIES, len(run.hosts) - len(run.draining))


def surplus_voter(run: Run, placement: Placement) -> str | None:
    """One that is draining and that no host will replace, since every active host is a voter already."""
    if copies_wanted(run) == COPIES or not set(active(run)) <= set(placement.voters):
        return None
    draining = (host for host in placement.voters if host in run.draining)
    return min(draining, key=lambda host: host == placement.leader, default=None)


def stands_alone(run: Run, placements: Sequence[Placement], host: str) -> bool:
    """Whether the cluster is, or is to be, this host alone. Then no other's silence may stop it."""
    if copies_wanted(run) == 1 and host not in run.draining:
        return host in run.hosts
    return bool(placements) and all(each.quorum == 1 and host in each.voters for each in placements)


def running(run: Run) -> set[str]:
    return {host_of(worker) for worker in run.roster}


def may_run(run: Run) -> set[str]:
    """A quarantined host has no worker in the roster, and only its keeper can say whether it runs."""
    return running(run).union(map(host_of, run.quarantined))


def racks(run: Run) -> Racks:
    """A rack whose hosts are all dead still counts, until they are drained."""
    return Racks(active(run), run.racks)


def put_in_rack(run: Run, host: str, rack: str | None) -> Change | None:
    """None leaves it where it is, and an empty name takes it out of its rack."""
    if rack is None or host not in run.hosts or run.racks.get(host, "") == rack:
        return None
    return Change(replace(run, racks={each: at for each, at in (run.racks | {host: rack}).items() if at}))


def register(run: Run, host: str, site: Site, seats: tuple[str, ...]) -> Change | None:
    """A host that starts says where it listens. `seats` are the etcd members that its file implies."""
    if host not in run.hosts or (run.sites.get(host) == site and (run.seats or not seats)):
        return None
    return Change(replace(run, sites={**run.sites, host: site}, seats=run.seats or seats))


def note_etcd(run: Run, host: str, *, lacking: bool) -> Change | None:
    if host not in run.hosts or (host in run.without_etcd) == lacking:
        return None
    others = tuple(each for each in run.without_etcd if each != host)
    return Change(replace(run, without_etcd=(*others, host) if lacking else others))


def add(
    run: Run, host: str, site: Site | None, ports: int, rack: str | None = None, replaces: str | None = None
) -> Change | None:
    """`site` may be left out for a member. A host uses `ports` ports.

    If this makes the host active, the one that it `replaces` may be drained however few hosts there are.
    """
    change = _add(run, host, site, ports)
    if change and change.run and replaces in active(run):
        change = Change(replace(change.run, replacing=run.replacing | {replaces: host}))
    return put_in_rack(change.run if change and change.run else run, host, rack) or change


def _add(run: Run, host: str, site: Site | None, ports: int) -> Change | None:
    if host in run.hosts:
        known = run.sites.get(host)
        if site and known and site != known:
            where = f"Host {host} is a member already, at port {known[1]} of {known[0]}."
            raise ApiError(409, "host_exists", f"{where} Give the new host another name.")
        draining = tuple(each for each in run.draining if each != host)
        return Change(replace(run, draining=draining)) if host in run.draining else None
    assert site
    for other, (address, port) in run.sites.items():
        if address == site[0] and abs(port - site[1]) < ports:
            used = f"Host {other} uses ports {port} to {port + ports - 1} of {address}."
            raise ApiError(409, "address_in_use", f"{used} Give {host} another address or port.")
    return Change(replace(run, hosts=(*run.hosts, host), sites={**run.sites, host: site}))


def drain(run: Run, host: str, *, fewer_copies: bool = False) -> Change | None:
    if host not in run.hosts:
        raise ApiError(404, "unknown_host", f"No host is named {host}. The hosts are {', '.join(run.hosts)}.")
    if host in run.draining:
        return None
    if not (left := len(active(run)) - 1):
        raise ApiError(409, "too_few_hosts", f"Host {host} is the last. Add a host first.")
    if left < COPIES and not fewer_copies and host not in run.replacing:
        why = f"Without {host}, each shard would have only {'one copy' if left == 1 else 'two copies'}"
        advice = "Add a host first, or accept that with --fewer-copies (`fewer_copies`)."
        raise ApiError(409, "too_few_hosts", f"{why}, and the loss of a host would stop the run. {advice}")
    replacing = {old: new for old, new in run.replacing.items() if host not in (old, new)}
    return Change(replace(run, draining=(*run.draining, host), replacing=replacing))


def holds(run: Run, placements: Sequence[Placement], host: str) -> str | None:
    """What the cluster still keeps on this host."""
    if copies := sum(host in placement.members for placement in placements):
        return f"{copies} {'copy' if copies == 1 else 'copies'}"
    if host in run.with_transcripts and host in may_run(run):  # Those of a dead host are lost with it.
        return "released transcripts"
    return "an etcd member" if host in (*run.seats, *run.unseated) else None


def note_transcripts(run: Run, host: str, *, kept: bool) -> Change | None:
    if kept == (host in run.with_transcripts):
        return None
    others = (each for each in run.with_transcripts if each != host and each in run.hosts)
    return Change(replace(run, with_transcripts=(*others, *[host] * kept)))


def remove(run: Run, placements: Sequence[Placement], host: str) -> Change | None:
    if host not in run.hosts:
        return None
    if host not in run.draining:
        raise ApiError(409, "host_not_drained", f"Host {host} is active. Drain it first.")
    if what := holds(run, placements, host):
        advice = "Wait for the drain to end."
        if host in may_run(run) - running(run):
            advice += " It is quarantined, so if it is dead, `release` it first."
        raise ApiError(409, "host_not_drained", f"Host {host} still has {what}. {advice}")
    if host in running(run):
        raise ApiError(409, "host_running", f"Host {host} still has workers. Send its node SIGTERM first.")
    return Change(
        replace(
            run,
            hosts=tuple(each for each in run.hosts if each != host),
            draining=tuple(each for each in run.draining if each != host),
            sites={each: site for each, site in run.sites.items() if each != host},
            racks={each: rack for each, rack in run.racks.items() if each != host},
            without_etcd=tuple(each for each in run.without_etcd if each != host),
            quarantined={each: case for each, case in run.quarantined.items() if host_of(each) != host},
            crowded={each: level for each, level in run.crowded.items() if each != host},
        )
    )


def _could_sit(run: Run) -> set[str]:
    return running(run).difference(run.without_etcd)


def seats_wanted(run: Run) -> int:
    layout, able = racks(run), _could_sit(run).union(run.seats)
    # Two members would need each other, so a lone one stays alone until two more hosts can run one.
    if len(layout.hosts) < FEW_SEATS or (len(run.seats) < 2 and len(able & {*layout.hosts}) < FEW_SEATS):
        return min(1, len(run.seats))
    if not run.seats:
        return 0
    return max(FEW_SEATS, len(layout.seats([host for host in layout.hosts if host in able])))


def seats_due(run: Run) -> bool:
    """Whether etcd's members are changing, or due to."""
    if run.unseated or len(run.seats) != seats_wanted(run):
        return True
    return bool(run.seats) and any(take_seat(run, host, ()) for host in _could_sit(run))


def take_seat(run: Run, host: str, away: Sequence[str], stuck: str | None = None) -> Change | None:
    """`host` offers to run an etcd member: an added one, or in place of one that is `away` or draining.

    Or of the one that is `stuck` out of the quorum though its host runs, or one whose rack has too many.
    """
    layout, wanted = racks(run), seats_wanted(run)
    if host not in layout.hosts or host in run.seats or len(run.seats) > wanted:
        return None
    unseated = tuple(each for each in run.unseated if each != host)
    if len(run.seats) < wanted:
        fits = layout.fits(host, [each for each in run.seats if each in layout.hosts], wanted)
        return Change(replace(run, seats=(*run.seats, host), unseated=unseated)) if fits else None
    lost = [each for each in run.seats if each == stuck or (each in away and each not in running(run))]
    # A planned move waits for the last one to end, unless it is from the host that the last one waits for.
    draining = [each for each in run.seats[-1 if run.unseated else 0 :] if each in run.draining]
    surplus = [] if run.unseated else layout.surplus(run.seats, wanted)[::-1]
    for leaving in (*lost, *draining, *surplus):
        staying = [each for each in run.seats if each != leaving]
        if layout.fits(host, staying, wanted):
            return Change(replace(run, seats=(*staying, host), unseated=(*unseated, leaving)))
    return None


def keeps_a_copy(run: Run, host: str) -> bool:
    """Whether this host keeps a copy of the control store, since etcd has too few members to lose a disk."""
    return 0 < len(run.seats) < FEW_SEATS and host in run.hosts and {*run.seats, *run.unseated} != {host}


def awaited_copies(run: Run, placements: Sequence[Placement]) -> list[str]:
    """The hosts whose copies of the control store must have a write before anyone acts on it."""
    if not 0 < len(run.seats) < FEW_SEATS:
        return []
    holders = {host for placement in placements for host in placement.voters}
    return [host for host in run.hosts if host in holders and keeps_a_copy(run, host)][: FEW_SEATS - 1]


def seat_alone(run: Run, host: str) -> Change | None:
    """In a copy of the control store, from which this host is to found etcd again."""
    return (
        None
        if (run.seats, run.unseated) == ((host,), ())
        else Change(replace(run, seats=(host,), unseated=(), recoveries=run.recoveries + 1))
    )


def note_recovery(run: Run, recoveries: int) -> Change | None:
    """Counts it, which shows the other members' disks to be old. And a restore that it lost may have used
    the next timeline's number, whose agents and trainer may still be running."""
    noted = replace(run, recovered=True, recoveries=max(run.recoveries, recoveries))
    return None if noted == run else Change(noted)


def shed_seats(run: Run, damaged: Collection[str] = ()) -> Change | None:
    """Once too few hosts are left for them. Those that are `damaged`, dead or draining go first."""
    if len(run.seats) <= (wanted := seats_wanted(run)):
        return None
    order = sorted(
        run.seats, key=lambda host: (host in damaged, host not in running(run), host in run.draining)
    )
    sound = [host for host in order if host in running(run) and host not in (*run.draining, *damaged)]
    kept = list(dict.fromkeys([*racks(run).pick(sound, wanted), *order]))[:wanted]
    shed = (host for host in run.seats if host not in kept)
    return Change(replace(run, seats=tuple(kept), unseated=(*run.unseated, *shed)))


def seats_moved(run: Run, seats: tuple[str, ...]) -> Change | None:
    """etcd's members were found to be exactly `seats`."""
    return Change(replace(run, unseated=())) if run.unseated and run.seats == seats else None
