"""Opens the control store that the configuration names."""

import asyncio
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import aclosing, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_peers import Peers
from rollbook.adapters.control_store.sqlite import SqliteStore
from rollbook.config import Config, tls
from rollbook.protocol.ports import ControlStore, ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.view import View
from rollbook.system import paths

_SEARCH_S = 2.0
_LOOK_S = 1.0
_LEADER_S = 10.0
_TURN_S = 0.1
_MOST_MISSES = 3
"""Looks in a row at which another member is in a quorum, and this host's is not."""


@asynccontextmanager
async def open_control(config: Config) -> AsyncIterator[ControlStore]:
    """Does no I/O on entry, so a process can start while the store is down."""
    store: SqliteStore | EtcdStore
    if config.sqlite is not None:
        store = SqliteStore(Path(config.sqlite))
    elif config.etcd:
        store = EtcdStore(config.etcd, config.etcd_prefix, initialize=True, tls=tls.for_etcd(config))
    else:
        urls = [client for client, _ in config.etcd_members().values()]
        store = EtcdStore(urls, config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    try:
        yield store
    finally:
        await store.aclose()


async def follow_members(config: Config, store: EtcdStore, view: View) -> NoReturn:
    """Keeps `store` pointed at the etcd members that rollbook runs, as they move between hosts."""

    urls = partial(client_urls, config, view)

    def point() -> None:
        if members := urls([*view.run.seats, *view.run.unseated]):
            store.use(members)

    view.listeners.append(point)
    async with aclosing(Peers(tls.for_etcd(config))) as peers:
        while True:
            await asyncio.sleep(_SEARCH_S)
            # The file's first three hosts may all have handed their members on.
            if store.failing and (view.problem or not view.run.serial):
                others = [url for url in urls(config.sites() | view.run.sites) if url not in store.urls]
                if found := await peers.those_in_quorum(others):
                    store.use(found)


async def stay_connected(store: EtcdStore, view: View, worker: str) -> NoReturn:
    """Any worker may get the next checkpoint. Together they ask at most about ten times a second."""
    await view.changed.until(lambda: worker in view.run.roster)
    await asyncio.sleep(_LOOK_S)
    await asyncio.sleep(random.random() * len(view.run.roster) * _TURN_S)
    while True:
        if not view.problem:
            await store.prefer_leader()
        await asyncio.sleep(max(_LEADER_S, len(view.run.roster) * _TURN_S))


async def watch_own_member(config: Config, process: Process) -> NoReturn:
    """It only tells the status. A member that is left out may be sound, and needed for the next election."""
    host, view, misses = process.host, process.view, 0
    async with aclosing(Peers(tls.for_etcd(config))) as peers:
        while True:
            await asyncio.sleep(_LOOK_S)
            others = client_urls(config, view, set(view.run.seats) - {host})
            left_out = bool(
                host in view.run.seats
                and not await peers.in_quorum(config.etcd_urls(host)[0])
                and await peers.those_in_quorum(others)
            )
            with suppress(OSError):  # The disk may be what has failed.
                left_out = left_out and process.control_copy_ready()
            misses = misses + 1 if left_out else 0
            process.control_copy_left_out = misses >= _MOST_MISSES


@asynccontextmanager
async def testing_members(
    config: Config, process: Process
) -> AsyncIterator[Callable[[str], Awaitable[bool]]]:
    """Gives a test of whether this host's member votes, or another's answers at its peer port."""

    async def test(host: str) -> bool:
        if host == process.host:
            return await peers.in_quorum(config.etcd_urls(host)[0])
        if site := (config.sites() | process.view.run.sites).get(host):
            with suppress(ControlUnavailable):
                return bool(await peers.voters_known_at(config.etcd_urls(host, site)[1]))
        return False

    async with aclosing(Peers(tls.for_etcd(config))) as peers:
        yield test


def client_urls(config: Config, view: View, hosts: Iterable[str]) -> list[str]:
    sites = config.sites() | view.run.sites
    return [config.etcd_urls(host, sites[host])[0] for host in hosts if host in sites]


def joining_marker(config: Config, host: str) -> Path:
    """A file that `rollbook node` keeps in place from its etcd member's start until that member votes."""
    return config.host_dir(host) / "etcd.joining"


def recovered_marker(config: Config, host: str) -> Path:
    """`rollbook recover --etcd` leaves it, and it stays until the run's record says so."""
    return config.host_dir(host) / "etcd.recovered"


def noted_recoveries(config: Config, host: str) -> tuple[int, int]:
    """From that marker: the `Run.recoveries` that the recovered store has, and those that it is to have."""
    with suppress(FileNotFoundError):
        found, wanted = map(int, recovered_marker(config, host).read_bytes().split() or (0, 0))
        return found, wanted
    return 0, 0


def narrow_marker(config: Config, host: str) -> Path:
    """A file that the keeper keeps in place while its host's large packets are dropped."""
    return config.host_dir(host) / "etcd.narrow"


def control_copy_ready(config: Config, host: str) -> bool:
    """False while this host's etcd member is catching up, so that the cluster cannot lose another host."""
    return not config.etcd_members() or not paths.exists(joining_marker(config, host))
