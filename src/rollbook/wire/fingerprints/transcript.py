"""A request's messages, read without going over what its rollout's last request already had.

Every call resends the whole history. A worker remembers where the hash chain stood after each rollout's
last messages, and goes on from there if the new ones start with the very same bytes. The result is the same
either way, so nothing here bears on which call is the parent.
"""

import json
from collections.abc import Sequence
from functools import lru_cache
from operator import methodcaller
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3
from cachetools import TTLCache

from rollbook.core import limits
from rollbook.core.request import ToolMark
from rollbook.wire import marks
from rollbook.wire.fingerprints.canonical import History, Tools
from rollbook.wire.fingerprints.chat_turns import PROSE, turn_of, without_billing_line
from rollbook.wire.parsing.bounds import check_shape, check_text
from rollbook.wire.parsing.fields import Json, Malformed, invalid, read_body
from rollbook.wire.parsing.jsontext import dumps_for_tokenizer
from rollbook.wire.parsing.scanning import Items, ListField

_REMEMBERED_BYTES = 16 * limits.MIB
_TRANSLATED_BYTES = 64 * limits.MIB
_REMEMBERED_S = 180
"""A worker does not hear when a rollout ends, so it forgets those that have gone quiet."""
_SLICE_BYTES, _HASH_BYTES = 128, 2048
_MESSAGES = ListField("messages", PROSE)

_decode = msgspec.json.Decoder().decode
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class _Progress(NamedTuple):
    """How much of the messages' JSON was seen before."""

    known: "_Bookmark | None"
    running: blake3
    hashed: int
    """How many bytes `running` has had."""


class _Unmarking(marks.Taken):
    """Takes the marks off as the scanner meets the ids, and notes where the messages' JSON has them."""

    def __init__(self, body: bytes, start: int, known: "_Bookmark | None" = None) -> None:
        super().__init__(known.marks if known else ())
        self._body, self._start = body, start
        self.between = list(known.between) if known else []

    def items(self, after: int) -> Items:
        return _MESSAGES.items(
            self._body, after, {"tool_call_id": self._cut, "tool_calls": {"id": self._cut}}
        )

    def _cut(self, id: str, start: int, end: int) -> str:
        if not (found := self.find(id)):
            return id
        at, spelled = start + found[0], id[found[0] : found[0] + marks.SIZE]
        if end - start != len(id):
            if self._body.count(spelled.encode(), start, end) != id.count(spelled):
                raise ValueError  # The mark itself is written with escapes.
            at = self._body.rindex(spelled.encode(), start, end)
        self.between.append(slice(_after(self.between), at - self._start))
        return self.take(id, *found)


def _after(between: list[slice]) -> int:
    return between[-1].stop + marks.SIZE if between else 0


class Scanned(NamedTuple):
    """A body's `messages`, as the client wrote them."""

    body: bytes
    start: int
    end: int
    progress: _Progress
    new: list[Any]
    """Those past the bookmark."""
    values: int
    """How many JSON values all of them have."""
    marks: tuple[ToolMark, ...]
    between: list[slice]
    """The stretch of their JSON before each mark."""


def read_chat_body(text: bytes, place: "Place | None" = None) -> Json:
    """Like `read_body`, but `messages` may be `Scanned`, and `tools` may be `Raw`."""
    check_text(text)
    try:
        messages = scan_messages(text, _MESSAGES.start(text), place)
        fields = _MESSAGES.others(text, messages.start, messages.end, _decode_fields)
        as_written = len(fields.get("tools", b"")) < limits.MIB and "functions" not in fields
        tools = fields.pop("tools", None) if as_written else None
        in_tools = _values_in_tools(bytes(memoryview(tools))) if tools else 0
        body = {key: _decode(value) for key, value in fields.items()}
    except ValueError:
        return read_body(text)
    check_shape(body, in_tools + 1 + messages.values)
    body["messages"] = messages
    return body | {"tools": tools} if tools else body


def scan_messages(text: bytes, start: int, place: "Place | None") -> Scanned:
    """Of the list whose bracket is at `start`. Raises `ValueError` for what the scanner does not take."""
    progress = _progress(text, start, place, scanned=True)
    known = progress.known
    ids = _Unmarking(text, start, known)
    new, end, values = ids.items(start + (known.size if known else 0))
    values += known.values if known else 0
    return Scanned(text, start, end, progress, new, values, ids.marks, ids.between)


@lru_cache(maxsize=32)
def _values_in_tools(text: bytes) -> int:
    """They are stored as written, so each value of a repeated key counts."""
    _decode(text)  # It refuses what has to be spelled otherwise.
    listed = json.loads(text, object_pairs_hook=lambda pairs: [value for _, value in pairs])
    return check_shape({"tools": listed})


class _Bookmark(NamedTuple):
    size: int
    """Of the messages' JSON, without the closing bracket."""
    running: blake3
    """It has had those bytes, and is never changed."""
    written_at: tuple[int, int] | None
    """The number of the `Resent` body that had them, and where."""
    tools: bytes
    history: History
    messages: int
    values: int
    marks: tuple[ToolMark, ...]
    between: list[slice]

    def memory(self) -> int:
        return _HASH_BYTES + self.history.size + _SLICE_BYTES * len(self.between)


