"""One checker for each promise. They read a drill's record and nothing else."""

import traceback
from collections.abc import Sequence
from types import ModuleType

from rollbook.drill.checks import continuous, durable, exact, never_wrong, refused, seen
from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict

__all__ = ["PROMISES", "History", "Verdict", "check"]
PROMISES = [exact, durable, continuous, never_wrong, refused, seen]


def check(history: History, promises: Sequence[ModuleType] = PROMISES) -> list[Verdict]:
    return [_verdict(promise, history) for promise in promises]


def _verdict(promise: ModuleType, history: History) -> Verdict:
    """A checker that crashes fails the run, and leaves the others their say."""
    try:
        verdict: Verdict = promise.check(history)
    except Exception:
        verdict = Verdict(promise.__name__, needs="a verdict")
        verdict.violate("its checker crashed", traceback.format_exc())
    return verdict
