"""A count and an order-free digest of delivered calls, which readers of a checkpoint check."""

from collections.abc import Sequence
from hashlib import blake2b
from typing import Protocol

from msgspec import Struct

from rollbook.core.lineage import Link


class _Linked(Protocol):
    @property
    def id(self) -> str: ...

    @property
    def parent(self) -> Link: ...


def _digest(call: str, parent: Link) -> int:
    return int.from_bytes(blake2b(f"{call} {parent.id}".encode(), digest_size=8).digest())


class Tally(Struct, frozen=True, array_like=True, gc=False):
    rows: int = 0
    held: int = 0
    digest: int = 0

    @staticmethod
    def of(call: str, parent: Link, *, held: bool) -> "Tally":
        return Tally(1, held, _digest(call, parent))

    @staticmethod
    def of_all(calls: Sequence[_Linked], *, held: bool) -> "Tally":
        digest = sum(_digest(call.id, call.parent) for call in calls)
        return Tally(len(calls), held * len(calls), digest % 2**64)

    def __neg__(self) -> "Tally":
        return Tally(-self.rows, -self.held, -self.digest % 2**64)

    def __add__(self, other: "Tally") -> "Tally":
        return Tally(self.rows + other.rows, self.held + other.held, (self.digest + other.digest) % 2**64)
