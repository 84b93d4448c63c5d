"""Whether a harness could have cut one reply down to another, told from a *sketch* of each.

A sketch has checksums of the prompt and its last turn, and the reply's length. Then come the reply's last
bytes, with a checksum of all before them. Then its first bytes, and a byte of its running checksum at ever
wider steps. So the answer is exact if the shorter reply is very short, or nearly as long. Otherwise its last
sixteenth may go uncompared.
"""

import struct
from bisect import bisect_right
from itertools import accumulate

from zlib_ng.zlib_ng import crc32

_PROMPT, _WHOLE = 4, 48
_HEAD = struct.Struct(f">IIII{_WHOLE}s")
_ENDS = [*accumulate(range(400), lambda at, _: at + at // 16, initial=_WHOLE)]
"""The last is beyond any reply."""
_STEPS = [slice(_WHOLE, end) for end in _ENDS[1:]]


def sketch(prompt: bytes, reply: bytes, last_turn: int = 0) -> bytes:
    """`prompt` is anything that is equal for equal prompts, and `last_turn` likewise."""
    text, at = reply.lstrip(), _WHOLE
    length = 2 * len(text) + (len(text) < len(reply))  # Stripping is a cut too.
    head = _HEAD.pack(crc32(prompt), last_turn, length, crc32(text[:-at]), text[-at:]) + text[:at]
    steps = _STEPS[: bisect_right(_ENDS, len(text), 1) - 1]
    checksums = map(crc32, map(memoryview(text).__getitem__, steps))
    return head + struct.pack(f"<{len(steps)}I", *checksums)[::4]


def prompt_of(sketch: bytes) -> bytes:
    return sketch[:_PROMPT]


def may_answer_one_turn(one: bytes, other: bytes) -> bool:
    """Token ids have no turns, and earlier releases made no sketches."""
    return len({_HEAD.unpack_from(each)[1] for each in (one, other) if each} - {0}) < 2


def may_be_shortened(longer: bytes, *, to: bytes) -> bool:
    """For two sketches with one `prompt_of`."""
    if not longer.startswith(to[_HEAD.size :], _HEAD.size):
        return False
    length, left = _HEAD.unpack_from(longer)[2], _HEAD.unpack_from(to)[2]
    return length > left and _checksum(longer, left // 2) in (None, _checksum(to, left // 2))


def _checksum(sketch: bytes, size: int) -> int | None:
    """Of so much of its reply, if that ends among the last bytes."""
    *_, length, before, last = _HEAD.unpack_from(sketch)
    return crc32(last[:rest], before) if (rest := size - max(0, length // 2 - _WHOLE)) >= 0 else None
