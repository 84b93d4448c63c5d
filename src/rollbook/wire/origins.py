"""How a reply came about, as its stored request and completion tell it.

It is worked out when samples are read, so a call pays nothing for it and the oldest rows have it too.
"""

from hashlib import sha256
from itertools import islice
from typing import Any

from rollbook.core.worker.samples import Medium, Origin
from rollbook.wire.engine_answer import ASK_FOR
from rollbook.wire.long_logprobs import load_without
from rollbook.wire.parsing.bounds import load_stored
from rollbook.wire.parsing.jsontext import dumps_for_tokenizer, loads

INSTRUCTED = "rollbook_instructions"
AFTER_TURN = "rollbook_after_turn"
"""See `Origin.after`."""
QUOTED = "rollbook_quoted_bytes"
"""After a parent that ended at a stop string, the length of its text as quoted, which may have that."""
REPLIES = "rollbook_replies"
"""In a fork's prefix, the place of each earlier call's reply among the messages."""
ITEMS = "rollbook_items"
"""In a row with its whole history, the `ItemPlaces` of what the request named by `item_reference`."""
ItemPlaces = dict[str, dict[str, tuple[int, str, int, int]]]
"""By call and then by item: the index of a message, one of its fields, and a slice of that."""
OWN_KEYS = INSTRUCTED, AFTER_TURN, QUOTED, REPLIES, ITEMS
"""Of the stored request only."""
_NOT_SAMPLING = {
    *("model", "messages", "tools", "functions", "documents", "chat_template", "input_ids", "prediction"),
    *("n", "top_logprobs", "metadata", "store", "user", "safety_identifier", "service_tier", "priority"),
    *("request_id", "rid", "cache_salt", "prompt_cache_key", "prompt_cache_retention", *ASK_FOR),
    *OWN_KEYS,
}
"""Every other field is shown, since each release of an engine brings new ways to sample."""
_SHOWN_BYTES, _SHOWN_FIELDS, _NAME_CHARACTERS = 2**15, 128, 1024
"""Each span of a sample repeats them."""
_FIRST = (
    *(
        "temperature",
        "top_p",
        "top_k",
        "min_p",
        "repetition_penalty",
        "presence_penalty",
        "frequency_penalty",
    ),
    *("max_tokens", "max_completion_tokens", "min_tokens", "seed", "tool_grammar", "response_format"),
)


def origin(request: bytes, reply: bytes, added: bytes, restarts: int | None) -> Origin:
    """`added` is the JSON of the settings that the worker added or replaced, or empty. A null drops one."""
    asked, answered = load_stored(request) | loads(added or b"{}"), load_without(reply)
    match answered:
        case {"choices": [{"finish_reason": finish_reason}]}:
            pass
        case _:
            finish_reason = None
    sampling = {key: value for key, value in asked.items() if key not in _NOT_SAMPLING and value is not None}
    media, turns = _media(asked["messages"] if is_chat(asked) else [])
    return Origin(
        _name(finish_reason),
        _name(asked.get("model")) or _name(answered.get("model")),
        _bounded(sampling),
        media,
        restarts,
        turns,
        asked.get(AFTER_TURN) if is_chat(asked) else None,
    )


def _bounded(sampling: dict[str, Any]) -> bytes:
    """Its JSON, with a size and a digest in place of the fields that there is no room for."""
    if len(whole := dumps_for_tokenizer(sampling)[1]) <= _SHOWN_BYTES:
        return whole
    shown, room = dict[str, Any](), _SHOWN_BYTES
    for key in [*_FIRST, *islice(sampling, _SHOWN_FIELDS)]:
        if key in sampling and (size := len(dumps_for_tokenizer({key: sampling[key]})[1])) <= room:
            shown[key], room = sampling.pop(key), room - size
    rest, names = dumps_for_tokenizer(sampling)[1], [key[:64] for key in islice(sampling, 16)]
    shown["rollbook_omitted"] = {"fields": names, "bytes": len(rest), "sha256": sha256(rest).hexdigest()}
    return dumps_for_tokenizer(shown)[1]


def is_chat(request: dict[str, Any]) -> bool:
    """Of a stored request. One of token ids may have any field that an earlier release let through."""
    return isinstance(request.get("messages"), list)


def _media(messages: list[dict[str, Any]]) -> tuple[tuple[Medium, ...], int]:
    """Those of a row's messages, and how many assistant turns begin in them or with the reply."""
    media, turns, replying = [], 0, False
    for message in messages:
        turns += replying and message["role"] != "assistant"
        replying = message["role"] == "assistant"
        if isinstance(content := message.get("content"), list):
            parts = filter(is_medium, content)
            media += [Medium(turns, dumps_for_tokenizer(part)[1]) for part in parts]
    return tuple(media), turns + bool(messages)


def has_media(message: dict[str, Any]) -> bool:
    content = message.get("content")
    return isinstance(content, list) and any(text_of(part) is None for part in content)


def is_medium(part: Any) -> bool:
    return text_of(part) is None and part.get("type") != "thinking"


def text_of(part: Any) -> str | None:
    """None for a part of a message's content that is not text."""
    text = part.get("text", part.get("refusal")) if isinstance(part, dict) else part
    return text if isinstance(text, str) else None


def _name(value: Any) -> str | None:
    return loads(dumps_for_tokenizer(value[:_NAME_CHARACTERS])[1]) if isinstance(value, str) else None
