"""`rollbook rollout endings` and `repartition`."""

import re
from typing import Annotated

from typer import Argument, Option

from rollbook.cli.checkpoint import STEP_TIMEOUT_S, with_stdin
from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.output import plain, print_json
from rollbook.cli.rollout import Timeline

GroupUntil = Annotated[
    str | None, Option(metavar="CHARACTER", help="Rollouts whose ids are equal up to this go to one rank.")
]


@with_target(STEP_TIMEOUT_S)
def endings(
    target: Target,
    cursor: Annotated[str | None, Option(help="List only those after this.")] = None,
    part: Annotated[str, Option(metavar="RANK/WORLD", help="List only this rank's share.")] = "0/1",
    group_until: GroupUntil = None,
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """List the rollouts that have ended and are not deleted, each with the cursor after it.

    \b
    Example:
      rollbook rollout endings --part 3/8 --group-until . --dir run --json
    """
    if not (match := re.fullmatch("([0-9]{1,9})/([0-9]{1,9})", part)):
        fail("--part is RANK/WORLD, such as 0/8.", Exit.USAGE)
    with target.connect(as_json) as book:
        own = int(match[1]), int(match[2])
        for each in book.endings(cursor, part=own, group_until=group_until, timeline=timeline):
            if as_json:
                print_json(each.as_json())
            else:
                print(plain(each.rollout), each.state, each.cursor)


@with_target(STEP_TIMEOUT_S)
def repartition(
    target: Target,
    cursors: Annotated[
        list[str],
        Argument(metavar="CURSOR...", help="Each old rank's in order, or `null`. - reads them from stdin."),
    ],
    world: Annotated[int, Option(min=1, help="The new number of ranks.")],
    group_until: GroupUntil = None,
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """Print a cursor for each new rank. Between them they give just what the old ranks had not read.

    \b
    Example:
      rollbook rollout repartition - --world 16 --group-until . --dir run < cursors.txt
    """
    old = [None if each == "null" else each for each in with_stdin(cursors)]
    with target.connect(as_json) as book:
        new = book.repartition(old, world, group_until=group_until, timeline=timeline)
    if as_json:
        print_json({"cursors": new})
    else:
        print(*new, sep="\n")
