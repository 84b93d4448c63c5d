"""How the items of a list are written: as lines of JSON, or as frames that carry arrays beside their JSON."""

import struct
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from msgspec import json

_LENGTHS = struct.Struct("<QQ")


class ListForm(NamedTuple):
    media: str
    items: Callable[[Sequence[Any]], bytes]
    last: Callable[[bytes], bytes]
    """Takes the JSON that ends the list."""
    nothing: bytes
    """Shows progress to a reader that has asked for that."""


def _frame(text: bytes, arrays: Sequence[bytes] = ()) -> list[bytes]:
    return [_LENGTHS.pack(len(text), sum(map(len, arrays))), text, *arrays]


def _frames(items: Sequence[dict[str, Any]]) -> bytes:
    pieces = []
    for item in items:
        arrays = item.pop("arrays")
        pieces += _frame(json.encode(item), arrays)
    return b"".join(pieces)


LINES = ListForm("application/x-ndjson", json.Encoder().encode_lines, lambda text: text + b"\n", b"\n")
PACKED = ListForm(
    "application/vnd.rollbook.samples.v1", _frames, lambda text: b"".join(_frame(text)), _LENGTHS.pack(0, 0)
)
