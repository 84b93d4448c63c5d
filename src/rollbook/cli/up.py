"""`rollbook up`."""

import os
import shlex
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

import typer

from rollbook.cli import pins
from rollbook.cli.connect import Exit, fail
from rollbook.cli.output import print_json
from rollbook.system import paths


def up(
    directory: Annotated[
        Path, typer.Option("--dir", metavar="DIR", help="Where all data goes. A used one is reopened.")
    ],
    hosts: Annotated[int | None, typer.Option(min=1, help="Simulated hosts.", show_default="3")] = None,
    racks: Annotated[
        int | None, typer.Option(min=1, help="Divide the hosts among this many racks.", show_default="none")
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Workers on each host.", show_default="2")
    ] = None,
    keepers: Annotated[
        int | None, typer.Option(min=1, help="Keepers on each host.", show_default="by the workers")
    ] = None,
    shards: Annotated[
        int | None, typer.Option(min=1, help="Parts of the ledger.", show_default="2 a host, 24 at least")
    ] = None,
    port: Annotated[
        int | None, typer.Option(min=1, help="The first of 1,000 ports.", show_default="8400")
    ] = None,
    listen: Annotated[
        str | None,
        typer.Option(
            metavar="ADDRESS",
            help="An address of this machine that sandboxes reach, such as their bridge's. URLs then have "
            "it. Add --tls unless that network is private.",
            show_default="127.0.0.1",
        ),
    ] = None,
    public_url: Annotated[
        str | None,
        typer.Option(
            metavar="URL",
            help="The balancer or tunnel through which agents call. '' takes it away again.",
            show_default=False,
        ),
    ] = None,
    agents_port: Annotated[
        int | None,
        typer.Option(
            min=0,
            metavar="PORT",
            help="The first of a second port for each worker, with the agents' routes alone. 0 closes them.",
            show_default=False,
        ),
    ] = None,
    upstream: Annotated[
        list[str] | None,
        typer.Option(
            metavar="URL",
            help="Base URL of a vLLM or SGLang server, ending in /v1. May be repeated.",
            show_default="start the stub model",
        ),
    ] = None,
    control: Annotated[
        Literal["sqlite", "etcd"] | None,
        typer.Option(help="The control store. etcd must be on PATH.", show_default="sqlite"),
    ] = None,
    stub_args: Annotated[str, typer.Option(metavar="'...'", help="Options for `rollbook stub`.")] = "",
    rebuild_after: Annotated[
        float | None,
        typer.Option(
            metavar="SECONDS",
            help="How long a host may stay away before its copies are rebuilt on others.",
            show_default="120",
        ),
    ] = None,
    quarantine: Annotated[
        float | None,
        typer.Option(
            min=0,
            metavar="SECONDS",
            help="How long a slow or flapping worker must be steady to serve again. 0 keeps none out.",
            show_default="30",
        ),
    ] = None,
    move_mib_s: Annotated[
        float | None,
        typer.Option(min=0.001, metavar="RATE", help="How fast each new copy is filled.", show_default="64"),
    ] = None,
    # It hides keys and replies from whoever can read packets. It is off since these stay on loopback, and it
    # costs about a tenth of a call's CPU. Turn it on to rehearse a real cluster: journal/security.md.
    tls: Annotated[
        bool | None,
        typer.Option(help="Serve HTTPS, and encrypt between workers and keepers.", show_default="no"),
    ] = None,
    # `Config` says what this and the other switches gain, and why they are off.
    archive: Annotated[
        str | None,
        typer.Option(
            metavar="DIR_OR_URL",
            help="Save every committed checkpoint there. '' turns that off again.",
            show_default=False,
        ),
    ] = None,
    disk_quota: Annotated[
        int | None,
        typer.Option(
            min=0,
            metavar="MIB",
            help="The most that each host's ledger may store. 0 takes the quota away again.",
            show_default=False,
        ),
    ] = None,
    keep_released: Annotated[
        float | None,
        typer.Option(min=0, metavar="SECONDS", help="How long released rollouts stay.", show_default="86400"),
    ] = None,
    keep_checkpoints: Annotated[
        int | None,
        typer.Option(
            min=0,
            metavar="N",
            help="Remove all but the last N, from the archive too. 0 turns that off again.",
            show_default=False,
        ),
    ] = None,
    tokenizer: Annotated[
        str | None,
        typer.Option(
            metavar="NAME_OR_DIR",
            help="The model's tokenizer. It turns token-in mode on, and '' turns it off again.",
            show_default=False,
        ),
    ] = None,
    renderer: Annotated[
        str | None,
        typer.Option(
            metavar="NAME",
            help="The model's family in `renderers`, such as qwen3, or `template` for its chat template.",
            show_default="by the tokenizer's name",
        ),
    ] = None,
    models: pins.Tables = None,
    model: pins.Model = None,
    sampling: pins.Sampling = None,
    record: pins.Record = None,
    routed_experts: Annotated[
        bool | None, typer.Option(help="Record the experts that each token went to.", show_default="no")
    ] = None,
    update_patience: Annotated[
        float | None,
        typer.Option(
            metavar="SECONDS",
            help="How long to retry a call that the model servers abort or answer with 503.",
            show_default="300",
        ),
    ] = None,
    save_every: Annotated[
        float | None,
        typer.Option(
            metavar="SECONDS",
            help="How often to save a long generation's tokens. 0 turns that off.",
            show_default="30",
        ),
    ] = None,
    marks: Annotated[
        bool | None, typer.Option(help="Mark each tool call's id, to prove its reply.", show_default="yes")
    ] = None,
    as_json: Annotated[
        bool,
        typer.Option("--json", help="Print events as JSON. `ready` names cluster.json."),
    ] = False,
) -> None:
    """Run a whole cluster on this machine, until SIGINT or SIGTERM.

    Once calls can be served, DIR/cluster.json has the token and each host's process group and worker URLs.
    On a used DIR, options that are left out keep their stored values.
    If the model servers want an API key, put it in the environment variable ROLLBOOK_UPSTREAM_KEY.

    \b
    Examples:
      rollbook up --dir run1
      rollbook up --dir run2 --hosts 16 --workers 4 --upstream http://gpu0:8000/v1
    """
    from rollbook.config import ConfigError, archive_location
    from rollbook.host.local_cluster import run_cluster
    from rollbook.host.local_config import Wishes

    try:
        stub_arguments = shlex.split(stub_args)
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--stub-args") from error
    given = {
        "api_key": os.environ.get("ROLLBOOK_UPSTREAM_KEY"),
        "admin_api_key": os.environ.get("ROLLBOOK_UPSTREAM_ADMIN_KEY"),
        "tokenizer": os.path.abspath(tokenizer)
        if tokenizer and paths.is_directory(Path(tokenizer))
        else tokenizer,
        "renderer": "" if tokenizer == "" and renderer is None else renderer,
        "routed_experts": routed_experts,
        "record": pins.recorded(record),
        "update_patience_s": update_patience,
        "save_every_s": save_every,
    }
    engine = {key: value for key, value in given.items() if value is not None} | pins.settings(
        model, sampling
    )
    retention = {"released_s": keep_released, "checkpoints": keep_checkpoints}
    wishes = Wishes(
        hosts,
        workers,
        port,
        control,
        tuple(upstream or ()),
        rebuild_after,
        tls,
        engine,
        archive and archive_location(archive),
        move_mib_s=move_mib_s,
        quarantine_s=quarantine,
        quota_mib=disk_quota,
        keepers=keepers,
        marks=marks,
        models=pins.tables(models),
        shards=shards,
        racks=racks,
        listen=listen,
        public_url=public_url,
        agents_port=agents_port,
        retention={key: value for key, value in retention.items() if value is not None},
    )
    try:
        run_cluster(directory, wishes, stub_arguments, _say_json if as_json else _say)
    except ConfigError as error:
        fail(f"rollbook up: {error}", Exit.FAILED)


def _say(message: str, **_: object) -> None:
    with suppress(BrokenPipeError):  # Losing the reader of our output is no reason to stop a cluster.
        typer.echo(message, err=True)


def _say_json(message: str, **facts: object) -> None:
    with suppress(BrokenPipeError):
        print_json({"msg": message, **facts})
