"""`rollbook checkpoint roll`, and its steps one by one."""

import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import TYPE_CHECKING, Annotated, Literal, TypeVar

import typer
from typer import Argument, Option

from rollbook.cli.checkpoint import (
    STEP_TIMEOUT_S,
    Epoch,
    Name,
    WaitSaved,
    metadata_in,
    print_checkpoint,
    print_fields,
)
from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.output import print_json

if TYPE_CHECKING:
    from rollbook.client import Hold
    from rollbook.client.blocking import BlockingAttempt, BlockingRoll

A = TypeVar("A", bound="BlockingAttempt")
Limit = Annotated[float, Option(metavar="SECONDS", help="When the roll is refused, unless it has committed.")]
HoldLimit = Annotated[
    float | None,
    Option(metavar="SECONDS", help="How long a hold may keep a reply: 28 by default, and at most 900."),
]
When = Annotated[
    Literal["now", "in_call"],
    Option(help="Hold a rollout at once, or only while its agent waits for the model and so runs no tool."),
]
SnapshotCommand = Annotated[
    str,
    Option(metavar="COMMAND", help='For sh, with a rollout as "$1". Its last line is the snapshot\'s id.'),
]
AtOnce = Annotated[int, Option(min=1, help="The most snapshots that run together.")]
OnDoubt = Annotated[
    Literal["refuse", "cancel", "keep"],
    Option(help="If a lost worker left a call in doubt: refuse, cancel its rollout, or keep it unconfirmed."),
]


@with_target(STEP_TIMEOUT_S)
def roll(
    target: Target,
    name: Name,
    snapshot: SnapshotCommand,
    first: Annotated[
        str | None,
        Option(metavar="COMMAND", help="Saves the trainer's state, and prints the metadata as JSON."),
    ] = None,
    at_once: AtOnce = 64,
    over: Annotated[float, Option(min=0, metavar="SECONDS", help="Spread the snapshots over this long.")] = 0,
    limit: Limit = 600,
    hold_limit: HoldLimit = None,
    when: When = "now",
    wait: Annotated[
        float | None,
        Option(
            min=0,
            metavar="SECONDS",
            help="With in_call, go without one that makes no call in this long (120).",
        ),
    ] = None,
    on_doubt: OnDoubt = "refuse",
    wait_saved: WaitSaved = False,
    as_json: Json = False,
) -> None:
    """Take a rolling checkpoint: hold, snapshot and release each rollout while the others run, and commit.

    A rollout whose snapshot fails three times is left without one. If none succeeds, the roll is aborted.

    \b
    Example:
      rollbook checkpoint roll step-121 --dir run --first ./save-trainer --snapshot './snapshot-sandbox "$1"'
    """
    if wait is not None and when == "now":
        raise typer.BadParameter("It goes only with --when in_call.", param_hint="--wait")

    def fill(rolling: "BlockingRoll") -> None:
        if first:
            try:
                rolling.metadata = metadata_in(_output(first).strip() or "{}", "--first")
            except ChildProcessError as error:
                fail(f"{error}, so the roll was aborted.", Exit.FAILED)
        rolling.each(taker(snapshot), at_once=at_once, over_s=over, when=when, wait_s=wait)
        if rolling.without and not rolling.snapshots:
            fail("No snapshot succeeded, so the roll was aborted.", Exit.FAILED)

    with target.connect(as_json) as book:
        block = book.rolling(
            name, limit_s=limit, hold_limit_s=hold_limit, on_doubt=on_doubt, wait_saved=wait_saved
        )
        with explaining_unknown(block) as rolling:
            fill(rolling)
    print_checkpoint(rolling.committed, as_json)


@contextmanager
def explaining_unknown(block: AbstractContextManager[A]) -> Iterator[A]:
    """Enters a checkpoint's block, and says how to go on if its commit has no answer."""
    from rollbook.client import Unavailable

    attempt = None
    try:
        with block as attempt:
            yield attempt
    except Unavailable as error:
        if attempt and attempt.outcome_unknown:
            advice = f"That is, run `rollbook checkpoint commit {attempt.name}` as this user on this machine."
            fail(f"{error}\n{advice} Anywhere else, abort it.", Exit.UNKNOWN)
        raise


def taker(command: str) -> Callable[[str], str | None]:
    def take(rollout: str) -> str | None:
        lines = _output(command, rollout).strip().splitlines()
        return lines[-1] if lines else None

    return take


