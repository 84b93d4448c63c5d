"""Which checks apply, and their order."""

import asyncio
import shutil
import socket
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from rollbook.client import RollbookError
from rollbook.client.cluster import Cluster
from rollbook.config import ANY_NAME, Config, ConfigError, Engine, Model, load, public_url
from rollbook.doctor import archive, engine, etcd, layout, machine, ports, proxy, router
from rollbook.doctor.finding import Check, Finding
from rollbook.engines.vetting import objection
from rollbook.host.doors import require_closed
from rollbook.host.etcd_member import needs_etcd


class Patient(NamedTuple):
    config: Path | None
    host: str | None
    upstreams: list[str]
    """They replace the configuration's."""
    engine: Engine
    """Their keys."""
    model: str | None
    proxies: list[str]
    rollouts: int


async def examine(patient: Patient) -> AsyncIterator[Finding]:
    tables: dict[str, Model] = {}
    if patient.config:
        check = Check("config", str(patient.config))
        try:
            config = load(patient.config)
            here = _hosts_here(config, patient.host)
        except ConfigError as error:
            yield check.fail(str(error), "Correct that, and run this again.")
            return
        try:
            require_closed(config, patient.config)
            yield check.ok(f"{len(config.hosts)} x {config.workers} workers, with {config.control}.")
        except ConfigError as error:
            yield check.fail(str(error), "No node starts until that is done.")
        yield layout.survives(config)
        async for finding in _hosts(config, here, patient.rollouts):
            yield finding
        tables = {} if patient.upstreams else config.tables()
    async for finding in _servers("all", patient.upstreams, patient.engine, patient.model):
        yield finding
    for name, table in tables.items():
        # As an agent would ask. `--model` is for a model that takes any name.
        asked = patient.model if not config.models or ANY_NAME in table.aliases else table.model or name
        async for finding in _servers(name if config.models else "all", table.upstreams, table, asked):
            yield finding
    if patient.config:
        async for finding in _proxies(patient.config, patient.proxies):
            yield finding


async def _servers(
    subject: str, urls: list[str], settings: Engine, model: str | None
) -> AsyncIterator[Finding]:
    if why := await objection(urls, settings, patience_s=router.PATIENCE_S):
        yield Check("servers", subject).fail(why, "Do that, and run this again.")
    for url in urls:
        if routed := await router.in_front(url, settings):
            yield routed
        yield await engine.tokens(url, settings, model)


def _hosts_here(config: Config, named: str | None) -> list[str]:
    if named:
        return [config.host(named).name]
    return [host.name for host in config.hosts if config.on_loopback or host.name == socket.gethostname()]


async def _hosts(config: Config, here: list[str], rollouts: int) -> AsyncIterator[Finding]:
    if here:
        yield await asyncio.to_thread(machine.sockets)
        yield machine.open_files(config, rollouts)
        if config.archive:
            yield await archive.usable(config.archive)
    else:
        yield Check("host", socket.gethostname()).skip(
            "No host has this machine's name, so ports, files and disk were not checked.",
            "Run this on each host, with --host if it goes by another name.",
        )
    for host in here:
        yield ports.own(config, host)
        for finding in machine.disk(config, host):
            yield finding
    seated = [host for host in here if host in config.etcd_members()]
    if seated and (shutil.which("etcd") or any([await needs_etcd(config, host) for host in seated])):
        yield etcd.program()
    if config.dns_name:
        yield await ports.shared_name(config, config.dns_name)
    others = [ports.other(config, host.name) for host in config.hosts if host.name not in here]
    for finding in await asyncio.gather(*others, *(etcd.server(config, url) for url in config.etcd)):
        yield finding


async def _proxies(path: Path, urls: list[str]) -> AsyncIterator[Finding]:
    if not urls:
        yield Check("proxy", "none named").skip(
            "Whether a proxy hides disconnects was not tested.",
            "If agents come through one, start the cluster and add --proxy URL.",
        )
    for url in urls:
        try:
            cluster = Cluster.from_config(path)
        except (RollbookError, ValueError) as error:
            yield Check("proxy", public_url(url)).fail(str(error), "Correct that, and run this again.")
            continue
        for finding in await proxy.disconnects(cluster, url):
            yield finding
