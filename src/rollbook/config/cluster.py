"""The settings of a cluster and its hosts, and the ports that follow from them."""

import re
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import asdict, force_setattr, replace

from rollbook.common.racks import Racks
from rollbook.common.tokens import is_read_only
from rollbook.config.models import ANY_NAME, Engine, Model, ModelName
from rollbook.config.urls import S3_URL, http_url, is_loopback, model_servers, require_urls

Port = Annotated[int, Meta(ge=1, le=65535)]
HOST_NAME = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z"
HOST_NAME_RULE = "A host is named by 1 to 63 letters, digits and '._-', starting with a letter or digit."
RACK_NAME_RULE = HOST_NAME_RULE.replace("host", "rack")
_DNS_NAME = re.compile(r"(?=.{1,253}\Z)(?![0-9.]*\Z)[A-Za-z0-9-]{1,63}(\.[A-Za-z0-9-]{1,63})*")
_ORIGIN = re.compile(r"https?://[A-Za-z0-9.-]+(:[1-9][0-9]{0,4})?/?")
_PLACEHOLDER = re.compile(
    r"\$\{.*\}|\$\(.*\)|\{\{.*\}\}|^(\$(env:)?[A-Za-z_]\w*|%\w+%|<.*>|`.*`|\{\w+\})$"
    r"|^(16 characters or more|at-least-16-characters)$"  # The manual once had these two.
)
Site = tuple[str, int]
"""A host's address and first port. The control store's outranks the file's."""


class ConfigError(Exception):
    """The configuration, or the machine, does not allow a start. The message is for the operator."""


