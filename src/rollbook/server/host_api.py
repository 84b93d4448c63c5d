"""The requests that list and change the cluster's hosts. Each answers with the list."""

import re
from ipaddress import ip_address
from typing import Any

from rollbook.config import HOST_NAME, HOST_NAME_RULE, Config, Port, Site, is_loopback
from rollbook.core.errors import ApiError
from rollbook.protocol import hosts
from rollbook.protocol.view import View
from rollbook.server.control_forms import Body


class Add(Body):
    address: str | None = None
    port: Port | None = None


class Hosts:
    def __init__(self, view: View, config: Config, name: str) -> None:
        self._view = view
        self._config = config
        self._name = name

    async def describe(self) -> dict[str, Any]:
        await self._view.refresh()
        return self._answer()

    async def add(self, body: Add) -> dict[str, Any]:
        member = self._name in (await self._view.read()).run.hosts
        as_it_is = member and body.address is None and body.port is None
        await hosts.add(
            self._view, self._name, None if as_it_is else self._site(body), self._config.ports_per_host
        )
        return self._answer()

    async def drain(self) -> dict[str, Any]:
        await hosts.drain(self._view, self._name)
        return self._answer()

    async def remove(self) -> dict[str, Any]:
        await hosts.remove(self._view, self._name)
        return self._answer()

    def _site(self, body: Add) -> Site:
        config = self._config
        address, port = body.address or self._name, body.port or config.port
        if not re.fullmatch(HOST_NAME, self._name):
            problem = HOST_NAME_RULE
        elif not _is_address(address):
            problem = "`address` is an IP address or a name, with no scheme or port."
        elif port + config.ports_per_host > 65536:
            problem = f"A host needs {config.ports_per_host} ports below 65536."
        elif not is_loopback(address) and (config.sqlite or not config.peer_folder):
            problem = f"This cluster is set up for one machine, and {address} is not a loopback address."
        else:
            return address, port
        raise ApiError(400, "invalid_request", problem)

    def _answer(self) -> dict[str, Any]:
        answer, sites = hosts.describe(self._view), self._config.sites() | self._view.run.sites
        for host in answer["hosts"]:
            if site := sites.get(host["name"]):
                workers = self._config.worker_urls(host["name"], site)
                host |= {"address": site[0], "port": site[1], "workers": workers}
        return answer


def _is_address(text: str) -> bool:
    try:
        return "%" not in str(ip_address(text))
    except ValueError:
        return bool(re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63}){0,15}", text, re.ASCII))
