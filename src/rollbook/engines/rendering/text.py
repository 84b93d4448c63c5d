"""What is the same in every model's format: where a reply's text stops, and tool calls written as JSON."""

import json
from bisect import bisect_right
from collections import deque
from itertools import pairwise
from typing import Any

from rollbook.engines.forms.engine_tokens import MARKER, Conversation, ToolCall
from rollbook.engines.rendering.format import Format
from rollbook.wire.engine_answer import matched_stop


def shown(format: Format, reply: list[int], choice: dict[str, Any], conversation: Conversation) -> list[int]:
    """The reply without the request's own stop, which the engine trims from its text but not its ids."""
    stop, theirs = matched_stop(choice), str(choice.get("text"))
    if choice.get("finish_reason") == "length" or not reply:
        return reply
    if not isinstance(stop, str):
        kept = conversation.keeps_stop and theirs.endswith(format.decode(reply[-1:]))
        return reply[:-1] if reply[-1] == stop and stop not in format.stop_ids and not kept else reply
    # `min_tokens` lets a stop string pass, so the one that counted is found by how many the engine kept.
    text, passed = format.decode(reply), theirs.count(stop)
    pieces = text.split(stop, passed + 1)
    if conversation.keeps_stop and theirs.endswith(stop):
        text = stop.join([*pieces[:passed], ""]) if len(pieces) > passed else text
    else:
        text = stop.join(pieces[: passed + 1])
    whole = bisect_right(range(1, len(reply) + 1), len(text), key=lambda n: len(format.decode(reply[:n])))
    while not text.startswith(start := format.decode(reply[:whole])):
        whole -= 1  # That token ends inside a character.
    return reply[:whole] + format.encode(text[len(start) :])


def closed_by(reply: list[int], turns: list[int]) -> list[int]:
    """`turns` start with the token that ends a reply, which one that was cut or stopped otherwise lacks."""
    return reply + (turns[1:] if reply[-1:] == turns[:1] else turns)


def after_stand_in(format: Format, ids: list[int]) -> list[int] | None:
    """Of a rendered `Conversation.stand_in`, the tokens from the one that ends its reply on."""
    ends = [at for at, token in enumerate(ids) if token in format.stop_ids]
    turns = reversed(list(pairwise([0, *ends])))
    return next((ids[end:] for start, end in turns if MARKER in format.decode(ids[start:end])), None)


def shortened(format: Format, prompt: list[int], short: list[int], long: list[int]) -> list[int] | None:
    """`prompt` with one placeholder for each medium. None unless each turn with a medium is found in it.

    `short` and `long` are a server's renderings of the same history, before and after it expands those.
    Their replies may have other tokens than those of `prompt`.
    """

    def turns(ids: list[int]) -> list[list[int]]:
        ends = [at + 1 for at, token in enumerate(ids) if token in format.stop_ids]
        return [ids[start:end] for start, end in pairwise([0, *ends, len(ids)])]

    shorts, longs, found = turns(short), turns(long), list[int]()
    if len(shorts) != len(longs):
        return None
    with_media = deque(pair for pair in zip(shorts, longs, strict=True) if pair[0] != pair[1])
    for turn in turns(prompt):
        found += with_media.popleft()[0] if with_media and turn == with_media[0][1] else turn
    return None if with_media else found


def json_call(text: str) -> ToolCall | None:
    try:
        call = json.loads(text)
    except (ValueError, RecursionError):
        return None
    if not isinstance(call, dict) or not isinstance(call.get("name"), str):
        return None
    return ToolCall(call["name"], call.get("arguments", call.get("parameters")))  # SGLang takes either.
