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
    restart: Annotated[
        bool,
        typer.Option("--restart", help="Restart the node that runs here, and wait until it is healthy."),
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Log JSON lines, even to a terminal.")] = False,
) -> None:
    """Run one host of a cluster: its workers, its keepers and its etcd member.

    Processes that die are restarted. SIGINT or SIGTERM stops them all once the open calls have finished,
    and a second one stops them at once. If SIGTERM reaches so many hosts that the ledger would stop, they
    first wait for a last checkpoint, for up to `notice_s`.

    The same command brings a host back, whether its data directory is whole, old or empty.

    With --restart, the running node takes up the release and the file that are now on disk. Its agents'
    ports stay open meanwhile.

    \b
    Examples:
      rollbook node --config /etc/rollbook.toml
      rollbook node --config /etc/rollbook.toml --restart
    """
    from rollbook.config import ConfigError, load
    from rollbook.host.node import longest_drain_s, require_restartable, run_node
    from rollbook.host.restart import restart_node
    from rollbook.server.logs import FORMAT_VARIABLE

    if as_json:
        os.environ[FORMAT_VARIABLE] = "json"
    if restart and (moved or log):
        raise typer.BadParameter("It keeps its address and its log.", param_hint="--restart")
    host = host or socket.gethostname()
    try:
        if restart:
            require_restartable(settings := load(config), config, host)
            restart_node(settings, host, longest_drain_s(settings))
        else:
            run_node(config, host, log, moved=moved)
    except ConfigError as error:
        fail(f"rollbook node: {error}", Exit.FAILED)
