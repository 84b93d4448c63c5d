"""Runs this host's etcd member, without trusting its disk when there is a choice.

Raft assumes that a member remembers its votes and its log. A disk that comes back old or empty breaks that,
and looks no different from inside. So before each start of etcd we ask the other members:

    the others                  this disk   action
    have a quorum without us    anything    remove our old identity and wipe. With a seat, rejoin as a learner
    have one, and damage        has data    start from the disk. `etcd_audit.py` then replaces the damage
    have one that lost writes   has data    wait, and keep the data. `etcd_seen.py` tells
    have one, since recovered   has data    set the data aside, and go on as in the first row
    have no quorum              has data    start from the disk, since nothing better exists
    are none                    has data    the same, once the file's other hosts agree. See `etcd_alone.py`
    all say they are blank      blank       the first host founds a cluster of one; the others then "rejoin"
    anything else               blank       wait, and tell whoever asks that we are blank

The table does not apply to a member that only a signal ended while its node ran on. That disk cannot have
been put back, and to rejoin would leave the others a vote short, just when a preemption takes hosts.

Silence is never taken for blankness, so a lost disk cannot found a second cluster. Nor is one founded while
any host in the file says that it has served, or on one disk's word if the file names other hosts. Nothing is
kept between the steps of a rejoin: after a crash, the same table applies to whatever is left.

Which hosts have a seat is in the run's record (`etcd_seats.py`). A host with no seat and no data waits.
"""

import asyncio
import logging
import secrets
import shutil
import signal
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import NoReturn
from urllib.parse import urlsplit

from rollbook.adapters.control_store.control import joining_marker, narrow_marker, recovered_marker
from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_gateway import Json
from rollbook.adapters.control_store.etcd_peers import Peer, Peers
from rollbook.adapters.control_store.etcd_seen import last_seen
from rollbook.adapters.net.listening import listens
from rollbook.config import Config, ConfigError, tls
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.cluster.run import Run
from rollbook.host import etcd_import
from rollbook.host.etcd_alone import Alone
from rollbook.host.etcd_audit import Audit, contents
from rollbook.host.etcd_command import bootstrap_flags, environment, standing_flags, version_of
from rollbook.host.etcd_seats import LOOK_S, Seats
from rollbook.host.etcd_space import Space
from rollbook.host.etcd_stand_in import has_data, has_served, set_data_aside, standing_in
from rollbook.host.etcd_survivor import forget_the_others
from rollbook.host.moves import require_site
from rollbook.host.process import child, send
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View
from rollbook.protocol.waiting import beside, now
from rollbook.system import paths
from rollbook.system.durable import sync_directory, write_private

log = logging.getLogger(__name__)

POLL_S = 0.1
ELECTION_WAIT_S = 3.0
"""How long the others get to elect a leader, since this member may just have been theirs."""
CATCH_UP_LIMIT_S = 20.0
MOVE_LIMIT_S = 60.0
"""For one that takes another's place. As it starts, etcd waits long for a member that is silent."""
REMINDER_S = 10.0
MOST_MISSES = 10
"""Looks in a row at which the other members answer and this one does not."""
STOP_GRACE_S = 1.0
QUORUM_TRIES = 4
_STOPPING_LOOK_S = 0.25


def survivor_marker(config: Config, host: str) -> Path:
    """`rollbook recover --etcd` leaves it, and it stays until etcd has forgotten the other members."""
    return config.host_dir(host) / "etcd" / "survivor"


def _workers_note(config: Config, host: str) -> Path:
    return config.host_dir(host) / "etcd" / "workers"


async def _have_quorum(config: Config, urls: list[str]) -> bool:
    async with aclosing(Peers(tls.for_etcd(config))) as peers:
        for _ in range(QUORUM_TRIES):
            if await peers.those_in_quorum(urls):
                return True
            await asyncio.sleep(LOOK_S)
    return False


