"""An ordered map whose every answer is checked against one digest.

It is a B-tree in which a node holds the digests of its children, and never changes. So a node that is
damaged, missing, misplaced or merely out of date does not match the link that leads to it. A leaf is a run
of the store's own items, so a change rewrites only the digests above it.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterator
from hashlib import blake2b
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple, Protocol

from msgspec import msgpack

from rollbook.core.batches import batches

NODE_BYTES = 1800
_DIGEST_BYTES = 8

Item = tuple[bytes, bytes]
Change = tuple[bytes, bytes | None]
Link = bytes
"""A node's number, or minus a leaf's length, and then its digest. An empty tree's link is empty."""

_key = itemgetter(0)


class Mismatch(Exception):
    pass


class Node(NamedTuple):
    height: int
    items: list[Item]
    """Above the leaves, each is a child's least key and its link."""


class Store(Protocol):
    def items(self, start: bytes, most: int) -> list[Item]: ...

    def change(self, changes: list[Change]) -> None: ...

    def get(self, number: int) -> object: ...

    def add(self, data: bytes) -> int: ...

    def remove(self, number: int) -> None: ...


_decode = msgpack.Decoder(Node).decode


def _number(link: Link) -> int:
    return int.from_bytes(link[:-_DIGEST_BYTES], signed=True)


def _digest(data: bytes) -> bytes:
    return blake2b(data, digest_size=_DIGEST_BYTES).digest()


def read(store: Store, least: bytes, link: Link) -> Node:
    if not link:
        return Node(0, [])
    number = _number(link)
    data = msgpack.encode(Node(0, store.items(least, -number))) if number < 0 else store.get(number)
    if not isinstance(data, bytes) or _digest(data) != link[-_DIGEST_BYTES:]:
        raise Mismatch("a part of it is damaged, missing or out of date")
    return _decode(data)


def _child_with(node: Node, key: bytes) -> int:
    return max(0, bisect_right(node.items, key, key=_key) - 1)


def between(read: Callable[[bytes, Link], Node], node: Node, start: bytes, end: bytes) -> Iterator[Item]:
    for key, value in node.items[_child_with(node, start) :]:
        if key >= end:
            return
        if node.height:
            yield from between(read, read(key, value), start, end)
        elif key >= start:
            yield key, value


def changed(store: Store, root: Link, changes: list[Change]) -> Link:
    """The new root. The changes are in order, and None deletes a key."""
    height, items = _rewritten(store, b"", root, changes)
    store.change(changes)
    while items and (height < 2 or len(items) > 1):  # The root is never a leaf.
        height, items = height + 1, _stored(store, height, items)
    return items[0][1] if items else b""


def _rewritten(store: Store, least: bytes, link: Link, changes: list[Change]) -> Node:
    """Removes a node, and returns what takes its place, which may be of any size."""
    node = read(store, least, link)
    if not node.height:
        merged = dict(node.items) | dict(changes)
        return Node(0, sorted((key, value) for key, value in merged.items() if value is not None))
    store.remove(_number(link))
    shares = {at: list(share) for at, share in groupby(changes, lambda each: _child_with(node, each[0]))}
    items: list[Item] = []
    for touched, run in groupby(range(len(node.items)), shares.__contains__):
        if touched:  # Neighbours that change together are packed together.
            below = [item for at in run for item in _rewritten(store, *node.items[at], shares[at]).items]
            items += _stored(store, node.height - 1, below)
        else:
            items += (node.items[at] for at in run)
    return Node(node.height, items)


def _stored(store: Store, height: int, items: list[Item]) -> list[Item]:
    """Adds nodes of about equal size that have these items, and returns their parent's items for them."""

    def size(item: Item) -> int:
        return min(len(item[0]), NODE_BYTES // 8) + len(item[1])  # Or long keys would never fan out.

    total, above = sum(map(size, items)), []
    for batch in batches(items, size, math.ceil(total / (1 + total // NODE_BYTES)), len(items)):
        data = msgpack.encode(Node(height, batch))
        number = store.add(data) if height else -len(batch)
        above.append((batch[0][0], number.to_bytes(8, signed=True) + _digest(data)))
    return above
