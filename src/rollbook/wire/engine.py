"""An engine's answer to a chat completion, in vLLM's shape or SGLang's."""

import re
from typing import Annotated, Any, NamedTuple

import msgspec

from rollbook.core.errors import ApiError
from rollbook.wire.jsontext import dumps, loads

TokenIds = list[Annotated[int, msgspec.Meta(ge=0, lt=2**32)]]

_PROMPT_IDS = re.compile(rb'"prompt_token_ids"\s*:\s*\[')


class Aborted(Exception):
    """The engine gave up part way, as it does for a weight update. It says so with a 200."""


class Generation(NamedTuple):
    completion: dict[str, Any]
    """The engine's answer without its token ids. It has one choice, with an assistant message."""
    prompt: bytes
    """The prompt's token ids, unparsed, each followed by a comma."""
    token_ids: list[int]
    logprobs: list[float]


def unusable(why: str, code: str = "bad_upstream_reply") -> ApiError:
    return ApiError(502, code, f"The model server's answer cannot be recorded: {why}.")


def read_generation(text: bytes) -> Generation:
    """Raises `Aborted`, or a 502 if the answer cannot be recorded."""
    rest, cut = _cut_prompt_ids(text)
    try:
        completion = loads(rest)
    except (ValueError, RecursionError):
        raise unusable("it is not JSON") from None
    match completion:
        case {"choices": [{"finish_reason": "abort" | "error"}]}:
            raise Aborted
        case {"choices": [{"message": dict() as message} as choice]}:
            message["role"] = "assistant"
        case _:
            raise unusable("it is not a chat completion with one choice")

    prompt = _take("prompt_token_ids", completion, choice)
    token_ids, sglang_ids = _take("token_ids", choice), _take("response_token_ids", choice)
    if token_ids is None:
        token_ids = sglang_ids
    if prompt:
        cut = dumps(prompt)[1:-1]  # What was cut belonged to some other object.
    if prompt is None or token_ids is None or not cut:
        raise unusable(
            "it has no token ids. The server must honour `return_token_ids`, as recent vLLM and SGLang do",
            "no_token_ids",
        )
    try:
        token_ids = msgspec.convert(token_ids, TokenIds)
    except msgspec.ValidationError:
        raise unusable("its token ids are not all integers from 0 to 2^32 - 1") from None
    logprobs = _logprobs(choice)
    if len(logprobs) != len(token_ids):
        raise unusable(f"it has {len(token_ids)} token ids but {len(logprobs)} logprobs")
    return Generation(completion, cut + b",", token_ids, logprobs)


def _cut_prompt_ids(text: bytes) -> tuple[bytes, bytes]:
    """The answer with an empty list for its prompt ids, and what the list held, without spaces.

    Parsing 32,000 ids would cost more than all the rest of a call. The pattern cannot match inside a
    string, where quotes are escaped.
    """
    found = _PROMPT_IDS.search(text)
    if not found or (end := text.find(b"]", found.end())) < 0:
        return text, b""
    ids = text[found.end() : end]
    if any(space in ids for space in b" \n\r\t"):
        ids = ids.translate(None, b" \n\r\t")
    return text[: found.end()] + text[end:], ids


def _take(key: str, *holders: dict[str, Any]) -> Any:
    values = [holder.pop(key, None) for holder in holders]
    return next((value for value in values if value is not None), None)


def _logprobs(choice: dict[str, Any]) -> list[float]:
    try:
        values = [entry["logprob"] for entry in (choice.get("logprobs") or {}).get("content") or ()]
        return [value + 0.0 if type(value) is not float else value for value in values]
    except (AttributeError, KeyError, TypeError, OverflowError):
        raise unusable("its logprobs are not all numbers") from None
