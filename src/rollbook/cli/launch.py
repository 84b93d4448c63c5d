"""`rollbook exec`."""

import os
import sys
from typing import Annotated

import typer

from rollbook.cli.output import print_json
from rollbook.relay import bundle


def launch(
    command: Annotated[list[str] | None, typer.Argument(help="The agent and its arguments.")] = None,
    source: Annotated[
        bool, typer.Option("--source", help="Print this command as one file for Python 3.6 or later.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="With --source, print it as JSON.")] = False,
) -> None:
    """Run an agent so that its model calls are keyed, retried, and moved away from a lost host.

    It reads ROLLOUT_URL and ROLLOUT_KEY, and ROLLBOOK_CA for HTTPS, or follows the JSON file of them that
    ROLLOUT_FILE names. The agent gets a URL on loopback in ROLLOUT_URL, OPENAI_BASE_URL and
    ANTHROPIC_BASE_URL, and the key in the SDKs' variables. Signals, input, output and the exit code are the
    agent's own.

    \b
    Examples:
      rollbook exec -- claude --print 'Fix the failing test.'
      rollbook exec --source > rollbook_exec.py
    """
    if source == bool(command):
        raise typer.BadParameter("Give the agent's command after `--`, or else --source.")
    if command:
        os.execv(sys.executable, [sys.executable, "-I", "-S", bundle.__file__, "--", *command])
    if as_json:
        print_json({"source": bundle.source()})
    else:
        print(bundle.source(), end="")
