"""A host's directory at a new address is that host, moved, or a copy. Only the operator knows which."""

import asyncio
from contextlib import aclosing, suppress
from random import Random

from rollbook import paths, tls
from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.config import Config, ConfigError, Site
from rollbook.host.etcd_seats import Seats
from rollbook.protocol import timing
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View


def require_unmoved(config: Config, host: str) -> None:
    """The cluster's record outranks this disk's note, which may be from before a move."""
    seats = Seats(config, host)
    was = seats.readdressed.get(host)
    if was or seats.heard or paths.exists(config.host_dir(host) / "ledger"):
        was = asyncio.run(_recorded(config, host, config.etcd or [*seats.others, *seats.elsewhere])) or was
    if was and was != config.site(host):
        raise ConfigError(
            f"Host {host} was last at port {was[1]} of {was[0]}. If it has moved, start it with --moved. "
            "If this is a copy of its directory, that would take its place in the cluster: save a checkpoint "
            "to an archive, and load that into a new cluster."
        )


async def _recorded(config: Config, host: str, urls: list[str]) -> Site | None:
    if not urls:
        return None
    async with aclosing(
        EtcdStore(urls, config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    ) as store:
        view = View(store, Random())
        with suppress(ControlUnavailable, TimeoutError):  # The store may be waiting for this very host.
            await asyncio.wait_for(view.refresh(), timing.PEER)
    return view.run.sites.get(host)
