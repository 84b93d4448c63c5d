"""The part of a reply that an abort leaves, and the rest of it for a request that goes on from there."""

import fcntl
import os
import struct
import tempfile
import weakref
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import msgspec
from cachetools import LRUCache

from rollbook.stub.markup import parse
from rollbook.stub.vocabulary import Sampled, Vocabulary

_SIZE = struct.Struct("<I")


class Rest(NamedTuple):
    sampled: Sampled
    latency_s: float


class Rests:
    """They are in a file, nameless unless one is given, since any process may get that request."""

    def __init__(self, vocabulary: Vocabulary, path: Path | None = None) -> None:
        self._vocabulary = vocabulary
        # conda's Python has no `os.memfd_create`.
        with path.open("a+b") if path else tempfile.TemporaryFile() as file:
            self._file = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._file)
        fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_APPEND)
        self._read = 0
        self._known: LRUCache[bytes, Rest] = LRUCache(2**16)

    def after(self, prompt: list[int], limit: int | None) -> Rest | None:
        """What the model was about to write after these tokens, if it was stopped there."""
        while len(head := os.pread(self._file, _SIZE.size, self._read)) == _SIZE.size:
            [size] = _SIZE.unpack(head)
            if len(record := os.pread(self._file, size, self._read + _SIZE.size)) < size:
                break  # Another process is still writing it.
            key, rest = msgspec.msgpack.decode(record, type=tuple[bytes, Rest])
            self._known[key], self._read = rest, self._read + _SIZE.size + size
        if not self._known or not (found := self._known.get(_key(prompt))):
            return None
        whole = found.sampled._replace(prompt=msgspec.json.encode(prompt), prompt_tokens=len(prompt))
        if not limit or limit >= len(whole.token_ids):
            return Rest(whole, found.latency_s)
        start = self.cut(whole, found.latency_s, limit, "length")
        return Rest(start, found.latency_s * limit / len(whole.token_ids))

    def cut(self, whole: Sampled, latency_s: float, tokens: int, why: str) -> Sampled:
        """Its first tokens. The others are kept for `after`."""
        start, rest = self._part(whole, slice(tokens)), self._part(whole, slice(tokens, None))
        key = _key(whole.prompt_ids() + start.token_ids)
        left_s = latency_s * len(rest.token_ids) / len(whole.token_ids)
        record = msgspec.msgpack.encode((key, Rest(rest._replace(prompt=b""), left_s)))
        if tokens:
            os.write(self._file, _SIZE.pack(len(record)) + record)
        return start._replace(finish_reason=why, message=parse(start.text))

    def _part(self, whole: Sampled, part: slice) -> Sampled:
        ids = whole.token_ids[part]
        text = self._vocabulary.decode(ids)
        return whole._replace(
            token_ids=ids,
            logprobs=whole.logprobs[part],
            pieces=whole.spellings()[part],
            text=text,
            entries=b"",
        )


def _key(tokens: list[int]) -> bytes:
    return sha256(msgspec.json.encode(tokens)).digest()
