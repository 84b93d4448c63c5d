"""`rollbook host`."""

import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.output import plain, print_json, print_table
from rollbook.system import paths

if TYPE_CHECKING:
    from rollbook.client import Hosts, Rollbook

app = typer.Typer(
    help="Add, drain, quarantine, replace and remove hosts while it runs. Every command is safe to repeat.",
    no_args_is_help=True,
    rich_markup_mode=None,
)

POLL_S = 0.25

Name = Annotated[str, Argument(metavar="NAME", help="The host's name.")]
Address = Annotated[
    str | None, Option(help="Where the other hosts reach it.", show_default="from --config, or else its name")
]
Port = Annotated[
    int | None,
    Option(min=1, max=65535, help="Its first port.", show_default="from --config, or the cluster's"),
]
Rack = Annotated[
    str | None, Option(help="The rack that it stands in.", show_default="from --config, or as it was")
]
Wait = Annotated[bool, Option(help="Show progress until it is done. The cluster goes on either way.")]


class _Operator:
    def __init__(self, book: "Rollbook", directory: Path | None, config: Path | None) -> None:
        self.book = book
        self._directory = directory
        self._config = config
        self.own_address: str | None = None
        self.plain_http = False
        self.replaced: str | None = None

    def add(self, name: str, address: str | None, port: int | None, rack: str | None) -> None:
        from rollbook.config import ConfigError, load
        from rollbook.host import local_config

        if self._directory:
            if address:
                self._add_machine(self._directory, name, address, port, rack)
                return
            if port:
                raise ConfigError("On its own machine, `rollbook up` chooses the port.")
            config = local_config.in_rack(local_config.with_host(self._directory, name), name, rack)
            address, port = config.site(name)
            self.book.add_host(name, address=address, port=port, rack=rack, replaces=self.replaced)
            local_config.change_hosts(self._directory, config)
            return
        if filed := self._config and load(self._config).racks().get(name):
            if rack not in (None, filed):  # The host's next start would undo it.
                raise ConfigError(f"{self._config} puts {name} in rack {filed}. Change it there.")
            rack = filed
        if self._config and not (address or port):
            config = load(self._config)
            if name not in config.sites() and not self.book.hosts().find(name):
                raise ConfigError(
                    f"{self._config} has no host {name}. Put it in `hosts`, and run "
                    f"`rollbook init --config {self._config}` for a certificate that names it."
                )
            address, port = config.sites().get(name, (None, None))
        self.book.add_host(name, address=address, port=port, rack=rack, replaces=self.replaced)

    def _add_machine(
        self, directory: Path, name: str, address: str, port: int | None, rack: str | None
    ) -> None:
        from rollbook.config import HOST_NAME, HOST_NAME_RULE, ConfigError
        from rollbook.host import certificates, local_config, spreading

        if not re.fullmatch(HOST_NAME, name):
            raise ConfigError(HOST_NAME_RULE)
        certificates.name_for(address)  # Before anything restarts.
        spreading.open_to_others(
            directory, self.book.hosts(), address, self.own_address, plain_http=self.plain_http
        )
        config = local_config.in_rack(spreading.with_machine(directory, name, address, port), name, rack)
        self.book.add_host(
            name, address=address, port=port or config.site(name)[1], rack=rack, replaces=self.replaced
        )
        local_config.change_hosts(directory, config)
        files = f"{directory / local_config.CONFIG_NAME} and {config.certificates}"
        typer.echo(f"Copy {plain(files)} to {name}, side by side (`scp -rp`), and run there:", err=True)
        typer.echo(f"  rollbook node --config {local_config.CONFIG_NAME} --host {name}", err=True)

    def remove(self, name: str) -> None:
        from rollbook.host import local_config

        host = self.book.hosts().find(name)
        if self._directory and (not host or host.state == "drained"):
            local_config.change_hosts(self._directory, local_config.without_host(self._directory, name))
            self.wait(lambda hosts: _until_stopped(hosts, name))
        self.book.remove_host(name)

    def wait(self, left: Callable[["Hosts"], str | None]) -> None:
        said, began = None, time.monotonic()
        while waiting := left(self.book.hosts()):
            if waiting != said:
                typer.echo(f"{time.monotonic() - began:5.1f} s  {plain(waiting)}", err=True)
            said = waiting
            time.sleep(POLL_S)
        self.book.enter_timeline(self.book.status().timeline)  # A trainer may have restored meanwhile.


def _until_stopped(hosts: "Hosts", name: str) -> str | None:
    host = hosts.find(name)
    return f"waiting for the node on {name} to stop: send it SIGTERM" if host and host.running else None


@contextmanager
def _operating(target: Target, as_json: bool) -> Iterator[_Operator]:
    """Ends by printing the hosts."""
    from rollbook.config import ConfigError

    with target.connect(as_json) as book:
        # A client's own way to learn the timeline needs a worker that has joined, and the last of two
        # hosts cannot join until the dead one is drained.
        if not book._timeline.used and (status := book.status()).control != "unavailable":
            book.enter_timeline(status.timeline)
        where = target.or_environment()
        directory, config = where.directory, where.config
        if directory:
            directory = directory.expanduser().resolve()
            directory = directory.parent if paths.is_file(directory) else directory
        try:
            yield _Operator(book, directory, config and config.expanduser())
        except ConfigError as error:
            fail(error, Exit.USAGE)
        _show(book.hosts(), as_json)


