"""What Claude Code makes of a tool call's arguments before it runs the tool and sends the call back."""

import re

from rollbook.common.text import utf8
from rollbook.wire.parsing.jsontext import dumps, loads


def _without_cd(command: str) -> str:
    return re.sub(r"\Acd [^\n&;|]+ && ", "", command)


def _without_end_spaces(text: str) -> str:
    return "".join(piece if piece in "\r\n" else piece.rstrip() for piece in re.split(r"([\r\n])", text))


_EDITS = {"command": _without_cd, "content": _without_end_spaces, "new_string": _without_end_spaces}
_MAY_CHANGE = re.compile(r'"cd |"content"|"new_string"|\\u')


def tidied(arguments: str) -> str:
    """The same text, if nothing changes."""
    if not _MAY_CHANGE.search(arguments):
        return arguments
    try:
        if not isinstance(given := loads(utf8(arguments)), dict):
            return arguments
        edits = {key: edit(given[key]) for key, edit in _EDITS.items() if isinstance(given.get(key), str)}
        return arguments if edits.items() <= given.items() else dumps(given | edits).decode()
    except (ValueError, RecursionError):
        return arguments
