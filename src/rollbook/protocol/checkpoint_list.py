"""Reading every checkpoint's record, at a cost that follows what has changed and not how many there are.

Each write of a record also notes its name in `Changes`, in the same compare-and-set. A process goes through
all the records once, and from then on reads only those that are named there.
"""

from collections.abc import Awaitable, Callable
from typing import Literal

from msgspec import Struct, msgpack
from msgspec.structs import replace

from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.protocol.ports import ControlStore, Snapshot

PREFIX = "checkpoint/"
CHANGES_KEY = "changes/"
NAMES_KEPT = 100
"""They are read in one transaction, and by default etcd allows that 128 steps."""
PAGE = 256
BULKY_PAGE = 4
"""While a record may still hold a megabyte of metadata."""


def key_of(name: str) -> str:
    return f"{PREFIX}{name}/"  # With the slash, no key is a prefix of another.


class Changes(Struct, frozen=True):
    count: int = 0
    """How often a record has been written or removed."""
    names: tuple[str, ...] = ()
    """Of the latest of those."""
    format: Literal[1] = 1

    @staticmethod
    def of(snapshot: Snapshot) -> "Changes":
        item = snapshot.items.get(CHANGES_KEY)
        return msgpack.decode(item.value, type=Changes) if item else Changes()

    def noting(self, name: str) -> "Changes":
        return replace(self, count=self.count + 1, names=(*self.names, name)[-NAMES_KEPT:])

    def since(self, earlier: "Changes") -> list[str] | None:
        """None if that was too long ago to tell."""
        if not 0 <= (missed := self.count - earlier.count) <= len(self.names):
            return None
        return list(dict.fromkeys(self.names[len(self.names) - missed :]))


class CheckpointList:
    def __init__(self, store: ControlStore, read: Callable[..., Awaitable[tuple[Run, Snapshot]]]) -> None:
        """`read` gives the run's record, with any other keys at the same revision."""
        self._store = store
        self._read = read
        self._as_of: Changes | None = None
        self._records: dict[str, Checkpoint] = {}
        """By key, without bulky metadata. Each is no older than `_as_of`."""

    async def latest(self) -> list[Checkpoint]:
        """The latest attempt of each name, oldest first, all as of one moment during this call."""
        as_of, records, keys = self._as_of, self._records, list[str]()
        while True:
            run, snapshot = await self._read(CHANGES_KEY, *keys)
            changes = Changes.of(snapshot)
            if (missed := changes.since(as_of) if as_of else None) is None:
                as_of, records, keys = changes, await self._all(PAGE if run.format > 1 else BULKY_PAGE), []
            elif set(keys).issuperset(map(key_of, missed)):
                break
            else:
                keys = list(map(key_of, missed))
        gone = set(keys)
        records = {key: each for key, each in records.items() if key not in gone} | _records_in(snapshot)
        self._as_of, self._records = changes, records
        if run.attempt:
            records = records | {key_of(run.attempt.name): run.attempt}
        return sorted(records.values(), key=lambda attempt: (attempt.epoch, attempt.name))

    async def _all(self, at_once: int) -> dict[str, Checkpoint]:
        records: dict[str, Checkpoint] = {}
        while True:
            page = await self._store.page(PREFIX, next(reversed(records), ""), at_once)
            records |= _records_in(page)
            if len(page.items) < at_once:
                return records


def _records_in(snapshot: Snapshot) -> dict[str, Checkpoint]:
    values = {key: item.value for key, item in snapshot.items.items() if key.startswith(PREFIX)}
    return {key: slim(msgpack.decode(value, type=Checkpoint)) for key, value in values.items()}
