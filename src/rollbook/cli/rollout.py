"""`rollbook rollout finish`, `cancel`, `ack` and `abandon`: the trainer's word on a rollout."""

from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from rollbook.cli.checkpoint import STEP_TIMEOUT_S, metadata_in
from rollbook.cli.connect import Json, Target, with_target
from rollbook.cli.output import plain, print_json

if TYPE_CHECKING:
    from rollbook.client import Rollout

app = typer.Typer(no_args_is_help=True, help="End a rollout, look into one, or delete ended ones.")

Id = Annotated[str, Argument(metavar="ID", help="The rollout.")]
LastCall = Annotated[
    str | None, Option(metavar="CALL", help="The `id` of the last reply that the agent read.")
]
Timeline = Annotated[
    int | None, Option(min=1, help="Fail if a restore has ended this timeline.", show_default="present")
]


@app.command()
@with_target(STEP_TIMEOUT_S)
def finish(
    target: Target,
    rollout: Id,
    last_call: LastCall = None,
    metadata: Annotated[str, Option(metavar="JSON", help="Stored with it, such as the reward.")] = "{}",
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """End a rollout as complete.

    \b
    Example:
      rollbook rollout finish task-7 --dir run --last-call "$CALL" --metadata '{"reward": 1}' --timeline 1
    """
    value = metadata_in(metadata)
    with target.connect(as_json) as book:
        _print(book.finish(rollout, last_call=last_call, metadata=value, timeline=timeline), as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def cancel(
    target: Target, rollout: Id, last_call: LastCall = None, timeline: Timeline = None, as_json: Json = False
) -> None:
    """Give a rollout up. Its later calls get 410.

    \b
    Example:
      rollbook rollout cancel task-7 --dir run --last-call "$CALL" --timeline 1
    """
    with target.connect(as_json) as book:
        _print(book.cancel(rollout, last_call=last_call, timeline=timeline), as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def ack(
    target: Target,
    rollout: Id,
    call: Annotated[str, Argument(metavar="CALL", help="The `id` in a reply.")],
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """Declare that the agent has read a reply.

    \b
    Example:
      rollbook rollout ack task-7 "$CALL" --dir run
    """
    with target.connect(as_json) as book:
        _print(book.ack(rollout, call, timeline=timeline), as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def abandon(target: Target, rollout: Id, timeline: Timeline = None, as_json: Json = False) -> None:
    """Declare that a rollout's unsent and in-doubt calls reached no agent. It may go on.

    \b
    Example:
      rollbook rollout abandon task-7 --dir run
    """
    with target.connect(as_json) as book:
        _print(book.abandon(rollout, timeline=timeline), as_json)


def _print(rollout: "Rollout", as_json: bool) -> None:
    if as_json:
        print_json(rollout.as_json())
    else:
        print(f"{plain(rollout.rollout)}: {rollout.state}")