def _output(command: str, *arguments: str) -> str:
    """The id is an argument, and never a part of the command's text."""
    done = subprocess.run(
        ["sh", "-c", command, "sh", *arguments], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
    )
    if done.returncode:
        raise ChildProcessError(f"{command} exited with {done.returncode}")
    return done.stdout.decode(errors="replace")


@with_target(STEP_TIMEOUT_S)
def open_roll(
    target: Target, name: Name, limit: Limit = 600, hold_limit: HoldLimit = None, as_json: Json = False
) -> None:
    """Begin a rolling checkpoint. Then save the trainer, cut each rollout with hold and release, and commit.

    \b
    Example:
      rollbook checkpoint open step-121 --dir run
    """
    with target.connect(as_json) as book:
        print_checkpoint(book.open(name, limit_s=limit, hold_limit_s=hold_limit), as_json)


@with_target(STEP_TIMEOUT_S)
def uncut(target: Target, name: Name, epoch: Epoch = None, as_json: Json = False) -> None:
    """List the rollouts for which a rolling checkpoint waits: id, and `held` or `uncut`, separated by a tab.

    \b
    Example:
      rollbook checkpoint uncut step-121 --dir run
    """
    with target.connect(as_json) as book:
        for each in book.uncut(name, epoch=epoch):
            if as_json:
                print_json(each.as_json())
            else:
                print_fields([each.rollout, "held" if each.held else "uncut"])


@with_target(STEP_TIMEOUT_S)
def hold(
    target: Target,
    name: Name,
    rollout: Annotated[str, Argument(metavar="ROLLOUT", help="The rollout.")],
    epoch: Epoch = None,
    when: When = "now",
    wait: Annotated[
        float | None,
        Option(min=0, max=20, metavar="SECONDS", help="With in_call, wait this long for a call (5)."),
    ] = None,
    on_doubt: OnDoubt = "refuse",
    as_json: Json = False,
) -> None:
    """Keep replies from one rollout, for its snapshot. Prints the token that release needs.

    Exits with 3, and says why, unless the rollout is now held.

    \b
    Example:
      rollbook checkpoint hold step-121 task-7 --dir run
    """
    with target.connect(as_json) as book:
        (answer,) = book.hold(name, [rollout], epoch=epoch, on_doubt=on_doubt, when=when, wait_s=wait)
    _conclude(answer, str(answer.token), as_json, wanted=answer.state == "held")


@with_target(STEP_TIMEOUT_S)
def release(
    target: Target,
    name: Name,
    rollout: Annotated[str, Argument(metavar="ROLLOUT", help="The rollout.")],
    token: Annotated[int, Argument(metavar="TOKEN", help="What hold printed.")],
    failed: Annotated[bool, Option("--failed", help="There is no snapshot, so it stays uncut.")] = False,
    epoch: Epoch = None,
    as_json: Json = False,
) -> None:
    """Let a held rollout go on, once its sandbox runs again.

    Exits with 3 if the hold had lapsed. That snapshot is then useless, so hold it again.

    \b
    Example:
      rollbook checkpoint release step-121 task-7 4096 --dir run
    """
    from rollbook.client import Hold

    with target.connect(as_json) as book:
        (answer,) = book.release(name, [Hold(rollout, "held", token)], epoch=epoch, ok=not failed)
    _conclude(answer, answer.state, as_json, wanted=failed or answer.state != "lapsed")


_WHY = {
    "sending": "is being sent a reply that it has not taken. Try again",
    "working": "is not waiting for the model, and may be running a tool. Try again",
    "in_doubt": "has a call that a lost worker left in doubt. Try again, or give --on-doubt",
    "outside": "had made no call when the roll opened, and needs no snapshot",
    "ended": "has ended, and needs no snapshot",
    "cut": "has its snapshot already",
    "lapsed": "was no longer held, so that snapshot does not count. Hold it again",
}


def _conclude(answer: "Hold", text: str, as_json: bool, *, wanted: bool) -> None:
    if as_json:
        print_json(answer.as_json())
    elif wanted:
        print(text)
    if not wanted:
        print(f"Rollout {answer.rollout} {_WHY[answer.state]}.", file=sys.stderr)
        raise typer.Exit(Exit.REFUSED)
