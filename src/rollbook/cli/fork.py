"""`rollbook rollout fork`."""

from typing import Annotated

import typer
from typer import Argument, Option

from rollbook.cli.checkpoint import STEP_TIMEOUT_S, print_fields, with_stdin
from rollbook.cli.connect import Exit, Json, Target, with_target
from rollbook.cli.output import print_json
from rollbook.cli.rollout import Id, Timeline


@with_target(STEP_TIMEOUT_S)
def fork(
    target: Target,
    rollout: Id,
    into: Annotated[
        list[str], Argument(metavar="CHILD...", help="Up to 64 new ids, or - to read them from stdin.")
    ],
    at: Annotated[str, Option(metavar="CALL", help="The `id` of the reply that the children go on from.")],
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """Start new rollouts from one reply of this one.

    Prints each child's id and state. Exits with 3 unless all are `forked`.

    \b
    Example:
      rollbook rollout fork task-7 task-7.a task-7.b --at "$CALL" --dir run
    """
    with target.connect(as_json) as book:
        answers = book.fork(rollout, at=at, into=with_stdin(into), timeline=timeline)
    for answer in answers:
        if as_json:
            print_json(answer.as_json())
        else:
            print_fields([answer.rollout, answer.state])
    if any(answer.state != "forked" for answer in answers):
        raise typer.Exit(Exit.REFUSED)
