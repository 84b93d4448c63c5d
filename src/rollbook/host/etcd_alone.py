"""Making sure that the disk of etcd's only member is not an old one, from before the cluster went on.

A lone member is a quorum by itself, so Raft cannot tell. The file's other hosts can: each says which versions
of the store it has seen. The member starts once none of them has seen a later one. A silent host is passed
over only if the store has it as a member and no shard confirms on one copy, since the shards then serve
nothing until a second host's copy has vouched for the store. The hosts are still asked while the member runs.
"""

import asyncio
import os
import socket
from collections.abc import Sequence
from contextlib import ExitStack, aclosing, suppress
from pathlib import Path
from random import Random

from rollbook.adapters.control_store.etcd import EtcdStore, Unopened
from rollbook.adapters.control_store.etcd_peers import Disk, Peers
from rollbook.config import Config, http_url, tls
from rollbook.host.etcd_command import environment
from rollbook.host.etcd_seats import LOOK_S, Seats
from rollbook.host.process import child, describe_exit
from rollbook.protocol.ports import ControlDamaged, ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now
from rollbook.system import paths
from rollbook.system.durable import write_private

_POLL_S = 0.05
_REPLAY_S = 5.0
"""How long etcd gets to replay its log, before the members that it lists are taken for the last ones."""
_STOP_GRACE_S = 1.0
_CALM_S = 5.0
"""Between questions to hosts that all answer."""


class Alone:
    def __init__(self, config: Config, host: str, seats: Seats) -> None:
        self._config, self._host, self._seats = config, host, seats
        self._marker = config.host_dir(host) / "etcd" / "checked"
        """Names the node that found this data to be the latest. No disk is put back under a running one."""
        self._node = _this_process()

    @property
    def is_checked(self) -> bool:
        with suppress(OSError):
            return self._marker.read_bytes() == self._node
        return False

    def note_checked(self) -> None:
        with suppress(OSError):  # A full disk must not keep the member out.
            write_private(self._marker, self._node)

    async def peek(self, peers: Peers, command: Sequence[str], lock: int) -> View | None:
        """Runs etcd on ports that nobody knows, and reads its store. None if it has other voting members."""
        config, secure = self._config, bool(self._config.certificates)
        ports = _free_ports(config.listen, 2)
        client, peer = (http_url((config.site(self._host)[0], port), tls=secure) for port in ports)
        hidden = [
            f"--listen-{kind}-urls={http_url((config.listen, port), tls=secure)}"
            for kind, port in zip(("client", "peer"), ports, strict=True)
        ]
        began = now()
        async with child(
            [*command, *hidden], grace_s=_STOP_GRACE_S, pass_fds=[lock], env=environment()
        ) as etcd:
            while etcd.returncode is None:
                with suppress(ControlUnavailable):
                    if (serves := await peers.in_quorum(client)) or now() > began + _REPLAY_S:
                        if await peers.voters_known_at(peer) > 1:
                            return None
                        if serves:
                            return await self._read(client)
                await asyncio.sleep(_POLL_S)
        raise OSError(f"etcd {describe_exit(etcd.returncode)} as its data was read")

    async def _read(self, url: str) -> View:
        """The view is empty if the store is, or is damaged."""
        config = self._config
        store = EtcdStore([url], config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
        async with aclosing(store):
            view = View(store, Random())
            with suppress(Unopened, ControlDamaged):
                await view.refresh()
        return view

    async def objection(self, peers: Peers, own: View) -> str | None:
        """Why a lone member with the store `own` may not start yet."""
        disks = await self._seats.disks(peers)
        if host := self._host_ahead(disks, own):
            return (
                f"Host {host} has seen writes that this disk lacks, so it is an old one. Start the other "
                f"hosts. If this was the only member, stop the node on {host}, and there run "
                f"`rollbook recover --etcd {host}`."
            )
        guards = own.run.hosts if all(placement.quorum > 1 for placement in own.placements) else ()
        if silent := [host for host, disk in disks.items() if not disk and host not in guards]:
            return (
                f"The file also names {', '.join(silent)}, with which the cluster may have gone on since "
                "this disk was written. Start those, or take any that are gone for good out of the file and "
                "start this node again."
            )
        return None

    def _host_ahead(self, disks: dict[str, Disk | None], own: View) -> str | None:
        """One that has seen a later store. Its word is kept on disk, and stands while it is silent."""
        for host, disk in disks.items():
            note = self._marker.with_name(f"behind-{host}")
            if disk and _is_later(disk, own):
                self._marker.unlink(missing_ok=True)
                with suppress(OSError):
                    note.touch()
                return host
            if disk:
                note.unlink(missing_ok=True)
            elif paths.exists(note):
                return host
        return None

    def forget_objections(self) -> None:
        for note in paths.inside(self._marker.parent, "behind-*"):
            note.unlink()

    async def until_superseded(self, peers: Peers) -> str:
        """Gives a host which shows that the running member, while it is the only one, has an old store."""
        url, filed, pause_s = self._config.etcd_urls(self._host)[0], self._seats.filed, LOOK_S
        clients = {client: host for host, (client, _) in filed.items()}
        while True:
            await asyncio.sleep(pause_s)
            with suppress(ControlUnavailable, OSError):
                if not filed or self._seats.others or len(members := await peers.members(url)) > 1:
                    continue
                disks, rivals = await self._seats.disks(peers), await peers.those_in_quorum([*clients])
                own = await self._read(url)  # Last, so that a sound store is no older than their word.
                if await peers.members(url) != members:
                    continue
                if host := self._host_ahead(disks, own) or next(map(clients.get, rivals), None):
                    self._marker.unlink(missing_ok=True)
                    return host
                pause_s = _CALM_S if all(disks.values()) else LOOK_S


def _is_later(disk: Disk, own: View) -> bool:
    """What a reused machine has of another cluster says nothing of this one."""
    ours = (each for each in disk.versions if own.run.cluster in ("", each.seen.cluster))
    return any(not (version.led_to(own) or version.seen.yields_to(own.run)) for version in ours)


def _this_process() -> bytes:
    """No other process has the same, on any machine, and it stays the same through a restart in place."""
    started = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19]
    return b"%d %s %s" % (os.getpid(), started, Path("/proc/sys/kernel/random/boot_id").read_bytes())


def _free_ports(address: str, count: int) -> list[int]:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with ExitStack() as stack:
        held = [stack.enter_context(socket.create_server((address, 0), family=family)) for _ in range(count)]
        return [each.getsockname()[1] for each in held]
