"""Tokens for a prompt that the stub does not read, since that is most of what a long call costs it.

An outline has a name and a length for each part of a conversation. A part's tokens spell those two, and go on
with a stretch of a fixed tape that starts where the name says. A reply is such a part, named by its text. So
a prompt still extends its parent's prompt and reply, replies that differ have different tokens, and a checker
can compute every token. See journal/cheap-load.md.
"""

import random
import re
import struct
from array import array
from collections.abc import Mapping
from functools import cache
from typing import Any, NamedTuple
from zlib import crc32

from rollbook.stub.logprobs import draw_logprobs, entries
from rollbook.stub.template import TOKEN_BYTES, WORDS, encode_as_json, pieces

_PART = struct.Struct(">II")
"""Its name and its number of tokens, which are written in hex."""
PATTERN = f"^(?:[0-9a-f]{{{2 * _PART.size}}})+\\Z"
_OWN_TOKENS = 2 * _PART.size // TOKEN_BYTES
_TAPE_TOKENS = 2**15
_ID_BYTES = 2 * TOKEN_BYTES + 1
"""Ids of letters, digits and spaces all have eight digits. A comma follows each."""


def part(identity: str, size: int) -> str:
    """For about `size` bytes of text. An outline is its parts, one after another."""
    return _PART.pack(crc32(identity.encode()), size // TOKEN_BYTES + _OWN_TOKENS).hex()


def of_reply(message: Mapping[str, Any]) -> str:
    """Like a template, it omits the ids of tool calls."""
    text = (message.get("reasoning") or "") + (message["content"] or "")
    for call in message.get("tool_calls") or ():
        text += call["function"]["name"] + call["function"]["arguments"]
    return part(text, len(text))


def sentence(rng: random.Random, words: int, opening: str) -> str:
    """Its first words set it apart, and the rest are from the tape."""
    own = [*opening.split(), *rng.choices(WORDS, k=_OWN_TOKENS)]
    text = _tape().text
    stretches = _stretches(rng.getrandbits(32), words - len(own))
    rest = b"".join(text[start * TOKEN_BYTES : end * TOKEN_BYTES] for start, end in stretches)
    return f"{' '.join(own)} {rest.decode()}"[:-1] + "."


def tokens_of_reply(message: Mapping[str, Any], limit: int | None) -> tuple[bytes, list[float], bytes]:
    """They come rendered, with their logprobs and the entries for those."""
    reply, tape = Outline(of_reply(message)), _tape()
    [(name, tokens)] = reply.parts
    first = name // _TAPE_TOKENS % (_TAPE_TOKENS - _OWN_TOKENS)
    logprobs = tape.logprobs[first : first + _OWN_TOKENS].tolist()
    spelled = entries(pieces(reply.text), logprobs)
    for start, end in _stretches(name, tokens - _OWN_TOKENS):
        logprobs += tape.logprobs[start:end].tolist()
        spelled += tape.entries[tape.entry_starts[start] : tape.entry_starts[end]]
    if limit and limit < tokens:
        return reply.rendered()[: limit * TOKEN_BYTES], logprobs[:limit], b""
    return reply.rendered(), logprobs, spelled


class Outline:
    def __init__(self, text: str) -> None:
        self.text = text.encode()
        self.parts: list[tuple[int, int]] = [*_PART.iter_unpack(bytes.fromhex(text))]
        lengths = [tokens for _, tokens in self.parts]
        if min(lengths) < _OWN_TOKENS:
            raise ValueError(f"Each part of an outline has at least {_OWN_TOKENS} tokens")
        self.tokens = sum(lengths)

    def rendered(self) -> bytes:
        return b"".join(self._spelled(self.text, _tape().text, TOKEN_BYTES))

    def ids_as_json(self) -> list[bytes | memoryview]:
        """`encode_as_json(self.rendered())`, in pieces that need no copying."""
        *most, last = self._spelled(_ids(self.text), _tape().ids, _ID_BYTES)
        return [b"[", *most, last[:-1], b"]"]

    def _spelled(self, own: bytes, tape: memoryview, width: int) -> list[bytes | memoryview]:
        found: list[bytes | memoryview] = []
        own_bytes = _OWN_TOKENS * width
        for number, (name, tokens) in enumerate(self.parts):
            found.append(own[number * own_bytes : (number + 1) * own_bytes])
            for start, end in _stretches(name, tokens - _OWN_TOKENS):
                found.append(tape[start * width : end * width])
        return found


def _stretches(name: int, tokens: int) -> list[tuple[int, int]]:
    """The tape is a loop."""
    found, start = [], name % _TAPE_TOKENS
    while start + tokens > _TAPE_TOKENS:
        found.append((start, _TAPE_TOKENS))
        start, tokens = 0, start + tokens - _TAPE_TOKENS
    return [*found, (start, start + tokens)] if tokens > 0 else found


class _Tape(NamedTuple):
    text: memoryview
    ids: memoryview
    logprobs: "array[float]"
    entries: memoryview
    entry_starts: list[int]


@cache
def _tape() -> _Tape:
    rng = random.Random(0)
    text = (" ".join(rng.choices(WORDS, k=_TAPE_TOKENS)) + " ").encode()
    logprobs = draw_logprobs(rng, _TAPE_TOKENS)
    spelled = entries(pieces(text), logprobs)
    starts = [0, *(end.end() for end in re.finditer(b"},", spelled))]
    return _Tape(memoryview(text), memoryview(_ids(text)), array("d", logprobs), memoryview(spelled), starts)


def _ids(rendered: bytes) -> bytes:
    return encode_as_json(rendered)[1:-1] + b","
