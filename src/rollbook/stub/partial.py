"""The part of a reply that an abort leaves, and the rest of it for a request that goes on from there."""

import fcntl
import os
import struct
import tempfile
import weakref
from collections.abc import Sequence
from hashlib import sha256
from itertools import pairwise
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
        self._known: LRUCache[bytes, tuple[Rest, int]] = LRUCache(2**18)
        """A reply, and how many of its tokens have been given."""

    def after(self, prompt: list[int], limit: int | None) -> Rest | None:
        """What the model was about to write after these tokens, if it was stopped there."""
        while len(head := os.pread(self._file, _SIZE.size, self._read)) == _SIZE.size:
            [size] = _SIZE.unpack(head)
            if len(record := os.pread(self._file, size, self._read + _SIZE.size)) < size:
                break  # Another process is still writing it.
            ends, reply = msgspec.msgpack.decode(record, type=tuple[dict[bytes, int], Rest])
            self._known.update((key, (reply, end)) for key, end in ends.items())
            self._read += _SIZE.size + size
        if not self._known or not (known := self._known.get(sha256(_listed(prompt)).digest())):
            return None
        (sampled, latency_s), given = known
        found = Rest(self.part(sampled, slice(given, None)), latency_s * (1 - given / len(sampled.token_ids)))
        whole = found.sampled._replace(prompt=msgspec.json.encode(prompt), prompt_tokens=len(prompt))
        if not limit or limit >= len(whole.token_ids):
            return Rest(whole, found.latency_s)
        start = self.cut(whole, found.latency_s, limit, "length")
        return Rest(start, found.latency_s * limit / len(whole.token_ids))

    def cut(self, whole: Sampled, latency_s: float, tokens: int, why: str) -> Sampled:
        """Its first tokens. The others are kept for `after`."""
        self.remember(whole, latency_s, [tokens] if tokens else [])
        start = self.part(whole, slice(tokens))
        return start._replace(finish_reason=why, message=parse(start.text))

    def remember(self, whole: Sampled, latency_s: float, ends: Sequence[int]) -> None:
        """A request may go on from it after any of these numbers of tokens."""
        digest, keys = sha256(_listed(whole.prompt_ids())), {}
        for start, end in pairwise([0, *ends]):
            digest.update(_listed(whole.token_ids[start:end]))
            keys[digest.digest()] = end
        record = msgspec.msgpack.encode(
            (keys, Rest(self.part(whole, slice(None))._replace(prompt=b""), latency_s))
        )
        os.write(self._file, _SIZE.pack(len(record)) + record)

    def part(self, whole: Sampled, part: slice) -> Sampled:
        ids = whole.token_ids[part]
        text = self._vocabulary.decode(ids)
        return whole._replace(
            token_ids=ids,
            logprobs=whole.logprobs[part],
            pieces=whole.spellings()[part],
            text=text,
            entries=b"",
        )


def _listed(tokens: list[int]) -> bytes:
    return msgspec.json.encode(tokens)[1:-1] + b","
