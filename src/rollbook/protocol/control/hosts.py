"""An operator's requests about hosts, and how far the cluster has got with them."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any

from rollbook.core.cluster import balance, hosts, notice, quarantine
from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.obstacles import drain_obstacle, obstacle, unfitness
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import Change, Run, Site, obeying
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View

logger = logging.getLogger(__name__)

_UNNAMED = Guard("hosts")


async def register(
    process: Process, site: Site, seats: tuple[str, ...], rack: str | None, *, lacks_etcd: bool
) -> None:
    """Tell the other hosts where this one listens and stands, once it is a member."""
    view, host = process.view, process.host
    if host not in view.run.hosts:
        logger.warning("The cluster has no host %s. Waiting for `rollbook host add %s`.", host, host)
        await view.changed.until(lambda: host in view.run.hosts)
    await _insist(view, lambda run: hosts.register(run, host, site, seats))
    await _insist(view, lambda run: hosts.note_etcd(run, host, lacking=lacks_etcd))
    await _insist(view, lambda run: notice.started(run, host))
    await view.changed.until(lambda: _is_placed(view))
    await _insist(view, lambda run: hosts.put_in_rack(run, host, rack))


async def note_recovery(view: View, recoveries: int) -> None:
    await _insist(view, lambda run: hosts.note_recovery(run, recoveries))


async def _insist(view: View, decide: Callable[[Run], Change | None]) -> None:
    trouble = Trouble(logger, "Telling the cluster where this host is")
    while decide(view.run):
        with trouble.catching(ControlUnavailable):
            await view.update(lambda run, _: decide(run))
            continue
        await asyncio.sleep(timing.PING)


def _is_placed(view: View) -> bool:
    """A shard with no record yet has its place from the hosts and their racks."""
    # An earlier release's record has its quorum from the hosts too. A lone host rewrites it as it starts.
    least = 3 if len(view.run.hosts) == 1 else 1
    return bool(view.placements) and all(each.serial and each.format >= least for each in view.placements)


async def add(
    view: View,
    host: str,
    site: Site | None,
    ports: int,
    timeline: int | None = None,
    guard: Guard = _UNNAMED,
    rack: str | None = None,
    replaces: str | None = None,
) -> None:
    await _change(view, lambda run: hosts.add(run, host, site, ports, rack, replaces), timeline, guard)


async def drain(
    view: View, host: str, timeline: int | None = None, guard: Guard = _UNNAMED, *, fewer_copies: bool = False
) -> None:
    await _change(view, lambda run: hosts.drain(run, host, fewer_copies=fewer_copies), timeline, guard)


async def remove(view: View, host: str, timeline: int | None = None, guard: Guard = _UNNAMED) -> None:
    await _change(view, lambda run: hosts.remove(run, view.placements, host), timeline, guard)


async def quarantine_host(
    view: View, host: str, at: float, timeline: int | None = None, guard: Guard = _UNNAMED
) -> None:
    await _change(view, lambda run: quarantine.by_hand(run, host, at), timeline, guard)


async def release_host(view: View, host: str, timeline: int | None = None, guard: Guard = _UNNAMED) -> None:
    await _change(view, lambda run: quarantine.release(run, host), timeline, guard)


async def _change(
    view: View, decide: Callable[[Run], Change | None], timeline: int | None, guard: Guard
) -> None:
    await view.refresh()
    if not _is_placed(view):
        raise ApiError(503, "ledger_unavailable", "The ledger is being created. Try again.")
    refusal = None

    def once(run: Run, _: object) -> Change | None:
        nonlocal refusal
        refusal = None
        if guard.is_done(run):
            return None
        try:
            change = decide(run)
        except ApiError as error:
            refusal = error
            return Change(guard.noted(run, done=False))
        return obeying(run, guard, change)

    await view.update(once, timeline=timeline)
    if refusal:
        raise refusal


def describe(view: View) -> dict[str, Any]:
    run, placements = view.run, view.placements
    running = hosts.running(run)

    def state(host: str) -> str:
        if host not in run.draining:
            return "active"
        return "draining" if hosts.holds(run, placements, host) else "drained"

    return {
        "hosts": [
            {
                "name": host,
                "state": state(host),
                "running": host in running,
                "quarantined": {
                    name: case for name, case in run.quarantined.items() if host_of(name) == host
                },
                "copies": sum(host in placement.voters for placement in placements),
                "leads": sum(host == placement.leader for placement in placements),
                "etcd": host in (*run.seats, *run.unseated),
                "unfit": unfitness(placements, host),
                "rack": run.racks.get(host),
                "stalled": drain_obstacle(run, host),
            }
            for host in run.hosts
        ],
        "moves": [
            {"shard": shard, "source": placement.leaving, "target": placement.learner}
            for shard, placement in enumerate(placements)
            if placement.leaving or placement.learner in running
        ],
        "obstacles": sorted({why for at in range(len(placements)) if (why := obstacle(run, placements, at))}),
        "balanced": balance.settled(run, placements),
        "etcd_moving": hosts.seats_due(run),
    }
