"""`rollbook rollout list` and `transcript`: finding the rollouts that went wrong, and reading one."""

import json
import re
import sys
from itertools import islice
from typing import TYPE_CHECKING, Annotated, Literal

from typer import BadParameter, Option

from rollbook.cli.connect import Json, Target, with_target
from rollbook.cli.output import print_json, print_table
from rollbook.cli.rollout import Id

if TYPE_CHECKING:
    from rollbook.client import ListedRollout

_UNITS_S = {"d": 86_400, "h": 3600, "m": 60, "s": 1}
_NOTE_CHARACTERS = 80


def _seconds(text: str) -> float:
    if not (found := re.fullmatch(r"([0-9]{1,9}(?:\.[0-9]+)?)([dhms]?)", text)):
        raise BadParameter("Give a time such as 90s, 10m or 2h.")
    return float(found[1]) * _UNITS_S[found[2] or "s"]


@with_target()
def listing(
    target: Target,
    prefix: Annotated[str | None, Option(metavar="TEXT", help="Only ids that start so.")] = None,
    state: Annotated[
        Literal["live", "finished", "cancelled"] | None, Option(help="Only in this state.")
    ] = None,
    failed: Annotated[
        bool, Option("--failed", help="Only with a call that is abandoned or in doubt.")
    ] = False,
    masked: Annotated[
        bool, Option("--masked", help="Only ended, with a reply that is not trained on.")
    ] = False,
    idle_over: Annotated[
        float | None,
        Option(
            metavar="TIME", parser=_seconds, help="Only if no call has come or been answered for so long."
        ),
    ] = None,
    engine: Annotated[
        str | None, Option(metavar="TEXT", help="Only with a call to a server that has this in its URL.")
    ] = None,
    limit: Annotated[int, Option(min=0, max=10**9, help="The most to list, or 0 for all.")] = 50,
    as_json: Json = False,
) -> None:
    """List the present timeline's rollouts, newest first.

    \b
    Examples:
      rollbook rollout list --failed --dir run
      rollbook rollout list --state live --idle-over 10m --dir run
    """
    with target.connect(as_json) as book:
        found = book.rollouts(
            prefix=prefix,
            state=state,
            failed=failed,
            masked=masked,
            idle_over_s=idle_over,
            engine=engine,
            limit=limit + 1 if limit else None,
        )
        if as_json:
            for each in islice(found, limit or None):
                print_json(each.as_json())
        else:
            header = ["ROLLOUT", "STATE", "CALLS", "OPEN", "FAILED", "TOKENS OUT", "IDLE", "SERVER", ""]
            print_table(header, map(_cells, islice(found, limit or None)))
        if any(True for _ in found):
            print("There are more. Raise --limit, or give 0 for all.", file=sys.stderr)


def _cells(each: "ListedRollout") -> list[object]:
    notes = [json.dumps(each.metadata)] if each.metadata not in (None, {}) else []
    notes += [f"{each.masked:,} masked"] if each.masked else []
    notes += [each.failure.message] if each.failure else []
    note = "  ".join(n if len(n) <= _NOTE_CHARACTERS else f"{n[:_NOTE_CHARACTERS]}..." for n in notes)
    tokens, idle = each.usage and each.usage.completion_tokens, _age(each.idle_s)
    return [each.rollout, each.state, each.calls, each.open, each.failed, tokens, idle, each.engine, note]


def _age(seconds: float | None) -> str | None:
    if seconds is None:
        return None
    unit = next((unit for unit, size in _UNITS_S.items() if seconds >= 2 * size), "s")
    return f"{seconds // _UNITS_S[unit]:.0f}{unit}"


@with_target()
def transcript(
    target: Target,
    rollout: Id,
    full: Annotated[bool, Option("--full", help="Leave nothing out of long messages.")] = False,
    as_json: Json = False,
) -> None:
    """Print a rollout's messages, with each call's fate, times and error, and whether it is trained on.

    Exits with 1 if the present timeline has no such rollout.

    \b
    Example:
      rollbook rollout transcript task-7 --dir run
    """
    with target.connect(as_json) as book:
        found = book.transcript(rollout)
    if as_json:
        print_json(found.as_json())
    else:
        print(found.text(None) if full else found)
