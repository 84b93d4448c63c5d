"""JSON that keeps NaN, the infinities and lone surrogates, as `json` does, mostly at the speed of msgspec.

msgspec refuses those surrogates, and writes those numbers as null.
"""

import json
import re
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec

_PACKED_FLOAT = b"\xcb"
_PACKED_NOT_FINITE = re.compile(_PACKED_FLOAT + rb"[\x7f\xff][\xf0-\xff]")
"""How MessagePack begins a float whose exponent is all ones. Other numbers may happen to contain that."""


def listed(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"A task or a snapshot must be JSON, and cannot hold a {type(value).__name__}.")
    return value.tolist()


def plain(value: Any, convert: Callable[[Any], Any] = listed) -> Any:
    """A copy that has only JSON's types, and tuples. `convert` gets each unknown object."""
    return msgspec.to_builtins(value, str_keys=True, enc_hook=convert)


def encode(copy: Any) -> bytes:
    """Of what `plain` has returned. It is one line."""
    with suppress(UnicodeEncodeError, OverflowError):
        encoded = msgspec.json.encode(copy)
        if not (_may_hold_non_finite(copy) and b"null" in encoded):
            return encoded
    return json.dumps(copy).encode()


def _may_hold_non_finite(copy: Any) -> bool:
    """MessagePack keeps such numbers, and packs text at the speed of a copy. Over 64 bits overflow it."""
    packed = msgspec.msgpack.encode(copy)
    first = packed.find(_PACKED_FLOAT)
    return first >= 0 and bool(_PACKED_NOT_FINITE.search(packed, first))


def decode(encoded: bytes) -> Any:
    """It raises ValueError unless that is JSON."""
    try:
        return msgspec.json.decode(encoded)
    except msgspec.DecodeError:
        return json.loads(encoded)


def check(encoded: bytes) -> None:
    """Raises ValueError if `decode` would, and mostly builds no object."""
    try:
        msgspec.json.decode(encoded, type=msgspec.Raw)
    except msgspec.DecodeError:
        json.loads(encoded)
    else:
        if not encoded.isascii():
            encoded.decode()
