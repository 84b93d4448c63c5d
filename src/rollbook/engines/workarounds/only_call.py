"""Whether a reply's text has no tool call besides the one in its message, in whatever notation.

A call is its name and then its arguments, among markup. The markup that closes it has only words of the
markup that opened it, so any other word after it may be another call's name. Nothing is cut on this evidence.
"""

import re
from collections.abc import Collection

from rollbook.engines.workarounds.first_call import thought_of
from rollbook.wire.parsing.fields import Json, mapping

_WORD = re.compile(r"[A-Za-z]+")
_ESCAPE = re.compile(r"\\(?:u[0-9a-fA-F]{4}|.)|&#?\w{1,8};")
_CONVERTED = {"true", "false", "null", "True", "False", "None", "e"}
"""A parser writes these in its own way. The last is a number's exponent."""
_TO_A_CLOSER = re.compile(r".{0,100}?(?=</|[})])", re.DOTALL)
_PLAIN_TAG = re.compile(r"""</[^<>]{1,64}>|<[^\s<>="']{1,64}>|\[/?[A-Z_]{3,32}\]""")


def is_only_call(text: str, message: Json, offered: Collection[str], *, at_limit: bool) -> bool:
    """False if it is unsure. `at_limit`, a parser may have left out the argument that was being written."""
    function = mapping(message["tool_calls"][0], "function")
    text = _without(text, f"{thought_of(message)}\n{message.get('content') or ''}")
    before, bare, after = text.partition(arguments := str(function.get("arguments")).strip() or "{}")
    if bare and not _words(_PLAIN_TAG.sub(" ", before + after)):
        return True  # A model that is told which function to call may write just its arguments.
    untagged = _PLAIN_TAG.sub(lambda tag: " " * len(tag[0]), text)
    if not (named := re.search(_whole([name := str(function.get("name"))]), untagged)):
        return False
    markup, at = [text[: named.start()]], named.end()
    for word in _words(arguments):
        if (found := text.find(word, at)) < 0:
            return False
        markup.append(text[at:found])
        at = found + len(word)
    names = _whole([name, *offered])
    if at_limit:
        return not re.search(f"{re.escape(markup[0][-2:])}(?:{names})", text[at:])
    end = closer.end() if (closer := _TO_A_CLOSER.match(text, at)) else at
    known, rest = " ".join([*markup, text[at:end]]), untagged[end:]
    return not re.search(names, rest) and all(word in known for word in _words(rest))


def _without(text: str, prose: str) -> str:
    """A parser joins the prose from around the calls, so it is looked for line by line."""
    kept, at = [], 0
    for line in filter(None, map(str.strip, prose.splitlines())):
        if (found := text.find(line, at)) >= 0:
            kept.append(text[at:found])
            at = found + len(line)
    return " ".join([*kept, text[at:]])


def _whole(names: list[str]) -> str:
    return rf"(?<![\w-])(?:{'|'.join(map(re.escape, names))})(?![\w-])"


def _words(text: str) -> list[str]:
    return [word for word in _WORD.findall(_ESCAPE.sub(" ", text)) if word not in _CONVERTED]
