"""A child's *prefix*: its own copy of its parent's history, through the call that it was forked at.

It is the first of the child's calls, has that call's id, and stays `FORKED`. So a request links to it by the
usual rules, and nothing counts it, lists it, replays it or trains on it. See journal/forks.md.
"""

from msgspec import Struct

from rollbook.core.call import FORKED, Call, Stamp, Stored
from rollbook.core.lineage import HistoryDigest, Link
from rollbook.core.models import Source


class ForkedFrom(Struct, frozen=True, gc=False):
    rollout: str
    call: str


class Prefix(Struct, frozen=True, array_like=True, gc=False):
    """All of one but its row. Field order is a stored format."""

    origin: ForkedFrom
    root: bool
    """The call quoted no other."""
    steps: bytes
    history_digest: HistoryDigest
    basis: bytes
    source: Source | None

    def call_of(self, child: str, epoch: int, stored: Stored) -> Call:
        """It has no request's digest, so no request repeats it."""
        return Call(
            id=self.origin.call,
            rollout=child,
            worker="",
            request=b"",
            key=None,
            parent=Link("root" if self.root else "unresolved"),
            stamp=Stamp(epoch),
            claim=None,
            state=FORKED,
            steps=self.steps,
            history_digest=self.history_digest,
            basis=self.basis,
            stored=stored,
            arrived_in=epoch,
            draws=0,
            source=self.source,
            forked_from=self.origin.rollout,
        )
