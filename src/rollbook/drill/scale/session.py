"""One machine's part in a timed run, from a terminal."""

import gc
import resource
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from rollbook.client.cluster import Cluster
from rollbook.drill import record
from rollbook.drill.checks import PROMISES, History, check
from rollbook.drill.errors import DrillError
from rollbook.drill.runner import first_error
from rollbook.drill.scale import chronicle, figures, followed
from rollbook.drill.scale.forks import in_a_fork, room_for_forks
from rollbook.drill.scale.lead import lead
from rollbook.drill.scale.member import take_part
from rollbook.drill.scale.plan import Plan
from rollbook.drill.session import narrator
from rollbook.host.process import run_until_signalled

RESULT_FILE = "result.json"
CHRONICLE_FILE, FIGURES_FILE = "chronicle.txt", "figures.txt"
"""These do not wait for the verdicts."""
CHECKERS = slice(0, 1), slice(1, 3), slice(3, None)
"""Which promises share a process. Each process comes to copy much of the record."""
YOUNG_OBJECTS = 100_000
"""Reading the ledger makes millions of rows, which the cycle collector would walk again and again."""


def perform(plan: Plan, me: str | None, target: Cluster | None, directory: Path) -> dict[str, Any] | None:
    """The result, on the trainer's machine."""
    say, leads, finished = narrator(), not plan.machines or me == plan.machines[0], False

    async def run() -> None:
        nonlocal finished
        if target and me and not leads:
            await take_part(plan, me, target, directory)
        else:
            await lead(plan, target, directory, say)
        finished = True

    gc.set_threshold(YOUNG_OBJECTS)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)  # Each hold of a roll may need a connection.
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    try:
        run_until_signalled(run())
    except* DrillError as errors:
        raise DrillError(first_error(errors)) from None
    if not finished:
        raise KeyboardInterrupt
    if not leads:
        return None
    say("Checking the record")
    gc.disable()  # Millions of rows, and no cycles among them.
    result = judge(directory)
    say(f"The record and {RESULT_FILE} are in {directory}")
    return result


def judge(directory: Path) -> dict[str, Any]:
    found = record.load(directory)
    history = History(found)
    told = "".join(f"{line}\n" for line in chronicle.lines(history))
    print(told, file=sys.stderr, flush=True)
    (directory / CHRONICLE_FILE).write_text(told)
    failure = found.end.failure if found.end else "The run was interrupted."
    failure = failure or next(followed.problems(found), None) or next(refusals_with_no_fault(history), None)
    checkers, room = [partial(check, history, PROMISES[some]) for some in CHECKERS], room_for_forks()
    waits = [in_a_fork(checker) for checker in checkers[:room]]
    measured = {name: round(value, 3) for name, value in figures.measure(history)}
    (directory / FIGURES_FILE).write_text("".join(f"{name} {value}\n" for name, value in measured.items()))
    rest = [verdict for checker in checkers[room:] for verdict in checker()]
    verdicts = [verdict for wait in waits for verdict in wait()] + rest
    result = {
        "name": found.start.scenario,
        "passed": not failure and all(verdict.outcome == "held" for verdict in verdicts),
        "failure": failure,
        "figures": measured,
        "verdicts": verdicts,
    }
    (directory / RESULT_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(result)))
    return result


def refusals_with_no_fault(history: History) -> Iterator[str]:
    for pause in history.record.pauses:
        if pause.state != "committed" and not history.may_have_suffered((), pause.began, pause.ended):
            yield f"{pause.name} was {pause.state} with no fault near: {pause.reason}: {pause.detail}"
