"""Taking a checkpoint: listing a shard's doubts, sealing its epoch, and keeping the metadata."""

from typing import Literal

from rollbook.core.call import Stored
from rollbook.core.commands.base import (
    Message,
    Scope,
)
from rollbook.core.facts import Piece
from rollbook.core.tally import Tally

OnDoubt = Literal["refuse", "cancel", "keep"]


class ListDoubts(Message):
    """Answered by `Doubts`."""

    closing: int = 0
    """As in `Ping`."""
    glance: bool = False
    """It comes every second, so a leader that hears its followers adds nothing to the log for it."""


class Seal(Message):
    """Answered by `ShardSeal`, or by `Doubts` while a worker has not said what became of a send of that
    epoch.
    """

    epoch: int
    keep_doubts: bool = False
    """Name the calls that lost workers left in doubt as unconfirmed, and go on."""
    waits: bool = False
    """The leader first gives the open sends a short while to be settled."""


class Exclude(Message):
    """Checkpoint `epoch` has no snapshot of these rollouts. It comes before the `Seal`."""

    epoch: int
    rollouts: list[str]
    cancel: bool = False
    """They are in doubt, so each also ends, unless a rewind has since begun another life."""


class Doubts(Message):
    calls: dict[str, str]
    """The rollout of each call."""
    tally: Tally
    """The calls delivered so far."""
    straggling_s: float = 0.0
    """For this long, a fenced worker may still send a reply, even one whose doubt has been settled."""
    sending: int = 0
    """How many sends have permission and no outcome. Those that go by receipt hold up no prepare."""
    unconfirmed: int = 0


class ShardSeal(Message, tag="Cut"):
    """One shard's part of a checkpoint."""

    position: int
    tally: Tally
    unconfirmed: int = 0
    without: int = 0


class FindSeal(Message, tag="FindCut"):
    """Answered by `ShardSeal`."""

    scope: Scope


class CountWithout(Message):
    """How many of these rollouts a checkpoint goes without. Answered by `Counted`."""

    scope: Scope
    rollouts: list[str]


class Counted(Message):
    count: int


class Attach(Message):
    """Keep a piece of a checkpoint's metadata."""

    piece: Piece
    data: bytes


class ReadPiece(Message):
    """Answered by `PieceData`."""

    piece: Piece


class PieceData(Message):
    stored: Stored | None
    """None if the shard does not have it."""
    data: bytes = b""
