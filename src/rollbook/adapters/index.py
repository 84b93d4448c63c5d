"""A shard's index, in SQLite. Damage deletes it and stops the keeper, which then makes it again from the log.

Reads are made on the event loop: one takes microseconds, and a thread would cost more. SQLite has no
checksums, so each item has one, and a key counts as absent only if the items on both sides of it are sound.
"""

import os
import sqlite3
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import Any
from zlib import crc32

_SCHEMA = """
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 1048576;
    CREATE TABLE IF NOT EXISTS items_1 (key BLOB PRIMARY KEY, value BLOB, crc INTEGER) WITHOUT ROWID;
"""
_AROUND = """
    SELECT * FROM (SELECT * FROM items_1 WHERE key < ?1 ORDER BY key DESC LIMIT 1)
    UNION ALL SELECT * FROM (SELECT * FROM items_1 WHERE key >= ?1 ORDER BY key LIMIT ?2)
"""


def remove_index(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def _crc(key: bytes, value: bytes) -> int:
    return crc32(value, crc32(key))


class Database:
    """`write` and `clear` may run in another thread, one at a time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        os.close(os.open(path, os.O_RDWR | os.O_CREAT, 0o600))
        self._writer, self._reader = (sqlite3.connect(path, check_same_thread=False) for _ in range(2))
        for connection in (self._reader, self._writer):
            weakref.finalize(self, connection.close)
        try:
            self._writer.executescript(_SCHEMA)
        except sqlite3.Error as error:
            raise self._damaged(error) from error

    def _damaged(self, why: object) -> OSError:
        remove_index(self._path)
        return OSError(f"{self._path} is unusable, and will be made again from the log: {why}")

    def get(self, key: bytes) -> bytes | None:
        found = self.scan(key, key + b"\0", 1)
        return found[0][1] if found else None

    def scan(self, start: bytes, end: bytes, most: int) -> list[tuple[bytes, bytes]]:
        try:
            found: list[Any] = self._reader.execute(_AROUND, (start, most)).fetchall()
            sound = all(_crc(key, value) == crc for key, value, crc in found)
        except (sqlite3.Error, TypeError) as error:
            raise self._damaged(error) from error
        if not sound:
            raise self._damaged("an item does not match its checksum")
        return [(key, value) for key, value, _ in found if start <= key < end]

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        ordered = sorted(changes.items())
        self._commit(
            ("DELETE FROM items_1 WHERE key = ?", [(key,) for key, value in ordered if value is None]),
            (
                "REPLACE INTO items_1 VALUES (?, ?, ?)",
                [(k, v, _crc(k, v)) for k, v in ordered if v is not None],
            ),
        )

    def clear(self) -> None:
        self._commit(("DELETE FROM items_1", [()]))

    def _commit(self, *statements: tuple[str, list[Any]]) -> None:
        try:
            with self._writer:
                for statement, rows in statements:
                    self._writer.executemany(statement, rows)
        except sqlite3.OperationalError as error:  # The disk is full or failing, and the index is as it was.
            raise OSError(f"{self._path} cannot be written: {error}") from error
        except sqlite3.Error as error:
            raise self._damaged(error) from error
