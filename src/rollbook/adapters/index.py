"""A shard's index, in SQLite. Damage deletes it and stops the keeper, which then makes it again from the log.

Reads are made on the event loop: one takes microseconds, and a thread would cost more. SQLite has no
checksums, and a damaged page can lose items without a trace. So each item has a checksum and names the next
key, and a key counts as absent only if the item before it says so.
"""

import os
import sqlite3
import weakref
from collections.abc import Mapping
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple
from zlib import crc32

from msgspec import msgpack

_CACHE = "PRAGMA cache_size = -256;"  # In KiB. The kernel caches the file anyway.
_SCHEMA = """
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 1048576;
    DROP TABLE IF EXISTS items_1;
    CREATE TABLE IF NOT EXISTS items_2 (key BLOB PRIMARY KEY, value BLOB, next BLOB, crc INT) WITHOUT ROWID;
"""
_PUT = "REPLACE INTO items_2 VALUES (?, ?, ?, ?)"
_AROUND = """
    SELECT * FROM (SELECT * FROM items_2 WHERE key < ?1 ORDER BY key DESC LIMIT 1)
    UNION ALL SELECT * FROM (SELECT * FROM items_2 WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3)
"""


def remove_index(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def uncache(path: Path) -> None:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class _Item(NamedTuple):
    key: bytes
    value: bytes
    next: bytes
    """The following item's key, or nothing for the last."""

    @property
    def crc(self) -> int:
        return crc32(msgpack.encode(self))


_HEAD = _Item(b"", b"", b"")
"""It is always there, so every key has an item before it."""


class Database:
    """`write` and `clear` may run in another thread, one at a time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        os.close(os.open(path, os.O_RDWR | os.O_CREAT, 0o600))
        self._writer, self._reader = (sqlite3.connect(path, check_same_thread=False) for _ in range(2))
        for connection in (self._reader, self._writer):
            weakref.finalize(self, connection.close)
        try:
            with self._writer:
                self._writer.executescript(_CACHE + _SCHEMA)
                self._writer.execute("INSERT OR IGNORE INTO items_2 VALUES (?, ?, ?, ?)", (*_HEAD, _HEAD.crc))
            self._reader.executescript(_CACHE)
        except (sqlite3.Error, UnicodeError) as error:
            raise self._damaged(error) from error

    def _damaged(self, why: object) -> OSError:
        remove_index(self._path)
        return OSError(f"{self._path} is unusable, and will be made again from the log: {why}")

    def check(self) -> None:
        """It may run in another thread. A connection of its own has no pages cached."""
        try:
            uncache(self._path)
            with closing(sqlite3.connect(f"{self._path.absolute().as_uri()}?mode=ro", uri=True)) as fresh:
                (verdict,) = fresh.execute("PRAGMA quick_check(1)").fetchone()
        except (sqlite3.Error, UnicodeError, FileNotFoundError) as error:
            raise self._damaged(error) from error
        if verdict != "ok":
            raise self._damaged(verdict.splitlines()[-1])

    def forget_pages(self) -> None:
        self._reader.execute("PRAGMA shrink_memory")

    def get(self, key: bytes) -> bytes | None:
        found = self.scan(key, key + b"\0", 1)
        return found[0][1] if found else None

    def scan(self, start: bytes, end: bytes, most: int) -> list[tuple[bytes, bytes]]:
        return [item[:2] for item in self._around(self._reader, start, end, most)[1:] if item.key < end]

    def _around(self, connection: sqlite3.Connection, start: bytes, end: bytes, most: int) -> list[_Item]:
        """The item before `start`, and the first `most` from there to `end`."""
        try:
            rows = connection.execute(_AROUND, (start, end, most)).fetchall()
        except (sqlite3.Error, UnicodeError) as error:
            raise self._damaged(error) from error
        items = [_Item._make(row[:3]) for row in rows]
        if not items or any(item.crc != row[3] for item, row in zip(items, rows, strict=True)):
            raise self._damaged("an item does not match its checksum")
        first, last = items[0], items[-1]
        linked = all(item.next == following.key for item, following in pairwise(items))
        stops_short = len(items) <= most and b"" < last.next < end
        if not linked or first.key >= start or b"" < first.next < start or stops_short:
            raise self._damaged("an item is missing")
        return items

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        items = self._linked(changes)
        self._commit(
            ("DELETE FROM items_2 WHERE key = ?", [(key,) for key, item in items.items() if not item]),
            (_PUT, [(*item, item.crc) for item in items.values() if item]),
        )

    def _linked(self, changes: Mapping[bytes, bytes | None]) -> dict[bytes, _Item | None]:
        """The changes as items, with those before them whose links change."""
        items: dict[bytes, _Item | None] = {}
        before, done = self._around(self._writer, b"\0", b"\1", 1)[0], b""
        for key, value in sorted(changes.items()):
            old = None
            if b"" < before.next <= key:  # Otherwise no stored item lies between it and the last change.
                found = self._around(self._writer, key, key + b"\0", 1)
                before = found[0] if found[0].key > done else before
                old = found[1] if before.next == key else None
            following, done = (old or before).next, key
            if value is not None:
                if not old:
                    items[before.key] = before._replace(next=key)
                before = items[key] = _Item(key, value, following)
            elif old:
                before = before._replace(next=following)
                items[before.key], items[key] = before, None
        return items

    def clear(self) -> None:
        self._commit(("DELETE FROM items_2", [()]), (_PUT, [(*_HEAD, _HEAD.crc)]))

    def _commit(self, *statements: tuple[str, list[Any]]) -> None:
        try:
            with self._writer:
                for statement, rows in statements:
                    self._writer.executemany(statement, rows)
        except sqlite3.OperationalError as error:  # The disk is full or failing, and the index is as it was.
            raise OSError(f"{self._path} cannot be written: {error}") from error
        except sqlite3.Error as error:
            raise self._damaged(error) from error
