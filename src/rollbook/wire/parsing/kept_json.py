"""JSON that is kept for the trainer and given back, such as a checkpoint's metadata.

It may be tens of megabytes, and a pause waits for its checks, so they build none of its values.
"""

from itertools import accumulate

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire.parsing.bounds import check_text, too_deep
from rollbook.wire.parsing.fields import invalid
from rollbook.wire.parsing.jsontext import loads, respell

_STEPS = bytes.maketrans(b"[{]}", b"\x01\x01\xff\xff")
_OTHERS = bytes(range(256)).translate(None, b'[{]}"')
_SLICE_BYTES = 2**17
"""Other threads wait for each step on this much."""
_DIGITS = 2048
"""Python reads no integer of over 4,300 digits, and any such run covers a whole block of this many."""


def one_line(text: bytes) -> bytes:
    """Sound JSON with no line breaks, which would split a line of a list.

    It refuses what would break every client that lists it.
    """
    # It is one level down in any request or answer.
    if _has_brackets(text, limits.NESTING) and _depth(text) >= limits.NESTING:
        raise too_deep()
    if any(text[at : at + _DIGITS].isdigit() for at in range(0, len(text) - _DIGITS, _DIGITS)):
        try:
            loads(text)
        except ValueError as error:
            raise invalid(f"The request's body is not JSON: {error}.", "invalid_json") from None
    return text.replace(b"\n", b"").replace(b"\r", b"")


def same_value(one: bytes, other: bytes) -> bool:
    """Whatever their spaces and order of keys. It builds them, so one that is too complex equals no other."""
    try:
        check_text(one)
        check_text(other)
        return respell(one) == respell(other)
    except ApiError:
        return False


def _has_brackets(text: bytes, count: int) -> bool:
    """Whether it has so many opening ones. Searching is many times faster than counting."""
    for bracket in b"[{":
        at = -1
        while count and (at := text.find(bracket, at + 1)) >= 0:
            count -= 1
    return not count


def _depth(text: bytes) -> int:
    if b"\\" in text:
        text = text.replace(b"\\\\", b"").replace(b'\\"', b"")
    depth = deepest = in_string = 0
    for at in range(0, len(text), _SLICE_BYTES):
        runs = text[at : at + _SLICE_BYTES].translate(_STEPS, _OTHERS).replace(b'""', b"").split(b'"')
        levels = list(accumulate(memoryview(b"".join(runs[in_string::2])).cast("b"), initial=depth))
        depth, deepest, in_string = levels[-1], max(deepest, max(levels)), (in_string + len(runs) - 1) % 2
    return deepest
