"""`rollbook drill matrix`."""

import os
import shlex
import shutil
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from rollbook.cli.connect import Exit, fail
from rollbook.cli.drill import Control, Json, Phases, checked_phases, drill_errors
from rollbook.cli.output import plain, print_json, print_table


def matrix(
    faults: Annotated[
        list[str] | None,
        Argument(metavar="[FAULT]...", help="See `rollbook drill list`.", show_default="all"),
    ] = None,
    control: Control = None,
    phase: Phases = None,
    seed: Annotated[int, Option(help="Decides the traffic and the faults.")] = 0,
    jobs: Annotated[
        int | None, Option(min=1, help="Clusters to run at once.", show_default="one for every 3 cores")
    ] = None,
    out: Annotated[
        Path | None, Option(metavar="DIR", help="Keep the records here. Otherwise they go if all pass.")
    ] = None,
    as_json: Json = False,
) -> None:
    """Run each process, disk and control-store fault at each phase, with each control store.

    It exits 0 only if every promise held, every cluster recovered, and no call failed on a worker that the
    fault spared. Times that miss their targets are marked. The whole matrix takes about two hours of one
    job's time, and needs etcd on PATH.

    \b
    Examples:
      rollbook drill matrix
      rollbook drill matrix kill-host old-disk --control etcd --phase committing
      rollbook drill matrix peak-reset peak-silent --jobs 1
    """
    from rollbook.drill.matrix import table
    from rollbook.drill.matrix.scenarios import ENTRIES, MATRIX
    from rollbook.drill.session import claim_directory
    from rollbook.host.process import run_until_signalled

    if unknown := [name for name in faults or () if name not in ENTRIES]:
        fail(f"No fault is named {unknown[0]!r}. There are: {', '.join(ENTRIES)}.", Exit.USAGE)
    stores = [control] if control else ["sqlite", "etcd"]
    cases = table.cases(list(dict.fromkeys(faults or MATRIX)), stores, checked_phases(phase), seed)
    if not cases:
        fail(f"Those faults do not apply to {control}.", Exit.USAGE)
    if any(case.store == "etcd" for case in cases) and not shutil.which("etcd"):
        fail("`etcd` is not on PATH. Install it, or pass --control sqlite.", Exit.USAGE)
    results: list[table.Result] = []

    async def run() -> None:
        at_once = jobs or max(1, len(os.sched_getaffinity(0)) // 3)
        results.extend(
            await table.run_all(cases, directory, at_once, lambda said: typer.echo(said, err=True))
        )

    with drill_errors():
        directory = claim_directory(out)
        typer.echo(f"Running {len(cases)} cases in {directory}", err=True)
        run_until_signalled(run())
        if not results:
            raise KeyboardInterrupt
    failed = [result for result in results if result.failures]
    if as_json:
        keys = [title.lower().replace(" ", "_") for title in table.HEADER]
        rows = [
            dict(zip(keys, result.row(), strict=True)) | {"failures": result.failures} for result in results
        ]
        print_json({"passed": not failed, "cases": rows})
    else:
        print_table(table.HEADER, (result.row() for result in results))
        for result in failed:
            print(f"\nrollbook {shlex.join(result.case.arguments)}    # {directory / result.case.name}")
            print("\n".join(f"  {plain(failure)}" for failure in result.failures))
        print(f"\n{len(results) - len(failed)} of {len(results)} cases passed.")
    if failed:
        raise typer.Exit(Exit.FAILED)
    if not out:
        shutil.rmtree(directory)
