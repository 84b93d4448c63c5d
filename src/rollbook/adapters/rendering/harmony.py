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

    def __getattr__(self, name: str) -> Any:
        return getattr(self._renderer, name)

    def render_ids(self, *given: Any, **named: Any) -> list[int]:
        return self._opened(self._renderer.render_ids(*given, **named))

    def bridge_to_next_turn(self, *given: Any, **named: Any) -> Any:
        joined = self._renderer.bridge_to_next_turn(*given, **named)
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
