"""A recorded completion's list of logprobs, which is set aside while the rest is read or rendered.

With `top_logprobs` it takes over a kilobyte for each token, and parsing it would stop a worker for seconds.
"""

import secrets
from typing import Any

import _rollbook_native as native

from rollbook.wire.engine_answer import ENTRY_LEVELS, LOGPROBS_START
from rollbook.wire.parsing.jsontext import dumps, loads

_LONG_BYTES = 2**16
_STAND_IN = [secrets.token_hex(16)]
_STAND_IN_TEXT = dumps(_STAND_IN)


def set_aside(completion: bytes) -> tuple[bytes, bytes]:
    """The completion with a stand-in for a long list, and that list's JSON on one line, or else nothing."""
    if len(completion) < _LONG_BYTES or (start := completion.find(LOGPROBS_START)) < 0:
        return completion, b""
    start += len(LOGPROBS_START) - 1
    scannable = completion.replace(b"-Infinity", b"-1.0e9999") if b"I" in completion else completion
    try:
        _, end = native.column(scannable, start + 1, ENTRY_LEVELS, b"logprob")
        rest = b"".join((completion[:start], _STAND_IN_TEXT, completion[end:]))
        if loads(rest)["choices"][0]["logprobs"]["content"] != _STAND_IN:
            return completion, b""
    except (ValueError, LookupError, TypeError):
        return completion, b""
    listed = completion[start:end]
    return rest, listed.translate(None, b"\r\n") if b"\n" in listed or b"\r" in listed else listed


def put_back(rendered: bytes, listed: bytes) -> list[bytes]:
    """The pieces of a body that was rendered with the stand-in. They share the one list."""
    if not listed:
        return [rendered]
    return [piece for text in rendered.split(_STAND_IN_TEXT) for piece in (text, listed)][:-1]


def load_without(completion: bytes) -> Any:
    """For a reader that has no use for the logprobs."""
    return loads(set_aside(completion)[0])
