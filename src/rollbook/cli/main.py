"""The `rollbook` command. Each subcommand has its own file and imports what is heavy only when it runs."""

import atexit
import gc
import sys
from typing import Annotated

import typer

from rollbook.cli import (
    archive,
    checkpoint,
    delete,
    demo,
    doctor,
    drill,
    endings,
    engine,
    explain,
    export,
    fork,
    host,
    init,
    launch,
    matrix,
    node,
    paused,
    post_mortem,
    read_token,
    recover,
    rewind,
    rolling,
    rollout,
    scale,
    soak,
    status,
    stub,
    up,
    verify,
)
from rollbook.cli.output import plain
from rollbook.cli.typed import at_home

app = typer.Typer(
    name="rollbook",
    help="A checkpoint-consistent admission gate and ledger for the model calls of agent training runs.",
    epilog="""Every command takes --json, and has examples in its --help.

    \b
    Exit codes:
      0  done
      1  it failed, or a check did
      2  bad usage
      3  the checkpoint was refused
      4  no whole answer came, so the outcome is unknown: ask again
      5  the cluster answers, but has a problem
      6  the checkpoint is committed, but not in the archive
    """,
    no_args_is_help=True,
    add_completion=False,
    rich_markup_mode=None,
    # A traceback that shows locals would show the cluster token.
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110},
)


def _print_version(wanted: bool) -> None:
    if wanted:
        from rollbook.system.release import release

        typer.echo(f"rollbook {release()}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    pass


# Commands, in the order that help lists them: app.command()(module.function).
app.command()(demo.demo)
app.command()(up.up)
app.command()(init.init)
app.command()(node.node)
app.command()(doctor.doctor)
app.command("exec", context_settings={"allow_interspersed_args": False})(launch.launch)
app.command()(status.status)
app.command()(read_token.read_token)
app.command()(explain.explain)
app.command()(export.export)
app.command()(verify.verify)
app.command()(recover.recover)
app.command()(stub.stub)
app.add_typer(checkpoint.app, name="checkpoint")
checkpoint.app.command()(paused.take)
checkpoint.app.command()(paused.reopen)
checkpoint.app.command()(rolling.roll)
checkpoint.app.command("open")(rolling.open_roll)
checkpoint.app.command()(rolling.uncut)
checkpoint.app.command()(rolling.hold)
checkpoint.app.command()(rolling.release)
checkpoint.app.command()(rewind.rewind)
checkpoint.app.command()(archive.save)
checkpoint.app.command()(archive.load)
checkpoint.app.command()(archive.resume)
checkpoint.app.command("delete")(delete.checkpoints)
app.add_typer(rollout.app, name="rollout")
rollout.app.command()(fork.fork)
rollout.app.command("delete")(delete.rollouts)
rollout.app.command("list")(post_mortem.listing)
rollout.app.command()(explain.show)
rollout.app.command()(post_mortem.transcript)
rollout.app.command()(endings.endings)
rollout.app.command()(endings.repartition)
app.add_typer(host.app, name="host")
app.add_typer(engine.app, name="engine")
app.add_typer(archive.app, name="archive")
app.add_typer(drill.app, name="drill")
drill.app.command()(matrix.matrix)
drill.app.command()(soak.soak)
drill.app.command()(scale.scale)


def main() -> None:
    # Collecting during imports and at exit would be a quarter of a short command's time.
    gc.set_threshold(10_000)
    atexit.register(gc.freeze)
    arguments = sys.argv[1:]
    if arguments[:1] != ["exec"]:  # Those are an agent's.
        arguments = [*map(at_home, arguments)]
    try:
        app(arguments, prog_name="rollbook")
    except OSError as error:
        sys.exit(f"rollbook: {plain(str(error))}")
