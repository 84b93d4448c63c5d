"""The trainer's client: `Rollbook`, or `AsyncRollbook` under asyncio."""

from rollbook.client.asynchronous import AsyncRollbook
from rollbook.client.attempt import Attempt
from rollbook.client.blocking import BlockingPaused, BlockingRoll, Rollbook
from rollbook.client.errors import (
    CheckpointRefused,
    IncompleteListing,
    NotSaved,
    RequestRejected,
    RollbookError,
    TimelineEnded,
    Unavailable,
    UnprovenWarning,
)
from rollbook.client.hosts import Hosts
from rollbook.client.inquiries import Explanation, ListedRollout, Tree
from rollbook.client.paused import Paused
from rollbook.client.records import (
    Call,
    Checkpoint,
    CheckpointRollout,
    Deletion,
    Ended,
    Engines,
    Forked,
    ForkedFrom,
    Hold,
    Resumed,
    Rewound,
    Rollout,
    Saved,
    Status,
    UnconfirmedCall,
    UncutRollout,
)
from rollbook.client.rolling import Roll
from rollbook.client.samples import Candidates, EndedRollout, Sample
from rollbook.client.transcript import Transcript
from rollbook.client.verification import Verification

__all__ = [
    "AsyncRollbook",
    "Attempt",
    "BlockingPaused",
    "BlockingRoll",
    "Call",
    "Candidates",
    "Checkpoint",
    "CheckpointRefused",
    "CheckpointRollout",
    "Deletion",
    "Ended",
    "EndedRollout",
    "Engines",
    "Explanation",
    "Forked",
    "ForkedFrom",
    "Hold",
    "Hosts",
    "IncompleteListing",
    "ListedRollout",
    "NotSaved",
    "Paused",
    "RequestRejected",
    "Resumed",
    "Rewound",
    "Roll",
    "Rollbook",
    "RollbookError",
    "Rollout",
    "Sample",
    "Saved",
    "Status",
    "TimelineEnded",
    "Transcript",
    "Tree",
    "Unavailable",
    "UnconfirmedCall",
    "UncutRollout",
    "UnprovenWarning",
    "Verification",
]
