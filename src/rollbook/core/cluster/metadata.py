"""Where a checkpoint's metadata is kept.

A little is in its record. More is *attached*: the shards hold it in pieces, and the record has its digest.
A piece is named by the attempt and that digest, so of two commits of one attempt, only the winner's is read.
"""

from hashlib import sha256

from msgspec.structs import replace

from rollbook.core.cluster.run import Attachment, Checkpoint
from rollbook.core.facts import Piece

INLINE_BYTES = 1024
"""About as much again as the rest of a record."""
PIECE_BYTES = 2**18
"""A call's row may have to wait for one piece to be stored."""
DIGEST_BYTES = 16


def is_bulky(checkpoint: Checkpoint) -> bool:
    return len(checkpoint.metadata) > INLINE_BYTES


def slim(checkpoint: Checkpoint, digest: bytes | None = None) -> Checkpoint:
    """The record as it is once its metadata has been attached. `digest` is that metadata's SHA-256."""
    if not is_bulky(checkpoint):
        return checkpoint
    digest = digest or sha256(checkpoint.metadata).digest()
    attached = Attachment(digest[:DIGEST_BYTES], len(checkpoint.metadata), PIECE_BYTES)
    return replace(checkpoint, metadata=b"null", attached=attached, format=max(checkpoint.format, 2))


def filled(checkpoint: Checkpoint, metadata: bytes) -> Checkpoint:
    return replace(checkpoint, metadata=metadata, attached=None)


def pieces_in(checkpoint: Checkpoint, shard: int, shards: int) -> list[Piece]:
    """They are dealt round, each checkpoint's from another shard on, so that the disks fill evenly."""
    if not (attached := checkpoint.attached):
        return []
    scope, count = checkpoint.scope, -(-attached.size // attached.piece_size)
    numbers = range((shard - scope.epoch) % shards, count, shards)
    return [Piece(scope.timeline, scope.epoch, attached.digest, number) for number in numbers]
