"""The pieces of checkpoints' metadata that a shard holds. They are opaque to it.

`Summary.pieces` says where each is, in the order of the log.
"""

from collections.abc import Callable, Iterable
from itertools import takewhile

from rollbook.core import commands, facts
from rollbook.core.call import Stored
from rollbook.core.facts import Piece
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.summary import Summary

Placed = tuple[Piece, Stored]


def answer(entry: Entry, command: commands.Attach | commands.ReadPiece) -> commands.Answer:
    stored = entry.book.summary.pieces.get(command.piece)
    if isinstance(command, commands.ReadPiece):
        return commands.PieceData(stored)
    if not stored:
        entry.add(facts.Attached(command.piece, entry.attach(command.data)))
    return commands.Done()


def drop(entry: Entry, among: Iterable[Piece], unwanted: Callable[[Piece], bool]) -> None:
    if gone := [piece for piece in among if piece in entry.book.summary.pieces and unwanted(piece)]:
        entry.add(facts.Detached(gone))


def latest(shard: Summary) -> Stored | None:
    return next(reversed(shard.pieces.values()), None)


def first_position(shard: Summary, otherwise: int) -> int:
    return next((stored.entry for stored in shard.pieces.values()), otherwise)


def before(shard: Summary, position: int) -> list[Placed]:
    return list(takewhile(lambda placed: placed[1].entry < position, shard.pieces.items()))


def move(placed: list[Placed], data: list[bytes], entry: Entry) -> None:
    """Write them again at the log's end, unless they have been dropped since `data` was read."""
    for (piece, stored), each in zip(placed, data, strict=True):
        if entry.book.summary.pieces.get(piece) == stored:
            entry.add(facts.Attached(piece, entry.attach(each)))
