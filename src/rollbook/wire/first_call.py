"""Where the one tool call of a message ends in its reply's text, if the reply went on to another.

Models write calls in many notations, but each has the tool's name and then its arguments, and begins a
second call much as it began the first.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from os.path import commonprefix
from typing import Any

from rollbook.wire.fields import Json, mapping
from rollbook.wire.jsontext import loads

_WORD_START = r"(?:(?<!\w)|(?<=\\[bfnrt])|(?<=\\u[0-9a-fA-F]{4}))"
"""So that a word is found in a string just if it is found in that string's JSON."""
_WORD = re.compile(r"\w+", re.ASCII)
_NAME = r"[A-Za-z_][\w.-]{0,63}"
_OPENING = 10
"""So many characters before a name are the notation's own."""
_BETWEEN = ",; \t\r\n"


def end_of_first_call(text: str, message: Json, tools: list[Any]) -> int | None:
    """None unless `text` has a later call, and all of the message's before it."""
    function = mapping(message["tool_calls"][0], "function")
    name, arguments = str(function.get("name")), function.get("arguments")
    with suppress(ValueError, RecursionError):
        arguments = loads(str(arguments).encode())
    given = "\n".join(_strings(arguments))
    said = _strings([message.get("reasoning") or message.get("reasoning_content"), message.get("content")])
    mentions = len(_any_word({name}).findall("\n".join(said)))
    if not (first := next(islice(_any_word({name}).finditer(text), mentions, None), None)):
        return None

    lead, rest = text[: first.start()], text[first.end() :]
    alike = rf"\b({_NAME})\(" if rest.startswith("(") else rf"(?<!/){re.escape(lead[-_OPENING:])}({_NAME})"
    offered = (str(mapping(tool, "function").get("name")) for tool in tools)
    named = _any_word({name, *offered, *re.findall(alike, rest, re.ASCII)})  # A model may make one up.
    for later in islice(named.finditer(rest), len(named.findall(given)), None):
        before = rest[: later.start()]
        opening = commonprefix([lead[::-1], before[::-1]])  # noqa: RUF071
        call = before[: len(before) - len(opening)].rstrip(_BETWEEN)
        marks = {rest[:1], rest[later.end() : later.end() + 1]}
        ends_alike = len(marks) == 1 or marks == {"<", "\n"}  # A call with no arguments may have a tag there.
        if len(call) < len(before) and ends_alike and all(word in call for word in set(_WORD.findall(given))):
            return first.end() + len(call)
    return None


def _any_word(words: set[str]) -> re.Pattern[str]:
    choices = "|".join(map(re.escape, sorted(words, key=len, reverse=True)))
    return re.compile(rf"{_WORD_START}(?:{choices})(?!\w)", re.ASCII)


def _strings(value: Any) -> Iterator[str]:
    waiting = [value]
    while waiting:
        if isinstance(value := waiting.pop(), str):
            yield value
        elif isinstance(value, dict):
            waiting += [*value, *value.values()]
        elif isinstance(value, list):
            waiting += value
