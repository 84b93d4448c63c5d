"""Runs the matrix's cases side by side, each as a `rollbook drill run`, and sums each up in a row."""

import asyncio
import shutil
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from rollbook.drill import record
from rollbook.drill.errors import DrillError
from rollbook.drill.matrix.scenarios import ENTRIES
from rollbook.drill.recovery import Recovery
from rollbook.drill.report import Report
from rollbook.drill.settings import Phase
from rollbook.host.process import child

CASE_LIMIT_S = 900.0
STOP_GRACE_S = 30.0
HEADER = ("FAULT", "STORE", "PHASES", "CALLS", "WAIT S", "BEFORE", "COMMIT S", "IN DOUBT", "RESULT")


@dataclass(frozen=True)
class Case:
    fault: str
    store: str
    phases: tuple[Phase, ...]
    seed: int

    @property
    def name(self) -> str:
        return "-".join((self.fault, self.store, *(self.phases if len(self.phases) == 1 else ())))

    @property
    def arguments(self) -> list[str]:
        phases = [f"--phase={phase}" for phase in self.phases]
        return ["drill", "run", self.fault, f"--control={self.store}", f"--seed={self.seed}", *phases]


@dataclass
class Result:
    case: Case
    replies: int = 0
    recoveries: list[Recovery] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    """A promise was broken or untested, the cluster did not recover, or a call that was spared failed."""
    missed: list[str] = field(default_factory=list)
    """Targets for time, which a busy machine can miss too."""

    @classmethod
    def of(cls, case: Case, report: Report) -> "Result":
        result, entry = cls(case, report.figures.replies, report.figures.recoveries), ENTRIES[case.fault]
        result.failures += [report.failure] if report.failure else []
        for verdict in report.verdicts:
            result.failures += verdict.examples[:2]
            result.failures += verdict.gaps
        for each in result.recoveries:
            if each.errors_elsewhere:
                result.failures.append(f"while {each.phase}, other workers gave {each.errors_elsewhere}")
            if (each.added_wait_s or 0) >= entry.wait_target_s:
                result.missed.append(f"wait over {entry.wait_target_s:g} s")
            if (each.committed_after_s or 0) > entry.commit_target_s:
                result.missed.append(f"commit over {entry.commit_target_s:g} s ({each.phase})")
        return result

    def row(self) -> tuple[object, ...]:
        def worst(values: list[float | None]) -> str | None:
            return f"{max(known):.2f}" if (known := [each for each in values if each is not None]) else None

        case, doubts = self.case, [seconds for each in self.recoveries for seconds in each.in_doubt_s]
        return (
            case.fault,
            case.store,
            case.phases[0] if len(case.phases) == 1 else len(case.phases) or None,
            self.replies,
            worst([each.added_wait_s for each in self.recoveries]),
            worst([each.wait_before_s for each in self.recoveries]),
            worst([each.committed_after_s for each in self.recoveries]),
            f"{len(doubts)}, {max(doubts):.1f} s" if doubts else 0,
            "FAILED" if self.failures else "; ".join(["ok", *dict.fromkeys(self.missed)]),
        )


def cases(faults: Sequence[str], stores: Sequence[str], phases: Sequence[Phase], seed: int) -> list[Case]:
    found = []
    for fault in faults:
        entry = ENTRIES[fault]
        groups = [(phase,) for phase in phases] if entry.slow else [tuple(phases) * entry.phased]
        for store in stores:
            found += [Case(fault, store, group, seed) for group in groups if store in entry.stores]
    return found


async def run_case(case: Case, directory: Path) -> Result:
    """Its cluster's data is deleted unless it fails."""
    out = directory / case.name
    command = [sys.executable, "-m", "rollbook", *case.arguments, f"--out={out}"]
    with (directory / f"{case.name}.log").open("wb") as log:
        async with child(command, grace_s=STOP_GRACE_S, own_group=True, stdout=log, stderr=log) as drill:
            try:
                await asyncio.wait_for(drill.wait(), CASE_LIMIT_S)
            except TimeoutError:
                return Result(case, failures=[f"It did not end within {CASE_LIMIT_S:g} s."])
    try:
        result = Result.of(case, await asyncio.to_thread(lambda: Report.of(record.load(out))))
    except DrillError:
        return Result(case, failures=[Path(log.name).read_text(errors="replace")[-1000:].strip()])
    if not result.failures:
        for data in (
            *out.glob("cluster/*/ledger"),
            *out.glob("cluster/*/etcd"),
            *out.glob("cluster/*.image"),
        ):
            shutil.rmtree(data)
    return result


async def run_all(
    todo: Sequence[Case], directory: Path, jobs: int, say: Callable[[str], None]
) -> list[Result]:
    turns = asyncio.Semaphore(jobs)

    async def run(case: Case) -> Result:
        async with turns:
            result = await run_case(case, directory)
        say(f"{case.name}: {result.failures[0] if result.failures else result.row()[-1]}")
        return result

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run(case)) for case in todo]
    results = [task.result() for task in tasks]
    (directory / "matrix.json").write_bytes(msgspec.json.encode({"format": 1, "results": results}))
    return results
