"""The stored forms of a checkpoint's metadata. Every later release must read them the same way."""

import json
from pathlib import Path

from msgspec import msgpack

from rollbook.core import facts
from rollbook.core.call import Stored
from rollbook.core.cluster.metadata import pieces_in
from rollbook.core.cluster.run import Attachment, Checkpoint, Run

HEX = json.loads(Path(__file__).with_name("metadata_formats.json").read_text())
STORED = {name: bytes.fromhex(text) for name, text in HEX.items()}


def test_records_of_format_1_keep_their_metadata_and_say_that_they_are_old():
    checkpoint = msgpack.decode(STORED["checkpoint_1"], type=Checkpoint)
    assert (checkpoint.metadata, checkpoint.attached, checkpoint.format) == (b'"kept"', None, 1)
    assert msgpack.decode(STORED["run_1"], type=Run).format == 1


def test_the_facts_about_pieces():
    piece = facts.Piece(timeline=-1, epoch=2, digest=b"d", number=3)
    assert msgpack.decode(STORED["pieces"], type=list[facts.Fact]) == [
        facts.Attached(piece=piece, stored=Stored(entry=4, size=5, crc=6)),
        facts.Detached(pieces=[piece]),
    ]


def test_which_shard_has_each_piece():
    checkpoint = Checkpoint("c", "committed", 7, 1, attached=Attachment(b"d", size=41, piece_size=10))
    found = [[piece.number for piece in pieces_in(checkpoint, shard, 3)] for shard in range(3)]
    assert found == [[2], [0, 3], [1, 4]]
