"""Marks: ten letters and digits on a tool call's id, which name its reply and which any agent sends back.

One is added as a reply is rendered, and taken off a request's ids as they are read. So the engine, the hash
chain and the rows never have them. journal/marks.md has the reasons.
"""

import re
import string
from collections.abc import Iterable
from functools import lru_cache
from operator import mul
from typing import Any

from zlib_ng.zlib_ng import crc32

from rollbook.core.request import ToolMark, mark_name
from rollbook.wire.parsing.bounds import too_complex

SIZE = 10
_KEPT = 8
_SEARCHED = 256
"""How much of an id's end."""
_MOST_MISSES = 2**17
"""In one request. A random id has less than one."""
_DIGITS = string.digits + string.ascii_letters
_VALUES = bytes.maketrans(_DIGITS.encode(), bytes(range(62)))
_WEIGHTS = [62**at for at in reversed(range(SIZE - 1))]
_CHECK_BITS = 16
_NAME = re.compile("[0-9a-f]{9}")
_ID_LIMITS = 9, 40, 64
"""Clients check or shorten ids at these lengths."""
_NO_ROOM = frozenset(limit - less for limit in _ID_LIMITS for less in range(SIZE))


def _checked(payload: int) -> int:
    return payload << _CHECK_BITS | crc32(payload.to_bytes(5)) % (1 << _CHECK_BITS)


def _spelled(name: str, *, last: bool) -> str:
    number = _checked(int(name, 16) << 1 | last)
    return "R" + "".join([_DIGITS[number // weight % 62] for weight in _WEIGHTS])


@lru_cache(maxsize=4096)
def _read(digits: str) -> ToolMark | None:
    if not (digits.isascii() and digits.isalnum()):
        return None
    number = sum(map(mul, digits.encode().translate(_VALUES), _WEIGHTS))
    payload = number >> _CHECK_BITS
    sound = number == _checked(payload) and payload < 2**37
    return ToolMark(f"{payload >> 1:09x}", bool(payload & 1)) if sound else None


def add(completion: dict[str, Any]) -> None:
    """To each tool call of a recorded chat completion."""
    calls = completion["choices"][0]["message"].get("tool_calls")
    if not calls or not _NAME.fullmatch(name := mark_name(completion["id"])):
        return
    for call in calls:
        if len(call.get("id") or "") not in _NO_ROOM:
            call["id"] += _spelled(name, last=call is calls[-1])


class Taken:
    """The marks that have come off a history's ids so far: one for each of its last few replies."""

    def __init__(self, earlier: Iterable[ToolMark] = ()) -> None:
        self._marks = {mark.name: mark for mark in earlier}
        self._misses = 0

    def find(self, id: str) -> tuple[int, ToolMark] | None:
        """The last mark in an id, and where it starts. A harness may have added to either end."""
        at = max(0, len(id) - SIZE + 1)
        while (at := id.rfind("R", -_SEARCHED, at)) >= 0:
            if mark := _read(id[at + 1 : at + SIZE]):
                return at, mark
            self._misses += 1
            if self._misses > _MOST_MISSES:
                raise too_complex(f"{_MOST_MISSES} capital R's in the ids of its tool calls")
        return None

    @property
    def marks(self) -> tuple[ToolMark, ...]:
        return tuple(self._marks.values())

    def off(self, id: str) -> str:
        """The id as the engine gave it."""
        return self.take(id, *found) if (found := self.find(id)) else id

    def take(self, id: str, at: int, mark: ToolMark) -> str:
        if mark.last or mark.name not in self._marks:
            self._marks[mark.name] = mark
            if len(self._marks) > _KEPT:
                del self._marks[next(iter(self._marks))]
        return id[:at] + id[at + SIZE :]

    def off_messages(self, messages: list[Any]) -> None:
        """Changes their ids. Text and a tool's arguments stay as they are, even with an id pasted in."""
        for message in messages:
            if isinstance(message, dict):
                for key in message:  # In the order in which the scanner would meet them.
                    if key == "tool_call_id" and isinstance(message[key], str):
                        message[key] = self.off(message[key])
                    elif key == "tool_calls" and isinstance(message[key], list):
                        for call in message[key]:
                            if isinstance(call, dict) and isinstance(call.get("id"), str):
                                call["id"] = self.off(call["id"])
