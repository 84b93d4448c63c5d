"""What the ledger keeps of a failed call's request: its settings and its last messages, as zlib of JSON."""

import zlib
from collections.abc import Iterable
from typing import TypeVar

from msgspec import Raw, json

from rollbook.core.limits import EXCERPT_BYTES

T = TypeVar("T")

_SETTINGS_BYTES, _MESSAGES_BYTES = EXCERPT_BYTES // 4, 5 * EXCERPT_BYTES // 8
_SETTING_BYTES, _TEXT_BYTES = 200, 800
"""Escapes can make a text six times as long, and it must still fit."""
_fields, _items = json.Decoder(dict[str, Raw]).decode, json.Decoder(list[Raw]).decode


def excerpt_of(request: bytes) -> bytes:
    return zlib.compress(request if len(request) <= EXCERPT_BYTES else json.encode(_abridged(request)), 1)


def request_in(excerpt: bytes) -> bytes:
    return zlib.decompress(excerpt)


def _abridged(request: bytes) -> dict[str, object]:
    """It builds only what it keeps, since the request may be huge."""
    whole = {"bytes": len(request)}
    try:
        settings = _fields(request)
        messages = _items(settings.pop("messages", b"[]"))
        short = (_short(_fields(each), _TEXT_BYTES, _MESSAGES_BYTES - 3) for each in reversed(messages))
        last = _fitting(short, _MESSAGES_BYTES)[::-1]
        kept = _short(settings, _SETTING_BYTES, _SETTINGS_BYTES)
    except (ValueError, RecursionError):  # Such as NaN, which we accept and JSON does not.
        return {"text": _ends(request, _TEXT_BYTES), "messages": [], "abridged_from": whole}
    return kept | {"messages": last, "abridged_from": whole | {"messages": len(messages)}}


def _short(fields: dict[str, Raw], each: int, together: int) -> dict[str, object]:
    return dict(_fitting(((key, _clipped(value, each)) for key, value in fields.items()), together))


def _fitting(items: Iterable[T], room: int) -> list[T]:
    kept = []
    for item in items:
        if (room := room - len(json.encode(item)) - 1) < 0:
            break
        kept.append(item)
    return kept


def _clipped(value: Raw, most: int) -> Raw | str:
    """A long value of any type becomes a text."""
    if len(value) <= most:
        return value
    text = bytes(memoryview(value))
    return _ends(json.decode(text).encode() if text.startswith(b'"') else text, most)


def _ends(text: bytes, most: int) -> str:
    if len(text) > most:
        text = b"%b [%d bytes left out] %b" % (text[: most // 2], len(text) - most, text[-most // 2 :])
    return text.decode(errors="ignore")
