"""A rolling checkpoint. Once that of a command's `epoch` is over, the answer is `ROLL_OVER`."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple

from rollbook.core.commands.base import (
    Message,
)
from rollbook.core.commands.checkpoints import (
    OnDoubt,
)

HoldState = Literal["held", "cut", "lapsed", "ended", "outside", "sending", "working", "in_doubt"]
When = Literal["now", "in_call"]


class Hold(Message):
    """Answered by `Holds`. Those that are `sending` or `working` stay held, unless this is the last try."""

    epoch: int
    rollouts: list[str]
    on_doubt: OnDoubt = "refuse"
    last_try: bool = False
    when: When = "now"
    heard: dict[str, int] = {}
    """For each open request whose client has been heard from, the token of a hold that had begun by then."""
    checking: bool = False
    """A rollout with `unheard` requests stays held even on the last try, since those will be checked."""
    waits: bool = True
    """The leader keeps its answer for a moment if some are unsettled, until it is worth asking again."""


class Released(Struct, array_like=True, gc=False):
    rollout: str
    token: int
    ok: bool = True
    holder: str = ""
    """Who took the snapshot. Several may have been given one hold, and only the first release counts."""


class Release(Message):
    """Answered by `Holds`."""

    epoch: int
    rollouts: list[Released]


class HoldOutcome(Struct, array_like=True, gc=False):
    rollout: str
    state: HoldState
    token: int | None = None
    sending: list[str] = []
    """The calls that it waits for."""
    life: int = 1
    unheard: list[tuple[str, str]] = []
    """Any of these (worker, attempt) pairs makes it a safe point, once that client is heard from."""


class Holds(Message):
    outcomes: list[HoldOutcome]
    straggling_s: float = 0.0
    """As in `Doubts`."""
    waited_s: float = 0.0
    """How long the leader kept this answer, waiting for a call."""


class Waited(Struct, frozen=True, array_like=True, gc=False):
    """What a worker knows of the hold with this token. A leader that has restarted knows less."""

    token: int
    kept_s: float
    left_s: float
    """How long ago its reply stopped waiting, or 0."""


class FindHold(Message):
    """Answered by `Withheld` while the rollout is held, and otherwise by `Done`."""

    rollout: str
    attempt: str = ""
    """The request that waits, which is woken when the hold ends."""
    lapse: bool = False
    """Its reply has waited long enough, so end the hold."""
    waited: Waited | None = None


class Overrule(Message):
    """Let the seal go on despite these doubts, which came after their rollouts' holds."""

    epoch: int
    calls: dict[str, str]
    """The rollout of each."""
    cancel: bool


class Unsettled(Message):
    """Answers a `Seal` while these (worker, attempt) pairs may still add to the checkpoint."""

    attempts: list[tuple[str, str]]


class ListUncut(Message):
    """From the rollout with number `first` on. Answered by `UncutPage`."""

    epoch: int
    first: int = 0


class Uncut(Struct, gc=False):
    rollout: str
    held: bool


class UncutPage(Message):
    items: list[Uncut]
    next: int | None


class ReadProgress(Message):
    """Answered by `RollReport`."""

    epoch: int
    doubted: bool = False


class Progress(Struct, frozen=True):
    uncut: int = 0
    held: int = 0
    """These are among the uncut."""
    cut: int = 0
    ended: int = 0
    """Before their cuts."""
    lapses: int = 0
    """Holds that ended with no cut."""

    def __add__(self, other: "Progress") -> "Progress":
        return Progress(*map(sum, zip(astuple(self), astuple(other), strict=True)))


class RollReport(Message):
    progress: Progress
    doubted: list[str]
