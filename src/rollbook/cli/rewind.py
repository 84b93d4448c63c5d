"""`rollbook checkpoint rewind`."""

from typing import Annotated, Literal

import typer
from typer import Argument, Option

from rollbook.cli.checkpoint import STEP_TIMEOUT_S, Epoch, Name, print_fields, with_stdin
from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.output import print_json
from rollbook.cli.rollout import Timeline


@with_target(STEP_TIMEOUT_S)
def rewind(
    target: Target,
    name: Name,
    rollouts: Annotated[
        list[str],
        Argument(
            metavar="ID[=LIFE]...",
            help="Rollouts, each with the life to leave if that is not 1, or - to read them from stdin.",
        ),
    ],
    old_keys: Annotated[
        Literal["refuse", "serve"], Option(help="Serve them if the agents come back from memory images.")
    ] = "refuse",
    request_id: Annotated[
        str | None, Option(metavar="TEXT", help="A repeat with this id gets the same answer.")
    ] = None,
    epoch: Epoch = None,
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """Take some rollouts back to a checkpoint, while the others go on.

    Prints each one's id, state, present life and new key. Exits with 3 if one that has not ended could not
    go back.

    \b
    Examples:
      rollbook checkpoint rewind step-120 task-7 task-8=2 --dir run
      rollbook checkpoint rewind step-120 - --request-id node-3-died --dir run < on-node-3.txt
    """
    lives: dict[str, int] = {}
    for each in with_stdin(rollouts):
        rollout, given, life = each.partition("=")
        if rollout in lives or (given and not life.isdecimal()):
            fail(f"Name each rollout once, as ID or ID=LIFE. That rules out {each!r}.", Exit.USAGE)
        lives[rollout] = int(life or 1)
    with target.connect(as_json) as book:
        answers = book.rewind(
            lives, to=name, old_keys=old_keys, epoch=epoch, request_id=request_id, timeline=timeline
        )
    for answer in answers:
        if as_json:
            print_json(answer.as_json())
        else:
            print_fields([answer.rollout, answer.state, str(answer.life), answer.key])
    if any(not answer.key and answer.state != "ended" for answer in answers):
        raise typer.Exit(Exit.REFUSED)
