"""A request's messages, read without going over what its rollout's last request already had.

Every call resends the whole history. A worker remembers where the hash chain stood after each rollout's
last messages, and goes on from there if the new ones start with the very same bytes. The result is the same
either way, so nothing here bears on which call is the parent.
"""

import re
import secrets
from functools import lru_cache
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3
from cachetools import TTLCache
from msgspec import Raw

from rollbook.core import limits
from rollbook.wire.bounds import check_shape, check_text
from rollbook.wire.canonical import History, Tools
from rollbook.wire.chat_turns import turn_of, without_billing_line
from rollbook.wire.fields import Json, Malformed, invalid, read_body
from rollbook.wire.jsontext import dumps_for_tokenizer

_REMEMBERED_BYTES = 16 * limits.MIB
_REMEMBERED_S = 180
"""A worker does not hear when a rollout ends, so it forgets those that have gone quiet."""
_COMMA = ord(",")
_MESSAGES = re.compile(rb'"messages"\s*:\s*(?=\[)')
_STAND_IN = b'["%b"' % secrets.token_hex(16).encode()
"""For the bookmarked messages. No client can know it, so where it turns up is where we put it."""

_decode = msgspec.json.Decoder().decode
_decode_fields = msgspec.json.Decoder(dict[str, Raw]).decode


class Unread(NamedTuple):
    """A body's `messages`, as the client wrote them."""

    text: Raw
    values: int
    """How many JSON values the rest of the body has."""
    hashed: blake3 | None
    """The text's hash as far as the rollout's bookmark, if that has been worked out."""


def read_chat_body(text: bytes, place: "Place | None" = None) -> Json:
    """Like `read_body`, but `messages` may be `Unread`, and `tools` may be `Raw`."""
    check_text(text)
    try:
        fields, hashed = _past_bookmark(text, place) or (_decode_fields(text), None)
        messages = fields.pop("messages")
        as_written = len(fields.get("tools", b"")) < limits.MIB and "functions" not in fields
        tools = fields.pop("tools", None) if as_written else None
        values = _values_in_tools(bytes(memoryview(tools))) if tools else 0
        body = {key: _decode(value) for key, value in fields.items()}
    except (ValueError, KeyError):
        return read_body(text)
    body["messages"] = Unread(messages, check_shape(body, values), hashed)
    return body | {"tools": tools} if tools else body


def _past_bookmark(text: bytes, place: "Place | None") -> tuple[dict[str, Raw], blake3] | None:
    """The body's fields, without scanning the bookmarked messages, which are known to be JSON.

    Where they start is a guess, which decoding the rest proves.
    """
    known = place.bookmarks.get((place.rollout, True)) if place else None
    if not known or not (found := _MESSAGES.search(text)):
        return None
    view, start, end = memoryview(text), found.end(), found.end() + known.size
    if text[end : end + 1] != b"," or (hashed := blake3(view[start:end])).digest() != known.digest:
        return None
    fields = _decode_fields(b"".join((view[:start], _STAND_IN, view[end:])))
    rest = memoryview(fields["messages"])
    if rest[: len(_STAND_IN)] != _STAND_IN:
        return None
    fields["messages"] = Raw(view[start : end + len(rest) - len(_STAND_IN)])
    return fields, hashed


@lru_cache(maxsize=32)
def _values_in_tools(text: bytes) -> int:
    return check_shape({"tools": _decode(text)})


class _Bookmark(NamedTuple):
    size: int
    """Of the messages' JSON, without the closing bracket."""
    digest: bytes
    tools: bytes
    history: History
    messages: int
    values: int


class Bookmarks(TTLCache[tuple[str, bool], _Bookmark]):
    """By rollout, and by whether the JSON was the client's own, since only then are its values counted."""

    def __init__(self) -> None:
        super().__init__(_REMEMBERED_BYTES, _REMEMBERED_S, getsizeof=lambda bookmark: bookmark.history.size)


class Place(NamedTuple):
    """Where one rollout's bookmark is kept."""

    bookmarks: Bookmarks
    rollout: str


class Transcript(NamedTuple):
    history: History
    text: bytes | Raw
    for_engine: bytes | Raw
    unquoted: list[Any] | None
    """The messages after the last assistant turn, if there is one."""
    has_first: bool
    """The first message was more than a billing line."""


class _Unusual(Exception):
    """The client's own JSON cannot be passed on."""


def read(messages: Any, tools: Tools, place: Place | None) -> Transcript:
    if isinstance(messages, Unread):
        try:
            return _read(messages.text, messages, tools, place)
        except _Unusual:
            whole = read_body(b'{"messages":%b}' % messages.text)
            check_shape(whole, messages.values)
            messages = whole["messages"]
    if not isinstance(messages, list) or not messages:
        raise invalid("`messages` must be a list of at least one message.")
    kept = without_billing_line(messages)
    text, for_engine = dumps_for_tokenizer(kept)
    return _read(text, kept, tools, place)._replace(
        for_engine=for_engine, has_first=len(kept) == len(messages)
    )


def _read(text: bytes | Raw, messages: Unread | list[Any], tools: Tools, place: Place | None) -> Transcript:
    view = memoryview(text)
    key = (place.rollout if place else "", isinstance(messages, Unread))
    known = place.bookmarks.get(key) if place else None
    size = len(view) - 1
    start = known.size if known and known.size < size else 0
    running = (isinstance(messages, Unread) and messages.hashed) or blake3(view[:start])
    if known and (running.digest() != known.digest or view[start] != _COMMA or tools.digest != known.tools):
        known = None
    new, values = _after(known, messages)
    if known and not any(type(each) is dict and each.get("role") == "assistant" for each in new):
        known = None  # The row needs every message since the last assistant turn.
        new, values = _after(known, messages)

    first = known.messages if known else 0
    if first + len(new) > limits.TURNS:
        raise invalid(f"The history is over the limit of {limits.TURNS} messages.", "too_many_turns")
    history = known.history.copy() if known else History(tools)
    quoted = 0
    for index, message in enumerate(new):
        try:
            turn = turn_of(message)
        except Malformed as error:
            raise invalid(f"`messages[{first + index}]` {error}.") from None
        history.add(turn)
        if turn.role == "assistant":
            quoted = index + 1

    if place and quoted < len(new) and history.size < _REMEMBERED_BYTES // 16:
        digest = running.update(view[start:size]).digest()
        place.bookmarks[key] = _Bookmark(size, digest, tools.digest, history, first + len(new), values)
    return Transcript(history, text, text, new[quoted:] if quoted else None, True)


def _after(known: _Bookmark | None, messages: Unread | list[Any]) -> tuple[list[Any], int]:
    """The messages past the bookmark, and how many JSON values all of them have."""
    if not isinstance(messages, Unread):
        return messages[known.messages :] if known else messages, 0
    try:
        new = _decode(b"[" + memoryview(messages.text)[known.size + 1 :] if known else messages.text)
    except ValueError:
        raise _Unusual from None
    if not known and not (type(new) is list and new and without_billing_line(new) is new):
        raise _Unusual
    values = check_shape({"messages": new}, messages.values + (known.values if known else 0))
    return new, values - messages.values - 1
