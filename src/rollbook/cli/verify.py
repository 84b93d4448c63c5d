"""`rollbook verify`."""

import time
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from rollbook.cli.connect import Exit, Json, Target, with_target
from rollbook.cli.output import FIRST_SIGN_S, NEXT_SIGN_S, plain, print_json

if TYPE_CHECKING:
    from rollbook.client import Verification

NAMES_SHOWN = 8


@with_target()
def verify(
    target: Target,
    rate: Annotated[
        float,
        Option("--mib-s", min=1, metavar="RATE", help="The most that each host reads, in MiB a second."),
    ] = 32,
    as_json: Json = False,
) -> None:
    """Read every copy back from its disk, check it and every checkpoint, and repair damage from peers.

    It is safe to run under load, and to stop. Exits with 0 if all is sound or repaired, 1 if some damage
    remains, and 5 if a copy could not be checked.

    \b
    Example:
      rollbook verify --config rollbook.toml
    """
    due, shown = time.monotonic() + FIRST_SIGN_S, 0

    def show(so_far: "Verification") -> None:
        nonlocal due, shown
        if not as_json:
            _print_findings(so_far, shown)
            shown = len(so_far.findings)
        if time.monotonic() > due and so_far.done < 1:
            typer.echo(f"Verifying: {so_far.done:.0%}, {so_far.copies} copies done", err=True)
            due = time.monotonic() + NEXT_SIGN_S

    with target.connect(as_json, doing=None) as book:
        report = book.verify(mib_s=rate, progress=show)
    if as_json:
        print_json(report.as_json() | {"sound": report.sound})
    else:
        counts = [f"{n} {o}" for o in ("repaired", "unrepaired", "unchecked") if (n := report.count(o))]
        print(
            f"Read {report.copies} copies of {report.shards} shards ({report.bytes / 2**20:,.1f} MiB) and "
            f"{report.checkpoints} checkpoints: {', '.join(counts) or 'no damage'}."
        )
    if not report.sound:
        raise typer.Exit(Exit.FAILED if report.count("unrepaired") else Exit.DEGRADED)


def _print_findings(report: "Verification", first: int) -> None:
    for each in report.findings[first:]:
        where = f"shard {each.shard}" + (f" on {each.host}" if each.host else "")
        print(plain(f"{each.outcome}: {where}: {each.detail}"), flush=True)
        for title, names in (("rollouts with lost rows", each.rollouts), ("checkpoints", each.checkpoints)):
            if names:
                more = ", and more: see --json" if len(names) > NAMES_SHOWN else ""
                print(plain(f"  {title}: {', '.join(names[:NAMES_SHOWN])}{more}"), flush=True)
