"""The trainer's word on a rollout: starting, ending, deleting, rewinding and forking it."""

from typing import Literal

from msgspec import Struct

from rollbook.core.commands.base import (
    Message,
    Scope,
)
from rollbook.core.commands.listings import (
    Step,
)
from rollbook.core.engine_queues import EngineQueue
from rollbook.core.facts import Ending
from rollbook.core.models import Settings
from rollbook.core.prefix import ForkedFrom, Prefix
from rollbook.core.request import GivenUp, Receipt, Sender


class Start(Message):
    """Answered by `Declared`."""

    rollout: str
    settings: Settings


class Declare(Message):
    """The trainer's word on a rollout, applied in this order.

    Answered by `Declared`, or by `Wait` if it is to be asked again once a send has its outcome.
    """

    rollout: str
    epoch: int
    ack: str | None = None
    abandon: bool = False
    ending: Ending | None = None
    metadata: bytes = b""
    request_id: str | None = None
    receipts: tuple[Receipt, ...] = ()
    """These are the agent's word, and come with nothing else."""
    life: int = 0
    """The one that the trainer speaks of. With 0, whichever is the present one."""
    used: tuple[str, ...] = ()
    """More calls to ack. Unlike `ack`, they do not say where an ended rollout's agent stopped."""
    latest: bool = False
    """The agent ran to its own end, so it had the last reply. With `ack`, only if that is the last."""
    one_agent: bool = False
    """Each life's agent was gone before the next went on from its snapshot."""
    agent: str = ""
    """As in `Ended`."""
    maybe_of: int = 0
    """If the request names no timeline, the one that the last restore ended."""
    made_for: tuple[int, int] | None = None
    """As in `Ended`."""
    must_exist: bool = False
    """Nothing shows that the id was ever given to an agent, so one that the shard lacks is a mistake."""
    given_up: GivenUp | None = None
    """Like `receipts`, it comes with nothing else."""
    waited: bool = False
    """It has waited long enough for the receipt of an agent that was still reading."""
    obeyed: bool = False
    """It has been answered with `sending`, so it does nothing more, and only waits for those sends."""
    sender: Sender | None = None
    """With `receipts`, as in `CallRequest`."""
    timeline: int | None = None
    """With `receipts`, as in `CallRequest`."""


class Declared(Message):
    state: str
    unproven: int = 0
    """With an ending, how many of the `replies` are left out for want of a proof."""
    replies: int = 0
    """The delivered ones."""
    ended_now: bool = False
    """This command ended the rollout, and is no repeat of one that had."""
    sending: bool = False
    """A send that the trainer has called off has no outcome yet, so the trainer must not be answered."""


class Delete(Message):
    """Leave an ended rollout out of the present timeline, and of checkpoints from `epoch` on.

    Answered by `Declared`, or by `Wait` while one of its replies is being sent.
    """

    rollout: str
    epoch: int
    decided: int = 0
    """The epochs before this one are over, so they get no more checkpoints."""
    together: list[str] | None = None
    """The shard's rollouts that the same request deletes. It is given after an `UNCOUNTED`."""


class Retire(Message):
    """Answered by `RetiredRanges`."""

    ranges: dict[str, str]
    """As in `Summary.retired`."""
    frozen: int = 0
    """A loaded checkpoint's timeline. Its ranges count only once it is restored, but the answer has them."""


class RetiredRanges(Message):
    ranges: dict[str, str]


RewindState = Literal["rewound", "restarted", "ended", "stale", "no_checkpoint", "no_snapshot", "sending"]


class Rewind(Message):
    """Take rollouts back to checkpoint `base`, if there is one that they can go to. Answered by `Rewinds`."""

    base: Scope | None
    request_id: str
    lives: dict[str, int]
    """The life that each is to leave."""
    refuse_old_keys: bool = True
    is_open: bool = False
    """The checkpoint has yet to be committed, so the trainer will be told to ask again."""
    serial: int = 0
    """As in `facts.Rewound`."""


class RewindOutcome(Struct, array_like=True, gc=False):
    rollout: str
    state: RewindState
    life: int


class Rewinds(Message):
    outcomes: list[RewindOutcome]
    """For the first of the rollouts. Ask again for the rest, and for those that are `sending`."""


class FindHistory(Message):
    """What a fork at this call copies. Answered by `History`, or by `Wait` while the reply is being sent."""

    rollout: str
    call: str


class History(Message):
    prefix: Prefix
    settings: Settings | None
    line: list[Step]
    """The call and its verified ancestors, oldest first."""
    engine_queue: EngineQueue | None = None
    """The rollout's, with that call's model."""


class Fork(Message):
    """Make this rollout a child, unless there is no `prefix` to give it. Answered by `ForkOutcome`."""

    rollout: str
    origin: ForkedFrom
    prefix: Prefix | None = None
    settings: Settings | None = None
    row: bytes = b""
    engine_queue: EngineQueue | None = None


ForkState = Literal["forked", "taken", "no_source"]


class ForkOutcome(Message):
    state: ForkState
