"""Where the one tool call of a message ends in its reply's text, if the reply went on to another.

A false cut would take the served call out of its sample. So the text must have that very call, whole and in
a known notation, and then the start of another in the same notation.
"""

import json
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from rollbook.wire.fields import Json, mapping

_NAME = r"(?P<name>[\w.-]{1,128})"
_TYPE = r'(?:"type"\s*:\s*"function"\s*,\s*)?'
_JSON_HEAD = rf'\{{\s*{_TYPE}"name"\s*:\s*"{_NAME}"\s*,\s*"(?:arguments|parameters)"\s*:\s*'
_TAG = r"<(?P<tag>\w{0,32}call)>\s*"
_BETWEEN = r"[,;\s]*"
_PYTHON = re.compile(r"""('''|\"\"\"|'|")(?:\\.|(?!\1)[^\\])*+(?:\1|\Z)|[()]""", re.DOTALL)


def _json_end(text: str, start: int, arguments: Json) -> int | None:
    written, end = json.JSONDecoder(strict=False).raw_decode(text, start)
    return end if written == arguments else None


def _python_end(text: str, start: int, arguments: Json) -> int | None:
    """Code inside an argument is no call: it lacks at least the argument's bracket that opened it."""
    depth, brackets = 1, json.dumps(arguments).count("(")
    for mark in _PYTHON.finditer(text, start):
        if not (depth := depth + (mark[0] == "(") - (mark[0] == ")")):
            written = text[start : mark.end()]
            whole = written.count("(") >= brackets and all(key in written for key in arguments)
            return mark.end() if whole else None
    return None


def _tagged_end(pattern: str, text: str, start: int, arguments: Json) -> int | None:
    """A value that is no string is not compared, since each parser converts those in its own way."""
    written, pair = {}, re.compile(pattern, re.DOTALL)
    while found := pair.match(text, start):
        written[found[1]], start = found[2].strip(), found.end()
    strings = {key: value.strip() for key, value in arguments.items() if isinstance(value, str)}
    return start if written.keys() == arguments.keys() and strings.items() <= written.items() else None


class _Notation(NamedTuple):
    head: str
    """Up to the arguments."""
    end_of: Callable[[str, int, Json], int | None]
    """Where they end, if they are the given ones."""
    tail: str = ""
    follower: str = ""
    """What must come straight after a call, if a head alone could be prose."""


_NOTATIONS = (
    _Notation(_TAG + _JSON_HEAD, _json_end, r"\s*\}\s*</TAG>"),
    _Notation(rf"{_TAG}{_NAME}\s*(?=\{{)", _json_end, r"\s*</TAG>"),
    _Notation(
        rf"{_TAG}<function={_NAME}>",
        partial(_tagged_end, r"\s*<parameter=([^>]*)>(.*?)</parameter>"),
        r"\s*</function>\s*</TAG>",
    ),
    _Notation(
        rf"{_TAG}{_NAME}(?=\s*<)",
        partial(_tagged_end, r"\s*<arg_key>([^<]*)</arg_key>\s*<arg_value>(.*?)</arg_value>"),
        r"\s*</TAG>",
    ),
    _Notation(rf"\[TOOL_CALLS\]{_NAME}(?:\[ARGS\])?(?=\{{)", _json_end),
    _Notation(_JSON_HEAD, _json_end, r"\s*\}", _BETWEEN + _JSON_HEAD),
    _Notation(rf"(?:\[|<function_calls>)\s*{_NAME}\(", _python_end, "", rf"{_BETWEEN}{_NAME}\("),
)


def end_of_first_call(text: str, message: Json) -> int | None:
    """None unless `text` surely has the message's call and then another."""
    thought = str(message.get("reasoning") or message.get("reasoning_content") or "").strip()
    if (start := text.find(thought)) < 0:
        return None
    function = mapping(message["tool_calls"][0], "function")
    for notation in _NOTATIONS:
        head = re.compile(notation.head)
        if head.search(str(message.get("content"))):  # The parser took that for no call.
            continue
        if (first := head.search(text, start + len(thought))) and (end := _end(notation, first, function)):
            follows = re.compile(notation.follower).match if notation.follower else head.search
            second = follows(text, end)
            return len(text[: second.start()].rstrip()) if second else None
    return None


def _end(notation: _Notation, head: re.Match[str], function: Json) -> int | None:
    """None unless the call that begins with `head` is whole, and is `function`."""
    with suppress(ValueError, RecursionError):
        arguments: Any = json.loads(str(function.get("arguments")))
        if head["name"] != function.get("name") or not isinstance(arguments, dict):
            return None
        tail = re.compile(notation.tail.replace("TAG", head.groupdict().get("tag", "")))
        end = notation.end_of(head.string, head.end(), arguments)
        if end and (closed := tail.match(head.string, end)):
            return closed.end()
    return None
