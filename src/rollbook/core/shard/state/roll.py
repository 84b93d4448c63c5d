"""What a shard knows of the rolling checkpoint that is open: a fold of its facts. Field order is stored.

Checkpoint E is still the delivered calls stamped E or earlier. The shard picks each rollout's stamps:

| A rollout that is | Permission to send          | Arrivals and endings | Sends                            |
| ----------------- | --------------------------- | -------------------- | -------------------------------- |
| uncut             | is given                    | E                    | E                                |
| held              | waits, with the row stored  | E                    |                                  |
| cut, or outside   | is given                    | E + 1                | E + 1, or (E, held) if released  |
"""

from msgspec import Struct

from rollbook.core import facts
from rollbook.core.commands import Progress


class RolloutHold(Struct, array_like=True, gc=False):
    token: int
    """The position of its fact, so that no two holds of a rollout share one."""
    attempts: list[str]
    """The requests that were open when it began."""
    quoted: list[str] = []
    acked: list[str] = []
    """The calls that were first quoted, and first acked, since it began."""
    read: list[str] = []
    """Those that got their receipts."""
    behind: dict[str, bool] = {}
    """Those that were left behind or used, and whether each was left behind before."""
    discarded: list[str] = []
    """The unconfirmed calls that were asked for again."""
    asked: list[tuple[str, int]] = []
    """The requests that have come, as in `ProofPostponed`."""
    stage: facts.HoldStage = "now"
    took_over: int | None = None
    """The `first_token` of the hold whose place it took."""

    @property
    def first_token(self) -> int:
        """It names the unbroken wait, by which a kept reply is timed."""
        return self.token if self.took_over is None else self.took_over


class Roll(Struct, array_like=True):
    epoch: int
    uncut: set[int]
    """The numbers of the rollouts that are yet to be cut, held ones included.

    After a restore it may also have some that the timeline lacks, until a listing dismisses them."""
    holds: dict[str, RolloutHold] = {}
    cuts: dict[str, int] = {}
    """The token of the hold that each rollout was cut in."""
    released: set[str] = set()
    """The requests whose replies were held until a cut, and so belong in the checkpoint if they are taken."""
    outside: set[int] = set()
    """The numbers of the rollouts that began after the opening."""
    doubted: set[str] = set()
    """The rollouts that were held, or cancelled, despite a lost worker's doubt."""
    kept: set[str] = set()
    """The calls of those doubts."""
    ended: int = 0
    lapses: int = 0
    cut_by: dict[str, str] = {}
    """The holder whose release made each cut, if it named one."""

    @property
    def progress(self) -> Progress:
        return Progress(len(self.uncut), len(self.holds), len(self.cuts), self.ended, self.lapses)

    def apply(self, fact: facts.RollFact, position: int) -> None:
        match fact:
            case facts.Held():
                first = earlier.first_token if (earlier := self.holds.get(fact.rollout)) else None
                self.holds[fact.rollout] = RolloutHold(
                    position, fact.attempts, stage=fact.stage, took_over=first
                )
            case facts.Joined():
                hold = self.holds[fact.rollout]
                hold.attempts = [*hold.attempts, fact.attempt]
            case facts.Lapsed():
                self.lapses += self.holds.pop(fact.rollout).stage != "working"
            case facts.RolloutCut():
                self.cuts[fact.rollout] = self.holds.pop(fact.rollout).token
                self.uncut.discard(fact.number)
                self.released.update(fact.released)
                if fact.holder:
                    self.cut_by[fact.rollout] = fact.holder
            case facts.Doubted():
                self.doubted.add(fact.rollout)
                self.kept.update(fact.calls)
            case facts.Dismissed():
                self.uncut.difference_update(fact.numbers)

    def follow(self, fact: facts.RolloutFact, number: int) -> None:
        """Take in a change to the rollout with this number."""
        match fact:
            case facts.Began() if fact.epoch > self.epoch:
                self.uncut.discard(number)
                self.outside.add(number)
            case facts.Ended():
                self.ended += fact.epoch <= self.epoch and number in self.uncut
                self._drop(fact.rollout, number)
            case facts.Excluded() if fact.epoch == self.epoch:
                self.cuts.pop(fact.rollout, None)
                self._drop(fact.rollout, number)

    def _drop(self, rollout: str, number: int) -> None:
        self.uncut.discard(number)
        self.holds.pop(rollout, None)
