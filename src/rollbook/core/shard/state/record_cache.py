"""Long rollouts that are offloaded and in use, so that no command pays again for decoding one."""

from dataclasses import dataclass

from rollbook.core.call import Stored
from rollbook.core.facts import Ending, Locator
from rollbook.core.shard.state.rollout import Rollout

LONG_BYTES = 2**16
"""A shorter record takes about as long to decode as a command takes anyway."""
HUGE_BYTES = 2**20
"""A longer one is decoded in a thread."""
MOST_BYTES = 2**25
MOST_ENDINGS = 10_000
IDLE_ROUNDS = 20


@dataclass(slots=True)
class CachedRecord:
    locator: Locator
    record: bytes
    rollout: Rollout
    idle: int = 0


def is_long(record: Stored) -> bool:
    return record.size >= LONG_BYTES


class RecordCache:
    """Whatever changes an offloaded rollout gives it another locator, so what is kept is never stale."""

    def __init__(self) -> None:
        self._kept: dict[str, CachedRecord] = {}
        """The one that was used last comes last."""
        self._endings: dict[tuple[Stored, int], Ending] = {}
        """By record and timeline. They outlast the rollouts, so any number can turn their late calls away."""
        self.ahead: dict[Stored, Rollout] = {}
        """Records that a thread has just decoded, for the decision that wanted them."""

    def keep(self, locator: Locator, record: bytes, rollout: Rollout) -> None:
        if is_long(locator.record):
            self._kept.pop(locator.rollout, None)
            self._kept[locator.rollout] = CachedRecord(locator, record, rollout)

    def get(self, locator: Locator) -> CachedRecord | None:
        if not (kept := self._kept.get(locator.rollout)) or kept.locator != locator:
            return None
        kept.idle, self._kept[locator.rollout] = 0, self._kept.pop(locator.rollout)
        return kept

    def note_ending(self, locator: Locator, timeline: int, ending: Ending) -> None:
        if is_long(locator.record):
            self._endings[locator.record, timeline] = ending
            if len(self._endings) > MOST_ENDINGS:
                del self._endings[next(iter(self._endings))]

    def ending(self, locator: Locator, timeline: int) -> Ending | None:
        return self._endings.get((locator.record, timeline))

    def trim(self) -> None:
        """Only between decisions, since one may count on what it has seen here."""
        while len(self._kept) > 1 and sum(len(each.record) for each in self._kept.values()) > MOST_BYTES:
            del self._kept[next(iter(self._kept))]

    def age(self, rounds: int = 1) -> None:
        self.ahead.clear()
        for kept in self._kept.values():
            kept.idle += rounds
        self._kept = {id: kept for id, kept in self._kept.items() if kept.idle < IDLE_ROUNDS}

    def forget(self) -> None:
        self.age(IDLE_ROUNDS)
