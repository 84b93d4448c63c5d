"""Times every interface that users call, on small and large inputs, on three hosts of one worker.

Each part is a drill, and its times are printed only if no promise was broken.
"""

import argparse
import asyncio
import json
import shutil
import sys
import tempfile
import time
from asyncio.subprocess import PIPE
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path
from statistics import median

from msgspec.structs import replace

from rollbook.client import AsyncRollbook
from rollbook.drill import record, runner
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import kill_host, reopen_cluster, revive_host
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.dialects import dialect_of
from rollbook.drill.traffic.profile import Profile

PLAIN = Profile(latency_s=0, think_s=0, keep_alive=1, resample=0, fork=0, leave=0, busy=0, token_sample=0)
REQUEST_KB = (4, 256, 4000)
LEDGERS = {
    "small": (
        replace(PLAIN, rollouts=8, first_kb=2, last_kb=6, turns=6, reply_tokens=64, latency_s=0.05),
        100,
    ),
    "many calls": (replace(PLAIN, rollouts=96, first_kb=2, last_kb=6, turns=6, reply_tokens=64), 30_000),
    "long rollouts": (replace(PLAIN, rollouts=48, first_kb=50, last_kb=450), 4000),
}
"""The traffic, and how many calls of it."""


class Timings:
    def __init__(self, input: str) -> None:
        self._input, self.rows = input, []

    def add(self, what: str, seconds: float, **amounts: float) -> None:
        self.rows.append({"what": what, "input": self._input, "seconds": seconds, "amounts": amounts})

    @contextmanager
    def of(self, what: str):
        """The block may fill in how much it did, by unit."""
        amounts, began = {}, time.perf_counter()
        yield amounts
        self.add(what, time.perf_counter() - began, **amounts)


def drill(script, profile: Profile, processes: int = 1, tokenizer: str = "") -> record.Record:
    settings = Settings(
        profile, workers=1, processes=processes, hold_s=0, leave=0, tokenizer=tokenizer, https=False
    )
    directory = Path(tempfile.mkdtemp(prefix="rollbook-width-"))
    asyncio.run(runner.run(Scenario("width", script, settings), directory, lambda _: None))
    found = record.load(directory)
    if tokenizer:
        found.samples.clear()
        found.listings = [listing for listing in found.listings if listing.of != "tokens"]
    report = Report.of(found)
    if not report.faultless or report.figures.errors:
        errors = f"Errors: {report.figures.errors}. The record is in {directory}"
        raise DrillError("\n".join([*report.verdict_lines(), errors]))
    shutil.rmtree(directory)
    return found


def calls(kb: int, seconds: float, tokenizer: str = "") -> Timings:
    """One caller at a time. The median latency, less the stub's own time."""
    profile = replace(PLAIN, rollouts=1, first_kb=0.85 * kb, last_kb=1.15 * kb, turns=4, stream=0.5)
    profile = replace(profile, translated=0 if tokenizer else 2 / 3, reply_tokens=64 if kb < 16 else 300)

    async def script(trainer):
        await trainer.play(seconds * (1 + kb / 2000))
        deadline = time.monotonic() + 60
        while await trainer.fleet.replies() < 4:
            if time.monotonic() > deadline:
                raise DrillError("Fewer than four calls were answered in a minute.")
            await asyncio.sleep(0.1)
        await trainer.checkpoint()

    attempts = [each for each in drill(script, profile, tokenizer=tokenizer).attempts if each.taken]
    stub_s = median(each.stub_late_s for each in attempts if each.stub)  # Only one dialect says it.
    kinds = defaultdict(list)
    for each in attempts:
        if tokenizer:
            kind = "token-in, " + ("continuation" if each.parent else "first call")
        else:
            kind = dialect_of(each.rollout, profile.translated).path + ", streamed" * each.stream
        kinds[kind].append(each.arrived - each.sent - (each.stub_late_s if each.stub else stub_s))
    timings = Timings(f"{kb:,} KB")
    for kind, latencies in sorted(kinds.items()):
        timings.add(kind, median(latencies))
    return timings


def ledger(name: str) -> Timings:
    (profile, size), timings = LEDGERS[name], Timings(name)

    async def script(trainer):
        await trainer.fleet.start()
        while await trainer.fleet.replies() < size:
            await asyncio.sleep(0.1)
        checkpoint = await trainer.checkpoint()
        await trainer.stop_agents()
        with tempfile.TemporaryDirectory(prefix="rollbook-width-") as folder:
            await time_reading(timings, trainer.book, checkpoint)
            await time_commands(timings, trainer.cluster.directory, Path(folder))
            await time_moving(timings, trainer, checkpoint, Path(folder))

    drill(script, profile, processes=3)
    return timings


