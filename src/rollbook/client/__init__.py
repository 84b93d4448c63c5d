"""The trainer's client: `Rollbook`, or `AsyncRollbook` under asyncio."""

from rollbook.client.asynchronous import AsyncRollbook, Attempt
from rollbook.client.blocking import Rollbook
from rollbook.client.errors import (
    CheckpointRefused,
    IncompleteListing,
    RequestRejected,
    RollbookError,
    TimelineEnded,
    Unavailable,
)
from rollbook.client.hosts import Hosts
from rollbook.client.inquiries import Explanation, Tree
from rollbook.client.records import (
    Call,
    Checkpoint,
    CheckpointRollout,
    Deletion,
    Engines,
    Rollout,
    Saved,
    Status,
    UnconfirmedCall,
)
from rollbook.client.samples import EndedRollout, Sample
from rollbook.client.verification import Verification

__all__ = [
    "AsyncRollbook",
    "Attempt",
    "Call",
    "Checkpoint",
    "CheckpointRefused",
    "CheckpointRollout",
    "Deletion",
    "EndedRollout",
    "Engines",
    "Explanation",
    "Hosts",
    "IncompleteListing",
    "RequestRejected",
    "Rollbook",
    "RollbookError",
    "Rollout",
    "Sample",
    "Saved",
    "Status",
    "TimelineEnded",
    "Tree",
    "Unavailable",
    "UnconfirmedCall",
    "Verification",
]
