"""What the trainer tells the other machines to do. Each does these in order, and answers each."""

from msgspec import Struct

from rollbook.drill.snapshots import Taken
from rollbook.drill.traffic.generator import NewLife


class Play(Struct, tag=True):
    """Start the agents and the ranks."""

    timeline: int
    within_s: float


class Leave(Struct, tag=True):
    hold_s: float


class Snapshot(Struct, tag=True):
    """For the rewind and the restore."""


class NameRollouts(Struct, tag=True):
    """Those that this machine's agents play now."""


class TakeRoll(Struct, tag=True):
    """Hold, snapshot and release this machine's agents. The trainer opens and commits."""

    checkpoint: str
    to_restore: bool


class Halt(Struct, tag=True):
    """Stop this machine's share of so many agents, as if their sandboxes had died."""

    rollouts: int


class Revive(Struct, tag=True):
    lives: dict[str, NewLife]


class Stop(Struct, tag=True):
    """Stop the agents, settle their doubts, and let the ranks catch up."""


class PutBack(Struct, tag=True):
    timeline: int


class Finish(Struct, tag=True):
    """The machine's record is the answer."""


Cue = Play | Leave | Snapshot | NameRollouts | TakeRoll | Halt | Revive | Stop | PutBack | Finish


class Answer(Struct):
    taken: Taken | None = None
    halted: list[str] = []
    playing: list[str] = []