async def time_reading(timings: Timings, book: AsyncRollbook, checkpoint: str) -> None:
    rollouts = [call.rollout async for call in book.calls()]
    longest = max(set(rollouts[:1000]), key=rollouts[:1000].count)
    listings = {
        "list calls": book.calls(),
        "list calls with replies": book.calls(reply=True),
        "list a checkpoint's calls": book.checkpoint_calls(checkpoint),
        "list a checkpoint's rollouts": book.checkpoint_rollouts(checkpoint),
        "list one rollout with tokens": book.calls(longest, tokens=True),
        "follow ended rollouts": book.follow(wait=False),
    }
    for what, listing in listings.items():
        with timings.of(what) as amounts:
            amounts["rows"] = sum([1 async for _ in listing])
    with timings.of("one rollout's samples") as amounts:
        amounts["tokens"] = sum(len(sample.token_ids) for sample in await book.samples(longest))
    with timings.of("all samples") as amounts:
        amounts["tokens"] = sum([len(sample.token_ids) async for sample in book.all_samples()])
    with timings.of("status"):
        await book.status()


async def time_commands(timings: Timings, cluster: Path, folder: Path) -> None:
    for command in (
        "--version",
        "status",
        "checkpoint list",
        "export samples.parquet",
        "export samples.jsonl",
    ):
        words = [*command.split(), *[f"--dir={cluster}"] * (command != "--version")]
        with timings.of(f"rollbook {command}") as amounts:
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", "rollbook", *words, cwd=folder, stdout=PIPE, stderr=PIPE
            )
            _, said = await process.communicate()
            if process.returncode:
                raise DrillError(f"`rollbook {command}` failed: {said.decode()}")
            if words[0] == "export":
                amounts["MB"] = size_mb(folder / words[1])


async def time_moving(timings: Timings, trainer, checkpoint: str, folder: Path) -> None:
    with timings.of("save") as amounts:
        await trainer.book.save(checkpoint, folder / "archive")
        amounts["MB"] = saved_mb = size_mb(folder / "archive")

    host = await kill_host(trainer)
    await asyncio.sleep(1)
    stored_mb = size_mb(Path(host.dir))
    shutil.rmtree(host.dir)
    with timings.of("an empty host catches up") as amounts:
        await revive_host(trainer, host)
        amounts["MB"] = stored_mb
    with timings.of("stop, and start from the disks"):
        await reopen_cluster(trainer)

    other = LocalCluster(folder / "other", trainer.settings)
    try:
        with timings.of("start a new cluster"):
            await other.start()
        book = AsyncRollbook.from_dir(other.directory)
        with timings.of("load") as amounts:
            await book.load(checkpoint, folder / "archive")
            amounts["MB"] = saved_mb
        with timings.of("restore"):
            await book.restore(checkpoint)
    finally:
        await other.stop()


def size_mb(path: Path) -> float:
    return sum(each.stat().st_size for each in (path, *path.rglob("*")) if each.is_file()) / 1e6


def show(row: dict) -> None:
    rates = [
        f"{amount:,.{2 * (amount < 10)}f} {unit}, {amount / row['seconds']:,.0f} a second"
        for unit, amount in row["amounts"].items()
    ]
    print(f"{row['what']:34} {row['input']:14} {1000 * row['seconds']:10,.1f} ms  ", *rates, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--kb", nargs="*", type=int, default=REQUEST_KB, help="sizes of request")
    add("--ledgers", nargs="*", choices=LEDGERS, default=list(LEDGERS))
    add("--seconds", type=float, default=6, help="how long small calls are timed")
    add("--tokenizer", help="time token-in mode too, with this model, whose template must take tools")
    add("--out", type=Path, help="write every time to this JSON file")
    options = parser.parse_args()

    parts = [(calls, kb, options.seconds) for kb in options.kb]
    parts += [(calls, kb, options.seconds, options.tokenizer) for kb in options.kb if options.tokenizer]
    parts += [(ledger, name) for name in options.ledgers]
    rows, failed = [], False
    for part, *arguments in parts:
        try:
            for row in part(*arguments).rows:
                show(row)
                rows.append(row)
        except DrillError as error:
            print(f"{part.__name__} {arguments[0]}: {error}", file=sys.stderr)
            failed = True
    if options.out:
        options.out.write_text(json.dumps(rows, indent=1))
    sys.exit(failed)


if __name__ == "__main__":
    main()
