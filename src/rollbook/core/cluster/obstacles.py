"""Why a shard that needs a new copy gets none, or a drain waits, in words for the operator."""

from collections.abc import Sequence

from rollbook.core.cluster import balance, hosts
from rollbook.core.cluster.placement import COPIES, Placement, Unfitness
from rollbook.core.cluster.run import Run

_UNFIT: dict[Unfitness, str] = {
    "cramped": "no room",
    "silent": "the keeper does not answer, or cannot reach the control store",
    "dying": "the keeper keeps stopping",
}
_NAMED = 4


def with_room(run: Run) -> set[str]:
    """The hosts that may be given released transcripts."""
    return set(run.hosts) - run.crowded.keys() - set(run.draining)


def drain_obstacle(run: Run, host: str) -> str | None:
    """Why this host cannot hand over its released transcripts, if it has to."""
    waits = host in run.draining and host in run.with_transcripts and host in hosts.may_run(run)
    if not waits or with_room(run) & hosts.running(run):
        return None
    return (
        "no other host that runs has room for its released transcripts. Free some space or add a host. "
        "Or wait until their time is up, or give them up by deleting its folder `released`"
    )


def unfitness(placements: Sequence[Placement], host: str) -> str | None:
    return next((_UNFIT[each.unfit[host]] for each in placements if host in each.unfit), None)


def obstacle(run: Run, placements: Sequence[Placement], shard: int) -> str | None:
    placement = placements[shard]
    leaving = [host for host in placement.voters if host in run.draining][:1]
    if placement.learner or not (leaving or len(placement.voters) < COPIES):
        return None
    racks, takers, up = hosts.racks(run), balance.takers(run, placements), hosts.may_run(run)
    staying = [host for host in placement.voters if host not in leaving]

    def why_not(host: str) -> str | None:
        if host not in up:
            return "not running"
        if host in placement.unfit:
            return _UNFIT[placement.unfit[host]]
        if host in takers or len(placement.voters) < COPIES:  # Any host is better than no copy.
            return None
        if host in run.crowded:
            return "short of disk space"
        return _UNFIT["dying"] if host in hosts.running(run) else "quarantined"

    others = [host for host in racks.hosts if host not in placement.voters]
    fitting, kinds = [host for host in others if racks.fits(host, staying, COPIES)], dict[str, list[str]]()
    for host in fitting:
        if not (why := why_not(host)):
            return None
        kinds.setdefault(why, []).append(host)
    if not kinds:
        return None
    named = (
        f"{', '.join(each[:_NAMED])}{' and others' * (len(each) > _NAMED)} ({why})"
        for why, each in kinds.items()
    )
    said = f"its new copy can go only to {' or '.join(named)}"
    by_rack = ", since the others' racks have theirs. Drain every host of a rack that is gone for good"
    return said + by_rack * (len(fitting) < len(others))
