"""The configuration of a cluster that `rollbook up` simulates on this machine."""

import re
import secrets
import shlex
from dataclasses import dataclass, field
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from rollbook.config import (
    HOST_NAME,
    HOST_NAME_RULE,
    Config,
    ConfigError,
    Engine,
    Host,
    Model,
    http_url,
    in_words,
    is_loopback,
    load,
)
from rollbook.system import paths
from rollbook.system.durable import write_private

LOOPBACK = "127.0.0.1"
CONFIG_NAME = "rollbook.toml"
STUB_OFFSET = 999
_HOSTS_CHANGED = ".hosts-changed"

T = TypeVar("T")


@dataclass(frozen=True)
class Wishes:
    """What the command line asked for. The rest is as stored, or else the default."""

    hosts: int | None = None
    workers: int | None = None
    port: int | None = None
    control: Literal["etcd", "sqlite"] | None = None
    upstreams: tuple[str, ...] = ()
    rebuild_after_s: float | None = None
    tls: bool | None = None
    engine: dict[str, Any] = field(default_factory=dict)
    """Fields of `Engine`. An empty text takes a stored one away."""
    archive: str | None = None
    """An empty text takes a stored one away."""
    quota_mib: int | None = None
    """0 takes a stored one away."""
    move_mib_s: float | None = None
    quarantine_s: float | None = None
    keepers: int | None = None
    marks: bool | None = None
    shards: int | None = None
    racks: int | None = None
    listen: str | None = None
    public_url: str | None = None
    """An empty text takes a stored one away."""
    agents_port: int | None = None
    """0 takes a stored one away."""
    retention: dict[str, float] = field(default_factory=dict)
    """Fields of `Retention`. A count of 0 takes a stored one away."""
    models: dict[str, Model] = field(default_factory=dict)
    """They take the place of stored `upstreams` and `engine`, as `upstreams` do of stored ones of these."""


@dataclass(frozen=True)
class Plan:
    config: Config
    stub_port: int | None
    new_archive: Path | None = None
    """A directory to create, unless it is there."""


