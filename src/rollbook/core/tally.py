"""A count and an order-free digest of delivered calls, which readers of a checkpoint check."""

from hashlib import blake2b

from msgspec import Struct

from rollbook.core.lineage import Link


class Tally(Struct, frozen=True, array_like=True, gc=False):
    rows: int = 0
    held: int = 0
    digest: int = 0

    @staticmethod
    def of(call: str, parent: Link, *, held: bool) -> "Tally":
        digest = blake2b(f"{call} {parent.id}".encode(), digest_size=8).digest()
        return Tally(1, held, int.from_bytes(digest))

    def __neg__(self) -> "Tally":
        return Tally(-self.rows, -self.held, -self.digest % 2**64)

    def __add__(self, other: "Tally") -> "Tally":
        return Tally(self.rows + other.rows, self.held + other.held, (self.digest + other.digest) % 2**64)
