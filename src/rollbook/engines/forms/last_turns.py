"""Decoding only the end of a history, which is all that a continuation in token-in mode renders."""

from contextlib import suppress
from typing import NamedTuple

from blake3 import blake3

from rollbook.wire.origins import has_media
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.parsing.scanning import ListField

_MESSAGES = ListField("messages", {})
_SEEN_BYTES = 1024


class Seen(NamedTuple):
    """All that a later request needs of these messages, if its own start with the very same bytes."""

    size: int
    """Of their JSON, without the closing bracket."""
    digest: bytes
    instructions: list[Json]
    only_text: bool
    memory: int


class LastTurns(NamedTuple):
    settings: Json
    messages: list[Json]
    """From the last assistant's on, at least."""
    unread: memoryview | None
    """The JSON of those before them, without a closing bracket."""
    seen: Seen
    """Of all the messages."""


def read(text: bytes, seen: Seen | None) -> LastTurns:
    """`text` is a request's `for_engine`, and `seen` is from any earlier one."""
    with suppress(ValueError):  # The scanner takes only strict JSON.
        start, view = _MESSAGES.start(text), memoryview(text)
        after, running = start, blake3()
        if seen and text.startswith(b",", start + seen.size):
            same = blake3(view[start : start + seen.size])
            if same.digest() == seen.digest:
                after, running = start + seen.size, same
        messages, end, _ = _MESSAGES.items(text, after)
        settings, unread = _MESSAGES.others(text, start, end, loads), view[start:after] or None
        if unread and not any(each["role"] == "assistant" for each in messages):
            return read(text, None)
        digest = running.update(view[after : end - 1]).digest()
        now = _seen(messages, seen if unread else None)._replace(size=end - 1 - start, digest=digest)
        return LastTurns(settings, messages, unread, now)
    settings = loads(text)
    messages = settings.pop("messages")
    return LastTurns(settings, messages, None, _seen(messages, None))


def _seen(messages: list[Json], before: Seen | None) -> Seen:
    only_text = not any(has_media(each) or each.get("tools") for each in messages)
    if before:
        return before._replace(only_text=before.only_text and only_text)
    instructions = instructions_in(messages)
    return Seen(0, b"", instructions, only_text, _SEEN_BYTES + 4 * len(dumps(instructions)))


def instructions_in(messages: list[Json]) -> list[Json]:
    return [each for each in messages[:1] if each["role"] in ("system", "developer")]
