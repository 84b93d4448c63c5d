"""A request's messages, read without going over what its rollout's last request already had.

Every call resends the whole history. A worker remembers where the hash chain stood after each rollout's
last messages, and goes on from there if the new ones start with the very same bytes. The result is the same
either way, so nothing here bears on which call is the parent.
"""

import json
import time
from array import array
from collections import OrderedDict
from functools import lru_cache
from operator import methodcaller
from typing import Any, NamedTuple

import _rollbook_native as native
import msgspec
from cachetools import TTLCache
from msgspec import Struct

from rollbook.core import limits
from rollbook.core.request import ToolMark
from rollbook.wire import marks
from rollbook.wire.fingerprints.canonical import History, Tools
from rollbook.wire.fingerprints.chat_turns import PROSE, turn_of, without_billing_line
from rollbook.wire.hashed import LastPrompt
from rollbook.wire.parsing.bounds import check_shape, check_text
from rollbook.wire.parsing.fields import Json, Malformed, invalid, read_body
from rollbook.wire.parsing.jsontext import dumps_for_tokenizer
from rollbook.wire.parsing.scanning import Items, ListField
from rollbook.wire.tags import tags_of

_REMEMBERED_BYTES = 16 * limits.MIB
_TRANSLATED_BYTES = 64 * limits.MIB
_REMEMBERED_S = 180
"""A worker does not hear when a rollout ends, so it forgets those that have gone quiet."""
_HASH_BYTES, _TAGS_KEPT = 2048, 3
"""A prompt's ids are up to about twice as long as its messages, and have tags too."""
_MESSAGES = ListField("messages", PROSE)

_decode = msgspec.json.Decoder().decode
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class _Unmarking(marks.Taken):
    """Takes the marks off as the scanner meets the ids, and notes where the messages' JSON has them."""

    def __init__(self, body: bytes, start: int, known: "_Bookmark | None" = None) -> None:
        super().__init__(known.marks if known else ())
        self._body, self._start = body, start
        self.places = array("I", known.marked if known else b"")

    def items(self, after: int) -> Items:
        return _MESSAGES.items(
            self._body, after, {"tool_call_id": self._cut, "tool_calls": {"id": self._cut}}
        )

    def _cut(self, id: str, start: int, end: int) -> str:
        if not (found := self.find(id)):
            return id
        at = start + found[0]
        if end - start != len(id):
            spelled = id[found[0] : found[0] + marks.SIZE]
            if self._body.count(spelled.encode(), start, end) != id.count(spelled):
                raise ValueError  # The mark itself is written with escapes.
            at = self._body.rindex(spelled.encode(), start, end)
        self.places.append(at - self._start)
        return self.take(id, *found)


class Written(Struct, frozen=True, gc=False):
    """Where a body has the JSON of its messages."""

    body: bytes
    start: int
    end: int
    marked: bytes = b""
    """Where that has each mark, in 32 bits."""

    def between(self, head: bytes, tail: bytes) -> bytes:
        """A copy, without the marks."""
        return native.spliced(head, self.body, self.start, self.end, self.marked, marks.SIZE, tail)


class Scanned(Struct, frozen=True, gc=False):
    """A body's `messages`, as the client wrote them."""

    written: Written
    known: "_Bookmark | None"
    """The rollout's bookmark, if they begin with its bytes."""
    new: list[Any]
    """Those past the bookmark."""
    values: int
    """How many JSON values all of them have."""
    marks: tuple[ToolMark, ...]


def read_chat_body(text: bytes, place: "Place | None" = None) -> Json:
    """Like `read_body`, but `messages` may be `Scanned`, and `tools` may be `Raw`."""
    check_text(text)
    try:
        messages = scan_messages(text, _MESSAGES.start(text), place)
        fields = _MESSAGES.others(text, messages.written.start, messages.written.end, _decode_fields)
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
    known = _fitting_bookmark(text, start, place, scanned=True)
    ids = _Unmarking(text, start, known)
    new, end, values = ids.items(start + (known.size if known else 0))
    values += known.values if known else 0
    return Scanned(Written(text, start, end, ids.places.tobytes()), known, new, values, ids.marks)


@lru_cache(maxsize=32)
def _values_in_tools(text: bytes) -> int:
    """They are stored as written, so each value of a repeated key counts."""
    _decode(text)  # It refuses what has to be spelled otherwise.
    listed = json.loads(text, object_pairs_hook=lambda pairs: [value for _, value in pairs])
    return check_shape({"tools": listed})


