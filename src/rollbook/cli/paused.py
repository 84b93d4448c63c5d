"""`rollbook checkpoint take` and `reopen`: a pause that ends for each rollout as its snapshot does."""

from typing import Annotated

from typer import Argument, Option

from rollbook.cli.checkpoint import STEP_TIMEOUT_S, Name, WaitSaved, metadata_in, print_checkpoint, with_stdin
from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.rolling import AtOnce, OnDoubt, SnapshotCommand, explaining_unknown, taker

Rollouts = Annotated[
    list[str], Argument(metavar="ROLLOUT...", help="Their ids, or - to read them from stdin.")
]
Admit = Annotated[bool, Option(help="Let a rollout's next calls reach the model before the commit.")]


@with_target(STEP_TIMEOUT_S)
def take(
    target: Target,
    name: Name,
    rollouts: Rollouts,
    snapshot: SnapshotCommand,
    metadata: Annotated[str, Option(metavar="JSON", help="Stored with the checkpoint.")] = "{}",
    at_once: AtOnce = 64,
    admit: Admit = True,
    on_doubt: OnDoubt = "refuse",
    wait_saved: WaitSaved = False,
    as_json: Json = False,
) -> None:
    """Pause the run, snapshot these rollouts, and commit. Each goes on as soon as its own snapshot is done.

    A rollout whose snapshot fails three times is left without one. If none succeeds, the pause is aborted.

    \b
    Example:
      rollbook checkpoint take step-120 task-7 task-9 --dir run --snapshot './snapshot-sandbox "$1"'
    """
    names, value = with_stdin(rollouts), metadata_in(metadata)
    with target.connect(as_json) as book:
        block = book.checkpoint(
            name, metadata=value, on_doubt=on_doubt, only_each=True, wait_saved=wait_saved
        )
        with explaining_unknown(block) as attempt:
            attempt.each(taker(snapshot), names, at_once=at_once, admit=admit)
            if attempt.without and not attempt.snapshots:
                fail("No snapshot succeeded, so the pause was aborted.", Exit.FAILED)
    print_checkpoint(attempt.committed, as_json)


@with_target(STEP_TIMEOUT_S)
def reopen(
    target: Target,
    name: Name,
    rollouts: Rollouts,
    epoch: Annotated[int, Option(help="The attempt's, as prepare gave it.")],
    admit: Admit = True,
    as_json: Json = False,
) -> None:
    """End a prepared checkpoint's pause for these rollouts, whose snapshots are done.

    \b
    Example:
      rollbook checkpoint reopen step-120 task-7 --dir run --epoch 12
    """
    with target.connect(as_json) as book:
        book.reopen(name, with_stdin(rollouts), epoch=epoch, admit=admit)
