"""System messages that many chat templates refuse, and the nearest thing that they all take.

Each rewriting depends only on the messages before and beside it, so a prompt still extends its parent's.
"""

from collections.abc import Collection
from enum import Enum
from itertools import takewhile
from typing import Any

from rollbook.wire.origins import text_of
from rollbook.wire.parsing.fields import Json

_SYSTEM, _USER = {"role": "system", "content": "Be brief."}, {"role": "user", "content": "Say hello."}
_BREAK = "\n\n"


class Shape(Enum):
    """Its value is the shortest conversation that has it."""

    SEVERAL_FIRST = (_SYSTEM, _SYSTEM, _USER)
    LATER = (_SYSTEM, _USER, _SYSTEM)
    DEVELOPER = (_SYSTEM | {"role": "developer"}, _USER)


_LATER = {"role": "system", "content": "Be kind."}
MOVING_PROBES = (
    (*Shape.DEVELOPER.value, _LATER),
    (_SYSTEM | {"content": f"{_SYSTEM['content']}{_BREAK}{_LATER['content']}"}, _USER),
    (_SYSTEM, _USER, _LATER),
    (_SYSTEM, _USER),
)
"""The first two have one prompt if a developer message makes the server move later ones to the front. The
last two have one if the template would leave those out."""


def shapes_in(messages: list[Json]) -> set[Shape]:
    first = len(list(takewhile(_is_system, messages)))
    found = {
        Shape.SEVERAL_FIRST: first > 1,
        Shape.LATER: any(map(_is_system, messages[first:])),
        Shape.DEVELOPER: any(message["role"] == "developer" for message in messages),
    }
    return {shape for shape, present in found.items() if present}


def without(shapes: Collection[Shape], messages: list[Json]) -> list[Json]:
    """The first ones are joined. A later one stays in its place as the user's text, in one message with any
    that the user has beside it, since some templates want the roles to alternate."""
    made: list[tuple[str, list[Json]]] = []
    opening = True
    for message in messages:
        role, system = message["role"], _is_system(message)
        opening = opening and system
        if opening and Shape.SEVERAL_FIRST in shapes:
            role, joins = "system", bool(made)
        elif Shape.LATER in shapes and not opening and (system or role == "user"):
            role = "user"
            joins = bool(made) and made[-1][0] == "user" and (system or _is_system(made[-1][1][-1]))
        else:
            role, joins = "system" if system and Shape.DEVELOPER in shapes else role, False
        if joins:
            made[-1][1].append(message)
        else:
            made.append((role, [message]))
    return [_joined(run) | {"role": role} for role, run in made]


def without_developer(messages: list[Json]) -> list[Json]:
    """As vLLM has them for a template without that role, except that the later ones stay in their places."""
    first = list(takewhile(_is_system, messages))
    if not {Shape.DEVELOPER, Shape.SEVERAL_FIRST} <= shapes_in(first):
        return without({Shape.DEVELOPER}, messages)
    return without(
        {Shape.DEVELOPER, Shape.SEVERAL_FIRST}, [*map(_as_one_text, first), *messages[len(first) :]]
    )


def _as_one_text(message: Json) -> Json:
    texts = [*map(text_of, _parts(message.get("content") or ""))]
    return message if None in texts else message | {"content": "\n".join(map(str, texts))}


def _is_system(message: Json) -> bool:
    return message["role"] in ("system", "developer")


def _joined(run: list[Json]) -> Json:
    if len(run) == 1:
        return run[0]
    contents = [content for message in run if (content := message.get("content"))]
    merged = {key: value for message in reversed(run) for key, value in message.items()}
    if all(isinstance(content, str) for content in contents):
        return merged | {"content": _BREAK.join(contents)}
    parts: list[Any] = []
    for first, *rest in map(_parts, contents):
        if parts and (before := text_of(parts[-1])) is not None and (after := text_of(first)) is not None:
            parts[-1:] = _parts(before + _BREAK + after)  # A template may put nothing between two parts.
        else:
            parts.append(first)
        parts += rest
    return merged | {"content": parts}


def _parts(content: Any) -> list[Any]:
    return content if isinstance(content, list) else [{"type": "text", "text": content}]
