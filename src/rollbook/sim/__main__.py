"""`python -m rollbook.sim`: the protocol under seeded faults, in virtual time."""

import json
import os
import re
from contextlib import closing
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import Progress
from typer import Option

from rollbook.common.text import plain
from rollbook.sim import run
from rollbook.sim.batch import Summary, sweep
from rollbook.sim.plants import PLANTS

_TRACE_TAIL = 40
_FAILURES_SHOWN = 20
_MESSAGE_WIDTH = 300

app = typer.Typer(add_completion=False, rich_markup_mode=None)


@app.command()
def simulate(
    seeds: Annotated[str, Option(metavar="A..B", help="Run these seeds, both ends included.")] = "1..200",
    seed: Annotated[int | None, Option(min=0, help="Run this seed only.")] = None,
    jobs: Annotated[int | None, Option(min=1, help="Processes to use.", show_default="every core")] = None,
    trace: Annotated[bool, Option("--trace", help="With --seed, print every step.")] = False,
    plant: Annotated[str | None, Option(metavar="NAME", help="Plant a bug that should be caught.")] = None,
    first: Annotated[bool, Option("--first", help="Stop at the first failure.")] = False,
    as_json: Annotated[bool, Option("--json", help="Print the summary as JSON.")] = False,
) -> None:
    """Run the protocol through seeded faults in virtual time, and check every promise.

    It starts no cluster and touches no disk or network. The exit status is 1 if any seed fails.

    \b
    Examples:
      python -m rollbook.sim --seeds 1..10000
      # The same seed always gives the same run.
      python -m rollbook.sim --seed 42 --trace | less
      # Watch it catch a bug.
      python -m rollbook.sim --plant send_before_fsync --first
    """
    if plant is not None and plant not in PLANTS:
        raise typer.BadParameter(f"Choose one of {', '.join(PLANTS)}.", param_hint="--plant")
    if trace and (seed is None or as_json):
        raise typer.BadParameter("It needs --seed, and does not go with --json.", param_hint="--trace")
    chosen = _parse_seeds(seeds if seed is None else str(seed))
    summary = _sweep(chosen, jobs or len(os.sched_getaffinity(0)), plant, first)

    if as_json:
        print(json.dumps(_as_json(summary)))
    else:
        if trace or summary.failures:
            steps = run.simulate(min(summary.failures, default=chosen[0]), plant=plant, tracing=True).trace
            print(*(steps if trace else [steps[0], "...", *steps[1:][-_TRACE_TAIL:]]), "", sep="\n")
        _print_summary(summary, plant)
    raise typer.Exit(1 if summary.failures else 0)


def _parse_seeds(text: str) -> range:
    match = re.fullmatch(r"(\d{1,18})(?:\.\.(\d{1,18}))?", text.strip())
    if not match or not (seeds := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise typer.BadParameter("Give the first seed and the last, such as 1..1000.", param_hint="--seeds")
    return seeds


def _sweep(seeds: range, jobs: int, plant: str | None, first: bool) -> Summary:
    total, console = Summary(), Console(stderr=True)
    with (
        Progress(console=console, transient=True, disable=not console.is_terminal) as progress,
        closing(sweep(seeds, jobs, plant)) as parts,
    ):
        bar = progress.add_task("Simulating", total=len(seeds))
        for part in parts:
            total.add(part)
            status = f"{total.seeds:,} seeds, {len(total.failures):,} failed"
            progress.update(bar, completed=total.seeds, description=status)
            if not console.is_terminal and total.seeds % 1000 == 0:
                typer.echo(status, err=True)
            if first and total.failures:
                break
    return total


def _as_json(summary: Summary) -> dict[str, object]:
    return {
        "seeds": summary.seeds,
        "cpu_s": round(summary.cpu_s, 3),
        "failures": [
            {"seed": seed, "check": check, "message": message[:_MESSAGE_WIDTH]}
            for seed, (check, message) in summary.failures.items()
        ],
        "counts": dict(sorted(summary.counts.items())),
    }


def _print_summary(summary: Summary, plant: str | None) -> None:
    if not summary.failures:
        for event, count in sorted(summary.counts.items()):
            print(f"{count:>12,}  {event}")
        print()
    for seed, failure in list(summary.failures.items())[:_FAILURES_SHOWN]:
        print(f"seed {seed}: {failure.check}: {plain(failure.message)}")
    each_s = summary.cpu_s / summary.seeds
    print(f"{len(summary.failures):,} of {summary.seeds:,} seeds failed ({each_s:.2f} CPU s a seed).")
    if summary.failures:
        planted = f" --plant {plant}" if plant else ""
        again = f"python -m rollbook.sim --seed {min(summary.failures)}{planted} --trace"
        print(f"See the whole run with: {again}")


if __name__ == "__main__":
    app()
