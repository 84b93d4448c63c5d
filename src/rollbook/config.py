"""The cluster's one configuration file, which is the same on every host."""

from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

Port = Annotated[int, Meta(ge=1, le=65535)]


class ConfigError(Exception):
    """The configuration, or the machine, does not allow a start. The message is for the operator."""


class Host(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z")]
    address: str = ""
    """Where other hosts reach this one. The default is its name."""
    port: Port | None = None
    dir: str | None = None


class Engine(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How the workers use the model servers."""

    api_key: Annotated[str, Meta(pattern=r"^[!-~]+\Z")] | None = None
    update_patience_s: Annotated[float, Meta(gt=0)] = 300
    """How long a call is retried while the servers abort it or answer 503, as they do in a weight update."""
    routed_experts: bool = False
    tokenizer: str | None = None
    """A Hugging Face model's name, or a folder. It turns token-in mode on."""
    renderer: str | None = None
    """A model family that `renderers` knows, or "template". The default goes by the tokenizer's name."""

    def __post_init__(self) -> None:
        if self.renderer and not self.tokenizer:
            raise ValueError("`renderer` needs `tokenizer`")


class Config(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A host uses `ports_per_host` ports from its `port` up, starting with one HTTP port per worker."""

    token: Annotated[str, Meta(min_length=16)]
    hosts: Annotated[list[Host], Meta(min_length=1)]
    upstreams: Annotated[list[str], Meta(min_length=1)]
    dir: str = "/var/lib/rollbook"
    port: Port = 8400
    workers: Annotated[int, Meta(ge=1, le=256)] = 4
    listen: str = "0.0.0.0"
    control: Literal["etcd", "sqlite"] = "etcd"
    sqlite: str | None = None
    """The control store's file, when all hosts are on one machine."""
    etcd: list[str] = []
    """Client URLs of an etcd that someone else runs. Without them, the first three hosts run one."""
    etcd_prefix: str = "rollbook/"
    """Clusters that share an etcd need different prefixes."""
    rebuild_after_s: Annotated[float, Meta(gt=0)] = 120
    """How long a host may stay away before its copies are rebuilt on other hosts."""
    engine: Engine = Engine()

    def __post_init__(self) -> None:
        if len({host.name for host in self.hosts}) < len(self.hosts):
            raise ValueError("Two hosts have the same name")
        if (self.control == "sqlite") != (self.sqlite is not None):
            raise ValueError('`control = "sqlite"` and `sqlite = "FILE"` go together')
        if self.etcd and self.control != "etcd":
            raise ValueError('`etcd = [...]` needs `control = "etcd"`')
        for url in (*self.upstreams, *self.etcd):
            if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
                raise ValueError(f"{url!r} is not an http:// or https:// URL")
        if self.engine.api_key and any(urlsplit(url).username is not None for url in self.upstreams):
            raise ValueError("Give the model servers an API key or a password in their URLs, not both")
        self._check_ports()

    def _check_ports(self) -> None:
        owners: dict[tuple[str, int], str] = {}
        for host in self.hosts:
            for offset in range(self.ports_per_host):
                address, port = endpoint = self._endpoint(host.name, offset)
                if port > 65535:
                    raise ValueError(f"Host {host.name} needs {self.ports_per_host} ports below 65536")
                if (owner := owners.setdefault(endpoint, host.name)) != host.name:
                    raise ValueError(
                        f"Hosts {owner} and {host.name} both use port {port} of {address}. "
                        f"Each needs {self.ports_per_host} ports from its `port` up"
                    )

    @property
    def ports_per_host(self) -> int:
        return 2 * self.workers + 3

    def host(self, name: str) -> Host:
        for host in self.hosts:
            if host.name == name:
                return host
        raise ConfigError(f"No host is named {name!r}. The hosts are {[host.name for host in self.hosts]}.")

    def host_dir(self, name: str) -> Path:
        return Path(self.host(name).dir or self.dir)

    def _endpoint(self, name: str, offset: int) -> tuple[str, int]:
        host = self.host(name)
        return host.address or host.name, (host.port or self.port) + offset

    def http_endpoint(self, host: str, worker: int) -> tuple[str, int]:
        return self._endpoint(host, worker)

    def worker_urls(self, host: str) -> list[str]:
        return [http_url(self.http_endpoint(host, worker)) for worker in range(self.workers)]

    def peer_endpoint(self, process: str) -> tuple[str, int]:
        """Where a worker (`h0/w1`) or a keeper (`h0/k`) takes requests from the others."""
        host, role = process.split("/")
        return self._endpoint(host, self.workers + (self.workers if role == "k" else int(role[1:])))

    def etcd_members(self) -> dict[str, tuple[str, str]]:
        """The client URL and peer URL of each host that runs an etcd member.

        Two members would stop when either did, so a cluster of two hosts runs one.
        """
        if self.control != "etcd" or self.etcd:
            return {}
        first = 2 * self.workers + 1
        return {
            host.name: (
                http_url(self._endpoint(host.name, first)),
                http_url(self._endpoint(host.name, first + 1)),
            )
            for host in self.hosts[: 3 if len(self.hosts) >= 3 else 1]
        }


def http_url(endpoint: tuple[str, int]) -> str:
    address, port = endpoint
    return f"http://[{address}]:{port}" if ":" in address else f"http://{address}:{port}"


def load(path: Path) -> Config:
    """Paths in the file are relative to it, so that a start from another folder finds the same data."""
    try:
        config = msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=Config)
    except (OSError, UnicodeError, msgspec.MsgspecError) as error:
        raise ConfigError(f"{path}: {error}") from error

    def anchored(name: str) -> str:
        return str(path.absolute().parent / Path(name).expanduser())

    hosts = [replace(host, dir=host.dir and anchored(host.dir)) for host in config.hosts]
    sqlite = config.sqlite and anchored(config.sqlite)
    engine = config.engine
    if engine.tokenizer and Path(anchored(engine.tokenizer)).is_dir():
        engine = replace(engine, tokenizer=anchored(engine.tokenizer))
    return replace(config, hosts=hosts, dir=anchored(config.dir), sqlite=sqlite, engine=engine)