def plan(directory: Path, wishes: Wishes) -> Plan:
    """Reopens the cluster in `directory`, or lays out a new one. Writes nothing."""
    stored = _stored(directory)
    if stored and _has_other_addresses(stored):
        command = f"rollbook node --config {shlex.quote(str(directory / CONFIG_NAME))} --host NAME"
        raise ConfigError(f"The cluster in {directory} is open to other machines. On each, run `{command}`.")

    def fixed(flag: str, wish: T | None, was: T | None, default: T) -> T:
        if wish is not None and was is not None and wish != was:
            raise ConfigError(
                f"The cluster in {directory} was created with {flag} {was}, which cannot change to {wish}. "
                f"Leave out {flag} to reopen it, or use another --dir."
            )
        return next(value for value in (wish, was, default) if value is not None)

    # The command that created the cluster still reopens it after `rollbook host` has changed it.
    wished_hosts = None if paths.exists(directory / _HOSTS_CHANGED) else wishes.hosts
    hosts = fixed("--hosts", wished_hosts, len(stored.hosts) if stored else None, 3)
    workers = fixed("--workers", wishes.workers, stored.workers if stored else None, 2)
    control = fixed("--control", wishes.control, stored.control if stored else None, "sqlite")
    if stored and wishes.shards and not stored.shards:
        raise ConfigError(f"The cluster in {directory} has its shards already. Leave out --shards.")
    shards = fixed("--shards", wishes.shards, stored.shards if stored else None, 0) or None
    port = wishes.port or (stored.port if stored else 8400)
    if stored and control == "etcd":  # Its members know one another by port.
        fixed("--port", port, stored.port, port)
    listen = _checked_address(wishes.listen) if wishes.listen else stored.listen if stored else LOOPBACK
    if stored and control == "etcd":  # And by address.
        fixed("--listen", listen, stored.listen, listen)
    if port + STUB_OFFSET > 65535:
        raise ConfigError(
            f"--port needs {STUB_OFFSET} ports above it, so it is {65535 - STUB_OFFSET} at most."
        )

    upstreams = list(wishes.upstreams)
    models = wishes.models or (stored.models if stored and not upstreams else {})
    if not (upstreams or models) and stored and stored.upstreams != [_stub_url(stored.port)]:
        upstreams = stored.upstreams  # Never put the stub's tokens in a real run's ledger unasked.
    tls = bool(stored and stored.https) if wishes.tls is None else wishes.tls
    certified = tls or control == "etcd" or not is_loopback(listen)  # Sandboxes must reach no other port.
    try:
        config = Config(
            token=stored.token if stored else secrets.token_hex(24),
            hosts=[Host("h0")],
            upstreams=upstreams or [_stub_url(port)],
            dir=str(directory),
            port=port,
            workers=workers,
            listen=listen,
            certificates=str(directory / "rollbook-tls") if certified else None,
            encrypt_loopback=tls or not is_loopback(listen),
            https=tls,
        )
        # Hosts may have been added and removed since the cluster was created.
        offsets = {f"h{i}": i * config.ports_per_host for i in range(hosts)}
        if stored:
            offsets = {name: first - stored.port for name, (_, first) in stored.sites().items()}
        if hosts * config.ports_per_host > STUB_OFFSET:
            raise ValueError(
                f"{hosts} hosts of {workers} workers need {hosts * config.ports_per_host} ports, "
                f"and `up` has {STUB_OFFSET}"
            )
        racks = (stored or config).racks()
        if wishes.racks and not (racks and paths.exists(directory / _HOSTS_CHANGED)):
            if wishes.racks > hosts:
                raise ValueError(f"{hosts} hosts cannot fill {wishes.racks} racks")
            racks = {name: f"r{index * wishes.racks // hosts}" for index, name in enumerate(offsets)}
        changes: dict[str, object] = {
            "hosts": [
                Host(name, _address_at(listen), port + offset, str(directory / name), racks.get(name))
                for name, offset in offsets.items()
            ],
            "keepers": wishes.keepers or (stored or config).keepers,
            "shards": shards,
            "control": control,
            "sqlite": str(directory / "control.db") if control == "sqlite" else None,
            "rebuild_after_s": (stored or config).rebuild_after_s,
            "moves_at_once": (stored or config).moves_at_once,
            "quarantine_s": (stored or config).quarantine_s
            if wishes.quarantine_s is None
            else wishes.quarantine_s,
            "move_mib_s": wishes.move_mib_s or (stored or config).move_mib_s,
            "marks": (stored or config).marks if wishes.marks is None else wishes.marks,
        }
        for name in "archive", "public_url", "agents_port":
            wish = getattr(wishes, name)
            changes[name] = getattr(stored or config, name) if wish is None else wish or None
        if wishes.rebuild_after_s is not None:
            changes["rebuild_after_s"] = wishes.rebuild_after_s
        disk = (stored or config).disk
        quota_mib = disk.quota_mib if wishes.quota_mib is None else wishes.quota_mib or None
        changes["disk"] = msgspec.to_builtins(disk) | {"quota_mib": quota_mib}
        retention = msgspec.to_builtins((stored or config).retention) | wishes.retention
        changes["retention"] = retention | {"checkpoints": retention.get("checkpoints") or None}
        if models:
            changes |= {"models": models, "upstreams": upstreams}
        engine = msgspec.to_builtins(stored.engine if stored and not models else Engine()) | wishes.engine
        changes["engine"] = {key: value for key, value in engine.items() if value != ""}
        config = msgspec.convert(msgspec.to_builtins(config) | msgspec.to_builtins(changes), Config)
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"{in_words(error)}.") from error
    if not stored and config.too_many_shards:
        raise ConfigError(config.too_many_shards)
    # Beside the cluster's own directory, no mount can be missing. Anywhere else, one may be.
    archive = Path(config.archive) if config.archive and "://" not in config.archive else None
    beside = archive and directory.resolve().is_relative_to(archive.resolve().parent)
    is_new = beside and not (stored and stored.archive == config.archive)
    return Plan(config, None if upstreams or models else port + STUB_OFFSET, archive if is_new else None)


