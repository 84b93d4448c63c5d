"""How a reply came about, as its stored request and completion tell it.

It is worked out when samples are read, so a call pays nothing for it and the oldest rows have it too.
"""

from typing import Any

from rollbook.core.worker.samples import Origin
from rollbook.wire.engine import ASK_FOR
from rollbook.wire.jsontext import dumps_for_tokenizer, loads

INSTRUCTED = "rollbook_instructions"
"""A key of the stored request only."""
_NOT_SAMPLING = {
    *("model", "messages", "tools", "functions", "documents", "chat_template", "input_ids", "prediction"),
    *("n", "top_logprobs", "metadata", "store", "user", "safety_identifier", "service_tier", "priority"),
    *("request_id", "rid", "cache_salt", "prompt_cache_key", "prompt_cache_retention", INSTRUCTED, *ASK_FOR),
}
"""Every other field is shown, since each release of an engine brings new ways to sample."""


def origin(request: bytes, reply: bytes, added: bytes, restarts: int | None) -> Origin:
    """`added` is the JSON of the settings that the worker added or replaced, or empty. A null drops one."""
    asked, answered = loads(request) | loads(added or b"{}"), loads(reply)
    match answered:
        case {"choices": [{"finish_reason": finish_reason}]}:
            pass
        case _:
            finish_reason = None
    sampling = {key: value for key, value in asked.items() if key not in _NOT_SAMPLING and value is not None}
    return Origin(
        _name(finish_reason),
        _name(asked.get("model")) or _name(answered.get("model")),
        dumps_for_tokenizer(sampling)[1],
        any(has_media(message) for message in asked.get("messages", ())),
        restarts,
    )


def has_media(message: dict[str, Any]) -> bool:
    content = message.get("content")
    return isinstance(content, list) and any(text_of(part) is None for part in content)


def text_of(part: Any) -> str | None:
    """None for a part of a message's content that is not text."""
    text = part.get("text", part.get("refusal")) if isinstance(part, dict) else part
    return text if isinstance(text, str) else None


def _name(value: Any) -> str | None:
    return loads(dumps_for_tokenizer(value)[1]) if isinstance(value, str) else None
