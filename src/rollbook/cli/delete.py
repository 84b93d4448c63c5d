"""`rollbook checkpoint delete` and `rollbook rollout delete`."""

from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from rollbook.cli.checkpoint import STEP_TIMEOUT_S, with_stdin
from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.output import plain, print_json
from rollbook.cli.rollout import Timeline

if TYPE_CHECKING:
    from rollbook.client import Deletion

DryRun = Annotated[bool, Option("--dry-run", help="Say what would be deleted, and change nothing.")]


@with_target(STEP_TIMEOUT_S)
def checkpoints(
    target: Target,
    names: Annotated[
        list[str] | None, Argument(metavar="[NAME]...", help="Checkpoints, or - to read them from stdin.")
    ] = None,
    keep_last: Annotated[
        int | None, Option(min=1, metavar="N", help="Delete all before the last N that committed.")
    ] = None,
    prefix: Annotated[
        str, Option(help="With --keep-last: count and delete only names that start with this.")
    ] = "",
    force: Annotated[
        bool, Option("--force", help="Even if the cluster's archive has not got it yet.")
    ] = False,
    dry_run: DryRun = False,
    as_json: Json = False,
) -> None:
    """Delete checkpoints from the cluster. Archives keep theirs.

    Exits with 3 if one that was named had to be kept.

    \b
    Examples:
      rollbook checkpoint delete step-100 step-110 --dir run
      rollbook checkpoint delete --keep-last 3 --prefix step- --dir run --dry-run
    """
    if bool(names) == (keep_last is not None) or (names and prefix):
        fail("Give either the checkpoints' names, or --keep-last N with an optional --prefix.", Exit.USAGE)
    with target.connect(as_json) as book:
        if keep_last:
            outcomes = book.keep_last(keep_last, prefix=prefix, force=force, dry_run=dry_run)
        else:
            outcomes = book.delete_checkpoints(with_stdin(names), force=force, dry_run=dry_run)
    _report("checkpoint", outcomes, dry_run, as_json, named=bool(names))


@with_target(STEP_TIMEOUT_S)
def rollouts(
    target: Target,
    ids: Annotated[
        list[str] | None, Argument(metavar="[ID]...", help="Rollouts, or - to read them from stdin.")
    ] = None,
    ended: Annotated[
        bool, Option("--ended", help="Every ended rollout, whether or not the trainer has read it.")
    ] = False,
    timeline: Timeline = None,
    dry_run: DryRun = False,
    as_json: Json = False,
) -> None:
    """Delete finished or cancelled rollouts. Earlier checkpoints keep them, and later ones omit them.

    Exits with 3 if one that was named had to be kept.

    \b
    Examples:
      rollbook rollout delete task-7 task-8 --dir run
      rollbook rollout delete - --dir run < trained-on.txt
      rollbook rollout delete --ended --dir run --dry-run
    """
    if bool(ids) == ended:
        fail("Give either the rollouts' ids, or --ended.", Exit.USAGE)
    with target.connect(as_json) as book:
        endings = book.endings(timeline=timeline) if ended else []
        outcomes = book.delete_rollouts(
            with_stdin(ids) + [each.rollout for each in endings],
            timeline=timeline,
            dry_run=dry_run,
        )
    _report("rollout", outcomes, dry_run, as_json, named=bool(ids))


def _report(kind: str, outcomes: Sequence["Deletion"], dry_run: bool, as_json: bool, *, named: bool) -> None:
    words = {"deleted": "would delete" if dry_run else "deleted", "absent": "not found", "kept": "kept"}
    counts = Counter(each.state for each in outcomes)
    for each in outcomes:
        if as_json:
            print_json(each.as_json())
        else:
            print(plain(f"{words[each.state]} {each.name}" + (f": {each.detail}" if each.detail else "")))
    if not as_json:
        count = counts["deleted"]
        print(f"{words['deleted'].capitalize()} {count:,} {kind}{'s' * (count != 1)}.")
    if named and counts["kept"]:
        raise typer.Exit(Exit.REFUSED)
