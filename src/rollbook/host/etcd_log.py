"""Marking the end of an etcd member's log as committed, for which etcd has no tool.

A member syncs a write before it is answered, but its word that the write is committed only with the next.
`--force-new-cluster` drops whatever comes after that word.

A frame is 8 bytes of length, a protobuf record, and padding to a multiple of 8. A record has its type, the
CRC-32C of all data so far, and its data.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from typing import NamedTuple

from rollbook.system import paths

_ENTRY, _STATE = 2, 3
_WORD = 8


class _Record(NamedTuple):
    type: int
    crc: int
    data: bytes
    end: int


def commit_all(data: Path) -> None:
    """etcd must not be running. A last change of members is left out, since all of those are to go."""
    files = sorted(paths.inside(data / "member" / "wal", "*.wal"))[-2:]
    logs = [file.read_bytes() for file in files] or [b""]
    *earlier, records = [list(_records(log)) for log in logs]
    ends_well = len(records) > 1 and _crc(records[-2].crc, records[-1].data) == records[-1].crc
    if not ends_well or logs[-1][records[-1].end :].strip(b"\0"):
        return  # It is for etcd to tell a torn write from damage.
    last, state = 0, dict[int, int]()
    for record in (each for part in (*earlier, records) for each in part):
        with suppress(IndexError):
            if record.type == _STATE:
                state, _ = _fields(record.data)
            elif record.type == _ENTRY:
                entry, _ = _fields(record.data)
                last = min(last, entry.get(3, 0) - 1) if entry.get(1) else entry.get(3, 0)
    if not state or last <= state.get(3, 0):
        return
    word = _numbers(state | {3: last})
    frame = _numbers({1: _STATE, 2: _crc(records[-1].crc, word)}) + bytes([3 << 3 | 2, len(word)]) + word
    padding = -len(frame) % _WORD
    length = len(frame).to_bytes(_WORD - 1, "little") + bytes([padding and 0x80 | padding])
    with files[-1].open("r+b", buffering=0) as file:
        file.seek(records[-1].end)
        file.write(length + frame + bytes(padding))
        os.fsync(file.fileno())


def _records(log: bytes) -> Iterator[_Record]:
    at = 0
    with suppress(IndexError):
        while size := int.from_bytes(log[at : at + _WORD - 1], "little"):
            numbers, data = _fields(log[at + _WORD : at + _WORD + size])
            at += _WORD + size + -size % _WORD
            yield _Record(numbers.get(1, 0), numbers.get(2, 0), data, at)


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """Its numbers by field, and its one field of bytes."""
    stream, numbers, data = BytesIO(message), dict[int, int](), b""

    def varint() -> int:
        value = shift = 0
        while (byte := stream.read(1)[0]) & 0x80:
            value, shift = value | (byte & 0x7F) << shift, shift + 7
        return value | byte << shift

    while stream.tell() < len(message) and (tag := varint()):
        if tag & 7:
            data = stream.read(min(varint(), len(message)))
        else:
            numbers[tag >> 3] = varint()
    return numbers, data


def _numbers(fields: dict[int, int]) -> bytes:
    message = bytearray()
    for field, value in fields.items():
        message.append(field << 3)
        message += bytes(value >> shift & 0x7F | 0x80 for shift in range(0, value.bit_length() or 1, 7))
        message[-1] &= 0x7F
    return bytes(message)


def _crc(so_far: int, data: bytes) -> int:
    crc = so_far ^ 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF
