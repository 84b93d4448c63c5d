"""Finding a fault's victims, and asking the cluster how it is."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import aiohttp

from rollbook import config
from rollbook.client import AsyncRollbook, Hosts, RollbookError, Status
from rollbook.client.cluster import Cluster
from rollbook.config import tls
from rollbook.drill import processes
from rollbook.drill.cluster import Host, LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.trainer import Trainer

PATIENCE_S = 60.0


def client(cluster: LocalCluster, first: str, timeout_s: float = 30) -> AsyncRollbook:
    """A client that asks the worker `first` for as long as that one answers."""
    found = Cluster.from_dir(cluster.directory)
    urls = sorted(found.urls, key=lambda url: url != first)
    return AsyncRollbook(urls, found.token, timeout_s=timeout_s, ca=found.ca)


def etcd_hosts(cluster: LocalCluster) -> dict[str, Host]:
    """By their members' client URLs. With SQLite there are none."""
    members = config.load(cluster.directory / "rollbook.toml").etcd_members()
    return {members[host.name][0]: host for host in cluster.hosts if host.name in members}


async def etcd_leader(cluster: LocalCluster) -> Host:
    deadline = time.monotonic() + PATIENCE_S
    member = tls.for_etcd(config.load(cluster.directory / "rollbook.toml")) or True
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session:
        while time.monotonic() < deadline:
            for url, host in etcd_hosts(cluster).items():
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    async with session.post(f"{url}/v3/maintenance/status", json={}, ssl=member) as response:
                        status = await response.json()
                    if status.get("leader") and status["leader"] == status["header"]["member_id"]:
                        return host
            await asyncio.sleep(0.1)
    raise DrillError(f"etcd had no leader for {PATIENCE_S:g} s.")


def store_pids(cluster: LocalCluster) -> list[int]:
    """Every etcd member of this cluster, or its SQLite broker."""
    if hosts := etcd_hosts(cluster):
        return [cluster.process_of(host, "etcd") for host in hosts.values()]
    ending = [
        "rollbook.adapters.control_store.sqlite_broker",
        str(cluster.directory.resolve() / "control.db"),
        "",
    ]
    return [process.pid for process in processes.running() if process.command[-3:] == ending]


async def until_status(trainer: Trainer, what: str, holds: Callable[[Status], object]) -> Status:
    deadline, seen = time.monotonic() + PATIENCE_S, ""
    while time.monotonic() < deadline:
        try:
            if holds(status := await trainer.book.status()):
                return status
            seen = "; ".join(status.problems()[:8]) or "no problem"
        except RollbookError as error:
            seen = str(error)
        await asyncio.sleep(0.2)
    raise DrillError(f"The status did not show {what} within {PATIENCE_S:g} s. It showed: {seen}")


async def until_hosts(trainer: Trainer, what: str, left: Callable[[Hosts], str | None]) -> Hosts:
    """`left` says what has yet to happen."""
    deadline = time.monotonic() + 2 * PATIENCE_S
    while waiting := left(hosts := await trainer.book.hosts()):
        if time.monotonic() > deadline:
            raise DrillError(f"The hosts did not show {what} within {2 * PATIENCE_S:g} s: {waiting}")
        await asyncio.sleep(0.1)
    return hosts


async def until_whole(trainer: Trainer) -> None:
    """Until every worker and every copy counts again, so that the next fault is the only one."""
    workers = trainer.cluster.workers
    await trainer.cluster.until_healthy(workers, PATIENCE_S)
    await until_status(
        trainer,
        "a whole cluster",
        lambda status: len(status.workers) == len(workers) and not status.problems(),
    )
    await trainer.fleet.route(workers)
