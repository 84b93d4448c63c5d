"""Reading the one long list of a request, its history, in a single pass of the native scanner.

The scanner takes only strict JSON within the limits, and raises `ValueError` for the rest. `read_body` then
reads the request, and says what is wrong with it, if anything.
"""

import re
import secrets
from collections.abc import Callable
from typing import Any, NamedTuple, TypeAlias

import _rollbook_native as native
import msgspec
from msgspec import Raw

from rollbook.core import limits
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import Text

Places: TypeAlias = dict[str, "Places | Callable[[str, int, int], object]"]
"""A tree of the keys under which a long string is left as `Text`. Lists take no step in it.

A function in it replaces the string at its key. It is also told where the body has that, inside the quotes.
"""

_LONG_BYTES = 256
_STAND_IN = b'"%b"' % secrets.token_hex(16).encode()
"""No client can know it, so where it turns up is where we put it."""
_STAND_IN_DECODED = Raw(_STAND_IN), _STAND_IN[1:-1].decode()

_decode = msgspec.json.Decoder().decode


class Items(NamedTuple):
    items: list[Any]
    end: int
    """Where their list ends in the body."""
    values: int
    """How many JSON values they have."""


class ListField:
    """A field of a request's body whose value is a list."""

    def __init__(self, key: str, places: Places) -> None:
        self.key, self._places = key, places
        self._name = b'"%b"' % key.encode()
        self._opening = re.compile(self._name + rb"\s*:\s*(?=\[)")

    def start(self, body: bytes) -> int:
        """Where its bracket is. That is a guess, which `others` proves."""
        first = body.find(self._name)  # `find` is quicker.
        if first < 0 or not (found := self._opening.search(body, first)):
            raise ValueError
        return found.end()

    def items(
        self,
        body: bytes,
        after: int,
        more: Places | None = None,
        text: Callable[[bytes, bytes], object] = Text,
    ) -> Items:
        """Those that follow the list's bracket, or one of its commas."""
        most = limits.NESTING - 1, limits.VALUES
        places = self._places | more if more else self._places
        return Items(*native.items(body, after + 1, *most, places, _LONG_BYTES, text, _decode))

    def others(self, body: bytes, start: int, end: int, decode: Callable[[bytes], Any]) -> Json:
        """The body's other fields, given where the list lies."""
        fields = decode(b"".join((body[:start], _STAND_IN, body[end:])))
        if type(fields) is not dict or fields.pop(self.key, None) not in _STAND_IN_DECODED:
            raise ValueError
        return fields
