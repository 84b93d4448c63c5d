"""A network namespace for each sandbox, on one bridge of this machine."""

import ipaddress
import json
import random
import re
from contextlib import suppress
from pathlib import Path

from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.protocol import SandboxError

SANDBOX_ADDRESS, SANDBOX_GATEWAY = "192.168.77.2", "192.168.77.1"
"""What every sandbox takes for its address, and a virtual machine for its router's."""
_RULES = b"""table ip sandbox {
    chain out { type nat hook postrouting priority 100; oif eth0 masquerade; }
    chain in { type filter hook prerouting priority 0; iif eth0 ct state new drop; }
}
"""
_TRIES = 64


class Bridge:
    """Sandboxes reach this machine's addresses, such as `address`, but for loopback. Nothing can call them.

    They reach other machines only if this one forwards and translates their packets.

    All have the same address, behind a translator each. So a memory image can be restored any number of
    times, anywhere, and a copy's old connections are never taken for its original's.
    """

    def __init__(self, address: str = "10.81.0.1/16", device: str = "rollbook0") -> None:
        """Makes the bridge unless it exists. It stays until the machine restarts."""
        if not re.fullmatch(r"[\w-]{1,9}", device, re.ASCII):
            raise ValueError(f"The bridge's name must be up to 9 letters or digits, not {device!r}.")
        self._interface, self._device = ipaddress.IPv4Interface(address), device
        if not 8 <= self._interface.network.prefixlen <= 24:
            raise ValueError(f"{address} must be in a network of /8 to /24, as in 10.81.0.1/16.")
        self.address = str(self._interface.ip)
        for route in json.loads(
            host.run("ip", "-4", "-json", "route", "show", "table", "all", "root", self._interface.network)
        ):
            if route.get("type") is None and route.get("dev") != device:
                raise SandboxError(f"{route['dst']} is in use here. Choose another network than {address}.")
        try:
            _ip(f"link add {device} address {_mac(self._interface.ip)} type bridge")
        except SandboxError as error:
            if "File exists" not in str(error):
                raise
        _ip(f"addr replace {self._interface} dev {device}", f"link set {device} up")

    def attach(self, box: Path, *, tap: bool) -> None:
        """With `tap`, the namespace gets the device tap0 for a virtual machine."""
        (box / "net").touch()
        host.run("unshare", f"--net={box / 'net'}", "true")
        own = self._plug_in(box)
        lines = ["link set lo up", "link set eth0 up", f"addr add {own}/32 dev eth0"]
        route = f"route add default via {self.address} dev eth0 onlink"
        if tap:
            lines += ["tuntap add tap0 mode tap", "link set tap0 address 02:00:00:01:00:01 up"]
            lines += [f"addr add {SANDBOX_GATEWAY}/30 dev tap0", route]
            host.run(*inside(box), "tee", "/proc/sys/net/ipv4/ip_forward", stdin=b"1")
        else:
            lines += [f"addr add {SANDBOX_ADDRESS}/32 dev lo", f"{route} src {SANDBOX_ADDRESS}"]
        _ip(*lines, under=inside(box))
        host.run(*inside(box), "nft", "-f", "-", stdin=_RULES)

    def _plug_in(self, box: Path) -> ipaddress.IPv4Address:
        """The link's name has its number, so the kernel itself keeps two sandboxes from one address."""
        network = self._interface.network
        for number in random.sample(range(1, network.num_addresses - 1), _TRIES):
            link, address = f"{self._device}{number:06x}", network[number]
            if address == self._interface.ip:
                continue
            peer = ["peer", "name", "eth0", "address", _mac(address), "netns", box / "net"]
            try:
                host.run("ip", "link", "add", link, "type", "veth", *peer)
            except SandboxError as error:
                if "File exists" not in str(error):
                    raise
                continue
            joined = f"link set {link} master {self._device} addrgenmode none"
            _ip(joined, f"link set {link} type bridge_slave isolated on", f"link set {link} up")
            return address
        raise SandboxError(f"{network} has no room for another sandbox.")

    def detach(self, box: Path) -> None:
        """The link goes with the namespace."""
        with suppress(SandboxError):
            host.run("umount", "--lazy", box / "net")


def inside(box: Path) -> list[str]:
    """The words that run a program in the sandbox's network."""
    return ["nsenter", f"--net={box / 'net'}"]


def _mac(address: ipaddress.IPv4Address) -> str:
    """By the address, so that what neighbours remember of an earlier owner stays right."""
    return f"02:52:{address.packed.hex(':')}"


def _ip(*lines: str, under: list[str] | None = None) -> None:
    host.run(*(under or ()), "ip", "-batch", "-", stdin="\n".join([*lines, ""]).encode())