def _show(found: "Hosts", as_json: bool) -> None:
    if as_json:
        print_json(found.as_json())
        return
    rows = (
        [h.name, h.address, h.port, h.rack, h.state, _yes(h.running), h.copies, h.leads, _yes(h.etcd)]
        for h in found.hosts
    )
    print_table(["HOST", "ADDRESS", "PORT", "RACK", "STATE", "RUNNING", "COPIES", "LEADS", "ETCD"], rows)
    for name, case in (each for host in found.hosts for each in host.quarantined.items()):
        print(plain(f"The {case.describe(name)}."))
    for host in (each for each in found.hosts if each.unfit):
        print(plain(f"Copies cannot move to {host.name}: {host.unfit}."))
    for obstacle in found.obstacles:
        print(plain(f"A shard waits, as {obstacle}."))
    for move in found.moves:
        source = f" from {move.source}" if move.source else ""
        print(plain(f"Shard {move.shard} is being copied{source} to {move.target}."))


def _yes(true: bool) -> str:
    return "yes" if true else "no"


@app.command("list")
@with_target()
def list_hosts(target: Target, as_json: Json = False) -> None:
    """Show each host's state, copies and leads, and the moves under way.

    \b
    Example:
      rollbook host list --config rollbook.toml
    """
    with _operating(target, as_json):
        pass


@app.command()
@with_target()
def add(
    target: Target,
    name: Name,
    address: Address = None,
    port: Port = None,
    rack: Rack = None,
    own_address: Annotated[
        str | None,
        Option(help="With --dir, where other machines reach this one.", show_default="by its route to them"),
    ] = None,
    plain_http: Annotated[
        bool, Option("--plain-http", help="With --dir, accept that agents use no TLS between machines.")
    ] = False,
    wait: Wait = True,
    as_json: Json = False,
) -> None:
    """Add a host, which gets its share of the copies once its node runs.

    For a member, end its drain, and put it in the rack that is given.

    \b
    Examples:
      # After putting policy16 in the file, running `rollbook init` and copying both to it:
      rollbook host add policy16 --config /etc/rollbook.toml
      # `rollbook up` starts the new host:
      rollbook host add h3 --dir run1
      # Another machine, for the one host of `rollbook up`:
      rollbook host add gpu1 --address 10.0.0.2 --dir run1
    """
    with _operating(target, as_json) as operator:
        operator.own_address, operator.plain_http = own_address, plain_http
        operator.add(name, address, port, rack)
        if wait:
            operator.wait(lambda hosts: hosts.until_added(name))


@app.command()
@with_target()
def drain(
    target: Target,
    name: Name,
    fewer_copies: Annotated[
        bool, Option("--fewer-copies", help="Accept that under three hosts stay active.")
    ] = False,
    wait: Wait = True,
    as_json: Json = False,
) -> None:
    """Move a host's copies and etcd member to the others. It may be dead.

    Its workers go on serving calls, and their /readyz answers 503. `rollbook host add NAME` undoes this.

    \b
    Example:
      rollbook host drain policy3 --config /etc/rollbook.toml
    """
    with _operating(target, as_json) as operator:
        operator.book.drain_host(name, fewer_copies=fewer_copies)
        if wait:
            operator.wait(lambda hosts: hosts.until_drained(name))


@app.command()
@with_target()
def quarantine(target: Target, name: Name, wait: Wait = True, as_json: Json = False) -> None:
    """Keep a host's workers out of every checkpoint, and move its leads, until `rollbook host release`.

    Its open and new calls get a 503. It keeps its copies.

    \b
    Example:
      rollbook host quarantine policy3 --config /etc/rollbook.toml
    """
    with _operating(target, as_json) as operator:
        operator.book.quarantine_host(name)
        if wait:
            operator.wait(lambda hosts: hosts.until_quarantined(name))


@app.command()
@with_target()
def release(target: Target, name: Name, as_json: Json = False) -> None:
    """End any quarantine on a host, whoever began it, and forget the earlier ones.

    \b
    Example:
      rollbook host release policy3 --config /etc/rollbook.toml
    """
    with _operating(target, as_json) as operator:
        operator.book.release_host(name)


@app.command()
@with_target()
def replace(
    target: Target,
    old: Annotated[str, Argument(metavar="OLD", help="The host to drain. It may be dead.")],
    new: Annotated[str, Argument(metavar="NEW", help="The host to add.")],
    address: Address = None,
    port: Port = None,
    rack: Rack = None,
    as_json: Json = False,
) -> None:
    """Add NEW, and drain OLD as soon as NEW runs, so that the copies go straight there.

    \b
    Example:
      rollbook host replace policy3 policy16 --config /etc/rollbook.toml
    """
    with _operating(target, as_json) as operator:
        known = operator.book.hosts()
        if old == new or not (known.find(old) or known.find(new)):
            names = ", ".join(host.name for host in known.hosts)
            raise ValueError(f"OLD must be one of the hosts {names}, and NEW must be another host.")
        operator.replaced = old
        operator.add(new, address, port, rack)
        operator.wait(lambda hosts: None if (h := hosts.find(new)) and h.running else hosts.until_added(new))
        operator.book.drain_host(old)
        operator.wait(lambda hosts: hosts.until_drained(old))


@app.command()
@with_target()
def remove(target: Target, name: Name, as_json: Json = False) -> None:
    """Forget a host that is drained and whose node has stopped. With --dir, `rollbook up` stops it.

    \b
    Example:
      rollbook host remove policy3 --config /etc/rollbook.toml
    """
    with _operating(target, as_json) as operator:
        operator.remove(name)
