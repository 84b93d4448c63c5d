"""`rollbook export`: a run's or a checkpoint's samples, or its calls, as a file."""

import os
import signal
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Annotated, Any, BinaryIO, Literal

import typer
from typer import Argument, Option

from rollbook.cli.archive import opened
from rollbook.cli.connect import Exit, Json, Target, fail, with_target
from rollbook.cli.output import print_json
from rollbook.system import paths

SUFFIXES = (".parquet", ".jsonl", ".ndjson")
TIMEOUT_S = 30.0


@with_target(TIMEOUT_S)
def export(
    target: Target,
    file: Annotated[
        Path, Argument(metavar="FILE", help="Ends in .parquet or .jsonl, which sets the format.")
    ],
    checkpoint: Annotated[
        str | None,
        Option(metavar="NAME", help="A committed checkpoint.", show_default="the run as it is now"),
    ] = None,
    archive: Annotated[
        str | None,
        Option(
            metavar="DIR_OR_URL", help="Read this archive, with no cluster: by default, its last checkpoint."
        ),
    ] = None,
    released: Annotated[
        bool, Option("--released", help="The released rollouts that hosts still keep.")
    ] = False,
    finished: Annotated[bool, Option("--finished", help="Only the samples of finished rollouts.")] = False,
    unproven: Annotated[
        Literal["mask", "train"], Option(help="What to do with replies that nothing proves an agent used.")
    ] = "mask",
    routed_experts: Annotated[
        bool, Option("--routed-experts", help="Also write the experts that each token went to.")
    ] = False,
    calls: Annotated[bool, Option("--calls", help="A row for each call, in place of the samples.")] = False,
    force: Annotated[bool, Option("--force", help="Replace FILE if it exists.")] = False,
    as_json: Json = False,
) -> None:
    """Write training samples as Parquet or JSON Lines. FILE appears only once it is complete.

    \b
    Examples:
      rollbook export samples.parquet --dir run --finished
      rollbook export step-120.jsonl --dir run --checkpoint step-120 --calls
      rollbook export samples.parquet --archive s3://runs/policy --checkpoint step-120
    """
    if file.suffix.lower() not in SUFFIXES:
        fail(f"The name {file} must end in .parquet or .jsonl, which sets the format.", Exit.USAGE)
    if finished and calls:
        fail("--finished chooses among samples, so it does not go with --calls.", Exit.USAGE)
    if unproven == "train" and calls:
        fail("--unproven changes samples, so it does not go with --calls.", Exit.USAGE)
    if routed_experts and calls:
        fail("--routed-experts adds to samples, so it does not go with --calls.", Exit.USAGE)
    if released and (checkpoint is not None or archive is not None or unproven == "train"):
        fail("--released goes with none of --checkpoint, --archive and --unproven.", Exit.USAGE)
    if archive is not None and target.named:
        fail("--archive reads with no cluster, so it does not go with --dir, --config or --url.", Exit.USAGE)
    exists = f"{file} exists. Choose another name, or add --force to replace a file."
    if paths.is_directory(file) or (paths.exists(file) and not force):
        fail(exists, Exit.USAGE)

    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Or importing NumPy starts a spinning thread a core.
    from rollbook.client import export as files

    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))  # So that the partial file goes.
    state: Literal["finished"] | None = "finished" if finished else None
    with ExitStack() as source:
        if archive is not None:
            from rollbook.cli.saved_rows import saved_calls, saved_samples

            saved = source.enter_context(opened(archive, doing=None))
            listed, samples = (
                partial(saved_calls, saved, checkpoint),
                partial(saved_samples, saved, checkpoint),
            )
        else:
            book = source.enter_context(target.connect(as_json, doing=None))
            every = (
                partial(book.calls, released=released)
                if checkpoint is None
                else partial(book.checkpoint_calls, checkpoint)
            )
            listed = partial(every, reply=True, tokens=True)
            samples = partial(book.all_samples, checkpoint=checkpoint, released=released)
        rows = (
            map(files.call_row, listed())
            if calls
            else files.sample_rows(samples(state=state, unproven=unproven, routed_experts=routed_experts))
        )
        schema = files.CALLS if calls else files.SAMPLES
        progress = _Progress("calls" if calls else "samples")
        try:
            with files.whole_or_absent(file, replace=force) as out:
                if file.suffix.lower() == ".parquet":
                    files.write_parquet(out, progress.watch(rows, out), schema)
                else:
                    files.write_json_lines(out, progress.watch(rows, out))
                size = out.tell()
        except FileExistsError:
            fail(exists, Exit.USAGE)
        except OSError as error:
            fail(f"Cannot write {file}: {error.strerror or error}.", Exit.FAILED)
        if as_json:
            print_json({"file": str(file), "bytes": size, **progress.counts()})
        else:
            typer.echo(f"Wrote {file}: {progress.describe(size)}")


class _Progress:
    """One line that is rewritten on a terminal. A log gets a new one every few seconds."""

    def __init__(self, noun: str) -> None:
        self._noun = noun
        self._rows = self._rollouts = 0
        self._started = time.monotonic()

    def counts(self) -> dict[str, int]:
        return {self._noun: self._rows, "rollouts": self._rollouts}

    def describe(self, size: int) -> str:
        seconds = time.monotonic() - self._started
        rows = f"{self._rows:,} {self._noun} of {self._rollouts:,} rollouts"
        return f"{rows}, {size / 1e6:,.1f} MB, {seconds:.1f} s"

    def watch(self, rows: Iterable[dict[str, Any]], out: BinaryIO) -> Iterator[dict[str, Any]]:
        live = sys.stderr.isatty()
        due, rollout = 0.0, None
        try:
            for row in rows:
                self._rows += 1
                self._rollouts += row["rollout"] != rollout  # A rollout's rows come together.
                rollout = row["rollout"]
                if time.monotonic() >= due:
                    due = time.monotonic() + (0.2 if live else 5)
                    typer.echo("\r" * live + f"Exporting: {self.describe(out.tell())}", err=True, nl=not live)
                yield row
        finally:
            if live:
                typer.echo("\r\x1b[K", err=True, nl=False)
