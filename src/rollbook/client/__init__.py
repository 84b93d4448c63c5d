"""The trainer's client: `Rollbook`, or `AsyncRollbook` under asyncio."""

from rollbook.client.asynchronous import AsyncRollbook, Attempt
from rollbook.client.blocking import Rollbook
from rollbook.client.errors import (
    CheckpointRefused,
    IncompleteListing,
    RequestRejected,
    RollbookError,
    Unavailable,
)
from rollbook.client.records import Call, Checkpoint, CheckpointRollout, Rollout, Status

__all__ = [
    "AsyncRollbook",
    "Attempt",
    "Call",
    "Checkpoint",
    "CheckpointRefused",
    "CheckpointRollout",
    "IncompleteListing",
    "RequestRejected",
    "Rollbook",
    "RollbookError",
    "Rollout",
    "Status",
    "Unavailable",
]
