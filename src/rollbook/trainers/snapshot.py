"""What an agent's snapshot function returned. It is encoded once, and decoded only for an agent to go on."""

import json
import re
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Self

import msgspec

JOB = "job-"
"""Opens each job's id, and so the name of every snapshot that a job may delete from a sandbox platform."""

_PACKED_FLOAT = b"\xcb"
_PACKED_NOT_FINITE = re.compile(_PACKED_FLOAT + rb"[\x7f\xff][\xf0-\xff]")
"""How MessagePack begins a float whose exponent is all ones. Other numbers may happen to contain that."""


class Snapshot:
    """It never changes, so tasks, their points and saves all share one."""

    __slots__ = ("json",)

    def __init__(self, encoded: bytes) -> None:
        self.json = encoded
        """One line, without its end."""

    @classmethod
    def of(cls, returned: Any) -> Self | None:
        """None for null. It raises TypeError unless `returned` is JSON, in which arrays count as lists."""
        encoded = exact_json(returned)
        # msgspec leaves up to a third of its buffer unused, and a copy has no such room.
        return None if encoded == b"null" else cls(bytes(memoryview(encoded)))

    def value(self) -> Any:
        """A new copy, the same before a resume as after it."""
        return parsed(self.json)

    @property
    def name(self) -> str | None:
        """The string that it is, if that could name one of a job's snapshots on a sandbox platform."""
        return self.value() if self.json.startswith(f'"{JOB}'.encode()) else None


def listed(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"A task or a snapshot must be JSON, and cannot hold a {type(value).__name__}.")
    return value.tolist()


def exact_json(value: Any, convert: Callable[[Any], Any] = listed) -> bytes:
    """One line that keeps NaN, the infinities and lone surrogates. `convert` gets each unknown object.

    msgspec is far faster than `json`, but refuses those surrogates and writes those numbers as null.
    """
    plain = msgspec.to_builtins(value, str_keys=True, enc_hook=convert)
    with suppress(UnicodeEncodeError, OverflowError):
        encoded = msgspec.json.encode(plain)
        if not (_may_hold_non_finite(plain) and b"null" in encoded):
            return encoded
    return json.dumps(plain).encode()


def _may_hold_non_finite(plain: Any) -> bool:
    """MessagePack keeps such numbers, and packs text at the speed of a copy. Over 64 bits overflow it."""
    packed = msgspec.msgpack.encode(plain)
    first = packed.find(_PACKED_FLOAT)
    return first >= 0 and bool(_PACKED_NOT_FINITE.search(packed, first))


def parsed(encoded: bytes) -> Any:
    """Reads what `exact_json` writes, or raises ValueError."""
    try:
        return msgspec.json.decode(encoded)
    except msgspec.DecodeError:
        return json.loads(encoded)


def check(encoded: bytes) -> None:
    """Raises ValueError if `parsed` would, and mostly builds no object."""
    try:
        msgspec.json.decode(encoded, type=msgspec.Raw)
    except msgspec.DecodeError:
        json.loads(encoded)
    else:
        if not encoded.isascii():
            encoded.decode()
