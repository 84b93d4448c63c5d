"""One checker for each promise. They read a drill's record and nothing else."""

from rollbook.drill.checks import continuous, durable, exact, never_wrong, refused, seen
from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict

__all__ = ["PROMISES", "History", "Verdict", "check"]
PROMISES = [exact, durable, continuous, never_wrong, refused, seen]


def check(history: History) -> list[Verdict]:
    return [promise.check(history) for promise in PROMISES]
