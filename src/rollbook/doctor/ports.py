"""The ports of this host, and the way to the others'."""

import asyncio
import errno
import socket
from pathlib import Path

from rollbook.config import Config, is_loopback
from rollbook.doctor.finding import Check, Finding
from rollbook.host import machine

CONNECT_S = 3.0
_EPHEMERAL = Path("/proc/sys/net/ipv4/ip_local_port_range")
_RESERVED = Path("/proc/sys/net/ipv4/ip_local_reserved_ports")


def own(config: Config, host: str) -> Finding:
    ports = machine.host_ports(config, host)
    check = Check("ports", f"{host}, {ports[0]} to {ports[-1]}")
    running = machine.is_claimed(config.host_dir(host))
    if not running and (taken := _unusable(config.listen, ports)):
        port, why = next(iter(taken.items()))
        return check.fail(
            f"Cannot listen on {config.listen} at {', '.join(map(str, taken))}: {why}.",
            f"Stop the program that `ss -ltnp 'sport = {port}'` shows, or change `port` or `listen`.",
        )
    first, last = map(int, _EPHEMERAL.read_text().split())
    if any(first <= port <= last and not _is_reserved(port) for port in ports):
        return check.warn(
            "An outgoing connection can take one of them while its process restarts.",
            f"Choose a `port` below {first}, or add them to net.ipv4.ip_local_reserved_ports.",
        )
    return check.ok("Its node is running." if running else "They are free.")


def _unusable(address: str, ports: range) -> dict[int, str]:
    found = {}
    for port in ports:
        try:
            machine.try_port(address, port)
        except OSError as error:
            found[port] = machine.cause(error)
    return found


def _is_reserved(port: int) -> bool:
    spans = [span.split("-") for span in _RESERVED.read_text().strip().split(",") if span]
    return any(int(span[0]) <= port <= int(span[-1]) for span in spans)


async def other(config: Config, host: str) -> Finding:
    """A refusal shows that the machine can be reached, which is all there is to see before a run."""
    address, ports = config.http_endpoint(host, 0)[0], machine.host_ports(config, host)
    check = Check("network", f"{host}, at {address}")
    try:
        found = await asyncio.get_running_loop().getaddrinfo(address, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return check.fail("That name does not resolve.", "Correct its `address`, then run `rollbook init`.")
    resolved = str(found[0][4][0])
    if is_loopback(resolved) and not config.on_loopback and not is_loopback(address):
        return check.fail(f"Here that name means {resolved}.", "Correct /etc/hosts, or give its `address`.")
    errors = dict(zip(ports, await asyncio.gather(*(_connect(address, port) for port in ports)), strict=True))
    blocked = {port: e for port, e in errors.items() if e and not isinstance(e, ConnectionRefusedError)}
    if blocked:
        return check.fail(
            f"Cannot reach {', '.join(map(str, blocked))}: {machine.cause(next(iter(blocked.values())))}.",
            f"Start that machine, and let TCP ports {ports[0]} to {ports[-1]} through between the hosts.",
        )
    if errors[config.peer_endpoint(f"{host}/k")[1]]:
        return check.skip(
            "It refuses connections, so its node is not running or a firewall rejects them.",
            "Run this again once the nodes have started.",
        )
    return check.ok("Its ports can be reached.")


async def shared_name(config: Config, name: str) -> Finding:
    check = Check("dns name", name)
    advice = "Give it one address record for each host, and no other."
    found, *own = await asyncio.gather(
        *map(_addresses, [name, *(site[0] for site in config.sites().values())])
    )
    if not found:
        return check.fail("It does not resolve.", advice)
    if missing := [
        host.name for host, addresses in zip(config.hosts, own, strict=True) if not addresses & found
    ]:
        listed = ", ".join(sorted(found))
        return check.warn(f"It means {listed}, which leaves out {', '.join(missing)}.", advice)
    return check.ok(f"It has an address for each of the {len(own)} hosts.")


async def _addresses(name: str) -> set[str]:
    try:
        found = await asyncio.get_running_loop().getaddrinfo(name, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return set()
    return {str(each[4][0]) for each in found}


async def _connect(address: str, port: int) -> OSError | None:
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(address, port), CONNECT_S)
    except OSError as error:
        # Asyncio merges the refusals of a name's several addresses into one error with no number.
        return ConnectionRefusedError() if f"[Errno {errno.ECONNREFUSED}]" in str(error) else error
    writer.close()
    return None
