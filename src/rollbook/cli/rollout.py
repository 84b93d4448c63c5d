"""`rollbook rollout start`, `finish`, `cancel`, `ack` and `abandon`, the trainer's word, and `key`."""

import warnings
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

import rollbook
from rollbook.cli import pins
from rollbook.cli.checkpoint import STEP_TIMEOUT_S, metadata_in
from rollbook.cli.connect import Json, Target, with_target
from rollbook.cli.output import plain, print_json

if TYPE_CHECKING:
    from rollbook.client import Ended, Rollout

app = typer.Typer(no_args_is_help=True, help="Start or end a rollout, look into one, or delete ended ones.")

Id = Annotated[str, Argument(metavar="ID", help="The rollout.")]
LastCall = Annotated[
    str | None,
    Option(
        metavar="CALL",
        help="The `id` of the last reply that the agent read, or `latest` if the agent exited by itself.",
        show_default="its last reply is not trained on",
    ),
]
Used = Annotated[
    list[str] | None,
    Option(metavar="CALL", help="Another reply that the agent used. May be repeated.", show_default=False),
]
OneAgent = Annotated[
    bool, Option("--one-agent", help="Each old agent was gone before a copy went on from its snapshot.")
]
Life = Annotated[int, Option(min=1, help="The rollout's life. Each rewind adds one.")]
Timeline = Annotated[
    int | None, Option(min=1, help="Fail if a restore has ended this timeline.", show_default="present")
]


@app.command()
@with_target(STEP_TIMEOUT_S)
def start(
    target: Target,
    rollout: Id,
    model: Annotated[
        str | None,
        Option(metavar="NAME", help="Ask the trained model's servers for this.", show_default=False),
    ] = None,
    sampling: Annotated[
        list[str] | None,
        Option(metavar="KEY=VALUE,...", help="Sample the trained model with these.", show_default=False),
    ] = None,
    train: Annotated[bool, Option(help="Put its calls in samples.")] = True,
    max_calls: Annotated[int | None, Option(min=1, help="Its budget of replies.", show_default=False)] = None,
    max_tokens: Annotated[
        int | None, Option(min=1, help="Its budget of generated tokens.", show_default=False)
    ] = None,
    max_length: Annotated[
        int | None, Option(min=1, help="The most tokens of a prompt and its reply.", show_default=False)
    ] = None,
    priority: Annotated[int | None, Option(help="Its calls', at the servers.", show_default=False)] = None,
    timeline: Timeline = None,
    as_json: Json = False,
) -> None:
    """Give a rollout its own settings, before its first call.

    \b
    Example:
      rollbook rollout start val-7 --sampling temperature=0 --no-train --max-calls 50 --dir run
    """
    own = pins.settings(model, sampling)
    own |= {"max_length": max_length, "priority": priority}
    with target.connect(as_json) as book:
        found = book.start(
            rollout, **own, train=train, max_calls=max_calls, max_tokens=max_tokens, timeline=timeline
        )
        _print(found, as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def finish(
    target: Target,
    rollout: Id,
    last_call: LastCall = None,
    used: Used = None,
    one_agent: OneAgent = False,
    metadata: Annotated[str, Option(metavar="JSON", help="Stored with it, such as the reward.")] = "{}",
    timeline: Timeline = None,
    life: Life = 1,
    as_json: Json = False,
) -> None:
    """End a rollout as complete.

    \b
    Example:
      rollbook rollout finish task-7 --dir run --last-call "$CALL" --metadata '{"reward": 1}' --timeline 1
    """
    value = metadata_in(metadata)
    with (
        target.connect(as_json) as book,
        warnings.catch_warnings(action="ignore", category=rollbook.UnprovenWarning),
    ):
        ended = book.finish(
            rollout,
            last_call=last_call,
            used=used,
            one_agent=one_agent,
            metadata=value,
            timeline=timeline,
            life=life,
        )
        _print_ended(ended, as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def cancel(
    target: Target,
    rollout: Id,
    last_call: LastCall = None,
    used: Used = None,
    one_agent: OneAgent = False,
    timeline: Timeline = None,
    life: Life = 1,
    as_json: Json = False,
) -> None:
    """Give a rollout up. Its later calls get 410.

    \b
    Example:
      rollbook rollout cancel task-7 --dir run --last-call "$CALL" --timeline 1
    """
    with target.connect(as_json) as book:
        ended = book.cancel(
            rollout, last_call=last_call, used=used, one_agent=one_agent, timeline=timeline, life=life
        )
        _print_ended(ended, as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def ack(
    target: Target,
    rollout: Id,
    call: Annotated[str, Argument(metavar="CALL", help="The `id` in a reply.")],
    timeline: Timeline = None,
    life: Life = 1,
    as_json: Json = False,
) -> None:
    """Declare that the agent has used a reply.

    \b
    Example:
      rollbook rollout ack task-7 "$CALL" --dir run
    """
    with target.connect(as_json) as book:
        _print(book.ack(rollout, call, timeline=timeline, life=life), as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def abandon(
    target: Target, rollout: Id, timeline: Timeline = None, life: Life = 1, as_json: Json = False
) -> None:
    """Declare that a rollout's unsent and in-doubt calls reached no agent. It may go on.

    \b
    Example:
      rollbook rollout abandon task-7 --dir run
    """
    with target.connect(as_json) as book:
        _print(book.abandon(rollout, timeline=timeline, life=life), as_json)


@app.command()
@with_target(STEP_TIMEOUT_S)
def key(
    target: Target,
    rollout: Id,
    timeline: Annotated[
        int | None, Option(min=1, help="The agent's timeline.", show_default="present")
    ] = None,
    life: Life = 1,
    as_json: Json = False,
) -> None:
    """Print a new API key for one agent of a rollout.

    \b
    Example:
      rollbook rollout key task-7 --dir run
    """
    with target.connect(as_json) as book:
        made = book.key(rollout, timeline=timeline or book.timeline(), life=life)
        if as_json:
            print_json({"rollout": rollout, "key": made})
        else:
            print(made)


def _print_ended(ended: "Ended", as_json: bool) -> None:
    masked = f", with {ended.unproven} of {ended.replies} replies unproven and not trained on"
    _print(ended, as_json, masked if ended.unproven else "")


def _print(rollout: "Rollout", as_json: bool, remark: str = "") -> None:
    if as_json:
        print_json(rollout.as_json())
    else:
        print(f"{plain(rollout.rollout)}: {rollout.state}{remark}")
