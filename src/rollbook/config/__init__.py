"""The cluster's one configuration file, which is the same on every host."""

import os
import re
from collections import Counter
from collections.abc import Iterable
from difflib import get_close_matches
from ipaddress import ip_address
from os.path import expanduser
from pathlib import Path
from typing import Annotated, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from rollbook.common.racks import Racks
from rollbook.common.tokens import is_read_only
from rollbook.system import paths

S3_URL = re.compile(r"s3://([A-Za-z0-9._-]+)(?:/([^?#\x00-\x1f]*))?")
Port = Annotated[int, Meta(ge=1, le=65535)]
HOST_NAME = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z"
HOST_NAME_RULE = "A host is named by 1 to 63 letters, digits and '._-', starting with a letter or digit."
RACK_NAME_RULE = HOST_NAME_RULE.replace("host", "rack")
_SEPARATOR = re.compile(r"[,;\s]+(?![^/]*@)")
"""Between two URLs, and not inside a password."""
_DNS_NAME = re.compile(r"(?=.{1,253}\Z)(?![0-9.]*\Z)[A-Za-z0-9-]{1,63}(\.[A-Za-z0-9-]{1,63})*")
_ORIGIN = re.compile(r"https?://[A-Za-z0-9.-]+(:[1-9][0-9]{0,4})?/?")
_PLACEHOLDER = re.compile(
    r"\$\{.*\}|\$\(.*\)|\{\{.*\}\}|^(\$(env:)?[A-Za-z_]\w*|%\w+%|<.*>|`.*`|\{\w+\})$"
    r"|^(16 characters or more|at-least-16-characters)$"  # The manual once had these two.
)
_RECORDED = re.compile(r"sampling_mask|top_logprobs:[1-9][0-9]{0,3}")
ANY_NAME = "*"
"""The alias that takes every other name, and requests that give none."""
ModelName = Annotated[str, Meta(min_length=1, max_length=200)]
Site = tuple[str, int]
"""A host's address and first port. The control store's outranks the file's."""
T = TypeVar("T")
E = TypeVar("E", bound="Engine")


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


