"""The bytes of a shard's log. Every copy is identical, so a position is simply a byte offset.

A frame is a header, then any rows or records that the entry carries, then the entry's facts as MessagePack:

    magic "RBL" | CRC-32 of all that follows | format | term | position | confirmed | row size | facts size

`confirmed` is how much of the log was on a quorum when the frame was made. It lets recovery tell damage,
which has later frames that vouch for it, from the torn tail of an unfinished write.
"""

import struct
from typing import NamedTuple
from zlib import crc32

from msgspec import msgpack

from rollbook.core.facts import Fact

FORMAT = 1
MAGIC = b"RBL"
_PREFIX = struct.Struct("<3sI")
_FIELDS = struct.Struct("<BIQQII")
HEADER_SIZE = _PREFIX.size + _FIELDS.size

_encode_facts = msgpack.Encoder().encode
_decode_facts = msgpack.Decoder(list[Fact]).decode


class BadFrame(Exception):
    pass


class ShortFrame(BadFrame):
    def __init__(self, size: int) -> None:
        self.size = size
        """How long the frame says it is."""


class NewerFormat(Exception):
    pass


class Frame(NamedTuple):
    term: int
    start: int
    end: int
    confirmed: int
    packed_facts: bytes
    rows: memoryview

    @property
    def facts(self) -> list[Fact]:
        return _decode_facts(self.packed_facts)


def encode(term: int, position: int, confirmed: int, facts: list[Fact], row: bytes = b"") -> bytes:
    packed = _encode_facts(facts)
    checked = _FIELDS.pack(FORMAT, term, position, confirmed, len(row), len(packed)) + row + packed
    return _PREFIX.pack(MAGIC, crc32(checked)) + checked


def decode(data: bytes, offset: int, position: int) -> Frame:
    """The frame at `data[offset:]`, which should be the one at `position` in the log."""
    if len(data) - offset < HEADER_SIZE:
        raise ShortFrame(HEADER_SIZE)
    magic, crc = _PREFIX.unpack_from(data, offset)
    version, term, start, confirmed, row_size, facts_size = _FIELDS.unpack_from(data, offset + _PREFIX.size)
    if magic != MAGIC or start != position:
        raise BadFrame
    size = HEADER_SIZE + row_size + facts_size
    if len(data) - offset < size:
        raise ShortFrame(size)
    if crc32(memoryview(data)[offset + _PREFIX.size : offset + size]) != crc:
        raise BadFrame
    if version != FORMAT:
        raise NewerFormat(f"The ledger has format {version}, and this release reads format {FORMAT}.")
    rows_end = offset + size - facts_size
    rows = memoryview(data)[offset + HEADER_SIZE : rows_end]
    return Frame(term, start, start + size, confirmed, data[rows_end : offset + size], rows)


def split(data: bytes, position: int) -> list[Frame]:
    """The whole, sound frames that `data` starts with. Raises `BadFrame` if there is none."""
    found = [decode(data, 0, position)]
    while (offset := found[-1].end - position) < len(data):
        try:
            found.append(decode(data, offset, position + offset))
        except BadFrame:
            break
    return found
