"""`rollbook node`."""

import os
import socket
from pathlib import Path
from typing import Annotated

import typer

from rollbook.cli.connect import Exit, fail


def node(
    config: Annotated[
        Path, typer.Option(metavar="FILE", help="The cluster's TOML file, the same on every host.")
    ],
    host: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="Which of its hosts this is.", show_default="this machine's hostname"
        ),
    ] = None,
    log: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Append all output here.", show_default="stderr")
    ] = None,
    moved: Annotated[
        bool, typer.Option("--moved", help="This host has a new address or port, and is no copy of it.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Log JSON lines, even to a terminal.")] = False,
) -> None:
    """Run one host of a cluster: its workers, its keepers and its etcd member.

    Processes that die are restarted. SIGINT or SIGTERM stops them all once the open calls have finished,
    and a second one stops them at once. The same command brings a host back, whether its data directory is
    whole, old or empty.

    \b
    Example:
      rollbook node --config /etc/rollbook.toml
    """
    from rollbook.config import ConfigError
    from rollbook.host.node import run_node
    from rollbook.logs import FORMAT_VARIABLE

    if as_json:
        os.environ[FORMAT_VARIABLE] = "json"
    try:
        run_node(config, host or socket.gethostname(), log, moved=moved)
    except ConfigError as error:
        fail(f"rollbook node: {error}", Exit.FAILED)