class Bookmarks(TTLCache[tuple[str, bool], _Bookmark]):
    """By rollout, and by whether the JSON was the client's own, since only then are its values counted."""

    def __init__(self) -> None:
        super().__init__(_REMEMBERED_BYTES, _REMEMBERED_S, getsizeof=_Bookmark.memory)
        self.translations: TTLCache[tuple[str, str], Any] = TTLCache(
            _TRANSLATED_BYTES, _REMEMBERED_S, getsizeof=methodcaller("memory")
        )
        """For `dialects.translated`."""


class Resent(NamedTuple):
    """A body that this worker put together, beginning with bytes that it took from an earlier one."""

    body: bytes
    number: int
    """No other body has had it, in this process."""
    earlier: int
    shared_bytes: int


class Place(NamedTuple):
    """Where one rollout's bookmark is kept."""

    bookmarks: Bookmarks
    rollout: str
    resent: Resent | None = None

    def resent_as(self, body: bytes) -> Resent | None:
        """A translation is not the body that came."""
        return self.resent if self.resent and self.resent.body is body else None


class Transcript(NamedTuple):
    history: History
    marks: tuple[ToolMark, ...]
    text: Sequence[bytes | memoryview]
    """The parts of the messages' JSON."""
    for_engine: Sequence[bytes | memoryview]
    unquoted: list[Any] | None
    """The messages after the last assistant turn, if there is one."""
    has_first: bool
    """The first message was more than a billing line."""
    after_turn: int | None = None
    """With a prefill, either of the last two assistant turns may be the parent's reply. `unquoted` then
    starts after the earlier one, and this is its number."""


def read(messages: Any, tools: Tools, place: Place | None, *, prefilled: bool = False) -> Transcript:
    """With `prefilled`, the model is to go on with the last message if that is an assistant's."""
    if isinstance(messages, Scanned):
        if messages.progress.known or without_billing_line(messages.new) is messages.new:
            return _read(messages, tools, place, prefilled)
        messages, taken = messages.new, marks.Taken(messages.marks)
    elif isinstance(messages, list) and messages:
        (taken := marks.Taken()).off_messages(messages)
    else:
        raise invalid("`messages` must be a list of at least one message.")
    kept = without_billing_line(messages)
    text, for_engine = dumps_for_tokenizer(kept)
    progress = _progress(text, 0, place, scanned=False)
    new = kept[progress.known.messages :] if progress.known else kept
    made = _read(
        Scanned(text, 0, len(text), progress, new, 0, taken.marks, []), tools, place, prefilled, kept
    )
    parts = [text]
    seen = parts if for_engine is text else [for_engine]
    return made._replace(text=parts, for_engine=seen, has_first=len(kept) == len(messages))


def _progress(body: bytes, start: int, place: Place | None, *, scanned: bool) -> _Progress:
    """The messages' JSON begins at `start`."""
    known = place.bookmarks.get((place.rollout, scanned)) if place else None
    if not place or not known or not body.startswith(b",", end := start + known.size):
        return _Progress(None, blake3(), 0)
    resent = place.resent_as(body)
    if resent and known.written_at == (resent.earlier, start) and end <= resent.shared_bytes:
        return _Progress(known, known.running.copy(), known.size)
    running = blake3(memoryview(body)[start:end])
    return _Progress(known if running.digest() == known.running.digest() else None, running, known.size)


def _read(
    scan: Scanned, tools: Tools, place: Place | None, prefilled: bool, parsed: list[Any] | None = None
) -> Transcript:
    """`parsed` is all the messages, if the JSON is ours and not the client's."""
    body, start, end, (known, running, hashed), new, values, taken, between = scan
    # The row needs every message since the last assistant turn.
    if known and (prefilled or tools.digest != known.tools or not any(map(_is_assistants, new))):
        known, new = None, parsed or _Unmarking(body, start).items(start).items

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

    text, size = memoryview(body)[start:end], end - start - 1
    if place and quoted < len(new):
        running = running.update(text[hashed:size]) if hashed <= size else blake3(text[:size])
        at = (resent.number, start) if (resent := place.resent_as(body)) else None
        bookmark = _Bookmark(
            size, running, at, tools.digest, history, first + len(new), values, taken, between
        )
        if bookmark.memory() < _REMEMBERED_BYTES // 16:
            place.bookmarks[place.rollout, not parsed] = bookmark
    parts = [*map(text.__getitem__, between), text[_after(between) :]]
    if prefilled and history.before_last_turn():
        *before, _ = turn_ends(new)
        return Transcript(history, taken, parts, parts, new[before[-1] :], True, len(before) - 1)
    return Transcript(history, taken, parts, parts, new[quoted:] if quoted else None, True)


def turn_ends(messages: list[Any]) -> list[int]:
    """0, and then the position after each run of assistant messages."""
    said = [*map(_is_assistants, messages), False]
    return [0, *(at for at in range(1, len(said)) if said[at - 1] and not said[at])]


def _is_assistants(message: object) -> bool:
    return type(message) is dict and message.get("role") == "assistant"
