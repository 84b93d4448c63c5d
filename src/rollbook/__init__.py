"""A checkpoint-consistent admission gate and ledger for model calls.

The trainer's client and `Runner` are exported here, but loaded on first use: every process imports this file.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from rollbook.client import (
        AsyncRollbook,
        CheckpointRefused,
        IncompleteListing,
        NotSaved,
        RequestRejected,
        Rollbook,
        RollbookError,
        Sample,
        TimelineEnded,
        Unavailable,
        UnprovenWarning,
    )
    from rollbook.trainers import Episode, InSandbox, Outcome, Runner, Sandboxes

_FOR_TRAINERS = "Episode", "InSandbox", "Outcome", "Runner", "Sandboxes"
__all__ = [
    "AsyncRollbook",
    "CheckpointRefused",
    "Episode",
    "InSandbox",
    "IncompleteListing",
    "NotSaved",
    "Outcome",
    "RequestRejected",
    "Rollbook",
    "RollbookError",
    "Runner",
    "Sample",
    "Sandboxes",
    "TimelineEnded",
    "Unavailable",
    "UnprovenWarning",
]


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module 'rollbook' has no attribute {name!r}")
    return getattr(import_module("rollbook.trainers" if name in _FOR_TRAINERS else "rollbook.client"), name)
