"""The requests that list and change the cluster's hosts. Each answers with the list."""

import re
from ipaddress import ip_address
from typing import Any

from rollbook.config import HOST_NAME, HOST_NAME_RULE, RACK_NAME_RULE, Config, Site, is_loopback
from rollbook.core.errors import ApiError
from rollbook.protocol.control import hosts
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request


async def describe(request: Request) -> dict[str, Any]:
    await request.view.refresh()
    return _answer(request)


async def add(request: Request) -> dict[str, Any]:
    body, config = await request.body(forms.AddHost), request.config
    member = request.host in (await request.view.read()).run.hosts
    as_it_is = member and body.address is None and body.port is None
    site = None if as_it_is else _site(config, request.host, body)
    if body.rack and not re.fullmatch(HOST_NAME, body.rack):
        raise ApiError(400, "invalid_request", RACK_NAME_RULE)
    ports, guard = config.ports_per_host, request.guard("hosts", body)
    await hosts.add(request.view, request.host, site, ports, body.timeline, guard, body.rack, body.replaces)
    return _answer(request)


async def drain(request: Request) -> dict[str, Any]:
    body = await request.body(forms.DrainHost)
    guard = request.guard("hosts", body)
    await hosts.drain(request.view, request.host, body.timeline, guard, fewer_copies=body.fewer_copies)
    return _answer(request)


async def remove(request: Request) -> dict[str, Any]:
    body = await request.body(forms.HostChange)
    await hosts.remove(request.view, request.host, body.timeline, request.guard("hosts", body))
    return _answer(request)


async def quarantine(request: Request) -> dict[str, Any]:
    body, at = await request.body(forms.HostChange), request.worker.process.unix_time()
    await hosts.quarantine_host(request.view, request.host, at, body.timeline, request.guard("hosts", body))
    return _answer(request)


async def release(request: Request) -> dict[str, Any]:
    body = await request.body(forms.HostChange)
    await hosts.release_host(request.view, request.host, body.timeline, request.guard("hosts", body))
    return _answer(request)


def _answer(request: Request) -> dict[str, Any]:
    answer, sites = hosts.describe(request.view), request.config.sites() | request.view.run.sites
    for host in answer["hosts"]:
        if site := sites.get(host["name"]):
            workers = request.config.worker_urls(host["name"], site)
            host |= {"address": site[0], "port": site[1], "workers": workers}
    return answer


def _site(config: Config, host: str, body: forms.AddHost) -> Site:
    usual = config.site(config.hosts[0].name)[1] if config.dns_name else config.port
    address, port = body.address or host, body.port or usual
    if not re.fullmatch(HOST_NAME, host):
        problem = HOST_NAME_RULE
    elif not _is_address(address):
        problem = "`address` is an IP address or a name, with no scheme or port."
    elif port + config.ports_per_host > 65536:
        problem = f"A host needs {config.ports_per_host} ports below 65536."
    elif config.dns_name and port != usual:
        problem = f"Agents reach every host as {config.dns_name}, so each needs port {usual}."
    elif not is_loopback(address) and (config.sqlite or not config.peer_folder):
        problem = f"This cluster is set up for one machine, and {address} is not a loopback address."
        problem += " If `rollbook up` runs it, use `rollbook host add --dir`."
    else:
        return address, port
    raise ApiError(400, "invalid_request", problem)


def _is_address(text: str) -> bool:
    try:
        return "%" not in str(ip_address(text))
    except ValueError:
        return bool(re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63}){0,15}", text, re.ASCII))