class _Bookmark(Struct, frozen=True, gc=False):
    size: int
    """Of the messages' JSON, without the closing bracket."""
    tags: bytes
    """Of those bytes."""
    written_at: tuple[int, int] | None
    """The number of the `Resent` body that had them, and where."""
    tools: bytes
    history: History
    messages: int
    values: int
    marks: tuple[ToolMark, ...]
    marked: bytes
    prompt: LastPrompt
    memory: int
    made_at: float


class Bookmarks(OrderedDict[tuple[str, bool], _Bookmark]):
    """By rollout, and by whether the JSON was the client's own, since only then are its values counted."""

    def __init__(self) -> None:
        self._memory = 0
        self.translations: TTLCache[tuple[str, str], Any] = TTLCache(
            _TRANSLATED_BYTES, _REMEMBERED_S, getsizeof=methodcaller("memory")
        )
        """For `dialects.translated`."""

    def leave(self, key: tuple[str, bool], bookmark: _Bookmark) -> None:
        if replaced := self.pop(key, None):
            self._memory -= replaced.memory
        self[key], stale = bookmark, bookmark.made_at - _REMEMBERED_S
        self._memory += bookmark.memory
        while self._memory > _REMEMBERED_BYTES or next(iter(self.values())).made_at < stale:
            self._memory -= self.popitem(last=False)[1].memory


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


class Transcript(Struct):
    history: History
    marks: tuple[ToolMark, ...]
    text: Written
    for_engine: Written
    prompt: LastPrompt | None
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
        if messages.known or without_billing_line(messages.new) is messages.new:
            return _read(messages, tools, place, prefilled)
        messages, taken = messages.new, marks.Taken(messages.marks)
    elif isinstance(messages, list) and messages:
        (taken := marks.Taken()).off_messages(messages)
    else:
        raise invalid("`messages` must be a list of at least one message.")
    kept = without_billing_line(messages)
    text, for_engine = dumps_for_tokenizer(kept)
    known = _fitting_bookmark(text, 0, place, scanned=False)
    new = kept[known.messages :] if known else kept
    made = _read(
        Scanned(Written(text, 0, len(text)), known, new, 0, taken.marks), tools, place, prefilled, kept
    )
    if for_engine is not text:
        made.for_engine = Written(for_engine, 0, len(for_engine))
    made.has_first = len(kept) == len(messages)
    return made


def _fitting_bookmark(body: bytes, start: int, place: Place | None, *, scanned: bool) -> _Bookmark | None:
    """The messages' JSON begins at `start`."""
    known = place.bookmarks.get((place.rollout, scanned)) if place else None
    if not place or not known or not body.startswith(b",", end := start + known.size):
        return None
    resent = place.resent_as(body)
    if resent and known.written_at == (resent.earlier, start) and end <= resent.shared_bytes:
        return known
    return known if tags_of(body, start, known.size) == known.tags else None


def _read(
    scan: Scanned, tools: Tools, place: Place | None, prefilled: bool, parsed: list[Any] | None = None
) -> Transcript:
    """`parsed` is all the messages, if the JSON is ours and not the client's."""
    text, known, new, taken = scan.written, scan.known, scan.new, scan.marks
    body, start = text.body, text.start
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

    prompt = None
    if place and quoted < len(new):
        key, size = (place.rollout, not parsed), text.end - start - 1
        prompt = earlier.prompt if (earlier := place.bookmarks.get(key)) else LastPrompt()
        tags = tags_of(body, start, size, scan.known.tags if scan.known else b"")
        memory = _HASH_BYTES + history.size + _TAGS_KEPT * len(tags) + len(text.marked)
        if memory < _REMEMBERED_BYTES // 16:
            at = (resent.number, start) if (resent := place.resent_as(body)) else None
            read = tools.digest, history, first + len(new), scan.values, taken, text.marked
            place.bookmarks.leave(key, _Bookmark(size, tags, at, *read, prompt, memory, time.monotonic()))
    if prefilled and history.before_last_turn():
        *before, _ = turn_ends(new)
        return Transcript(history, taken, text, text, prompt, new[before[-1] :], True, len(before) - 1)
    return Transcript(history, taken, text, text, prompt, new[quoted:] if quoted else None, True)


def turn_ends(messages: list[Any]) -> list[int]:
    """0, and then the position after each run of assistant messages."""
    said = [*map(_is_assistants, messages), False]
    return [0, *(at for at in range(1, len(said)) if said[at - 1] and not said[at])]


def _is_assistants(message: object) -> bool:
    return type(message) is dict and message.get("role") == "assistant"
