"""Which hosts are to run an etcd member, and moving a member to another host.

A host with no seat takes one by compare-and-set on the run's record, when the holder is draining, has
stayed away, shares its rack with too many others, or runs with a member that is stuck out of the quorum, as
on a hung disk. Only a host with the `etcd` program does, so the choice never falls on one that cannot serve.
With five seats, each count below is two more.

    the old member    the new one                                                  voters
    answers           joins as a learner and is promoted; the old is removed     3, 4, 3
    is away           removes the old, joins and is promoted                       3, 2, 3
    is stuck          joins and catches up, then removes the old and is promoted   3, 2, 3

A stuck member may be sound, behind a cut link. So it stays until the new one has proved that it can serve.

Nothing is kept between the steps: every member's supervisor removes those with no seat once all seats vote.
"""

import asyncio
import logging
from contextlib import suppress
from random import Random
from typing import NamedTuple

import msgspec
from msgspec import Struct

from rollbook.adapters.control_store.etcd import EtcdStore, Unopened
from rollbook.adapters.control_store.etcd_gateway import Json
from rollbook.adapters.control_store.etcd_peers import Disk, Peers
from rollbook.adapters.control_store.etcd_seen import last_seen
from rollbook.adapters.net.listening import listens
from rollbook.common.racks import FEW_SEATS
from rollbook.config import Config, Site, tls
from rollbook.core.cluster import hosts
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import Change, Run
from rollbook.host.etcd_audit import contents
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now
from rollbook.system import paths
from rollbook.system.durable import write_private

log = logging.getLogger(__name__)

LOOK_S = 1.0
STUCK_LOOKS = 30
"""However short `rebuild_after_s` is, a member that is starting again gets this many to catch up."""


class _Known(Struct):
    """What a host last heard, for a start at which etcd cannot be asked."""

    seats: tuple[str, ...]
    unseated: tuple[str, ...] = ()
    sites: dict[str, Site] = {}
    format: int = 1


class _Out(NamedTuple):
    """A member was out of the quorum at each of the latest looks at which the store could be read."""

    since: float
    looks: int


