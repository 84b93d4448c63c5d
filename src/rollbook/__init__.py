"""A checkpoint-consistent admission gate and ledger for model calls.

The trainer's client is exported here, but loaded on first use: every process and command imports this file.
"""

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

__all__ = [
    "AsyncRollbook",
    "CheckpointRefused",
    "IncompleteListing",
    "NotSaved",
    "RequestRejected",
    "Rollbook",
    "RollbookError",
    "Sample",
    "TimelineEnded",
    "Unavailable",
    "UnprovenWarning",
]


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module 'rollbook' has no attribute {name!r}")
    from rollbook import client

    return getattr(client, name)
