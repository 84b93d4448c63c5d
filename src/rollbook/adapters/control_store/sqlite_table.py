"""The control store's contents, in a SQLite file."""

import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

from rollbook.protocol.ports import Snapshot, Versioned

APPLICATION_ID = int.from_bytes(b"RlBk")
FORMAT = 1
_UNDER = "key >= ?1 AND key < ?1 || char(1114111)"


class Table:
    """Blocks, and raises `sqlite3.Error`."""

    def __init__(self, path: Path) -> None:
        self._db = sqlite3.connect(path, isolation_level=None, timeout=1)
        self._db.execute("PRAGMA synchronous = FULL")
        with self._transaction("IMMEDIATE"):
            if not self._one("SELECT count(*) FROM sqlite_master"):
                self._create()
            if self._one("PRAGMA application_id") != APPLICATION_ID:
                raise sqlite3.DatabaseError("it is another program's database")
            if (found := self._one("PRAGMA user_version")) != FORMAT:
                raise sqlite3.DatabaseError(f"it has format {found}, and this rollbook reads format {FORMAT}")
        self._db.execute("PRAGMA journal_mode = WAL")

    def _create(self) -> None:
        self._db.execute(f"PRAGMA application_id = {APPLICATION_ID}")
        self._db.execute(f"PRAGMA user_version = {FORMAT}")
        self._db.execute(
            "CREATE TABLE item (key TEXT PRIMARY KEY, version INTEGER NOT NULL, value BLOB NOT NULL)"
        )
        self._db.execute("CREATE TABLE store (revision INTEGER NOT NULL, last_deletion INTEGER NOT NULL)")
        self._db.execute("INSERT INTO store VALUES (1, 0)")

    def close(self) -> None:
        self._db.close()

    def read(self, prefixes: Sequence[str], after: str = "", most: int = -1) -> Snapshot:
        query = f"SELECT key, value, version FROM item WHERE {_UNDER} AND key > ?2 ORDER BY key LIMIT ?3"
        with self._transaction("DEFERRED"):
            rows = [row for prefix in prefixes for row in self._db.execute(query, (prefix, after, most))]
            items = {key: Versioned(value, version) for key, value, version in rows}
            return Snapshot(self._one("SELECT revision FROM store"), items)

    def swap(self, expect: Mapping[str, int], put: Mapping[str, bytes | None]) -> int | None:
        with self._transaction("IMMEDIATE"):
            for key, version in expect.items():
                if self._one("SELECT version FROM item WHERE key = ?", key) != version:
                    return None
            revision = self._one("SELECT revision FROM store") + 1
            changes_before = self._db.total_changes
            for key, value in put.items():
                if value is not None:
                    self._db.execute("REPLACE INTO item VALUES (?, ?, ?)", (key, revision, value))
                elif self._db.execute("DELETE FROM item WHERE key = ?", (key,)).rowcount:
                    self._db.execute("UPDATE store SET last_deletion = ?", (revision,))
            if self._db.total_changes == changes_before:
                return revision - 1
            self._db.execute("UPDATE store SET revision = ?", (revision,))
            return revision

    def written_since(self, prefix: str, after: int) -> Snapshot | None:
        """None if a key was deleted. That leaves no trace of its name, so it counts under every prefix."""
        query = f"SELECT key, value, version FROM item WHERE {_UNDER} AND version > ?2"
        with self._transaction("DEFERRED"):
            if self._one("SELECT last_deletion FROM store") > after:
                return None
            rows = self._db.execute(query, (prefix, after))
            items = {key: Versioned(value, version) for key, value, version in rows}
            return Snapshot(self._one("SELECT revision FROM store"), items)

    def _one(self, query: str, *parameters: str | int) -> int:
        """The query's one number, or 0 if it has no row."""
        row = self._db.execute(query, parameters).fetchone()
        return int(row[0]) if row else 0

    @contextmanager
    def _transaction(self, kind: str) -> Iterator[None]:
        self._db.execute(f"BEGIN {kind}")
        with self._db:
            yield
