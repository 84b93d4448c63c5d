"""Running a scenario from a terminal: progress, signals, the directory and the report."""

import contextlib
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.errors import DrillError
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.host.process import run_until_signalled


def perform(scenario: Scenario, out: Path | None = None, target: Cluster | None = None) -> Report:
    """Run it and judge it. Without `out`, its files are deleted unless it fails.

    SIGINT and SIGTERM stop everything that it started, and then raise `KeyboardInterrupt`.
    """
    say, finished = narrator(), False

    async def run() -> None:
        nonlocal finished
        await runner.run(scenario, directory, say, target)
        finished = True

    directory = claim_directory(out)
    with contextlib.ExitStack() as clean_up:
        if not out:
            clean_up.callback(shutil.rmtree, directory, ignore_errors=True)
        run_until_signalled(run())
        if not finished:
            raise KeyboardInterrupt
        report = Report.of(record.load(directory))
        if out or not report.faultless:
            clean_up.pop_all()
            say(f"The record and the logs are in {directory}")
        return report


def narrator() -> Callable[[str], None]:
    began = time.monotonic()
    return lambda message: print(f"{time.monotonic() - began:6.1f} s  {message}", file=sys.stderr, flush=True)


def claim_directory(out: Path | None) -> Path:
    out = out or Path(tempfile.mkdtemp(prefix="rollbook-drill-"))
    try:
        out.mkdir(parents=True, exist_ok=True)
        if any(out.iterdir()):
            raise DrillError(f"{out} is not empty. Each run needs a directory of its own.")
    except OSError as error:
        raise DrillError(f"Cannot use the directory {out}: {error.strerror}.") from error
    return out.resolve()
