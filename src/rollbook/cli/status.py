"""`rollbook status`: the state of a running cluster."""

import sys
import time
from collections import Counter
from contextlib import suppress
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from rollbook.cli.connect import Exit, Json, Target, with_target
from rollbook.cli.output import plain, print_json, print_table

if TYPE_CHECKING:
    from rollbook.client import Rollbook, Status

MAX_PROBLEMS_SHOWN = 20
WATCH_S = 1.0


@with_target()
def status(
    target: Target,
    verbose: Annotated[bool, Option("--verbose", "-v", help="List every worker, shard and engine.")] = False,
    watch: Annotated[bool, Option("--watch", "-w", help="Ask again every second, until Ctrl-C.")] = False,
    as_json: Json = False,
) -> None:
    """Show the gate, the workers, the model servers, the ledger and anything that is wrong.

    Exits with 0 if all is well, 5 if the cluster answers but has a problem, and 4 if no worker answers.
    With --watch it outlasts a silent cluster, and Ctrl-C exits with the code of the last answer.

    \b
    Examples:
      rollbook status --dir run
      rollbook status --dir run --watch
      # The token is in ROLLBOOK_TOKEN.
      rollbook status --url http://host01:8400 --json
    """
    if watch:
        with target.connect(as_json, doing=None) as book:
            code = _watch(book, verbose, as_json)
    else:
        with target.connect(as_json) as book:
            found = book.status()
        code = _show(found, verbose, as_json)
    raise typer.Exit(code)


def _watch(book: "Rollbook", verbose: bool, as_json: bool) -> int:
    from rich.console import Console

    from rollbook.client import Unavailable

    code: int = Exit.UNKNOWN
    with suppress(KeyboardInterrupt):
        while True:
            try:
                found = book.status()
            except Unavailable as error:
                code = Exit.UNKNOWN
                print(time.strftime("%X"), plain(error), file=sys.stderr)
            else:
                if not as_json:
                    Console().clear()  # Only on a terminal.
                    print(f"time     {time.strftime('%X')}")
                code = _show(found, verbose, as_json)
                print(end="" if as_json else "\n", flush=True)
            time.sleep(WATCH_S)
    return code


def _show(found: "Status", verbose: bool, as_json: bool) -> int:
    """Returns the exit code."""
    if as_json:
        print_json(found.as_json())
    else:
        _print_summary(found)
        if verbose:
            _print_members(found)
        _print_troubles("Problems", found.problems())
        _print_troubles("Warnings", found.warnings())
    return Exit.DEGRADED if found.problems() else 0


def _print_summary(found: "Status") -> None:
    workers, shards = found.workers, found.shards
    gate = f"closed for {plain(found.pause.name)} ({found.pause.state})" if found.pause else "open"
    if found.gate.reopens_in_s is not None:
        gate += f", refused in {found.gate.reopens_in_s:.0f} s unless committed"
    traffic = found.traffic
    latency = "".join(f", {name} {s:.3g} s" for name, s in traffic.latency_s.items() if s is not None)
    stages = ("queued", "generating", "held", "sending")
    in_flight = (f"{sum(getattr(worker, stage) or 0 for worker in workers):,} {stage}" for stage in stages)
    sound, calls = sum(not shard.problem for shard in shards), sum(shard.calls or 0 for shard in shards)
    print(f"cluster  {found.cluster}, timeline {found.timeline}, epoch {found.epoch}")
    print(f"gate     {gate}")
    if found.notice_s is not None:
        print(f"notice   it stops after a last checkpoint, or in {found.notice_s:.0f} s")
    if roll := found.roll:
        left = "" if roll.ends_in_s is None else f", refused in {roll.ends_in_s:.0f} s unless committed"
        print(f"rolling  {plain(roll.name)}: {roll.progress or 'a shard does not answer'}{left}")
    print(f"workers  {sum(worker.state != 'missing' for worker in workers)} of {len(workers)} reporting")
    states = Counter(engine.state for engine in found.engines)
    others = "".join(f", {count} {state}" for state, count in states.items() if state != "ok")
    print(f"engines  {states['ok']} of {len(found.engines)} ok{others}")
    print(f"calls    {', '.join(in_flight)}")
    print(
        f"rate     {traffic.delivered_per_s:,.1f} delivered/s, {traffic.undelivered_per_s:,.1f} not{latency}"
    )
    print(f"tokens   {traffic.tokens_per_s:,.0f}/s in delivered replies")
    print(f"rollouts {sum(shard.live or 0 for shard in shards):,} live")
    if found.unresolved:
        links = (f"{each.calls:,} {each.detail or each.reason}" for each in found.unresolved)
        print(f"links    unresolved: {', '.join(links)}")
    print(f"ledger   {sound} of {len(shards)} shards sound, {calls:,} calls")
    if found.layout:
        print(f"layout   {plain(found.layout)}")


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
    print()
    print_table(
        ["ENGINE", "STATE", "MODEL", "CALLS"],
        ([one.url, one.state, one.model, one.calls] for one in found.engines),
    )


def _print_troubles(title: str, problems: list[str]) -> None:
    if problems:
        print(f"\n{title}:")
    for problem in problems[:MAX_PROBLEMS_SHOWN]:
        print(f"  {plain(problem)}")
    if len(problems) > MAX_PROBLEMS_SHOWN:
        print(f"  and {len(problems) - MAX_PROBLEMS_SHOWN:,} more, which --json lists")
