"""`rollbook init`."""

import os
import re
from pathlib import Path
from typing import Annotated, Any

import typer

from rollbook.cli import pins
from rollbook.cli.connect import Exit, Json, fail
from rollbook.cli.output import print_json
from rollbook.cli.typed import entries


def init(
    config: Annotated[Path, typer.Option(metavar="FILE", help="The cluster's TOML file.")] = Path(
        "rollbook.toml"
    ),
    host: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME[=ADDRESS][:PORT]", help="A host. Repeat it, or separate hosts with commas."
        ),
    ] = None,
    rack: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=HOST,HOST", help="A rack, and the names of its hosts. May be repeated."),
    ] = None,
    upstream: Annotated[
        list[str] | None,
        typer.Option(metavar="URL", help="Base URL of a model server, ending in /v1. May be repeated."),
    ] = None,
    directory: Annotated[
        str | None,
        typer.Option("--dir", metavar="DIR", help="Each host's data.", show_default="/var/lib/rollbook"),
    ] = None,
    workers: Annotated[int | None, typer.Option(help="Workers on each host.", show_default="4")] = None,
    shards: Annotated[
        int | None,
        typer.Option(
            help="Parts of the ledger, which is fixed for good.", show_default="2 a host, 24 at least"
        ),
    ] = None,
    port: Annotated[int | None, typer.Option(help="Each host's first port.", show_default="8400")] = None,
    https: Annotated[
        bool | None,
        typer.Option(
            help="Serve agents and the trainer over TLS.",
            show_default="yes, unless all hosts are on loopback",
        ),
    ] = None,
    dns_name: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="A name with an address for each host, for agents' URLs."),
    ] = None,
    archive: Annotated[
        str | None, typer.Option(metavar="DIR_OR_URL", help="Save every committed checkpoint there.")
    ] = None,
    notice: Annotated[
        float | None,
        typer.Option(
            metavar="SECONDS",
            help="How long a preempted cluster waits for a last checkpoint.",
            show_default="30",
        ),
    ] = None,
    models: pins.Tables = None,
    model: pins.Model = None,
    sampling: pins.Sampling = None,
    as_json: Json = False,
) -> None:
    """Write what every host of a cluster needs: its TOML file, a token, a CA and a certificate.

    If FILE exists, it keeps its settings and token, and gets a certificate for the hosts that it lists.
    If the model servers want an API key, put it in the environment variable ROLLBOOK_UPSTREAM_KEY.

    \b
    Examples:
      rollbook init --host policy0,policy1,policy2=10.0.0.12 --upstream http://gpu0:8000/v1
      rollbook init --host a0,a1,b0,c0 --rack a=a0,a1 --rack b=b0 --rack c=c0 --upstream http://gpu0:8000/v1
      # After writing or editing the file yourself:
      rollbook init --config /etc/rollbook.toml
    """
    from msgspec import to_builtins

    from rollbook.config import ConfigError, archive_location, load
    from rollbook.host.init import initialize

    hosts = [_host(entry) for listed in host or () for entry in entries(listed)]
    for typed in rack or ():
        _put_in_rack(hosts, typed)
    variables = {"api_key": "ROLLBOOK_UPSTREAM_KEY", "admin_api_key": "ROLLBOOK_UPSTREAM_ADMIN_KEY"}
    keys = {name: key for name in variables if upstream and (key := os.environ.get(variables[name]))}
    engine = keys | pins.settings(model, sampling)
    given = {
        "hosts": hosts or None,
        "upstreams": upstream or None,
        "models": to_builtins(pins.tables(models)) or None,
        "dir": directory and os.path.abspath(directory),
        "workers": workers,
        "shards": shards,
        "port": port,
        "https": https,
        "dns_name": dns_name,
        "archive": archive and archive_location(archive),
        "notice_s": notice,
        "engine": {name: value for name, value in engine.items() if value} or None,
    }
    try:
        said = initialize(config, {name: value for name, value in given.items() if value is not None})
    except ConfigError as error:
        fail(f"rollbook init: {error}", Exit.FAILED)
    if as_json:
        print_json({"config": str(config.absolute()), "certificates": load(config).certificates})
    else:
        typer.echo(said)


def _host(entry: str) -> dict[str, Any]:
    from rollbook.config import HOST_NAME, HOST_NAME_RULE

    port = re.fullmatch(r"([^:]*|[^:]*\[.*\]):([0-9]{1,5})", entry)  # A bare IPv6 address has no port.
    name, _, address = (port[1] if port else entry).partition("=")
    if not re.fullmatch(HOST_NAME, name):
        how = "Write NAME, NAME=ADDRESS or NAME=ADDRESS:PORT."
        fail(f"rollbook init: {name!r} cannot be a host's name. {HOST_NAME_RULE} {how}", Exit.FAILED)
    return {"name": name, "address": address.strip("[]"), "port": int(port[2]) if port else None}


def _put_in_rack(hosts: list[dict[str, Any]], typed: str) -> None:
    rack, _, listed = typed.partition("=")
    if not listed.strip():
        fail(f"rollbook init: Write --rack as NAME=HOST,HOST, and not as {typed!r}.", Exit.FAILED)
    for name in entries(listed):
        if not (host := next((each for each in hosts if each["name"] == name), None)):
            fail(f"rollbook init: --rack names {name!r}, which no --host does.", Exit.FAILED)
        if host.setdefault("rack", rack.strip()) != rack.strip():
            fail(f"rollbook init: Host {name} is in two racks.", Exit.FAILED)