class Host(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: Annotated[str, Meta(pattern=HOST_NAME)]
    address: str = ""
    """Where other hosts reach this one. The default is its name."""
    port: Port | None = None
    dir: str | None = None
    rack: Annotated[str, Meta(pattern=HOST_NAME)] | None = None
    """Hosts that may fail together name the same one.
    With three racks, any one can be lost. It is unset since only the operator knows the wiring. Set it when
    hosts share a switch, a power feed or a zone. See journal/racks.md."""


def _require_secret(token: str) -> None:
    if is_read_only(token):
        raise ValueError("`token` is a read-only token, which works only with a worker's URL")
    if token != token.strip() or not token.isprintable():
        raise ValueError("`token` has a control character, or a space at an end, which no header can carry")
    if _PLACEHOLDER.search(token):
        raise ValueError(
            "`token` is a placeholder, which anyone could guess: nothing in this file is expanded. "
            "Put the secret itself there, such as the output of `openssl rand -hex 24`"
        )


class Disk(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """When a host counts as short of space."""

    low_mib: Annotated[int, Meta(ge=0)] | None = None
    """With less than this free, it warns. The default is 10 GiB, or 30% of a smaller disk."""
    full_mib: Annotated[int, Meta(ge=0)] | None = None
    """With less than this free, new calls are refused. The default is 1 GiB, or 10% of a smaller disk."""
    quota_mib: Annotated[int, Meta(ge=1)] | None = None
    """Treat each host's ledger as if it had a disk of this size.
    That leaves room for other programs. It is unset since the disk's own size already counts. Set it on a
    shared disk. See journal/full-disks.md."""

    def __post_init__(self) -> None:
        if self.quota_mib and (self.full_mib or 0) > self.quota_mib / 2:
            raise ValueError("`full_mib` is the room to keep free, so it is at most half of `quota_mib`")


class Retention(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How long the cluster keeps what the trainer has released."""

    released_s: Annotated[float, Meta(ge=0)] = 86400
    """How long a released rollout can be read, if the disks have room."""
    checkpoints: Annotated[int, Meta(ge=1)] | None = None
    """Keep only so many, in the cluster and its archive, besides pinned ones and any that a resume needs.
    Then neither grows. It is unset since only a trainer knows which it is done with, and `Runner` says so.
    Set it for a trainer that does not. See journal/a-week-with-no-operator.md."""


SHARDS_PER_HOST = 32
"""Each costs CPU while idle, and the number is fixed for good. A lone host with 1,024 does not start."""


class Config(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A host uses `ports_per_host` ports from its `port` up, starting with one HTTP port per worker."""

    token: Annotated[str, Meta(min_length=16)]
    hosts: Annotated[list[Host], Meta(min_length=1)]
    upstreams: list[str] = []
    dir: str = "/var/lib/rollbook"
    port: Port = 8400
    workers: Annotated[int, Meta(ge=1, le=256)] = 4
    keepers: Annotated[int, Meta(ge=1, le=32)] | None = None
    """How many processes divide a host's part of the ledger. By default it follows from `workers`."""
    shards: Annotated[int, Meta(ge=1, le=1024)] | None = None
    """How many parts a new cluster's ledger has. By default it follows from `hosts`."""
    listen: str = "0.0.0.0"
    control: Literal["etcd", "sqlite"] = "etcd"
    sqlite: str | None = None
    """The control store's file, when all hosts are on one machine."""
    etcd: list[str] = []
    """Client URLs of an etcd that someone else runs. Without them, three or five of the hosts run one."""
    etcd_prefix: str = "rollbook/"
    """Clusters that share an etcd need different prefixes."""
    certificates: str | None = None
    """The folder that `rollbook init` writes. The hosts and their etcd members then use mutual TLS."""
    encrypt_loopback: bool = True
    """If not, and every host is on loopback, workers and keepers only authenticate one another."""
    dns_name: str | None = None
    """A name with an address for each host. Agents get it in their URLs, and so outlive any one host.
    It is unset since it needs DNS records. Set it when agents use a stock SDK.
    See journal/agents-outlive-a-host.md."""
    public_url: str | None = None
    """Where agents reach the cluster, if that is a balancer or a tunnel. `base_url` then gives it.
    It is unset since agents do best to call workers directly. Set it for sandboxes outside your network.
    See journal/sandboxes.md."""
    agents_port: Port | None = None
    """The first of a second port for each worker, with the agents' routes alone.
    It is unset since it takes more ports. Set it as a `public_url`'s target. See journal/sandboxes.md."""
    https: bool | None = None
    """Encrypts keys, the token and replies. Every agent must then trust the CA, so a host off loopback starts
    only once the file has chosen. See journal/bugs/token-crosses-the-network-in-clear.md."""
    https_certificates: str | None = None
    """A folder with the certificate that agents and the trainer see, in place of the cluster's."""
    etcd_certificates: str | None = None
    """A folder with the CA and client certificate for someone else's etcd, in place of the cluster's."""
    rebuild_after_s: Annotated[float, Meta(gt=0)] = 120
    """How long a host may stay away before its copies are rebuilt on other hosts."""
    quarantine_s: Annotated[float, Meta(ge=0, le=86400)] = 30
    """How long a slow or flapping worker must be steady to serve again, the first time. 0 keeps none out."""
    moves_at_once: Annotated[int, Meta(ge=1)] = 2
    """How many copies may be moving between hosts at once, to balance or drain them."""
    move_mib_s: Annotated[float, Meta(gt=0)] = 64
    """How fast each new copy is filled, on top of what calls are adding to it."""
    drain_s: Annotated[float, Meta(ge=0, le=86400)] = 30
    """How long a worker that was told to stop lets its open calls go on."""
    notice_s: Annotated[float, Meta(ge=0, le=86400)] = 30
    """How long a cluster whose hosts get SIGTERM together waits for a last checkpoint."""
    worker_buffer_mib: Annotated[int, Meta(ge=128)] | None = None
    """The requests and replies that one worker may hold. The default is 2048, or less under `ulimit -v`."""
    archive: Annotated[str, Meta(min_length=1)] | None = None
    """Where every committed checkpoint is saved: a directory that all hosts share, or s3://BUCKET/PREFIX.
    Checkpoints then outlive the cluster. It is unset since only the operator knows such a place. Set it for
    any job that may lose its machines. See journal/archives.md."""
    marks: bool = True
    """Add ten characters to each tool call's id, which prove its reply when an agent sends them back."""
    engine: Engine = Engine()
    disk: Disk = Disk()
    retention: Retention = Retention()
    models: dict[ModelName, Model] = {}
    """In place of `upstreams` and `engine`."""

    def __repr__(self) -> str:
        return f"<Config of {[host.name for host in self.hosts]}>"  # Never the token.

    def __post_init__(self) -> None:
        _require_secret(self.token)
        if len({host.name for host in self.hosts}) < len(self.hosts):
            raise ValueError("Two `hosts` have the same name")
        if (self.control == "sqlite") != (self.sqlite is not None):
            raise ValueError('`control = "sqlite"` and `sqlite = "FILE"` go together')
        if self.etcd and self.control != "etcd":
            raise ValueError('`etcd = [...]` needs `control = "etcd"`')
        if self.listen == "0.0.0.0" and any(":" in host.address for host in self.hosts):
            force_setattr(self, "listen", "::")  # Every address, of both families.
        self.upstreams[:] = model_servers(self.upstreams)
        self._check_models()
        require_urls("etcd", self.etcd)
        if self.dns_name is not None and not _DNS_NAME.fullmatch(self.dns_name):
            raise ValueError("`dns_name` is a name such as rollbook.example.org, with no scheme or port")
        if self.dns_name and len({port for _, port in self.sites().values()}) > 1:
            raise ValueError("`dns_name` needs every host to have the same `port`")
        if self.public_url is not None and not _ORIGIN.fullmatch(self.public_url):
            raise ValueError("`public_url` is a URL such as https://rollbook.example.org, with no path")
        if self.https_certificates and not self.https:
            raise ValueError("`https_certificates` needs `https = true`")
        if self.etcd_certificates and not self.etcd:
            raise ValueError("`etcd_certificates` needs `etcd = [...]`")
        if self.archive and "://" in self.archive and not S3_URL.fullmatch(self.archive):
            raise ValueError("`archive` is a directory or s3://BUCKET/PREFIX, with no credentials in it")
        self._check_ports()

    def _check_models(self) -> None:
        if not (self.models or self.upstreams):
            raise ValueError("Name the model servers, in `upstreams` or in [models.NAME] tables")
        if self.models and (
            beside := [*["upstreams"] * bool(self.upstreams), *msgspec.to_builtins(self.engine)]
        ):
            raise ValueError(
                f"With [models.NAME] tables, `{beside[0]}` goes in each table and not beside them"
            )
        if ANY_NAME in self.models:
            raise ValueError(f'"{ANY_NAME}" cannot name a table. Put it in the `aliases` of one')
        names = Counter(each for name, table in self.tables().items() for each in (name, *table.aliases))
        if twice := [name for name, count in names.items() if count > 1]:
            raise ValueError(f"The name {twice[0]!r} is used twice among the `models` and their `aliases`")

    def tables(self) -> dict[str, Model]:
        """Every model, by name. An alias stands for its table's name, so the servers are asked for that."""
        if not self.models:
            return {"default": Model(**asdict(self.engine), upstreams=self.upstreams)}
        return {
            name: replace(table, model=table.model or name)
            if (table.aliases or not table.train) and ANY_NAME not in table.aliases
            else table
            for name, table in self.models.items()
        }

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
        for host in self.hosts:
            for port in self.agents_ports(host.name):
                if not 0 < port <= 65535 or (self.site(host.name)[0], port) in owners:
                    raise ValueError(
                        f"`agents_port` gives host {host.name} port {port}, which it cannot have"
                    )

    @property
    def too_many_shards(self) -> str | None:
        """For a new cluster. One that has given up hosts keeps its shards."""
        if (self.shards or 0) > (most := SHARDS_PER_HOST * len(self.hosts)):
            return f"`shards` is at most {SHARDS_PER_HOST} for each host, which makes {most}."
        return None

    @property
    def ports_per_host(self) -> int:
        return 2 * self.workers + 3

    def addresses(self) -> list[str]:
        return list(dict.fromkeys(host.address or host.name for host in self.hosts))

    @property
    def on_loopback(self) -> bool:
        return all(map(is_loopback, self.addresses()))

    @property
    def peer_folder(self) -> str | None:
        """The certificates that workers and keepers show one another, if they use TLS."""
        return self.certificates if self.encrypt_loopback or not self.on_loopback else None

    @property
    def https_folder(self) -> str | None:
        return (self.https_certificates or self.certificates) if self.https else None

    def host(self, name: str) -> Host:
        for host in self.hosts:
            if host.name == name:
                return host
        raise ConfigError(f"No host is named {name!r}. The hosts are {[host.name for host in self.hosts]}.")

    def host_dir(self, name: str) -> Path:
        return Path(self.host(name).dir or self.dir)

    def site(self, name: str) -> Site:
        host = self.host(name)
        return host.address or host.name, host.port or self.port

    def sites(self) -> dict[str, Site]:
        return {host.name: self.site(host.name) for host in self.hosts}

    def racks(self) -> dict[str, str]:
        return {host.name: host.rack for host in self.hosts if host.rack}

    def _endpoint(self, name: str, offset: int, site: Site | None = None) -> tuple[str, int]:
        address, port = site or self.site(name)
        return address, port + offset

    def http_endpoint(self, host: str, worker: int) -> tuple[str, int]:
        return self._endpoint(host, worker)

    def agents_ports(self, host: str) -> range:
        """One for each worker. Hosts that share an address keep the distance that their other ports have."""
        first = (self.agents_port or 0) + self.site(host)[1] - self.port
        return range(first, first + self.workers if self.agents_port else first)

    def worker_urls(self, host: str, site: Site | None = None) -> list[str]:
        return [
            http_url(self._endpoint(host, index, site), tls=bool(self.https)) for index in range(self.workers)
        ]

    def named_urls(self) -> list[str]:
        """One for each of a host's workers, under `dns_name`. Each stands for that worker of every host.

        A `public_url` stands for them all.
        """
        if self.public_url:
            return [self.public_url.lower().rstrip("/")]
        first = self.hosts[0].name
        return self.worker_urls(first, (self.dns_name.lower(), self.site(first)[1])) if self.dns_name else []

    def certified_names(self) -> list[str]:
        return [*self.addresses(), *filter(None, [self.dns_name, urlsplit(self.public_url or "").hostname])]

    def peer_endpoint(self, process: str, site: Site | None = None) -> tuple[str, int]:
        """Where a worker (`h0/w1`) or the keepers (`h0/k`, `h0/k1`) take requests from the others."""
        host, role = process.split("/")
        return self._endpoint(host, self.workers + (self.workers if role[0] == "k" else int(role[1:])), site)

    def etcd_urls(self, host: str, site: Site | None = None) -> tuple[str, str]:
        """The client URL and peer URL that an etcd member on that host has."""
        client, peer = (self._endpoint(host, 2 * self.workers + offset, site) for offset in (1, 2))
        return http_url(client, tls=bool(self.certificates)), http_url(peer, tls=bool(self.certificates))

    def etcd_members(self) -> dict[str, tuple[str, str]]:
        """The `etcd_urls` of the hosts that run a member in a new cluster."""
        if self.control != "etcd" or self.etcd:
            return {}
        racks = Racks([host.name for host in self.hosts], self.racks())
        return {host: self.etcd_urls(host) for host in racks.seats(racks.ring())}