async def needs_etcd(config: Config, host: str) -> bool:
    """Whether this host has a seat. The file gives a new cluster's, and an older one may have fewer."""
    async with aclosing(Seats(config, host)) as seats:
        if seats.heard or not seats.mine or has_data(config, host):
            return seats.mine
        if paths.exists(config.host_dir(host) / "ledger"):  # It has run, and never with a member.
            return False
        return host in await _seats_now(config, host, list(seats.others))


async def _seats_now(config: Config, host: str, urls: list[str]) -> tuple[str, ...]:
    """With no answer it may be a first start, which waits for this host."""
    store = EtcdStore(urls, config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    async with aclosing(store):
        view = View(store, Random())
        with suppress(ControlUnavailable):
            await view.refresh()
    return view.run.seats or (host,)


def require_same_ports(config: Config, host: str) -> None:
    """Members that all start from their disks look for one another at the ports that they last had."""
    workers = config.workers
    with suppress(OSError, ValueError):
        workers = int(_workers_note(config, host).read_bytes())
    others = list(Seats(config, host).others)
    # If they are where the file says, then it is the note that is wrong.
    if workers != config.workers and others and not asyncio.run(_have_quorum(config, others)):
        raise ConfigError(
            f"`workers` was {workers} and is now {config.workers}, but etcd's ports follow from it, and its "
            f"members know one another by those. Set it back to {workers}. To change it, save a checkpoint "
            "to an archive and load that into a new cluster."
        )


def require_same_sites(config: Config, host: str) -> None:
    """A member can move only by joining the others afresh, so one of them must stay where it was."""
    seats = Seats(config, host)
    if not (was := seats.readdressed.get(host)):
        return
    old = config.peer_endpoint(keeper_name(host), was)
    reused = any(
        at == old[0] and 0 <= old[1] - port < config.ports_per_host for at, port in config.sites().values()
    )
    if not reused and asyncio.run(listens(old, if_silent=False)):
        raise ConfigError(
            f"Host {host} still runs at port {was[1]} of {was[0]}, where this directory was last used. "
            "If this is a copy, it would take that host's place: save a checkpoint to an archive, and load "
            "that into a new cluster. To move the host, stop it there first. If something else has "
            "that place now, delete etcd-seats.json from this directory."
        )
    moved = {each: site for each, site in seats.readdressed.items() if each in seats.members}
    recovering = paths.exists(survivor_marker(config, host))
    if (
        host not in moved
        or len(moved) < max(2, len(seats.members))
        or not has_data(config, host)
        or recovering
    ):
        return
    urls = [*seats.others, *(config.etcd_urls(each)[0] for each in moved if each != host)]
    if not asyncio.run(_have_quorum(config, urls)):
        places = ", ".join(f"{each} at port {port} of {address}" for each, (address, port) in moved.items())
        raise ConfigError(
            f"The file moves all the hosts that run etcd, whose members know one another as {places}. "
            "Set those back. To change them, restart one host at a time with the new file while the others "
            "run, or save a checkpoint to an archive and load that into a new cluster."
        )


class Member:
    def __init__(self, config: Config, host: str, program: str, lock: int, *, settled: bool = True) -> None:
        """Unless `settled`, this may be the old machine of a host that has moved."""
        self._settled = settled
        self._config = config
        self._host = host
        self._program = program
        self._lock = lock
        self._tls = tls.for_etcd(config)
        self._seats = Seats(config, host)
        self._alone = Alone(config, host, self._seats)
        self._client_url, self._peer_url = config.etcd_urls(host)
        self._data = config.host_dir(host) / "etcd"
        self._founding = self._data / "founding"
        """Marks the data of a new cluster that has stored nothing of ours, and so may be founded again."""
        self._joining = joining_marker(config, host)
        self._ahead = self._frozen = False
        self._is_sound = False
        """Its etcd has voted under this node, and nothing has been found wrong with it since."""
        self._learning_since: dict[str, float] = {}
        if self._seats.mine:
            self._joining.touch()

    @property
    def _members(self) -> dict[str, tuple[str, str]]:
        return self._seats.members

    @property
    def _catch_up_s(self) -> float:
        return MOVE_LIMIT_S if self._seats.moving else CATCH_UP_LIMIT_S

    @property
    def _is_founder(self) -> bool:
        return self._host == next(iter(self._members))

    async def run(self) -> int:
        """Runs etcd once, when this host has a seat and it is safe to, and gives its exit code."""
        async with aclosing(Peers(self._tls)) as peers, aclosing(self._seats):
            flags = None
            async with standing_in(self._config, self._host):
                while not flags:
                    if not self._seats.mine and not self._has_data():
                        self._joining.unlink(missing_ok=True)
                        await self._seats.wait_for_one(peers)
                    self._joining.touch()
                    flags = await self._choose_start(peers)
            command, is_recovery = await self._command(flags), self._is_recovering()
            if paths.exists(survivor_marker(self._config, self._host)):
                self._alone.forget_objections()
                log.warning("etcd forgets the other members, as `rollbook recover` asked")
                code = await forget_the_others(self._config, command, self._data, self._lock)
                if code is not None:
                    return code
                self._drop_survivor_marker()
            async with child(command, grace_s=STOP_GRACE_S, pass_fds=[self._lock], env=environment()) as etcd:
                log.info("etcd has pid %d", etcd.pid)
                self._is_sound = await self._become_voter(peers, etcd)
                if not self._is_sound:
                    with suppress(ProcessLookupError):
                        etcd.kill()
                self._alone.note_checked()
                space, trouble = Space(peers, self._client_url), Trouble(log, "Looking after etcd")
                audit = Audit(self._config, peers, self._client_url)
                with (
                    beside(self._freeze_while_narrow(etcd)),
                    beside(self._kill_if_hung(peers, etcd)),
                    beside(self._kill_if_stopping(etcd)),
                    beside(asyncio.sleep(0) if is_recovery else self._stop_if_superseded(peers, etcd)),
                ):
                    while etcd.returncode is None:  # It exits when it is removed.
                        with suppress(TimeoutError):
                            await asyncio.wait_for(etcd.wait(), LOOK_S)
                        with trouble.catching(ControlUnavailable):
                            await space.reclaim()
                            await self._seats.tidy(peers, self._client_url)
                        with trouble.catching(ControlUnavailable):
                            if await audit.outvoted(list(self._seats.others)):
                                log.warning(
                                    "etcd's data differs from the other members', and will be replaced"
                                )
                                self._condemn(etcd)
                code = await etcd.wait()
                self._is_sound &= code in (-signal.SIGTERM, -signal.SIGKILL)
                return code

    def _condemn(self, etcd: asyncio.subprocess.Process) -> None:
        self._is_sound = False
        send(etcd, signal.SIGKILL)

    async def _command(self, flags: list[str]) -> list[str]:
        version = await asyncio.to_thread(version_of, self._program)
        return [self._program, *standing_flags(self._config, self._host, self._data, version), *flags]

    def _is_recovering(self) -> bool:
        """An operator has said that this disk is the one to go on from."""
        return paths.exists(survivor_marker(self._config, self._host)) or self._recovers_from_copy()

    def _recovers_from_copy(self) -> bool:
        markers = etcd_import.import_marker, recovered_marker
        return all(paths.exists(marker(self._config, self._host)) for marker in markers)

    async def _stop_if_superseded(self, peers: Peers, etcd: asyncio.subprocess.Process) -> None:
        host = await self._alone.until_superseded(peers)
        log.warning("etcd stops, since host %s shows that the cluster has gone on without it", host)
        self._condemn(etcd)

    def _drop_survivor_marker(self) -> None:
        with suppress(FileNotFoundError):
            survivor_marker(self._config, self._host).unlink()
            sync_directory(self._data)

    async def _kill_if_hung(self, peers: Peers, etcd: asyncio.subprocess.Process) -> None:
        """One that only lacks a leader keeps its vote, which it could not get back over the same cut link."""
        misses = 0  # Not a time, since this process may have been frozen too.
        while misses < MOST_MISSES:
            await asyncio.sleep(LOOK_S)
            out = not self._frozen and not await peers.answers(self._client_url)
            misses = misses + 1 if out and await peers.those_in_quorum(list(self._seats.others)) else 0
        log.warning("etcd does not answer, and will be replaced")
        self._condemn(etcd)

    async def _kill_if_stopping(self, etcd: asyncio.subprocess.Process) -> None:
        """A scheduler's SIGTERM reaches etcd too, though the last checkpoint needs it.

        It then closes its client port at once, and may wait for a silent member for the rest of the notice.
        """
        while await listens((self._config.listen, urlsplit(self._client_url).port or 0)):
            await asyncio.sleep(_STOPPING_LOOK_S)
        send(etcd, signal.SIGKILL)

    async def _freeze_while_narrow(self, etcd: asyncio.subprocess.Process) -> NoReturn:
        """Keeps etcd frozen while this host's large packets are dropped.

        Its heartbeats are small, so it would go on leading and commit nothing. It cannot hand the lead over
        either, since no other member can catch up with it.
        """
        marker, self._frozen = narrow_marker(self._config, self._host), False
        trouble = Trouble(log, "Looking for the keeper's word on large packets")
        while True:
            with trouble.catching(OSError):
                if paths.exists(marker) != self._frozen:
                    frozen = self._frozen = not self._frozen
                    send(etcd, signal.SIGSTOP if frozen else signal.SIGCONT)
                    log.warning(
                        "etcd %s", "is frozen while large packets are dropped" if frozen else "goes on"
                    )
            await asyncio.sleep(POLL_S)

    async def _choose_start(self, peers: Peers) -> list[str] | None:
        """Applies the table above, and gives etcd's bootstrap flags. None if this host has no seat."""
        was_sound, self._is_sound = self._is_sound, False
        if was_sound and self._seats.mine and self._has_data():
            return self._from_disk("only a signal ended it")
        if self._recovers_from_copy() and self._may_found():
            return self._found()
        clock = asyncio.get_running_loop().time
        started = reminded = clock()
        trouble = Trouble(log, "Joining etcd")
        lone, has_peeked = None, False
        while True:
            others = self._seats.others
            states = await asyncio.gather(*map(peers.state, others, others.values()))
            healthy = [url for url, state in zip(others, states, strict=True) if state is Peer.IN_QUORUM]
            # The members may have moved since this host last heard.
            if healthy := healthy or await peers.those_in_quorum(self._seats.elsewhere):
                try:
                    run = (await self._seats.read(healthy)).run
                    self._require_no_loss(run)
                    if not self._settled:  # Before it removes the member of this name.
                        require_site(self._config, self._host, run.sites.get(self._host))
                    founded = run.serial
                    if not self._seats.mine:
                        await self._leave(peers, healthy[0])
                        return None
                    if founded and await self._may_be_needed(peers, healthy):
                        self._drop_survivor_marker()
                        return self._from_disk("another member is damaged")
                    # A store that is being filled elsewhere, as in a recovery, has yet to give its seats.
                    if founded or (healthy[0] in others and await self._has_turn(peers, healthy[0])):
                        return await self._rejoin(peers, healthy[0])
                except ControlUnavailable as error:
                    trouble.failed(error)
            elif self._may_found() and await self._all_are_new(peers, states):
                return self._found()
            elif not has_peeked:
                lone, has_peeked = await self._store_if_alone(peers), True
                continue
            elif lone and (why := await self._alone.objection(peers, lone)):
                trouble.failed(why)
                await asyncio.sleep(LOOK_S)
            elif self._has_data():
                electing = 2 * states.count(Peer.UNSETTLED) > len(states) + 1
                if not electing or clock() - started > ELECTION_WAIT_S:
                    return self._from_disk("the other members have no quorum")
            elif clock() - reminded > REMINDER_S:
                reminded = clock()
                log.warning(
                    "etcd has no data here, and is waiting for %s: either to have a quorum, or all to be "
                    "running with no data, as on a first start. If this host had the only member and has "
                    "lost its disk, stop another host's node, and there run `rollbook recover --etcd`",
                    " and ".join(others or self._seats.filed),
                )
            await asyncio.sleep(POLL_S)

    async def _store_if_alone(self, peers: Peers) -> View | None:
        """What this disk has, if it is a lone member's that the file's other hosts have yet to agree to."""
        seats = self._seats
        if not (seats.filed and self._has_data()) or self._alone.is_checked or self._is_recovering():
            return None
        # Without a note of the seats, only etcd can say whether a cluster that has served had one member.
        if seats.others and (seats.heard or not has_served(self._config, self._host)):
            return None
        command = await self._command(bootstrap_flags("existing", {self._host: self._peer_url}))
        return await self._alone.peek(peers, command, self._lock)

    async def _all_are_new(self, peers: Peers, members: list[Peer]) -> bool:
        """`members` are the other seats' states. With no other seat, every host in the file must answer."""
        if any(state is not Peer.BLANK for state in members):
            return False
        disks = (await self._seats.disks(peers)).values()
        return all(disk.blank and not disk.served if disk else bool(members) for disk in disks)

    def _has_data(self) -> bool:
        return has_data(self._config, self._host)

    def _require_no_loss(self, run: Run) -> None:
        """A quorum of old disks has forgotten writes that this disk may be the last to have."""
        seen = last_seen(self._config, self._host) if self._has_data() else None
        if seen and seen.yields_to(run):
            folder = set_data_aside(self._config, self._host)
            log.warning("etcd was recovered from another disk, so this one's data is moved to %s", folder)
        # Once it has been found out, a record that has merely forgotten so old a version will not do.
        elif seen and (not seen.led_to(run) or (self._ahead and seen.serial < min(run.stamps, default=0))):
            self._ahead = True
            raise ControlUnavailable(
                f"The other members lack version {seen.serial} of the run's record, so {self._data} is kept "
                "and this member stays out. If no other disk was put back, its note of that is damaged: move "
                "the folder away, which gives it up. To go on from it, stop all nodes, move the others' etcd "
                f"folders away, and follow `rollbook recover --etcd {self._host}`."
            )

    async def _may_be_needed(self, peers: Peers, healthy: list[str]) -> bool:
        """A member that joins may be given a copy of a damaged one."""
        belongs = self._has_data() and any(map(self._is_us, await peers.members(healthy[0])))
        return belongs and not all([await contents(self._config, url) for url in healthy])

    def _from_disk(self, why: str) -> list[str]:
        log.info("etcd starts from its disk: %s", why)
        # Ignored if the data is whole. If it is not, "existing" forbids a new cluster.
        return bootstrap_flags("existing", {self._host: self._peer_url})

    def _may_found(self) -> bool:
        return self._is_founder and (not self._has_data() or paths.exists(self._founding))

    def _found(self) -> list[str]:
        log.info("etcd founds a new cluster: no member has any data")
        self._wipe()
        self._founding.touch()
        sync_directory(self._data)
        flags = bootstrap_flags("new", {self._host: self._peer_url})
        return [*flags, f"--initial-cluster-token={secrets.token_hex(8)}"]

    async def _has_turn(self, peers: Peers, url: str) -> bool:
        """On a first start, take turns: etcd drops one of two concurrent changes without an answer."""
        return _voters(await peers.members(url)) >= list(self._members).index(self._host)

    async def _rejoin(self, peers: Peers, url: str) -> list[str]:
        await self._leave(peers, url)
        await self._seats.make_room(peers, url)
        await self._drop_stale_learner(peers, url)
        added = await peers.change(url, "add", {"peerURLs": [self._peer_url], "isLearner": True})
        log.info("etcd joins as a fresh learner")
        names = {peer_url: name for name, (_, peer_url) in self._members.items()}
        cluster = {
            member.get("name") or names.get(member["peerURLs"][0], member["ID"]): member["peerURLs"][0]
            for member in added["members"]
        }
        return bootstrap_flags("existing", cluster)

    async def _drop_stale_learner(self, peers: Peers, url: str) -> None:
        """etcd allows one, and its host may have died as it joined. A live one would have started again."""
        learners = [member["ID"] for member in await peers.members(url) if member.get("isLearner")]
        self._learning_since = {id: self._learning_since.get(id, now()) for id in learners}
        for id, since in self._learning_since.items():
            if now() - since > self._catch_up_s:
                await peers.change(url, "remove", {"ID": id})

    async def _leave(self, peers: Peers, url: str) -> None:
        for member in await peers.members(url):
            if self._is_us(member):
                await peers.change(url, "remove", {"ID": member["ID"]})
        self._wipe()  # Only now: until the removal commits, a quorum might still need this data.
        etcd_import.import_marker(self._config, self._host).unlink(missing_ok=True)

    def _is_us(self, member: Json) -> bool:
        return member.get("name") == self._host or self._peer_url in member["peerURLs"]

    def _wipe(self) -> None:
        """Renames first, so that a crash leaves all of the data or none."""
        discarded = self._data.with_name("etcd.discarded")
        with suppress(FileNotFoundError):
            shutil.rmtree(discarded)
        with suppress(FileNotFoundError):
            self._data.rename(discarded)
        self._data.mkdir(mode=0o700)
        sync_directory(self._data.parent)
        with suppress(FileNotFoundError):
            shutil.rmtree(discarded)

    async def _become_voter(self, peers: Peers, etcd: asyncio.subprocess.Process) -> bool:
        """False if etcd exits, or is still left out long after the others have a quorum."""
        clock = asyncio.get_running_loop().time
        started, trouble = clock(), Trouble(log, "Making etcd a voting member")
        limit_s = self._catch_up_s
        deadline = started + limit_s
        while etcd.returncode is None:
            try:
                if await peers.in_quorum(self._client_url):
                    deadline = clock() + limit_s
                    await self._note_own_address(peers)
                    await self._open_store(peers)
                    with suppress(OSError):  # A full disk must not keep it out.
                        write_private(_workers_note(self._config, self._host), b"%d" % self._config.workers)
                    self._joining.unlink(missing_ok=True)
                    log.info("etcd is a voting member")
                    return True
                healthy = await peers.those_in_quorum(list(self._seats.others))
                if not healthy:
                    deadline = clock() + limit_s
                elif clock() > deadline:
                    log.warning("etcd did not catch up in %g s", limit_s)
                    return False
                else:
                    await self._promote(peers, healthy[0])
            except ControlUnavailable as error:
                if clock() > started + REMINDER_S:  # A learner is refused until it has caught up.
                    trouble.failed(error)
            await asyncio.sleep(POLL_S)
        return False

    async def _promote(self, peers: Peers, url: str) -> None:
        for member in await peers.members(url):
            if self._is_us(member) and member.get("isLearner"):
                if self._seats.moving:  # A learner serves clients only once it has caught up.
                    caught_up = await peers.answers(self._client_url)
                    if not await self._seats.make_room(peers, url, caught_up=caught_up):
                        return
                await peers.change(url, "promote", {"ID": member["ID"]})

    async def _open_store(self, peers: Peers) -> None:
        """Raises unless the store is open to clients. The founder opens it once every member votes."""
        voters = _voters(await peers.members(self._client_url))
        complete = self._is_founder and voters >= len(self._members)
        store = partial(EtcdStore, [self._client_url], self._config.etcd_prefix, tls=self._tls)
        marker = etcd_import.import_marker(self._config, self._host)
        if complete:
            async with aclosing(store(initialize=False)) as unopened:
                await etcd_import.fill(marker, unopened)
            self._founding.unlink(missing_ok=True)
            sync_directory(self._data)
        async with aclosing(store(initialize=complete)) as opened:
            await opened.read()
        await etcd_import.retire_source(marker)

    async def _note_own_address(self, peers: Peers) -> None:
        """A lone member cannot move by joining afresh, and later ones would look for it in vain."""
        own, *others = await peers.members(self._client_url)
        if not others and own["peerURLs"] != [self._peer_url]:
            await peers.change(self._client_url, "update", {"ID": own["ID"], "peerURLs": [self._peer_url]})


def _voters(members: list[Json]) -> int:
    return sum(not member.get("isLearner") for member in members)
