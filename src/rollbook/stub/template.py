"""A toy chat template and tokenizer. Both are stateless, and tokens can be turned back into text.

Text is escaped to printable ASCII, and a token is four such characters. In decimal, its id is two digits for
each character. So the JSON for a prompt's ids comes from a few bulk byte operations, with no Python integer
made for any of them.

Each piece of the template is padded to whole tokens, so a turn has the same tokens wherever it stands. That
is why a prompt extends its parent's prompt and reply.
"""

import binascii
import struct
from bisect import bisect_right
from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec import Struct

TOKEN_BYTES = 4
END = b"<||>"
# Three letters and a space: one token a word.
WORDS = [f"{a}{b}{c}" for a in "bcdfghjklmnprstvw" for b in "aeiou" for c in "bdgklmnprstx"]
_TOKEN = struct.Struct(f"{TOKEN_BYTES}s")
_PAD = b"\x7f"  # Never part of escaped text.
# Characters are numbered from 04 to 99. JSON forbids leading zeros, so the six that have one are rare ones.
_RARE = b"$?@^`~"
_ALPHABET = _RARE + bytes(range(0x20, 0x80)).translate(None, _RARE)
# Binary-coded decimal: the character numbered 42 becomes the byte 0x42, whose hex form is its decimal form.
_DIGIT_PAIRS = bytes.fromhex("".join(f"{number:02}" for number in range(4, 100)))
_TO_DIGITS = bytes.maketrans(_ALPHABET, _DIGIT_PAIRS)
_FROM_DIGITS = bytes.maketrans(_DIGIT_PAIRS, _ALPHABET)


class Function(Struct):
    name: str
    arguments: Any = "{}"


class ToolCall(Struct):
    function: Function
    id: str | None = None


class Message(Struct):
    role: str
    content: str | list[dict[str, Any]] | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[ToolCall] | None = None


def encode_as_json(rendered: bytes) -> bytes:
    digits = binascii.hexlify(rendered.translate(_TO_DIGITS), b",", TOKEN_BYTES)
    if b"0" in digits[:: 2 * TOKEN_BYTES + 1]:
        digits = digits.removeprefix(b"0").replace(b",0", b",")
    return b"[%b]" % digits


def encode(rendered: bytes) -> list[int]:
    return msgspec.json.decode(encode_as_json(rendered), type=list[int])


def rendering(token_ids: Sequence[int]) -> bytes:
    return bytes.fromhex("".join(f"{token:08}" for token in token_ids)).translate(_FROM_DIGITS)


def decode(token_ids: Sequence[int]) -> str:
    """The text of these tokens, with the template's markers."""
    return rendering(token_ids).replace(_PAD, b"").decode("unicode_escape", errors="replace")


def pieces(rendered: bytes) -> list[bytes]:
    """Each token's own characters, still escaped."""
    return [piece.rstrip(_PAD) for (piece,) in _TOKEN.iter_unpack(rendered)]


def truncate(text: str, tokens: int) -> str:
    """The longest start of `text` that fits in so many tokens."""
    fitting = bisect_right(range(len(text) + 1), tokens * TOKEN_BYTES, key=lambda n: len(_padded(text[:n])))
    return text[: fitting - 1]


def render_prompt(messages: Sequence[Message], tools: Sequence[dict[str, Any]] | None) -> bytes:
    parts = [_header("tools"), _padded(_canonical_json(tools)), END] if tools else []
    for message in messages:
        parts += _header(message.role), render_body(message), END
    parts.append(_header("assistant"))
    return b"".join(parts)


def render_body(message: Message) -> bytes:
    """What a model generates for this message, short of `END`. Like real templates, it omits call ids."""
    parts = []
    if reasoning := message.reasoning or message.reasoning_content:
        parts.append(_padded(f"<think>{reasoning}</think>"))
    parts.append(_padded(text_of(message.content)))
    for call in message.tool_calls or ():
        parts.append(_padded(f"<call>{call.function.name}{_arguments(call.function.arguments)}</call>"))
    return b"".join(parts)


def _header(role: str) -> bytes:
    return _padded(f"<|{role}|>")


def _padded(text: str) -> bytes:
    data = text.encode("unicode_escape")
    return data + _PAD * (-len(data) % TOKEN_BYTES)


def text_of(content: str | list[dict[str, Any]] | None) -> str:
    if isinstance(content, list):
        return "".join(str(part["text"]) if "text" in part else _canonical_json(part) for part in content)
    return content or ""


def _arguments(arguments: Any) -> str:
    """One spelling, however the client re-serialised them."""
    if isinstance(arguments, str):
        try:
            arguments = msgspec.json.decode(arguments)
        except msgspec.DecodeError:
            return str(arguments)
    return _canonical_json(arguments)


def _canonical_json(value: Any) -> str:
    return msgspec.json.encode(value, order="sorted").decode()
