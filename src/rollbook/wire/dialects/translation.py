"""What the Responses and Messages dialects share: writing a chat request, and reading a chat completion."""

from itertools import groupby
from typing import Any, NamedTuple

from rollbook.wire.fingerprints.canonical import ToolCall
from rollbook.wire.fingerprints.chat_turns import turn_of
from rollbook.wire.marks import Taken
from rollbook.wire.parsing.fields import Json, without_blanks
from rollbook.wire.parsing.jsontext import Text


class Conversation:
    """Chat messages in the making. The pieces of an assistant's turn become one message, as generated."""

    def __init__(self) -> None:
        self._messages: list[Json] = []
        self._texts: dict[str, list[str]] = {}
        """The pieces of the last message's fields. Adding each to a string would take quadratic time."""
        self._measured: dict[tuple[int, str], tuple[int, int]] = {}
        """By message and field, how many of those pieces `length_of` has added up, and their sum."""
        self.firsts: list[int] = []
        """How many messages there were before each item of the history."""
        self.stands_alone = True
        """The items did nothing but make these messages, and nothing else bore on them."""

    def next_item(self) -> None:
        self.firsts.append(len(self._messages))

    @property
    def messages(self) -> list[Json]:
        for key, pieces in self._texts.items():
            self._messages[-1][key] += "".join(pieces)
        self._texts.clear()
        return self._messages

    @property
    def count(self) -> int:
        return len(self._messages)

    def length_of(self, key: str) -> int:
        """Of the field of the last message that has just been added to."""
        pieces, (counted, length) = self._texts.get(key, []), self._measured.get((self.count, key), (0, 0))
        length += sum(map(len, pieces[counted:]))
        self._measured[self.count, key] = len(pieces), length
        return len(self._messages[-1][key]) + length

    def say(self, role: str, parts: list[Json]) -> None:
        self.messages.append({"role": role, "content": _content(parts)})

    def answer(self, call: str, parts: list[Json]) -> None:
        self.messages.append({"role": "tool", "tool_call_id": call, "content": _content(parts)})

    def write(self, text: str) -> None:
        self._add("content", text)

    def think(self, text: str) -> None:
        if text:
            self._add("reasoning_content", text)  # vLLM and SGLang both read this name.

    def _add(self, key: str, text: str) -> None:
        self._assistant().setdefault(key, "")
        self._texts.setdefault(key, []).append(text)

    def call(self, id: str, name: str, arguments: str) -> None:
        call = {"id": id, "type": "function", "function": {"name": name, "arguments": arguments}}
        self._assistant().setdefault("tool_calls", []).append(call)

    def _assistant(self) -> Json:
        if not self._messages or self._messages[-1]["role"] != "assistant":
            self._messages.append({"role": "assistant", "content": ""})
        return self._messages[-1]


def _content(parts: list[Json]) -> object:
    if len(parts) == 1 and parts[0]["type"] == "text":
        return parts[0]["text"]
    return parts or ""


def text_part(text: str | Text) -> Json:
    return {"type": "text", "text": text}


def image_part(url: str, detail: str = "") -> Json:
    return {"type": "image_url", "image_url": {"url": url} | ({"detail": detail} if detail else {})}


def function_tool(name: str, description: str, parameters: Json, strict: Any = None) -> Json:
    fields = {"name": name, "description": description, "parameters": parameters, "strict": strict or None}
    return {"type": "function", "function": without_blanks(fields)}


def named_choice(name: str) -> Json:
    return {"type": "function", "function": {"name": name}}


def effort(level: str) -> str:
    """A template that does not know `minimal` may think at its default length."""
    return "low" if level == "minimal" else level


def chat_body(body: Json, own_fields: frozenset[str], translated: Json, stored: int = 0) -> Json:
    """Fields that are not the dialect's own, such as `top_k` or `seed`, pass through to the engine.

    The first `stored` messages are as an earlier call had them, and stay so.
    """
    chat = {key: value for key, value in body.items() if key not in own_fields and value is not None}
    chat |= without_blanks(translated)
    chat["messages"] = _results_in_call_order(chat["messages"], stored)
    if "tools" not in chat:  # Engines refuse these without tools.
        chat.pop("tool_choice", None)
        chat.pop("parallel_tool_calls", None)
    return chat


def _results_in_call_order(messages: list[Json], stored: int) -> list[Json]:
    """Agents list results as their tools finish. Under a template that prints no ids, order is all."""
    ordered, bare = messages[:stored], Taken().off  # A stored call lacks the mark that its result has.
    for role, group in groupby(messages[stored:], key=lambda message: message["role"]):
        run = list(group)
        if role == "tool" and len(run) > 1 and ordered:
            places = {bare(call.id): place for place, call in enumerate(turn_of(ordered[-1]).calls)}
            run.sort(key=lambda result: places.get(bare(result["tool_call_id"]), len(places)))
        ordered += run
    return ordered


class Reply(NamedTuple):
    id: str
    model: Any
    created: Any
    reasoning: str
    text: str | None
    """None if the reply is only tool calls. An empty reply has text, so that a client can quote it."""
    calls: tuple[ToolCall, ...]
    choice: Json
    input_tokens: int
    cached_tokens: int
    output_tokens: int
    reasoning_tokens: int


def reply_of(completion: Json) -> Reply:
    choice, usage = completion["choices"][0], completion.get("usage")
    turn = turn_of(choice["message"])
    text = "".join(part for part in turn.parts if isinstance(part, str))
    return Reply(
        completion["id"],
        completion.get("model"),
        completion.get("created", 0),
        str(turn.reasoning),
        text if text or not turn.calls else None,
        turn.calls,
        choice,
        _count(usage, "prompt_tokens"),
        _count(usage, "prompt_tokens_details", "cached_tokens"),
        _count(usage, "completion_tokens"),
        _count(usage, "completion_tokens_details", "reasoning_tokens") or _count(usage, "reasoning_tokens"),
    )


def _count(value: Any, *path: str) -> int:
    """An odd count is no reason to lose a reply, which another dialect may have recorded already."""
    for key in path:
        value = value.get(key) if isinstance(value, dict) else None
    return value if isinstance(value, int) else 0
