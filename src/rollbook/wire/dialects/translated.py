"""Translating only the end of a history whose start its rollout has sent before.

A worker remembers the chat messages that a history's start became, with each long text as its place in the
list's JSON. It uses them if the next history starts with the very same bytes. The chat request is the same
either way, and whatever is unusual, such as an error, is translated whole.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

import msgspec
from blake3 import blake3

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.translation import Conversation
from rollbook.wire.fingerprints.chat_turns import without_billing_line
from rollbook.wire.fingerprints.transcript import Place, scan_messages
from rollbook.wire.parsing.bounds import check_shape, check_text
from rollbook.wire.parsing.fields import Json, read_body
from rollbook.wire.parsing.jsontext import Text, dumps
from rollbook.wire.parsing.scanning import ListField

T = TypeVar("T")

_OPEN_TURNS = 2
"""Clients move their `cache_control` marks along the last turns, so those are never remembered."""
_LEAST_BYTES = 2**14
"""Less than this is translated as quickly as it is remembered."""
_PIECE_BYTES = 96
_GAP = b"\0"
"""No JSON has it."""

_decode = msgspec.json.Decoder().decode
_split = msgspec.json.Decoder(list[msgspec.Raw]).decode


class _Start(NamedTuple):
    size: int
    """Of the list's JSON, up to the comma before an assistant's turn."""
    digest: bytes
    values: int
    pieces: tuple[bytes | slice, ...]
    """The JSON of its chat messages, each with a comma after it."""
    taken: int

    def memory(self) -> int:
        return self.taken


_NOTHING = _Start(0, b"", 0, (), 0)


class _Rest(list[Any]):
    """The items of a history that follow its `known` start."""

    def __init__(self, field: ListField, body: bytes, place: Place, *, afresh: bool = False) -> None:
        self._field, self._body, self._place = field, body, place
        self._memory, self._key = place.bookmarks.translations, (place.rollout, field.key)
        self.start = start = field.start(body)
        known = _NOTHING if afresh else self._memory.get(self._key, _NOTHING)
        self._running = blake3(memoryview(body)[start : start + known.size])
        if self._running.digest() != known.digest or not body.startswith(b",", start + known.size):
            known, self._running = _NOTHING, blake3()
        self.known = known
        self._texts: list[Text] = []
        """In the body's order, which tool results may not keep."""
        items, self.end, values = field.items(body, start + known.size, text=self._text)
        self.values = known.values + values
        super().__init__(items)

    def _text(self, utf8: bytes, written: bytes) -> Text:
        self._texts.append(text := Text(utf8, written))
        return text

    def whole(self) -> "_Rest":
        self._memory.pop(self._key, None)
        return _Rest(self._field, self._body, self._place, afresh=True)

    def after_known(self, head: list[Json], messages: list[Json]) -> object:
        """Raises `ValueError` if those might not be what the whole history becomes."""
        if not messages or messages[0]["role"] != "assistant":
            raise ValueError
        if head:
            kept = without_billing_line([*head, {}])
            if len(kept) == len(head) or without_billing_line(kept) is not kept:
                raise ValueError
            head = kept[:-1]
        source = memoryview(self._body)[self.start :]
        start = [source[piece] if type(piece) is slice else piece for piece in self.known.pieces]
        opening = dumps(head)[:-1] + b"," if head else b"["
        return scan_messages(b"".join([opening, *start, memoryview(dumps(messages))[1:]]), 0, self._place)

    def remember(self, items: int, messages: list[Json]) -> None:
        """Its first `items` became these."""
        body, start, known = self._body, self.start, self.known
        at = after = start + known.size
        for item in _split(b"[" + body[after + 1 : self.end])[:items]:
            at = body.index(b"{", at) + len(item)
        if (size := (comma := body.index(b",", at)) - start) < _LEAST_BYTES:
            return
        texts: list[Text] = []

        def leave_out(text: Text) -> msgspec.Raw:
            texts.append(text)
            return msgspec.Raw(_GAP)

        try:
            between = (msgspec.json.encode(messages, enc_hook=leave_out)[1:-1] + b",").split(_GAP)
        except UnicodeEncodeError:
            return
        pieces: list[bytes | slice] = [between[0]]
        places, at = dict[Text, slice](), after
        for text in self._texts:
            at = _find(text.written, body, at)
            places[text] = slice(at - start, (at := at + len(text.written)) - start)
        for text, literal in zip(texts, between[1:], strict=True):
            pieces += places[text], literal
        taken = known.taken + sum(_PIECE_BYTES + (len(p) if type(p) is bytes else 0) for p in pieces)
        if taken < self._memory.maxsize // 16:
            digest = self._running.update(memoryview(body)[after:comma]).digest()
            values = self.values - self._field.items(body, comma).values
            self._memory[self._key] = _Start(size, digest, values, (*known.pieces, *pieces), taken)


def _find(text: bytes, body: bytes, start: int) -> int:
    """Searching for its start is quicker."""
    at = body.index(text[:32], start)
    return at if body.startswith(text, at) else body.index(text, at)


def read(field: ListField, text: bytes, place: Place | None) -> Json:
    """Like `read_body`, for `translating`. The list may have `Text` in it, and may lack its start."""
    check_text(text)
    try:
        if place and len(text) > _LEAST_BYTES:
            items: list[Any] = (rest := _Rest(field, text, place))
            start, end, values = rest.start, rest.end, rest.values
        else:
            items, end, values = field.items(text, start := field.start(text))
        body = field.others(text, start, end, _decode)
    except ValueError:
        return read_body(text)
    check_shape(body, 1 + values)
    body[field.key] = items
    return body


def translating(field: ListField, body: Json, translate: Callable[[Json], T]) -> T:
    """`translate` must pass its messages through `completed`. It may run twice."""
    if type(rest := body.get(field.key)) is _Rest and rest.known.size:
        with suppress(ApiError, ValueError):
            return translate(body)
        body = body | {field.key: rest.whole()}
    return translate(body)


def completed(items: object, conversation: Conversation, messages: list[Json]) -> object:
    """A chat request's `messages`, given those that end with what `items` became."""
    if type(items) is not _Rest or not items:
        return messages
    if not conversation.stands_alone:
        if items.known.size:
            raise ValueError
        return messages
    shift = len(messages) - conversation.count
    firsts = [shift + first for first in (*conversation.firsts, conversation.count)]
    own = firsts[0]
    result = items.after_known(messages[:own], messages[own:]) if items.known.size else messages
    turns = [
        item
        for item in range(1, len(items))
        if own < firsts[item] < firsts[item + 1] and messages[firsts[item]]["role"] == "assistant"
    ]
    if len(turns) >= _OPEN_TURNS:
        items.remember(cut := turns[-_OPEN_TURNS], messages[own : firsts[cut]])
    return result
