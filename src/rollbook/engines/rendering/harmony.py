"""The library's renderer for gpt-oss, made to open a reply as the engines do.

It would end a prompt with the header of a thought. The engines leave the channel to the model.
"""

from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

FAMILY = "gpt-oss"


class Harmony:
    def __init__(self, renderer: Any, encode: Callable[[str], list[int]]) -> None:
        self._renderer = renderer
        self._header, self._thought = encode("<|start|>assistant"), encode("<|channel|>analysis<|message|>")
        self._end = encode("<|end|>")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._renderer, name)

    def render_ids(self, messages: Any, *, tools: Any, **named: Any) -> list[int]:
        tools = tools and [*map(_described, tools)]
        return self._opened(self._renderer.render_ids(messages, tools=tools, **named))

    def bridge_to_next_turn(self, prompt: list[int], reply: list[int], **named: Any) -> Any:
        """The library closes a reply that was cut, even just after the end of a message."""
        unclosed = reply[:-1] if reply[-1:] == self._end else reply
        joined = self._renderer.bridge_to_next_turn(prompt, unclosed, **named)
        return None if joined is None else SimpleNamespace(token_ids=self._opened(joined.token_ids))

    def parse_response(self, reply: list[int], *, tools: Any, prompt_ids: list[int]) -> Any:
        """The library reads only messages that have their whole header."""
        parsed = self._renderer.parse_response(self._header + reply, tools=tools)
        for call in parsed.tool_calls:
            call.token_span = tuple(max(0, at - len(self._header)) for at in call.token_span)
        return parsed

    def _opened(self, ids: list[int]) -> list[int]:
        start = len(ids) - len(self._thought)
        return ids[:start] if ids[start:] == self._thought else ids


def _described(tool: Any) -> Any:
    """The library takes a missing description, but not a null one."""
    match tool:
        case {"function": {"description": None} as function}:
            return tool | {"function": function | {"description": ""}}
    return tool
