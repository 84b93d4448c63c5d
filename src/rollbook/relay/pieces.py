"""Sending only what is new of a request. The HTTP client shares this, and workers its cuts."""

import json
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from hashlib import sha256
from zlib import crc32

IN_PIECES, MISSING = "rollbook-pieces", 412
FEWEST_CUT_BYTES, MOST_CUT_BYTES, MOST_PIECES = 2**14, 2**25, 2**16
LONG_VALUE_BYTES, PIECE_BYTES = 2**10, 2**13
MISSED_CALLS, WHOLE_CALLS = 4, 64
"""After so many miss in a row, as behind a proxy that takes workers in turn, so many are sent whole."""
SPARE_DIGESTS = 1024
KEY_END = re.compile(rb'":(?<!\\":)')
REPLY = re.compile(b'"(?:assistant|function_call)"')
STANDING = re.compile(b'"(?:tools|system|instructions)":')
"""These may follow the messages, and every request has the same."""


def cut(body: bytes, split: "Callable[[bytes, bytes, int], list[bytes]]" = bytes.split) -> "list[memoryview]":
    """Any cuts would be right. These go by nearby bytes alone, so that an edit changes few pieces.

    They come after keys of JSON: on both sides of a long value, and after a short one by its checksum. A long
    string's pieces have nothing of what surrounds it, so a worker finds the same ones in the ledger's rows.
    """
    edges, at = {0, len(body)}, 0
    for value in split(body, b'":', 4 * MOST_PIECES):
        start, at = at, min(at + len(value) + 2, len(body))
        if len(value) >= LONG_VALUE_BYTES:
            next_key = value.rfind(b'"') if at < len(body) else len(value)
            end = start + (value.rfind(b'"', 0, max(0, next_key)) + 1 or len(value))
            in_a_string = value.endswith(b"\\")  # As in JSON that a tool has printed.
            edges.update((start + value.startswith(b" "), at if in_a_string else end))
        elif crc32(value) % (2 * LONG_VALUE_BYTES) < len(value):
            edges.add(at)
    ends, view = sorted(edges), memoryview(body)
    return [
        view[at : min(at + PIECE_BYTES, end)]
        for before, end in enumerate(ends[1:])
        for at in range(ends[before], end, PIECE_BYTES)
    ]


def digest_of(piece: "bytes | memoryview") -> bytes:
    return sha256(piece).digest()[:16]


def probably_lacked(pieces: "Sequence[bytes | memoryview]") -> "list[int]":
    """The positions of those to send when nothing is known of the worker. Being wrong costs a round trip.

    The ledger has the long strings up to the last reply. It lacks what lies between them, and the last turn.
    """
    between = [at for at, piece in enumerate(pieces) if KEY_END.search(piece)]
    replies = [at for at in between if REPLY.search(pieces[at])]
    if not replies:  # A rollout's first call, or else a prompt of token ids, which may be of any call.
        return list(range(len(pieces))) if any(b'"role"' in bytes(pieces[at]) for at in between) else []
    end = next((at for at in between if at > replies[-1] and STANDING.search(pieces[at])), len(pieces))
    # What follows a string counts toward its length, so a row may not take a short one for long.
    short = (at for at, piece in enumerate(pieces) if len(piece) < LONG_VALUE_BYTES)
    return sorted({*between, *short, *range(replies[-1], end)})


class Sent:
    """What a rollout's worker probably has. Being wrong costs a round trip."""

    def __init__(self) -> None:
        self.digests: set[bytes] = set()
        self.missed_calls = self.whole_calls = 0


class Upload:
    """One try's body, in pieces if `sent` is given and that is worth while.

    A client that has sent nothing yet may have been restored from a disk, so it begins with few pieces.
    """

    def __init__(self, whole: bytes, sent: "Sent | None") -> None:
        self.body = self._whole = whole
        self.in_pieces = self._missed = False
        self._sent = sent or Sent()
        self._missed_before = self._sent.missed_calls  # So that parallel calls count as one.
        if self._sent.whole_calls > 0:
            self._sent.whole_calls -= 1
        elif sent and FEWEST_CUT_BYTES <= len(whole) <= MOST_CUT_BYTES:
            self._pieces = cut(whole)
            self._digests = list(map(digest_of, self._pieces))
            if sent.digests:
                self._new = set(self._digests) - sent.digests
            else:
                self._new = {self._digests[at] for at in probably_lacked(self._pieces)}
            if len(self._pieces) <= MOST_PIECES:
                self.body, self.in_pieces = self._spelled(), True

    def _spelled(self) -> bytes:
        new = {digest: self._pieces[at] for at, digest in enumerate(self._digests) if digest in self._new}
        sized = [len(piece).to_bytes(4, "big") + piece for piece in new.values()]
        return b"".join([len(self._digests).to_bytes(4, "big"), *self._digests, *sized])

    def again_after(self, status: int, answer: bytes) -> bool:
        """Whether the worker made no call for want of bytes, which `body` now has. That is the same try."""
        if not self.in_pieces:
            return False
        sent, code = self._sent, None
        if status == 200:
            if len(sent.digests) > 4 * len(self._digests) + SPARE_DIGESTS:
                sent.digests = set()
            sent.digests.update(self._digests)
            sent.missed_calls = self._missed_before + 1 if self._missed else 0
            if sent.missed_calls == MISSED_CALLS:
                sent.missed_calls, sent.whole_calls = 0, WHOLE_CALLS
            return False
        with suppress(ValueError, LookupError, TypeError):
            said = json.loads(answer)
            code = said["error"]["code"]
            if code == "missing_pieces" and not self._missed:
                self._new.update(self._digests[at] for at in said["missing"])
                self.body, self._missed = self._spelled(), True
                return True
        if code not in ("missing_pieces", "unsupported_encoding"):
            return False
        self.body, self.in_pieces, sent.whole_calls = self._whole, False, WHOLE_CALLS
        return True
