"""The slowest calls during a reopening, a save, a host's death, a rebuild and a compaction.

A call's figure is the added latency of `rollbook drill scale`. Those that met a pause or went to the dead
host are left out. Nothing is printed for a drill that broke a promise.
"""

import argparse
import asyncio
import json
import shutil
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from rollbook.drill import record, runner
from rollbook.drill.checks import History
from rollbook.drill.deleting import delete_ended
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import kill_host
from rollbook.drill.matrix import probes
from rollbook.drill.report import Report
from rollbook.drill.scale.figures import SETTLING_S, added_s
from rollbook.drill.scale.plan import PLANS
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.spread import Spread

TODAY = replace(PLANS["today"].settings, https=False)
WARM_S = 10
COMPACTION_LIMIT_S = 120


def delayed_at(history: History, call: record.Attempt) -> float:
    """When it was sent or when the model finished, whichever was followed by more of its delay."""
    generated = history.generated(call)
    return generated if generated and call.arrived - generated > added_s(call) / 2 else call.sent


class Events:
    def __init__(self) -> None:
        self.spans: dict[str, tuple[float, float]] = {}
        self.dead: list[str] = []

    @contextmanager
    def during(self, name: str):
        began = time.time()
        yield
        self.spans[name] = began, time.time()

    def rows(self, history: History):
        calls = [
            each
            for each in history.record.attempts
            if each.worker not in self.dead and not each.left and not history.meets_pause(each)
        ]
        for name, (began, ended) in self.spans.items():
            met = [each for each in calls if began < delayed_at(history, each) < ended]
            timed = [each for each in met if each.taken and not history.may_be_replay(each)]
            spread = Spread.of([1000 * added_s(each) for each in timed])
            errors = sum(bool(each.error) for each in met)
            yield {"event": name, "seconds": ended - began, "errors": errors, **vars(spread)}


async def disturbances(trainer, events: Events, folder: Path) -> None:
    await trainer.play(WARM_S)
    with events.during("nothing"):
        await trainer.play(10)
    checkpoint = await trainer.checkpoint()
    with events.during("a reopening"):
        await trainer.play(SETTLING_S)
    await trainer.first_readings()
    with events.during("a save"):
        await trainer.book.save(checkpoint, folder / "archive")
    with events.during("a host's death"):
        host = await kill_host(trainer)
        events.dead = host.workers
        await trainer.play(trainer.settings.rebuild_after_s)
    with events.during("a rebuild"):
        await probes.until_status(
            trainer,
            f"three copies of each shard without {host.name}",
            lambda status: all(len(set(shard.copies) - {host.name}) == 3 for shard in status.shards),
        )
    await trainer.play(10)  # So that most of the calls above end before the pause.
    await trainer.try_checkpoint(hold_s=0)
    await trainer.play(1)


async def compaction(trainer, events: Events, folder: Path) -> None:
    """It lasts from the first deletion until every segment that was full by then has been dropped."""

    def segments() -> list[Path]:
        return [log for host in trainer.cluster.hosts for log in Path(host.dir).glob("ledger/*.log")]

    await trainer.play(WARM_S)
    with events.during("nothing, with short rollouts"):
        await trainer.play(20)
    full = [log for log in segments() if len(log.suffixes) == 1 and any(log.parent.glob(f"{log.stem}.*.log"))]
    if not full:
        raise DrillError("No segment filled, so there is nothing to compact.")
    deadline = time.monotonic() + COMPACTION_LIMIT_S
    with events.during("deletion and compaction"):
        while any(log.exists() for log in full):
            if time.monotonic() > deadline:
                raise DrillError(f"The first segments are still there after {COMPACTION_LIMIT_S} s.")
            await delete_ended(trainer)
            await trainer.play(2)
    await trainer.try_checkpoint(hold_s=0)
    await trainer.play(1)


def measure(script, settings: Settings) -> list[dict]:
    events, folder = Events(), Path(tempfile.mkdtemp(prefix="rollbook-slowest-"))
    scenario = Scenario(script.__name__, lambda trainer: script(trainer, events, folder), settings)
    asyncio.run(runner.run(scenario, folder, lambda line: print(line, file=sys.stderr)))
    found = record.load(folder)
    report = Report.of(found)
    if not report.passed:
        raise DrillError("\n".join([*report.verdict_lines(), f"The record is in {folder}"]))
    shutil.rmtree(folder)
    return list(events.rows(History(found)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--parts", nargs="+", choices=("disturbances", "compaction"), default=["disturbances", "compaction"])
    add("--rollouts", type=int, default=TODAY.profile.rollouts, help="not for compaction, which has 1,500")
    add("--hosts", type=int, default=TODAY.hosts, help="not for compaction, which has 3")
    add("--workers", type=int, default=TODAY.workers, help="on each host")
    add("--hold", type=float, default=20, help="seconds of the pause before the reopening")
    add("--out", type=Path, help="write every figure to this JSON file")
    options = parser.parse_args()

    profile = replace(TODAY.profile, rollouts=options.rollouts)
    settings = replace(
        TODAY, profile=profile, hosts=options.hosts, workers=options.workers, hold_s=options.hold
    )
    parts = {
        "disturbances": (disturbances, replace(settings, rebuild_after_s=5)),
        "compaction": (
            compaction,
            replace(settings, hosts=3, profile=replace(profile, rollouts=1500, turns=3)),
        ),
    }
    rows = []
    for part in options.parts:
        for row in measure(*parts[part]):
            print(
                "{event:30} {seconds:5.1f} s {count:7,} calls {errors:3} errors   p50 {p50:6.1f}  "
                "p99 {p99:6.1f}  p99.9 {p999:6.1f}  max {max:6.1f} ms".format(**row),
                flush=True,
            )
            rows.append(row)
    if options.out:
        options.out.write_text(json.dumps(rows, indent=1))


if __name__ == "__main__":
    try:
        main()
    except DrillError as error:
        sys.exit(str(error))
