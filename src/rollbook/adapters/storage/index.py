"""A shard's index, in SQLite. Damage deletes it and stops the keeper, which then makes it again from the log.

Reads are made on the event loop: one takes microseconds, and a thread would cost more. SQLite has no
checksums, and cannot tell a page that the disk failed to write from the latest. So every read is checked
by a hash tree, whose root stays in memory. At a start, an old root gives either damage or a whole earlier
index, which says how far it goes.
"""

import os
import sqlite3
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from functools import lru_cache, partial
from itertools import islice
from pathlib import Path
from zlib import crc32

from msgspec import msgpack

from rollbook.adapters.storage import hash_tree
from rollbook.adapters.storage.hash_tree import Change, Item, Link, Mismatch
from rollbook.protocol.ports import IndexUnavailable

_CACHE = "PRAGMA cache_size = -256;"  # In KiB. The kernel caches the file anyway.
_CACHED_NODES = 64
_SCHEMA = """
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA wal_autocheckpoint = 32;
    PRAGMA journal_size_limit = 262144;
    DROP TABLE IF EXISTS items_1;
    CREATE TABLE IF NOT EXISTS items_3 (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS nodes_3 (number INTEGER PRIMARY KEY, data BLOB);
"""
_ROOT = 0
"""The row that has the root's link."""
_INHERITED_AT_ONCE = 10_000
_NO_DAMAGE = (
    *("SQLITE_FULL", "SQLITE_NOMEM", "SQLITE_CANTOPEN", "SQLITE_BUSY", "SQLITE_READONLY"),
    *("SQLITE_IOERR_WRITE", "SQLITE_IOERR_FSYNC", "SQLITE_IOERR_TRUNCATE", "SQLITE_IOERR_SHM"),
)
"""The machine is short of something or cannot write, and the index is as it was."""


def remove_index(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def uncache(path: Path) -> None:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class _Tables:
    def __init__(self, path: Path) -> None:
        self.connection = sqlite3.connect(path, check_same_thread=False)
        self.execute = self.connection.execute
        weakref.finalize(self, self.connection.close)

    def items(self, start: bytes, most: int) -> list[Item]:
        return self.execute(
            "SELECT * FROM items_3 WHERE key >= ? ORDER BY key LIMIT ?", (start, most)
        ).fetchall()

    def change(self, changes: list[Change]) -> None:
        each = self.connection.executemany
        each("DELETE FROM items_3 WHERE key = ?", [(key,) for key, value in changes if value is None])
        each("REPLACE INTO items_3 VALUES (?, ?)", [item for item in changes if item[1] is not None])

    def get(self, number: int) -> object:
        rows = self.execute("SELECT data FROM nodes_3 WHERE number = ?", (number,)).fetchall()
        return rows[0][0] if rows else None

    def add(self, data: bytes) -> int:
        return self.execute("INSERT INTO nodes_3 (data) VALUES (?)", (data,)).lastrowid or 0

    def remove(self, number: int) -> None:
        self.execute("DELETE FROM nodes_3 WHERE number = ?", (number,))


class Database:
    """`write`, `clear` and `inherit` may run in another thread, one at a time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        os.close(os.open(path, os.O_RDWR | os.O_CREAT, 0o600))
        with self._guarded():
            self._writer, self._reader = _Tables(path), _Tables(path)
            self._writer.connection.executescript(_CACHE + _SCHEMA)
            self._reader.execute(_CACHE)
            if not isinstance(root := self._reader.get(_ROOT) or b"", bytes):
                raise Mismatch("its root is damaged")
            tables = self._reader.execute("SELECT name FROM sqlite_master").fetchall()
        self.has_earlier = ("items_2",) in tables
        self._root = self._coming = root
        """They differ while a change is being committed."""
        self._node = lru_cache(_CACHED_NODES)(partial(hash_tree.read, self._reader))

    @contextmanager
    def _guarded(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, UnicodeError, OverflowError, FileNotFoundError, Mismatch) as error:
            if getattr(error, "sqlite_errorname", "").startswith(_NO_DAMAGE):
                raise IndexUnavailable(f"{self._path} cannot be written: {error}") from error
            remove_index(self._path)
            message = f"{self._path} is unusable, and will be made again from the log: {error}"
            raise OSError(message) from error

    def check(self) -> None:
        """It may run in another thread. A connection of its own has no pages cached."""
        with self._guarded():
            uncache(self._path)
            with closing(sqlite3.connect(f"{self._path.absolute().as_uri()}?mode=ro", uri=True)) as fresh:
                (verdict,) = fresh.execute("PRAGMA quick_check(1)").fetchone()
            if verdict != "ok":
                raise Mismatch(verdict.splitlines()[-1])

    def forget_pages(self) -> None:
        self._node.cache_clear()
        self._reader.execute("PRAGMA shrink_memory")

    def get(self, key: bytes) -> bytes | None:
        found = self.scan(key, key + b"\0", 1)
        return found[0][1] if found else None

    def scan(self, start: bytes, end: bytes, most: int) -> list[Item]:
        def under(root: Link) -> list[Item]:
            return list(islice(hash_tree.between(self._node, self._node(b"", root), start, end), most))

        with self._guarded():
            with suppress(Mismatch):  # A commit may have just changed what this root leads to.
                return under(self._root)
            return under(self._coming)

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        self._commit(lambda: hash_tree.changed(self._writer, self._root, sorted(changes.items())))

    def clear(self) -> None:
        self._commit(self._emptied)

    def _emptied(self) -> Link:
        self._writer.execute("DELETE FROM items_3")
        self._writer.execute("DELETE FROM nodes_3")
        return b""

    def inherit(self, wanted: bool) -> None:
        """Drop the index of format 2. If it is `wanted`, its items first take the place of these."""

        def convert() -> Link:
            root = self._root
            if wanted:
                root, items = self._emptied(), self._earlier_items()
                while batch := list(islice(items, _INHERITED_AT_ONCE)):
                    root = hash_tree.changed(self._writer, root, batch)
            self._writer.execute("DROP TABLE items_2")
            return root

        self._commit(convert)
        self.has_earlier = False

    def _earlier_items(self) -> Iterator[Change]:
        """Each has a checksum and names the next key. The first has an empty key, and is not an item."""
        expected = b""
        for key, value, following, crc in self._writer.execute("SELECT * FROM items_2 ORDER BY key"):
            if key != expected or crc != crc32(msgpack.encode((key, value, following))):
                raise Mismatch("an item is damaged or missing")
            expected = following
            if key:
                yield key, value
        if expected:
            raise Mismatch("its last items are missing")

    def _commit(self, change: Callable[[], Link]) -> None:
        try:
            with self._guarded(), self._writer.connection:
                self._writer.execute("BEGIN")
                self._coming = change()
                self._writer.execute("REPLACE INTO nodes_3 VALUES (?, ?)", (_ROOT, self._coming))
            self._root = self._coming
        finally:
            self._coming = self._root
