"""`rollbook drill soak`."""

import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from rollbook.cli.connect import Exit
from rollbook.cli.drill import Control, Hosts, Json, Seed, Workers, drill_errors
from rollbook.cli.output import plain, print_json, print_table

if TYPE_CHECKING:
    from rollbook.drill.soak import Result


def soak(
    duration: Annotated[float, Option(min=60, metavar="SECONDS", help="How long the load runs.")] = 3600,
    out: Annotated[
        Path | None,
        Option(metavar="DIR", help="Where the cluster and the samples go.", show_default="a new directory"),
    ] = None,
    rollouts: Annotated[int, Option(min=1, help="Rollouts alive at once.")] = 300,
    hosts: Hosts = 3,
    workers: Workers = 2,
    control: Control = "sqlite",
    seed: Seed = 0,
    as_json: Json = False,
) -> None:
    """Run checked load for an hour, and exit 0 only if memory, descriptors and disk stay flat.

    Rollouts end and are deleted, and only the last checkpoints are kept. Samples go to DIR/footprint.jsonl.

    \b
    Example:
      rollbook drill soak --duration 3600 --out soak1
    """
    import msgspec
    from msgspec.structs import replace

    from rollbook.drill import soak as soaking
    from rollbook.drill.session import claim_directory
    from rollbook.host.process import run_until_signalled

    base, began, results = soaking.SETTINGS, time.monotonic(), list["Result"]()
    profile = replace(base.profile, rollouts=rollouts)
    settings = replace(base, profile=profile, hosts=hosts, workers=workers, control=control, seed=seed)

    def say(message: str) -> None:
        print(f"{time.monotonic() - began:6.1f} s  {message}", file=sys.stderr, flush=True)

    async def run() -> None:
        results.append(await soaking.soak(settings, duration, directory, say))

    with drill_errors():
        directory = claim_directory(out)
        say(f"The samples and the logs go to {directory}")
        run_until_signalled(run())
        if not results:
            raise KeyboardInterrupt
    [result] = results
    if as_json:
        print_json({"passed": result.passed, **msgspec.to_builtins(result)})
    else:
        _print(result)
    if not result.passed:
        raise typer.Exit(Exit.FAILED)


def _print(result: "Result") -> None:
    print_table(
        ["QUANTITY", "OF", "1ST", "2ND", "3RD", "4TH QUARTER", "PEAK", "OUTCOME"],
        ([each.quantity, each.of, *each.quarters, each.peak, each.outcome] for each in result.trends),
    )
    counts = result.counts
    print(
        f"\n{result.rounds} rounds were checked: {result.replies:,} replies, "
        f"{counts['checkpoints']:,} checkpoints and {counts['rollouts deleted']:,} deleted rollouts."
    )
    if result.failure:
        print(plain(result.failure))
    print("PASSED: all six promises held, and no series grew past its margin." if result.passed else "FAILED")