class Seats:
    def __init__(self, config: Config, host: str) -> None:
        self._config = config
        self._host = host
        self._file = config.host_dir(host) / "etcd-seats.json"
        self._known = self._implied = _Known(tuple(config.etcd_members()))
        if self._file in paths.inside(self._file.parent):  # It raises if the disk cannot be read.
            with suppress(OSError, UnicodeError, msgspec.DecodeError):  # The note alone may be damaged.
                self._known = msgspec.json.decode(self._file.read_bytes(), type=_Known)
        self._seen: dict[str, float] = {}
        """When each holder was last found alive, by this host while it has no seat."""
        self._out: dict[str, _Out] = {}
        self._open: tuple[EtcdStore, View] | None = None

    async def aclose(self) -> None:
        if self._open:
            (store, _), self._open = self._open, None
            await store.aclose()

    @property
    def mine(self) -> bool:
        return self._host in self._known.seats

    @property
    def heard(self) -> bool:
        """Whether the seats are the cluster's word, and not only what the file implies."""
        return self._known is not self._implied

    @property
    def members(self) -> dict[str, tuple[str, str]]:
        """The client URL and peer URL of each seat."""
        urls = self._urls()
        return {host: urls[host] for host in self._known.seats if host in urls}

    @property
    def others(self) -> dict[str, str]:
        """The peer URL, by client URL, of each other host that may have a member."""
        holders = {*self._known.seats, *self._known.unseated} - {self._host}
        return dict(urls for host, urls in self._urls().items() if host in holders)

    @property
    def elsewhere(self) -> list[str]:
        """Those of the remaining hosts, and those that the file now gives to any other."""
        holders = {*self._known.seats, *self._known.unseated, self._host}
        moved = [self._config.etcd_urls(host)[0] for host in self.readdressed if host != self._host]
        return [client for host, (client, _) in self._urls().items() if host not in holders] + moved

    @property
    def filed(self) -> dict[str, tuple[str, str]]:
        """The client URL and peer URL that the file gives each other host."""
        return {host: self._config.etcd_urls(host) for host in self._config.sites() if host != self._host}

    async def disks(self, peers: Peers) -> dict[str, Disk | None]:
        """What the file's other hosts say of their disks."""
        asked = {host: peer for host, (_, peer) in self.filed.items()}
        return dict(zip(asked, await asyncio.gather(*map(peers.disk, asked.values())), strict=True))

    @property
    def readdressed(self) -> dict[str, Site]:
        """The hosts to which the file gives another address or port than they last had, with the latter."""
        sites = self._config.sites()
        return {host: was for host, was in self._known.sites.items() if sites.get(host, was) != was}

    def _urls(self) -> dict[str, tuple[str, str]]:
        sites = self._config.sites() | self._known.sites | {self._host: self._config.site(self._host)}
        return {host: self._config.etcd_urls(host, site) for host, site in sites.items()}

    async def read(self, urls: list[str]) -> View:
        """Until the cluster has a record, the seats are those that the file implies."""
        if not self._open:
            store = EtcdStore(
                urls, self._config.etcd_prefix, initialize=False, tls=tls.for_etcd(self._config)
            )
            self._open = store, View(store, Random())
        store, view = self._open
        store.use(urls)
        with suppress(Unopened):
            await view.refresh()
        seen = last_seen(self._config, self._host)
        # An old store's seats are not the cluster's word.
        if not seen or seen.led_to(view.run) or seen.yields_to(view.run):
            self.note(view.run)
        return view

    def note(self, run: Run) -> None:
        if run.seats and (known := _Known(run.seats, run.unseated, run.sites)) != self._known:
            write_private(self._file, msgspec.json.encode(known))
            self._known = known

    def _forget_looks(self) -> None:
        self._seen.clear()
        self._out.clear()

    async def wait_for_one(self, peers: Peers) -> None:
        self._forget_looks()
        urls, trouble = list(self.others), Trouble(log, "Reading which hosts run etcd")
        while True:
            try:
                view = await self.read(urls)
                trouble.succeeded()
                await self._offer(peers, view, urls)
                if self.mine:
                    log.info("etcd gets a member here: the seats are %s", ", ".join(self._known.seats))
                    return
                urls = list(self.others)
            except ControlUnavailable as error:
                trouble.failed(error)
                self._seen.clear()  # In an outage, nobody is to blame.
                urls = await peers.those_in_quorum([*self.others, *self.elsewhere]) or list(self.others)
            await asyncio.sleep(LOOK_S)

    async def _offer(self, peers: Peers, view: View, urls: list[str]) -> None:
        clock, seen, away = asyncio.get_running_loop().time, self._seen, []
        voting = await peers.those_in_quorum([client for client, _ in self.members.values()])
        out = [host for host, (client, _) in self.members.items() if client not in voting]
        for host in self.members:
            if host not in seen or host in hosts.running(view.run) or host not in out:
                seen[host] = clock()
            elif clock() - seen[host] > self._config.rebuild_after_s:
                away.append(host)
        stuck = await self._stuck(view.run, out)
        if hosts.take_seat(view.run, self._host, away, stuck):
            await view.update(lambda run, _: hosts.take_seat(run, self._host, away, stuck))
            await self.read(urls)

    async def _stuck(self, run: Run, out: list[str]) -> str | None:
        """This host must reach a worker there, or the fault may lie only between the two."""
        earlier = {host: self._out.get(host, _Out(now(), 0)) for host in hosts.running(run) if host in out}
        self._out = {host: _Out(since, looks + 1) for host, (since, looks) in earlier.items()}
        if len(run.seats) < FEW_SEATS or len(out) != 1 or (host := out[0]) not in earlier:
            return None
        since, looks = earlier[host]
        if looks < STUCK_LOOKS or now() - since < self._config.rebuild_after_s:
            return None
        worker = min(each for each in run.roster if host_of(each) == host)
        if await listens(self._config.peer_endpoint(worker, run.sites.get(host)), if_silent=False):
            return host
        self._out.clear()
        return None

    @property
    def moving(self) -> bool:
        return bool(self._known.unseated)

    async def make_room(self, peers: Peers, url: str, *, caught_up: bool = False) -> bool:
        """Before joining, remove members with no seat that would be in the way. False if a stuck one is left.

        etcd allows one learner. And with a dead voter among four, the newcomer could not fail in safety.
        """
        members = await peers.members(url)
        if not (strays := await self._strays(members, url)):
            return True
        run, clear = (await self.read([url])).run, True
        staying = set() if caught_up else hosts.running(run).difference(run.draining)
        voters = [member for member in members if not member.get("isLearner")]
        clients = [client for member in voters for client in member.get("clientURLs", [])]
        healthy = set(await peers.those_in_quorum(clients))
        silent = [member for member in voters if not healthy.intersection(member.get("clientURLs", []))]
        if len(silent) > max(1, (len(voters) - 1) // 2):  # The fault is this host's own.
            silent = []
        for member in strays:
            if member in silent and member.get("name") in staying:
                clear = False
            elif member.get("isLearner") or member in silent:
                await _remove(peers, url, member)
        return clear

    async def tidy(self, peers: Peers, url: str) -> None:
        """End a move: once every seat has a voter, remove the members that have none."""
        view = await self.read([url])
        if not self.mine:  # The host that took this one's seat may never come to vote.
            await self._offer(peers, view, [url])
            return
        self._forget_looks()
        if hosts.shed_seats(view.run):
            await self._shed(view)
            return  # The hosts that lose their members first make their copies of the store.
        if not view.run.unseated:
            return
        members = await peers.members(url)
        strays, seats = await self._strays(members, url), self._known.seats
        clients = [client for client, _ in self.members.values()]
        if strays and len(await peers.those_in_quorum(clients)) == len(seats):
            # The dead go first. Beside a lone seat, one that was left to the last would have half the votes.
            alive = await peers.those_in_quorum(
                [url for each in strays for url in each.get("clientURLs", [])]
            )
            for member in sorted(
                strays, key=lambda each: any(url in alive for url in each.get("clientURLs", []))
            ):
                await _remove(peers, url, member)
        # Another seat's holder may be dead, as when a rack is.
        if not strays and len(members) == len(seats) and not any(each.get("isLearner") for each in members):
            await view.update(lambda run, _: hosts.seats_moved(run, seats))

    async def _shed(self, view: View) -> None:
        """Each member is read back first, and only those that were found sound stay."""
        sound = set()
        for host, (client, _) in self.members.items():
            with suppress(ControlUnavailable):
                if await contents(self._config, client):
                    sound.add(host)

        def decide(run: Run, _: object) -> Change | None:
            change = hosts.shed_seats(run, {*run.seats} - sound)
            return change if change and change.run and sound >= {*change.run.seats} else None

        await view.update(decide)

    async def _strays(self, members: list[Json], url: str) -> list[Json]:
        """The seats are read after the members, so that one which has just joined is never among these."""
        await self.read([url])
        peer_urls = {peer for _, peer in self.members.values()}
        return [
            member
            for member in members
            if member.get("name") not in self._known.seats and not peer_urls.intersection(member["peerURLs"])
        ]


async def _remove(peers: Peers, url: str, member: Json) -> None:
    await peers.change(url, "remove", {"ID": member["ID"]})
    log.info("etcd no longer has a member on %s", member.get("name") or member["peerURLs"][0])