def with_host(directory: Path, name: str) -> Config:
    """The stored configuration with this host in it, on the first ports that no host has. Writes nothing."""
    config = require_stored(directory)
    if name in config.sites():
        return config
    if not re.fullmatch(HOST_NAME, name):
        raise ConfigError(HOST_NAME_RULE)
    if _has_other_addresses(config):
        raise ConfigError(
            f"The cluster in {directory} is open to other machines, so give {name} an --address."
        )
    if paths.exists(directory / name) and not paths.exists(directory / name / "node.log"):
        raise ConfigError(f"{directory / name} is not a host's directory. Choose another name.")
    size, taken = config.ports_per_host, [port for _, port in config.sites().values()]
    # Above the others if possible, since a client may still have a removed host's URLs.
    starts = sorted(
        range(config.port, config.port + STUB_OFFSET - size + 1, size), key=lambda p: p < max(taken)
    )
    if not (free := [port for port in starts if port not in taken]):
        raise ConfigError(f"`up` has {STUB_OFFSET} ports, and none are left for {name}.")
    added = Host(name, _address_at(config.listen), free[0], str(directory / name))
    return replace(config, hosts=[*config.hosts, added])


def in_rack(config: Config, name: str, rack: str | None) -> Config:
    """None leaves it where it is, and an empty name takes it out of its rack."""
    if rack is None:
        return config
    return replace(
        config, hosts=[replace(h, rack=rack or None) if h.name == name else h for h in config.hosts]
    )


def without_host(directory: Path, name: str) -> Config:
    config = require_stored(directory)
    return replace(config, hosts=[host for host in config.hosts if host.name != name])


def change_hosts(directory: Path, config: Config) -> None:
    """A running `up` starts the hosts that this adds, and stops those that it leaves out."""
    write_private(directory / _HOSTS_CHANGED, b"")
    store(directory, config)


def store(directory: Path, config: Config) -> None:
    if _has_other_addresses(config):  # The file is copied to those machines, into any folder.

        def relative(path: str | None) -> str | None:
            return path and path.removeprefix(f"{directory}/")

        hosts = [replace(host, dir=relative(host.dir)) for host in config.hosts]
        config = replace(config, hosts=hosts, certificates=relative(config.certificates))
    write_private(directory / CONFIG_NAME, msgspec.toml.encode(config))


def is_spread(config: Config) -> bool:
    return len(config.addresses()) > 1


def _has_other_addresses(config: Config) -> bool:
    return any(host.address != _address_at(config.listen) for host in config.hosts)


def _checked_address(given: str) -> str:
    try:
        return str(IPv4Address(LOOPBACK if given == "localhost" else given))
    except ValueError:
        raise ConfigError(
            f"--listen takes an IPv4 address of this machine, or 0.0.0.0, not {given!r}."
        ) from None


def _address_at(listen: str) -> str:
    """By which the hosts, and the URLs that they give out, name one that listens there."""
    return LOOPBACK if listen == "0.0.0.0" else listen


def require_stored(directory: Path) -> Config:
    if not (stored := _stored(directory)):
        raise ConfigError(f"{directory} has no {CONFIG_NAME}. Give the directory of `rollbook up`.")
    return stored


def _stored(directory: Path) -> Config | None:
    if paths.exists(directory / CONFIG_NAME):
        stored = load(directory / CONFIG_NAME)
        if _has_other_addresses(stored) and not paths.exists(directory / _HOSTS_CHANGED):
            raise ConfigError(
                f"{directory / CONFIG_NAME} was not written by `rollbook up`. Use another --dir."
            )
        return stored
    if paths.exists(directory / "h0") or any(map(_has_ledger, paths.inside(directory))):
        raise ConfigError(f"{directory} has a cluster's data but no {CONFIG_NAME}. Put that file back.")
    return None


def _has_ledger(folder: Path) -> bool:
    try:
        return paths.exists(folder / "ledger")
    except PermissionError:  # Such as `lost+found`. No host of ours could have run there.
        return False


def _stub_url(port: int) -> str:
    return http_url((LOOPBACK, port + STUB_OFFSET)) + "/v1"