class Sampling(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What every call is sampled with, in place of the agent's own settings."""

    temperature: Annotated[float, Meta(ge=0, le=100)] | None = None
    top_p: Annotated[float, Meta(gt=0, le=1)] | None = None
    top_k: Annotated[int, Meta(ge=-1, le=2**53)] | None = None
    min_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    repetition_penalty: Annotated[float, Meta(gt=0, le=100)] | None = None
    presence_penalty: Annotated[float, Meta(ge=-2, le=2)] | None = None
    frequency_penalty: Annotated[float, Meta(ge=-2, le=2)] | None = None
    max_tokens: Annotated[int, Meta(ge=1, le=2**53)] | None = None
    """A request's own limit counts if it is lower."""

    def given(self) -> dict[str, float]:
        return dict(msgspec.to_builtins(self))


class Engine(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How the workers use the model servers."""

    api_key: Annotated[str, Meta(pattern=r"^[!-~]+\Z")] | None = None
    update_patience_s: Annotated[float, Meta(gt=0)] = 300
    """How long a call is retried while the servers abort it or answer 503, as they do in a weight update."""
    routed_experts: bool = False
    """Records each token's experts, so that a trainer can replay the routing. It is off since a call with
    none then fails, and answers grow by megabytes. Turn it on to train a mixture of experts, in token-in
    mode. See journal/weight-versions.md."""
    tokenizer: str | None = None
    """A Hugging Face model's name, or a folder. It turns token-in mode on.
    That keeps a rollout in one sample. It is off since it needs the model's files and the `tokens` extra.
    Turn it on for real training. See journal/token-in.md."""
    renderer: str | None = None
    """A model family that `renderers` knows, or "template". The default goes by the tokenizer's name."""
    model: Annotated[str, Meta(min_length=1)] | None = None
    """The name that every call asks the servers for, in place of the agent's.
    It is unset since only the operator knows it. Set it for agents that name models of their own.
    See journal/what-the-engine-gets.md."""
    sampling: Sampling = Sampling()
    """Pins give the trainer samples from the distribution that it assumes. There are none by default, since
    only it knows that. Set them for agents that choose their own. See journal/what-the-engine-gets.md."""
    admin_api_key: Annotated[str, Meta(pattern=r"^[!-~]+\Z")] | None = None
    """SGLang's. It is sent only to abort one generation, whose client has left or whose tokens are to be
    saved. It is a secret, so it has no default. Set it with any SGLang. See journal/real-engines.md."""
    save_every_s: Annotated[float, Meta(ge=0, le=86400)] = 30
    """How often a long generation's tokens are saved in the ledger. With 0 they never are."""
    record: tuple[str, ...] | None = None
    """What every reply must have to be trained on: "sampling_mask", "top_logprobs:K" or both. Unless it is
    empty, masks are also recorded wherever an engine gives them. Top logprobs let a trainer centre its
    scores. They are off since each takes 8 bytes a token, and vLLM's answers grow tenfold. Turn them on if
    the loss uses them. See journal/sampling-masks.md."""

    @property
    def top_logprobs(self) -> int:
        """How many to record for each token."""
        return max((int(each.partition(":")[2] or 0) for each in self.record or ()), default=0)

    def __repr__(self) -> str:
        return f"<Engine with tokenizer {self.tokenizer!r}>"  # Never the key.

    def __post_init__(self) -> None:
        if self.renderer and not self.tokenizer:
            raise ValueError("`renderer` needs `tokenizer`")
        for each in self.record or ():
            if not _RECORDED.fullmatch(each):
                known = '"sampling_mask", and "top_logprobs:K" with K from 1 to 9999'
                raise ValueError(f"`record` has {each!r}, but takes only {known}")


class Model(Engine, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """One of several models. A request picks it by its table's name or an alias."""

    upstreams: Annotated[list[str], Meta(min_length=1)]
    train: bool = True
    aliases: list[ModelName] = []

    def __post_init__(self) -> None:
        super().__post_init__()
        self.upstreams[:] = model_servers(self.upstreams)
        _require_urls("upstreams", self.upstreams)
        if self.api_key and any(urlsplit(url).username is not None for url in self.upstreams):
            raise ValueError("Give the model servers an API key or a password in their URLs, not both")


def _require_urls(key: str, urls: list[str]) -> None:
    for url in urls:
        if not is_http(url):
            raise ValueError(f"{public_url(url)!r} in `{key}` is not an http:// or https:// URL")
        if "?" in url or "#" in url:
            why = "has a query or a fragment, which no server would be sent. Give a key as `api_key`"
            raise ValueError(f"The URL {public_url(re.split('[?#]', url)[0])!r} in `{key}` {why}")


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
    https: bool = False
    """Encrypts keys, the token and replies. It is off since every agent must then trust the CA. Turn it on
    for hosts that are not on loopback, as `rollbook init` does.
    See journal/bugs/token-crosses-the-network-in-clear.md."""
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
        self.upstreams[:] = model_servers(self.upstreams)
        self._check_models()
        _require_urls("etcd", self.etcd)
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
        return [http_url(self._endpoint(host, index, site), tls=self.https) for index in range(self.workers)]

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


def is_http(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False


def model_servers(typed: Iterable[str]) -> list[str]:
    """The base URLs that these stand for. Each may be a list, lack its `/v1`, or be an endpoint's URL."""
    return [_base_url(url) for listed in typed for url in _SEPARATOR.split(listed.strip().rstrip(","))]


def _base_url(url: str) -> str:
    if not is_http(url) or "?" in url or "#" in url:
        return url
    root, path = re.split(r"(?<![:/])(?=/)|\Z", url, maxsplit=1)
    path = re.sub(r"(?i)/v1(/(chat/)?completions|/models|/responses|/messages)?\Z", "/v1", path.rstrip("/"))
    return root + (path or "/v1")


def http_url(endpoint: tuple[str, int], *, tls: bool = False) -> str:
    address, port = endpoint
    scheme = "https" if tls else "http"
    return f"{scheme}://[{address}]:{port}" if ":" in address else f"{scheme}://{address}:{port}"


def archive_location(given: str | os.PathLike[str]) -> str:
    """As a worker must be told it, since its current directory is another."""
    text = os.fspath(given)
    return os.path.abspath(expanduser(text)) if text and "://" not in text else text


def public_url(url: str) -> str:
    """Without the user, password and query that it may hold."""
    scheme, separator, rest = url.partition("://")
    shown = scheme + separator + rest.rpartition("@")[2] if separator else url.rpartition("@")[2]
    return shown.partition("?")[0].partition("#")[0]


def is_loopback(address: str) -> bool:
    """A name is not looked up, since it may resolve differently on each host."""
    try:
        return ip_address(address).is_loopback
    except ValueError:
        return address == "localhost"


def in_words(error: Exception) -> str:
    """msgspec's message, with a sentence in place of any regular expression."""
    if "matching regex" not in str(error):
        return str(error)
    if "api_key" in str(error):
        return "The model servers' `api_key` may have only visible ASCII characters, and no spaces"
    rule = RACK_NAME_RULE if ".rack" in str(error) else HOST_NAME_RULE
    return f"{rule[:-1]} -{str(error).rpartition(' -')[2]}"


def _hint(error: Exception, text: str) -> str:
    """The key on the line that TOML complains of, or the key that was meant. No value: it may be a secret."""
    if at := re.search(r"at line (\d+)|at end of document", str(error)):
        lines = text.split("\n")[: int(at[1]) if at[1] else None]
        keys = re.findall(r"^[ \t]*([\w.-]+)[ \t]*[=:]", "\n".join(lines), re.MULTILINE)
        return f", in or after `{keys[-1]}`" if keys else ""
    if unknown := re.search(r"unknown field `(.*?)`", str(error)):
        known = dict.fromkeys(Host.__struct_fields__, " in one of the `hosts`")
        known |= dict.fromkeys(Model.__struct_fields__, " under [models.NAME]")
        known |= dict.fromkeys(Engine.__struct_fields__, " under [engine]")
        known |= dict.fromkeys(Sampling.__struct_fields__, " under [engine.sampling]")
        known |= dict.fromkeys(Disk.__struct_fields__, " under [disk]")
        known |= dict.fromkeys(Retention.__struct_fields__, " under [retention]")
        known |= dict.fromkeys(Config.__struct_fields__, " before the first [table]")
        for key in get_close_matches(unknown[1].lower(), known, n=1):
            return f". Did you mean `{key}`{known[key] if key == unknown[1] else ''}?"
    return ""


def load(path: Path) -> Config:
    """Paths in the file are relative to it, so that a start from another folder finds the same data."""
    config = _decoded(path, Config)

    def anchored(name: str) -> str:
        return str(path.absolute().parent / expanduser(name))

    hosts = [replace(host, dir=host.dir and anchored(host.dir)) for host in config.hosts]
    sqlite = config.sqlite and anchored(config.sqlite)
    for key in ("certificates", "https_certificates", "etcd_certificates"):
        if folder := getattr(config, key):
            config = replace(config, **{key: anchored(folder)})
    if config.archive and "://" not in config.archive:
        config = replace(config, archive=anchored(config.archive))
    models = {name: _with_tokenizer(table, path) for name, table in config.models.items()}
    config = replace(config, engine=_with_tokenizer(config.engine, path), models=models)
    return replace(config, hosts=hosts, dir=anchored(config.dir), sqlite=sqlite)


class _Tables(Struct, forbid_unknown_fields=True):
    models: Annotated[dict[ModelName, Model], Meta(min_length=1)]


def load_models(path: Path) -> dict[str, Model]:
    """From a file that has only [models.NAME] tables."""
    return {name: _with_tokenizer(table, path) for name, table in _decoded(path, _Tables).models.items()}


def _decoded(path: Path, kind: type[T]) -> T:
    try:
        text = path.read_text(encoding="utf-8-sig")
        return msgspec.toml.decode(text, type=kind)
    except (OSError, UnicodeError) as error:
        raise ConfigError(f"{path}: {error}") from error
    except msgspec.MsgspecError as error:
        misplaced = (
            kind is _Tables and "$.models" not in str(error) and isinstance(error, msgspec.ValidationError)
        )
        hint = ". This file takes only [models.NAME] tables." if misplaced else _hint(error, text)
        raise ConfigError(f"{path}: {in_words(error)}{hint}") from error


def _with_tokenizer(engine: E, path: Path) -> E:
    """A tokenizer's folder is relative to the file."""
    folder = path.absolute().parent / expanduser(engine.tokenizer or "")
    try:
        return (
            replace(engine, tokenizer=str(folder))
            if engine.tokenizer and paths.is_directory(folder)
            else engine
        )
    except OSError as error:
        raise ConfigError(f"{path}: {error}") from error
