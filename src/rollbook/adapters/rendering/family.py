"""The model families whose turns, tool calls and reasoning the `renderers` library knows."""

import json
from functools import lru_cache
from typing import Any

from renderers import ToolCallParseStatus, config_from_name, create_renderer
from renderers.base import MODEL_RENDERER_MAP
from renderers.tokenizer import FastTokenizer, load_tokenizer

from rollbook.wire.engine_tokens import Conversation, Parsed, ToolCall


def family_of(tokenizer: str) -> str | None:
    family: str | None = MODEL_RENDERER_MAP.get(tokenizer)
    return family


class _Sharing(FastTokenizer):  # type: ignore[misc]
    """Encodes a batch of one. A single text would hold the GIL, and so the event loop, for a second a MB."""

    def _encode(self, text: str, add_special_tokens: bool, split: bool) -> Any:
        self._backend.encode_special_tokens = split
        return self._backend.encode_batch([text], add_special_tokens=add_special_tokens)[0]


class Family:
    def __init__(self, tokenizer: str, family: str) -> None:
        kind = type(config_from_name(family))
        # Otherwise a new user turn drops the earlier reasoning, and that splits the sample.
        self._config = kind(thinking_retention="all")
        self._tokenizer = load_tokenizer(tokenizer)
        if isinstance(self._tokenizer, FastTokenizer):
            self._tokenizer.__class__ = _Sharing
        self._with_options = lru_cache(16)(self._create)
        self.stop_ids: list[int] = self._with_options("{}").get_stop_token_ids()

    def _create(self, options: str) -> Any:
        return create_renderer(self._tokenizer, self._config, chat_template_kwargs=json.loads(options))

    def _renderer(self, conversation: Conversation) -> Any:
        """Like a template, it ignores the options that it does not know."""
        known = self._config.template_field_names()
        options = {key: value for key, value in conversation.options.items() if key in known}
        return self._with_options(json.dumps(options, sort_keys=True))

    def render(self, conversation: Conversation) -> list[int]:
        messages, tools = conversation.everything(), conversation.tools
        return list(
            self._renderer(conversation).render_ids(messages, tools=tools, add_generation_prompt=True)
        )

    def extend(self, prompt: list[int], reply: list[int], conversation: Conversation) -> list[int] | None:
        quoted, *new = conversation.since_reply()
        # Some families name the tool in its result, and the bridge does not see the turn that called it.
        names = {call.get("id"): call["function"].get("name") for call in quoted.get("tool_calls", ())}
        for message in new:
            if message["role"] == "tool" and (name := names.get(message.get("tool_call_id"))):
                message.setdefault("name", name)
        joined = self._renderer(conversation).bridge_to_next_turn(
            prompt, reply, new, tools=conversation.tools
        )
        return None if joined is None else list(joined.token_ids)

    def parse(self, prompt: list[int], reply: list[int], conversation: Conversation) -> Parsed:
        parsed = self._renderer(conversation).parse_response(
            reply, tools=conversation.tools, prompt_ids=prompt
        )
        content, calls = parsed.content, []
        for call in parsed.tool_calls:
            if conversation.may_call and call.status is ToolCallParseStatus.OK:
                calls.append(ToolCall(call.name, call.arguments, call.id))
            else:
                content += call.raw  # The agent sees what the model wrote, and can tell it what was wrong.
        return Parsed(content, parsed.reasoning_content, calls)

    def decode(self, tokens: list[int]) -> str:
        return str(self._tokenizer.decode(tokens))
