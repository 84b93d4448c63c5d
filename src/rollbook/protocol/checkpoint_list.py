"""Reading every checkpoint's record, at a cost that follows what has changed and not how many there are.

Each write of a record also notes its name in `Changes`, in the same compare-and-set. A process goes through
all the records once, and from then on reads only those that are named there.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Literal, TypeVar

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.retention import in_order
from rollbook.core.cluster.run import Checkpoint, Run, digest_of
from rollbook.protocol.ports import ControlDamaged, ControlStore, Snapshot

PREFIX = "checkpoint/"
CHANGES_KEY = "changes/"
NAMES_KEPT = 100
"""They are read in one transaction, and by default etcd allows that 128 steps."""
PAGE = 256
BULKY_PAGE = 4
"""While a record may still hold a megabyte of metadata."""
MEMBERS = 3
T = TypeVar("T")


def key_of(name: str) -> str:
    return f"{PREFIX}{name}/"  # With the slash, no key is a prefix of another.


def decoded(store: ControlStore, snapshot: Snapshot, key: str, kind: type[T]) -> T | None:
    """A value that an earlier release wrote has no checksum, so its damage may show only here."""
    try:
        return msgpack.decode(snapshot.items[key].value, type=kind) if key in snapshot.items else None
    except (DecodeError, UnicodeError) as error:
        store.shun()
        raise ControlDamaged(
            f"the value of {key!r} cannot be read, or is a later release's ({error})"
        ) from error


class Changes(Struct, frozen=True):
    count: int = 0
    """How often a record has been written or removed."""
    names: tuple[str, ...] = ()
    """Of the latest of those."""
    format: Literal[1] = 1

    @staticmethod
    def of(store: ControlStore, snapshot: Snapshot) -> "Changes":
        return decoded(store, snapshot, CHANGES_KEY, Changes) or Changes()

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
        for _ in range(MEMBERS - 1):
            with suppress(ControlDamaged):
                return await self._latest()
        return await self._latest()

    async def _latest(self) -> list[Checkpoint]:
        as_of, records, keys = self._as_of, self._records, list[str]()
        while True:
            run, snapshot = await self._read(CHANGES_KEY, *keys)
            changes = Changes.of(self._store, snapshot)
            if (missed := changes.since(as_of) if as_of else None) is None:
                as_of, records, keys = changes, await self._all(PAGE if run.format > 1 else BULKY_PAGE), []
            elif set(keys).issuperset(map(key_of, missed)):
                break
            else:
                keys = list(map(key_of, missed))
        gone = set(keys)
        records = {key: each for key, each in records.items() if key not in gone} | _records_in(
            self._store, snapshot
        )
        if run.format > 2 and digest_of(records.values()) != run.kept:
            self._as_of = None
            self._store.shun()
            raise ControlDamaged("the checkpoints' records are not those that the run's record counts")
        self._as_of, self._records = changes, records
        if run.attempt:
            records = records | {key_of(run.attempt.name): run.attempt}
        return in_order(records.values())

    async def _all(self, at_once: int) -> dict[str, Checkpoint]:
        records: dict[str, Checkpoint] = {}
        while True:
            page = await self._store.page(PREFIX, next(reversed(records), ""), at_once)
            records |= _records_in(self._store, page)
            if len(page.items) < at_once:
                return records


def _records_in(store: ControlStore, snapshot: Snapshot) -> dict[str, Checkpoint]:
    keys = [key for key in snapshot.items if key.startswith(PREFIX)]
    return {key: slim(record) for key in keys if (record := decoded(store, snapshot, key, Checkpoint))}
