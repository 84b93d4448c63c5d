"""Adding other machines to a cluster that `rollbook up` began on one.

Its host must first have an address that they can reach, certificates, and etcd in place of SQLite. It takes
up all three in one restart in place. Each step can be repeated, so a command that dies can be run again.
"""

import socket
from pathlib import Path

from msgspec.structs import replace

from rollbook.client.hosts import Hosts
from rollbook.config import Config, ConfigError, Host, is_loopback
from rollbook.host import certificates, local_config, machine
from rollbook.host.etcd_import import import_marker
from rollbook.host.node import longest_drain_s
from rollbook.host.restart import restart_node
from rollbook.system.durable import write_private

_EVERY_ADDRESS = "0.0.0.0"


def open_to_others(directory: Path, found: Hosts, other: str, own: str | None, *, plain_http: bool) -> None:
    """`other` is the address of the machine that is to join, and `own` the one at which it reaches this."""
    config = local_config.require_stored(directory)
    if local_config.is_spread(config):
        return
    if len(found.hosts) > 1 or len(config.hosts) > 1:
        raise ConfigError(
            f"The cluster in {directory} has several hosts on this machine. Before you add another machine, "
            "drain all but one with --fewer-copies, and remove them."
        )
    if not (config.https or plain_http):
        raise ConfigError(
            "This cluster serves plain HTTP, so its token and replies would cross the network unencrypted. "
            "If that network is private, give --plain-http. Otherwise reopen it with `rollbook up --tls`."
        )
    machine.find_etcd()
    [host], [running] = config.hosts, found.hosts
    own = own or (_address_toward(other) if is_loopback(host.address) else host.address)
    if (running.address, running.etcd, config.encrypt_loopback) == (own, True, True):
        return
    machine.require_free_ports(own, [0], "Give --own-address an address of this machine.")
    if config.sqlite:
        write_private(import_marker(config, host.name), config.sqlite.encode())
    config = replace(
        config,
        hosts=[replace(host, address=own)],
        listen=config.listen if config.listen == own else _EVERY_ADDRESS,  # Its agents keep their URLs.
        control="etcd",
        sqlite=None,
        certificates=config.certificates or str(directory / "rollbook-tls"),
        encrypt_loopback=True,
    )
    certificates.issue(config)
    local_config.change_hosts(directory, config)
    restart_node(config, host.name, longest_drain_s(config))


def with_machine(directory: Path, name: str, address: str, port: int | None) -> Config:
    """The stored configuration with this host in it. Writes only a certificate that names it."""
    config = local_config.require_stored(directory)
    if name not in config.sites():
        added = Host(name, address, port, str(directory / name))
        try:
            config = replace(config, hosts=[*config.hosts, added])
            config.__post_init__()
        except ValueError as error:
            raise ConfigError(f"{error}.") from error
    certificates.issue(config)
    return config


def _address_toward(other: str) -> str:
    """By this machine's routes. Nothing is sent."""
    try:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
            sock.connect((other, 1))
            return str(sock.getsockname()[0])
    except OSError as error:
        raise ConfigError(f"This machine has no route to {other}: {error}. Give --own-address.") from error
