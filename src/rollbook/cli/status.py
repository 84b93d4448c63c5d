"""`rollbook status`: the state of a running cluster."""

from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from rollbook.cli.connect import DEFAULT_TIMEOUT_S, Config, Dir, Exit, Json, Timeout, Urls, connect
from rollbook.cli.output import plain, print_json, print_table

if TYPE_CHECKING:
    from rollbook.client import Status

MAX_PROBLEMS_SHOWN = 20


def status(
    verbose: Annotated[bool, Option("--verbose", "-v", help="List every worker and shard.")] = False,
    directory: Dir = None,
    config: Config = None,
    urls: Urls = None,
    timeout: Timeout = DEFAULT_TIMEOUT_S,
    as_json: Json = False,
) -> None:
    """Show the gate, the workers, the ledger and anything that is wrong.

    Exits with 0 if all is well, 5 if the cluster answers but has a problem, and 4 if no worker answers.

    \b
    Examples:
      rollbook status --dir run
      # The token is in ROLLBOOK_TOKEN.
      rollbook status --url http://host01:8400 --json
    """
    with connect(directory, config, urls, timeout, as_json) as book:
        found = book.status()
    if as_json:
        print_json(found.as_json())
    else:
        _print_summary(found)
        if verbose:
            _print_members(found)
        _print_problems(found.problems())
    if found.problems():
        raise typer.Exit(Exit.DEGRADED)


def _print_summary(found: "Status") -> None:
    workers, shards = found.workers, found.shards
    gate = f"closed for {plain(found.pause.name)} ({found.pause.state})" if found.pause else "open"
    stages = ("queued", "generating", "held", "sending")
    in_flight = (f"{sum(getattr(worker, stage) or 0 for worker in workers):,} {stage}" for stage in stages)
    sound, calls = sum(not shard.problem for shard in shards), sum(shard.calls or 0 for shard in shards)
    print(f"cluster  {found.cluster}, timeline {found.timeline}, epoch {found.epoch}")
    print(f"gate     {gate}")
    print(f"workers  {sum(worker.state != 'missing' for worker in workers)} of {len(workers)} reporting")
    print(f"calls    {', '.join(in_flight)}")
    print(f"ledger   {sound} of {len(shards)} shards sound, {calls:,} calls")


def _print_members(found: "Status") -> None:
    print()
    print_table(
        ["WORKER", "STATE", "QUEUED", "GENERATING", "HELD", "SENDING"],
        ([one.name, one.state, one.queued, one.generating, one.held, one.sending] for one in found.workers),
    )
    print()
    print_table(
        ["SHARD", "TERM", "LEADER", "COPIES", "CALLS"],
        ([one.shard, one.term, one.leader, ",".join(one.copies), one.calls] for one in found.shards),
    )


def _print_problems(problems: list[str]) -> None:
    if problems:
        print("\nProblems:")
    for problem in problems[:MAX_PROBLEMS_SHOWN]:
        print(f"  {plain(problem)}")
    if len(problems) > MAX_PROBLEMS_SHOWN:
        print(f"  and {len(problems) - MAX_PROBLEMS_SHOWN:,} more, which --json lists")
