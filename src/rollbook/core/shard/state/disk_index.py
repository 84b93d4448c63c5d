"""Finding the rollouts that are out of memory.

A rollout at rest is written into the log as one *record*, and a `Locator` says where. The locators are in an
index on each copy's disk, which is never replicated: folding the log makes it again. Only what is confirmed
goes there, so the latest changes lie over it in memory.
"""

from collections import deque
from collections.abc import Callable
from typing import Protocol

from msgspec import msgpack

from rollbook.core.cluster.placement import rollout_digest
from rollbook.core.facts import Locator, Tombstone


class Index(Protocol):
    """An ordered map of bytes. It raises rather than give a damaged answer, even of "none"."""

    def get(self, key: bytes) -> bytes | None: ...

    def scan(self, start: bytes, end: bytes, most: int) -> list[tuple[bytes, bytes]]:
        """The first items with `start <= key < end`."""


Changes = dict[bytes, bytes | None]
_BY_ID, _BY_NUMBER, _BY_ENDING, _BY_AGE = b"r", b"n", b"e", b"p"
_TOMBSTONE = b"g"
_decode_locator = msgpack.Decoder(Locator).decode
_decode_tombstone = msgpack.Decoder(Tombstone).decode


def _id_key(rollout: str) -> bytes:
    return _BY_ID + rollout_digest(rollout) + rollout.encode()


def _tombstone_key(rollout: str) -> bytes:
    return _TOMBSTONE + rollout.encode()


def _other_keys(locator: Locator) -> list[bytes]:
    endings = [_BY_ENDING + place.to_bytes(8) for place in locator.places]
    return [_BY_NUMBER + locator.number.to_bytes(8), _BY_AGE + locator.oldest.to_bytes(8), *endings]


class DiskIndex:
    def __init__(self, index: Index | None = None) -> None:
        self._index = index
        self._changes: deque[tuple[int, Changes]] = deque()
        """Those that the index lacks, each with its log position."""
        self._recent: Changes = {}
        self._oldest = _BY_AGE
        """The index's earlier keys of this kind are all out of date. Compaction leaves thousands so."""
        self.watchers: list[Callable[[Locator | None, Locator | None], None]] = []

    def replace(self, was: Locator | None, locator: Locator | None, position: int) -> None:
        changes: Changes = dict.fromkeys([_id_key(was.rollout), *_other_keys(was)]) if was else {}
        if locator:
            changes |= dict.fromkeys(_other_keys(locator), locator.rollout.encode())
            changes[_id_key(locator.rollout)] = msgpack.encode(locator)
        self._change(changes, position)
        for watcher in self.watchers:
            watcher(was, locator)

    def _change(self, changes: Changes, position: int) -> None:
        self._changes.append((position, changes))
        self._recent |= changes

    def bury(self, tombstone: Tombstone, position: int) -> None:
        self._change({_tombstone_key(tombstone.rollout): msgpack.encode(tombstone)}, position)

    def rebury(self, tombstones: list[Tombstone], position: int) -> None:
        """They come in order. The index usually has them all, and then they take no memory or writes."""
        items = {_tombstone_key(tombstone.rollout): msgpack.encode(tombstone) for tombstone in tombstones}
        if items and (missing := items.items() - self._scan(min(items), len(items))):
            self._change(dict(missing), position)

    def forget(self, rollouts: list[str], position: int) -> None:
        self._change(dict.fromkeys(map(_tombstone_key, rollouts)), position)

    def tombstone(self, rollout: str) -> Tombstone | None:
        value = self._get(_tombstone_key(rollout))
        return _decode_tombstone(value) if value else None

    def tombstones(self, after: str, most: int) -> list[Tombstone]:
        return [_decode_tombstone(value) for _, value in self._scan(_tombstone_key(after) + b"\0", most)]

    def changes_before(self, position: int) -> Changes:
        return {key: value for at, each in self._changes if at < position for key, value in each.items()}

    def indexed(self, position: int) -> None:
        """The index now has the changes before `position`."""
        while self._changes and self._changes[0][0] < position:
            self._changes.popleft()
        self._oldest = _BY_AGE
        self._recent = {key: value for _, each in self._changes for key, value in each.items()}

    def locator(self, rollout: str) -> Locator | None:
        value = self._get(_id_key(rollout))
        return _decode_locator(value) if value else None

    def _get(self, key: bytes) -> bytes | None:
        if key in self._recent:
            return self._recent[key]
        return self._index.get(key) if self._index else None

    def lists(self, locator: Locator) -> bool:
        """Whether every order has this locator's rollout in its place."""
        return all(self._get(key) == locator.rollout.encode() for key in _other_keys(locator))

    def strays(self, after: bytes, most: int) -> tuple[bytes | None, list[str]]:
        """The rollouts that the next keys name wrongly, and the last of those keys if there may be more."""
        items = self._index.scan(after + b"\0", b"\xff", most) if self._index else []
        wrong = []
        for key, value in items:
            if key not in self._recent and key[:1] in (_BY_ID, _BY_NUMBER, _BY_ENDING, _BY_AGE):
                locator = _decode_locator(value) if key[:1] == _BY_ID else self.locator(value.decode())
                if not locator or not (
                    self.lists(locator) if key[:1] == _BY_ID else key in _other_keys(locator)
                ):
                    wrong.append(locator.rollout if locator else value.decode())
        return items[-1][0] if items else None, wrong

    def locators(self, after: str | None, most: int) -> list[Locator]:
        """In no order that means anything, but always the same one."""
        start = _id_key(after) + b"\0" if after else _BY_ID
        return [_decode_locator(value) for _, value in self._scan(start, most)]

    def starting_with(self, digest: bytes, most: int) -> list[str]:
        """The rollouts whose `rollout_digest` starts so."""
        found = self._scan(_BY_ID + digest, most)
        return [key[9:].decode() for key, _ in found if key[1:].startswith(digest)]

    def with_number(self, number: int) -> str | None:
        id = self._get(_BY_NUMBER + number.to_bytes(8))
        return id.decode() if id else None

    def by_number(self, first: int, most: int) -> list[tuple[int, str]]:
        return self._ordered(_BY_NUMBER, first, most)

    def by_ending(self, first: int, most: int) -> list[tuple[int, str]]:
        return self._ordered(_BY_ENDING, first, most)

    def by_age(self, most: int, first: int = 0) -> list[tuple[int, str]]:
        return self._ordered(_BY_AGE, first, most)

    def _ordered(self, kind: bytes, first: int, most: int) -> list[tuple[int, str]]:
        found = self._scan(kind + first.to_bytes(8), most)
        return [(int.from_bytes(key[1:]), value.decode()) for key, value in found]

    def _scan(self, start: bytes, most: int) -> list[tuple[bytes, bytes]]:
        """The first items from `start` on that are of its kind."""
        end = bytes([start[0] + 1])
        found = [(key, value) for key, value in self._recent.items() if value and start <= key < end]
        stored: list[tuple[bytes, bytes]] = []
        oldest = start[:1] == _BY_AGE and start <= max(self._oldest, _BY_AGE + bytes(8))
        start, size = self._oldest if oldest else start, most
        while self._index and len(stored) < most and (page := self._index.scan(start, end, size)):
            stored += (item for item in page if item[0] not in self._recent)
            start, size = page[-1][0] + b"\0", 2 * size
        if stored and oldest:
            self._oldest = stored[0][0]
        return sorted(found + stored)[:most]
