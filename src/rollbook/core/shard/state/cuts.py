"""Whether a harness could have cut one reply down to another, told from a *sketch* of each.

A sketch is a checksum of the prompt, the reply's length, its first bytes, and then a byte of its running
checksum at ever wider steps. So up to the last sixteenth of the shorter reply is not compared.
"""

from zlib import crc32

_PROMPT, _HEAD, _WHOLE = 4, 8, 48


def sketch(prompt: bytes, reply: bytes) -> bytes:
    """`prompt` is anything that is equal for equal prompts."""
    text, at = memoryview(reply.lstrip()), _WHOLE
    found = bytearray(crc32(prompt).to_bytes(_PROMPT) + len(reply).to_bytes(_HEAD - _PROMPT) + text[:at])
    checksum = 0
    while (end := at + at // 16) <= len(text):
        checksum, at = crc32(text[at:end], checksum), end
        found.append(checksum & 0xFF)
    return bytes(found)


def prompt_of(sketch: bytes) -> bytes:
    return sketch[:_PROMPT]


def may_be_cut(longer: bytes, *, to: bytes) -> bool:
    """For two sketches with one `prompt_of`."""
    return longer[:_HEAD] > to[:_HEAD] and longer.startswith(to[_HEAD:], _HEAD)
