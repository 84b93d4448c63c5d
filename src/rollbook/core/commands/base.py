"""What all commands share: their base class, a checkpoint's name, and the plain answers and refusals."""

from msgspec import Struct

from rollbook.core.errors import ApiError, TurnedAway


class Message(Struct, array_like=True, tag=True, gc=False):
    pass


class Scope(Struct, frozen=True, array_like=True, gc=False):
    """Names a checkpoint to a shard."""

    timeline: int
    epoch: int


class Done(Message):
    target_s: float = 0.0
    """In the answer to a row: how long rows may take, before fewer should be on their way to the shard."""
    in_pause: int = 0
    """In a permission: the epoch of the pause that the shard knew of, if any."""
    confirmed: tuple[int, int] | None = None
    """In the answer to a row: a term and a position of the log that two disks have."""


class Withheld(Done):
    """A rolling checkpoint holds the rollout, so a reply gets no permission yet. Any row is stored."""

    kept_s: float = 0.0
    """How long the hold has kept a reply waiting, as far as this leader knows."""
    token: int = 0
    """The `first_token` of the hold."""
    limit_s: float | None = None
    """How long it may keep a reply, if its roll has chosen that."""
    working: bool = False
    """It still waits for a safe point, so its snapshot will have all that has come so far."""


class Refused(Message):
    status: int
    code: str
    message: str
    made_call: bool = False
    """The request had become a call, or a replay of one, which this ends."""
    retry_after_s: int = 1

    def error(self) -> ApiError:
        error = (ApiError if self.made_call else TurnedAway)(self.status, self.code, self.message)
        error.retry_after_s = self.retry_after_s
        return error


BUSY = "ledger_busy"


ABANDONED = Refused(410, "call_abandoned", "The trainer abandoned this call.", made_call=True)
DISPLACED = Refused(
    503,
    "call_replaced",
    "Another try of an equal request took this call's place. If you are still waiting, try again.",
    made_call=True,
)
UNWANTED = Refused(410, "unwanted", "No request can adopt this call's generation any more.")
PROVEN_READ = Refused(410, "proven_read", "The reply is known to have been read, so await no receipt for it.")
LEFT_UNREAD = Refused(410, "left_unread", "Its agent has left the reply unread, so await no receipt for it.")
DISCARDED_HISTORY = Refused(
    410,
    "discarded_history",
    "This history continues a call that a restore or a rewind discarded. Use that checkpoint's snapshot.",
)
LIFE_ENDED = Refused(
    410, "life_ended", "The rollout was rewound, which ended this request's life.", made_call=True
)
IN_PAUSE = Refused(
    503, "checkpoint_open", "The run is paused for a checkpoint. Ask again once that has ended."
)
OUTLIVED_LISTING = Refused(503, "life_ended", "A rollout was rewound while it was being listed. Ask again.")
DELETED = Refused(404, "rollout_deleted", "The rollout was deleted.")
NO_SOURCE = Refused(404, "no_source", "The call is no delivered row of the rollout.")
ROLL_OVER = Refused(409, "roll_over", "This rolling checkpoint is no longer open.")
NOT_YET_REPLAYED = Refused(
    410,
    DISCARDED_HISTORY.code,
    "This history continues a reply that was sent after the restored checkpoint's snapshots were taken. "
    "Restore the agent from its snapshot, which asks for that reply again.",
)
UNCOUNTED = Refused(503, "recounting", "The shard is working out what a lost rollout held. Ask again.")
LOADING = Refused(503, "still_loading", "An earlier release's load has yet to end. Wait, or load it again.")
