"""Where the first tool call of a message is in its reply's text, and whether the reply went on to another.

A false cut would take the served call out of its sample. So the text must have that very call, whole and in
a known notation, and then the start of another in the same notation.
"""

import json
import re
from bisect import bisect
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from rollbook.wire.parsing.fields import Json, mapping

_NAME = r"(?P<name>[\w.-]{1,128})"
_OBJECT = r'(?=\{\s*"(?:name|arguments|parameters|type|id)"\s*:)'
_TAG = r"<(?P<tag>[\w:]{0,32}call)>\s*"
_PYTHON = re.compile(r"""('''|\"\"\"|'|")(?:\\.|(?!\1)[^\\])*+(?:\1|\Z)|[()]""", re.DOTALL)
_GEMMA = re.compile(r'(?:<\|"\|>.*?<\|"\|>|[^<])*+', re.DOTALL)


def _object_end(text: str, start: int, arguments: Json, name: Any) -> int | None:
    written, end = json.JSONDecoder(strict=False).raw_decode(text, start)
    given = written.get("arguments", written.get("parameters"))
    return end if (written.get("name"), given) == (name, arguments) else None


def _json_end(text: str, start: int, arguments: Json) -> int | None:
    written, end = json.JSONDecoder(strict=False).raw_decode(text, start)
    return end if written == arguments else None


def _python_end(text: str, start: int, arguments: Json) -> int | None:
    """Code inside an argument is no call: it lacks at least the argument's bracket that opened it."""
    depth, brackets = 1, json.dumps(arguments).count("(")
    for bracket in _PYTHON.finditer(text, start):
        if not (depth := depth + (bracket[0] == "(") - (bracket[0] == ")")):
            written = text[start : bracket.end()]
            whole = written.count("(") == brackets and all(key in written for key in arguments)
            return bracket.end() if whole else None
    return None


def _tagged_end(pattern: str, text: str, start: int, arguments: Json) -> int | None:
    """A value that is no string is not compared, since each parser converts those in its own way."""
    written, pair = {}, re.compile(pattern, re.DOTALL)
    while found := pair.match(text, start):
        written[found[1]], start = found[2].strip(), found.end()
    strings = {key: value.strip() for key, value in arguments.items() if isinstance(value, str)}
    return start if written.keys() == arguments.keys() and strings.items() <= written.items() else None


def _gemma_end(text: str, start: int, arguments: Json) -> int | None:
    written = found[0] if (found := _GEMMA.match(text, start)) else ""
    strings = [*arguments, *(value for value in arguments.values() if isinstance(value, str))]
    return start + len(written) if all(each in written for each in strings) else None


class _Notation(NamedTuple):
    head: str
    """Up to the arguments, or to the object that has them and the name."""
    end_of: Callable[[str, int, Json], int | None] | None
    """Where they end, if they are the given ones. None for such an object."""
    sign: str
    """Every call has it, even one that is written a little otherwise."""
    tail: str = ""
    follower: str = ""
    """What must come straight after a call, if that has no tags of its own."""


_NOTATIONS = (
    _Notation(_TAG + _OBJECT, None, "<TAG>", r"\s*</TAG>"),
    _Notation(rf"{_TAG}{_NAME}\s*(?=\{{)", _json_end, "<TAG>", r"\s*</TAG>"),
    _Notation(
        rf"{_TAG}<function={_NAME}>",
        partial(_tagged_end, r"\s*<parameter=([^>]*)>(.*?)</parameter>"),
        "<TAG>|<function=",
        r"\s*</function>\s*</TAG>",
    ),
    _Notation(
        rf"{_TAG}{_NAME}(?=\s*<)",
        partial(_tagged_end, r"\s*<arg_key>([^<]*)</arg_key>\s*<arg_value>(.*?)</arg_value>"),
        "<TAG>",
        r"\s*</TAG>",
    ),
    _Notation(rf"<\|tool_call>call:{_NAME}(?=\{{)", _gemma_end, r"<\|tool_call>", r"<tool_call\|>"),
    _Notation(rf"\[TOOL_CALLS\]{_NAME}(?:\[ARGS\])?(?=\{{)", _json_end, r"\[TOOL_CALLS\]"),
    _Notation(
        _OBJECT, None, r'"name"\s*:', "", rf'(?s)(?>.*?{_OBJECT})(?=.*?"(?:arguments|parameters)"\s*:)'
    ),
    _Notation(rf"(?:\[|<function_calls>)\s*{_NAME}\(", _python_end, r"\w\(", "", rf"[,;\s]*{_NAME}\("),
)


class Read(NamedTuple):
    """A message's first call, in its reply's text."""

    start: int
    end: int
    is_last: bool
    """Nothing after it may be a call."""
    cut: int | None
    """Where the text is to end, if another call surely follows."""


def thought_of(message: Json) -> str:
    return str(message.get("reasoning") or message.get("reasoning_content") or "").strip()


def first_call(text: str, message: Json) -> Read | None:
    """None unless `text` surely has it."""
    if (start := text.find(thought := thought_of(message))) < 0:
        return None
    function = mapping(message["tool_calls"][0], "function")
    start, content = start + len(thought), str(message.get("content"))
    called = re.compile(rf'[=>:.[]"?{re.escape(str(function.get("name")))}(?![\w-])').findall
    for notation in _NOTATIONS:
        head = re.compile(notation.head)
        if head.search(content):  # The parser took that for no call.
            continue
        if (first := head.search(text, start)) and (end := _end(notation, first, function)):
            if len(called(text, start, first.start())) > len(called(content)):
                continue  # The call was in another notation, and this is in a later one's argument.
            follows = re.compile(notation.follower).match if notation.follower else head.search
            cut = len(text[: second.start()].rstrip()) if (second := follows(text, end)) else None
            return Read(first.start(), end, not _with_tag(notation.sign, first).search(text, end), cut)
    return None


def cut_short(text: str, message: Json, call: Read) -> Json | None:
    """`message` with just what `text` has up to the cut. None if its content cannot be told apart so."""
    content, later = str(message.get("content") or "").rstrip(), text[call.cut :]
    kept, message = _bare(text[: call.start] + text[call.end : call.cut]), dict(message)
    if _bare(content) not in kept:
        length = bisect(range(len(content)), False, key=lambda start: content[start:] in later)
        message["content"] = content[:length].rstrip() or None
        if _bare(content[:length]) not in kept:
            return None
    return message | {"tool_calls": message["tool_calls"][:1]}


def _bare(text: str) -> str:
    return "".join(text.split())


def _with_tag(pattern: str, head: re.Match[str]) -> re.Pattern[str]:
    return re.compile(pattern.replace("TAG", head.groupdict().get("tag", "")))


def _end(notation: _Notation, head: re.Match[str], function: Json) -> int | None:
    """None unless the call that begins with `head` is whole, and is `function`."""
    with suppress(ValueError, RecursionError):
        name, arguments = function.get("name"), json.loads(str(function.get("arguments")))
        if head.groupdict().get("name", name) != name or not isinstance(arguments, dict):
            return None
        end = (notation.end_of or partial(_object_end, name=name))(head.string, head.end(), arguments)
        if end and (closed := _with_tag(notation.tail, head).match(head.string, end)):
            return closed.end()
    return None
