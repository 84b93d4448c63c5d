"""A host's directory at a new address is that host, moved, or a copy. Only the operator knows which."""

import asyncio
from contextlib import aclosing, suppress
from random import Random

from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.config import Config, ConfigError, Site, tls
from rollbook.host.etcd_seats import LOOK_S, Seats
from rollbook.protocol import timing
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.system import paths


def require_unmoved(config: Config, host: str) -> bool:
    """Whether that is settled. This disk's note may be from before a move, unlike the run's record."""
    seats = Seats(config, host)
    if not seats.heard and not paths.exists(config.host_dir(host) / "ledger"):
        return True
    sites = asyncio.run(_recorded(config, seats))
    require_site(config, host, (sites or {}).get(host) or seats.readdressed.get(host))
    return sites is not None


async def settle(config: Config, host: str) -> None:
    """For a host that has started without the record. It raises once that shows it to be elsewhere."""
    while True:
        await asyncio.sleep(LOOK_S)
        with suppress(OSError):
            if (sites := await _recorded(config, Seats(config, host))) is not None:
                return require_site(config, host, sites.get(host))


def require_site(config: Config, host: str, was: Site | None) -> None:
    if was and was != config.site(host):
        raise ConfigError(
            f"Host {host} was last at port {was[1]} of {was[0]}. If it has moved, start it with --moved. "
            "If this is a copy of its directory, that would take its place in the cluster: save a checkpoint "
            "to an archive, and load that into a new cluster."
        )


async def _recorded(config: Config, seats: Seats) -> dict[str, Site] | None:
    if not (urls := config.etcd or [*seats.others, *seats.elsewhere]):
        return {}
    async with aclosing(
        EtcdStore(urls, config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    ) as store:
        view = View(store, Random())
        with suppress(ControlUnavailable, TimeoutError):  # The store may be waiting for this very host.
            await asyncio.wait_for(view.refresh(), timing.PEER)
            return view.run.sites
    return None
