"""Listing calls, rollouts and endings, a page at a time."""

from msgspec import UNSET, Struct, UnsetType

from rollbook.core.asked import Proof
from rollbook.core.call import Stored
from rollbook.core.commands.base import Message, Scope
from rollbook.core.effort import Failure
from rollbook.core.facts import Ended, FormerPlace
from rollbook.core.lineage import HistoryDigest, Link
from rollbook.core.models import Source
from rollbook.core.overview import Overview, Search
from rollbook.core.parts import Part
from rollbook.core.prefix import ForkedFrom
from rollbook.core.weights import Label

Cursor = tuple[int, ...]
"""A rollout's number, a place among its calls and, for a place after the first, its life."""


class ListCalls(Message):
    """A checkpoint's rows, or the present timeline's. Answered by `CallPage`."""

    scope: Scope | None
    rollout: str | None
    with_data: bool
    cursor: Cursor = (0, 0)


class Row(Struct, array_like=True, gc=False):
    id: str
    rollout: str
    epoch: int
    worker: str
    fate: str
    cause: str
    parent: Link
    held: bool
    stored: Stored | None
    data: bytes | None = None
    weight_version: Label = None
    source: Source | None = None
    train: bool = True
    arrived_ms: int | None = None
    effort: bytes = b""
    failure: Failure | None = None
    prefix: "Step | None" = None
    """Its parent, if that is its rollout's prefix and so in no listing."""


class CallPage(Message):
    items: list[Row]
    """Grouped by rollout, parents first."""
    cursor: Cursor | None


class ReadAncestry(Message):
    """The rows of a call and its verified ancestors, newest first, as far as one `CallPage` goes."""

    rollout: str
    call: str
    from_parent: bool = False
    """Leave out the call itself, which may then still be generating."""


class ReadLatestRows(Message):
    """Those that may hold the history of the rollout's next request. Answered by `Chunks`."""

    rollout: str
    most_bytes: int
    ahead: bool = False
    """No request has come yet. Give one history, and only of a client that keys its calls, as ours do."""


class ListLive(Message):
    """The rollouts that have not ended, from this number on. It reads no record."""

    first: int = 0


class LivePage(Message):
    rollouts: list[str]
    next: int | None


class CountTries(Message):
    """The open requests with this idempotency key, from this retry count on. Answered by `Counted`."""

    rollout: str
    key: bytes
    retry: int


class ListReplies(Message):
    """The calls that a prompt of token ids may extend. Answered by `Replies`."""

    rollout: str
    digests: bytes | None = None
    """The prompt's, at the `sizes` of an earlier answer, the longest first."""


class SentReply(Struct, frozen=True, array_like=True, gc=False):
    id: str
    history_digest: HistoryDigest
    basis: bytes
    root: bool
    discarded: bool
    after: tuple[str, ...] = ()
    """The calls that it may go on from, whether or not its link is verified."""
    owed: bool = False
    """No client of this life has been sent it."""
    source: Source | None = None


class Replies(Message):
    calls: list[SentReply]
    echoes: bytes = b""
    """As in a tombstone."""
    too_many: bool = False
    sizes: bytes | None = None
    """If there are too many: the places in a prompt's text where they would end, as 32-bit integers."""


class ListRollouts(Message):
    """A checkpoint's rollouts to resume. Answered by `RolloutPage`."""

    scope: Scope
    cursor: Cursor = (0, 0)
    unconfirmed: bool = False
    """Instead, those that have an unconfirmed call."""


class Resumable(Struct, gc=False):
    rollout: str
    last_call: str | None
    held: list[str]
    unconfirmed: list[str] = []
    forked_from: ForkedFrom | UnsetType = UNSET


class RolloutPage(Message):
    items: list[Resumable]
    cursor: Cursor | None


class ListOutlines(Message):
    """A checkpoint's rollouts, or the present timeline's, each as of one moment. See `OutlinePage`."""

    scope: Scope | None
    cursor: Cursor = (0, 0)
    chosen: list[str] = []
    """Only these, in this order."""
    train_unproven: bool = False


class Step(Struct, array_like=True, gc=False):
    """What samples must know of a call."""

    id: str
    parent: Link
    fate: str
    proof: Proof = "socket"
    left_out: str | None = None
    """Why it is in no sample."""
    detail: str | None = None
    reasoned: bool = False
    sending: bool = False
    held: bool = False
    size: int = 0
    weight_version: Label = None
    source: Source | None = None
    matched: str | None = None
    """Its link's only candidate, if that is trained on and this history is its very prompt and reply."""

    @property
    def goes_on_from(self) -> str | None:
        return self.parent.id or self.matched

    @property
    def is_prefix(self) -> bool:
        return self.fate == "forked"


class Outline(Struct, array_like=True, gc=False):
    rollout: str
    ended: Ended | None
    steps: list[Step]
    """In order of arrival, so parents come first."""
    live: bool = False
    deleted: bool = False
    prefix: Step | None = None
    forked_from: ForkedFrom | None = None


class OutlinePage(Message):
    items: list[Outline]
    cursor: Cursor | None


class ListOverviews(Message):
    """The present timeline's rollouts with numbers below `before`, downwards. See `OverviewPage`."""

    search: Search
    before: int
    most: int


class OverviewPage(Message):
    items: list[Overview]
    before: int
    """For the next page, or 0 at the end."""


class ReadCalls(Message):
    """The rows of these (rollout, call) pairs, with their data. Answered by one `CallPage`."""

    scope: Scope | None
    calls: list[tuple[str, str]]


class ListEndings(Message):
    """The present timeline's endings, from place `start` in the shard's list. Answered by `EndingPage`."""

    start: int
    lazy: bool
    """With nothing new, answer `Wait`, which costs no log entry and may be out of date."""
    read_in: int = 0
    """The timeline that gave out `start`, if that may be another."""
    part: Part = Part()
    only: list[int] = []
    """If it has any places, the page has no others, and ends by the highest."""
    most: int = 100
    room: int = 0
    """If it is not 0, a page with more bytes of metadata is withheld."""


class EndingPage(Message):
    items: list[tuple[int, Ended]]
    """Each with the place that follows it."""
    next: int
    more: bool
    numbering: int = 0
    forked_from: dict[str, ForkedFrom] = {}
    """Of those that are children."""
    withheld: int = 0
    """The bytes of metadata that it would have had."""


class ListPlaces(Message):
    """Where the present timeline's endings are, after place `start` and up to `end`. See `PlacePage`."""

    start: int
    end: int
    timelines: list[int] = []


class Placed(Struct, array_like=True, gc=False):
    rollout: str
    place: int
    former: FormerPlace | None
    loaded: bool


class PlacePage(Message):
    items: list[Placed]
    next: int
    count: int
    """The last place that the shard has given out."""
    numbering: int
    numberings: list[int]
    """Those of the `timelines`."""
    loaded: bool
    """The present descends from a loaded checkpoint."""
