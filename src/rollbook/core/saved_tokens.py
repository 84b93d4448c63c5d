"""The tokens that a generation has saved on its way to a reply. Field order is a stored format."""

from msgspec import Struct

from rollbook.core.call import Stored
from rollbook.core.models import Source


class Chunk(Struct, frozen=True, array_like=True, gc=False):
    """What one save added. Its bytes are opaque to the ledger."""

    stored: Stored
    epoch: int
    """The first whose checkpoint has it."""


class SavedTokens(Struct, frozen=True, array_like=True, gc=False):
    """One generation's. Each chunk goes on from those before it, whichever call wrote them."""

    request: bytes
    parent: str | None
    source: Source | None
    key: bytes | None
    chunks: tuple[Chunk, ...]
    writer: str = ""
    """The one call that may add to them. After a restore or a rewind there is none."""
    draw: int = 0
    """Which of the writer's generations they are of. With 0 it took them over."""
    begun_by: tuple[str, int] = ("", 0)
    """The first writer and its draw."""
    spent_in: int = 0
    """The first epoch whose checkpoint lacks them. Once it is set, no request gets them."""

    @property
    def size(self) -> int:
        return sum(chunk.stored.size for chunk in self.chunks)

    def chunks_in(self, epoch: int) -> tuple[Chunk, ...]:
        return () if 0 < self.spent_in <= epoch else tuple(c for c in self.chunks if c.epoch <= epoch)
