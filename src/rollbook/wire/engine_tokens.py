"""A chat completion as a text completion of token ids, and its answer as a chat completion again."""

import json
import re
from typing import Any, NamedTuple

import msgspec

from rollbook.wire.engine import Generation
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.origins import has_media, text_of
from rollbook.wire.setbacks import unusable

Message = dict[str, Any]

_CHAT_ONLY = (
    "messages",
    "tools",
    "tool_choice",
    "parallel_tool_calls",
    "max_completion_tokens",
    "top_logprobs",
    "chat_template_kwargs",
    "reasoning_effort",
)
_ENGINE_ONLY = ("functions", "chat_template", "documents", "echo", "continue_final_message", "input_ids")
_WORD = re.compile(r"[A-Za-z]{3,}")


class ToolCall(NamedTuple):
    name: str
    arguments: Any
    id: str | None = None


class Parsed(NamedTuple):
    content: str
    reasoning: str | None
    calls: list[ToolCall]


class Conversation:
    """A chat completion's body, in the terms that a chat template takes."""

    def __init__(self, text: bytes) -> None:
        """`text` is a request's `for_engine`, which has no lone surrogates."""
        self._body: dict[str, Any] = loads(text)
        body = self._body
        self._messages: list[Message] = body["messages"]
        self.tools: list[dict[str, Any]] | None = body.get("tools") or None
        self.may_call = bool(self.tools) and body.get("tool_choice") != "none"
        self.model = body.get("model")
        self.max_tokens = body.get("max_completion_tokens") or body.get("max_tokens")
        effort = {"reasoning_effort": body["reasoning_effort"]} if body.get("reasoning_effort") else {}
        self.options: dict[str, Any] = effort | (body.get("chat_template_kwargs") or {})
        roles = [message["role"] for message in self._messages]
        self._quoted = len(roles) - roles[::-1].index("assistant") if "assistant" in roles else 0

    @property
    def needs_engine(self) -> bool:
        """Token ids cannot carry an image, force a tool call or continue a turn. The chat endpoint can."""
        body = self._body
        return (
            any(body.get(key) for key in _ENGINE_ONLY)
            or body.get("add_generation_prompt") is False
            or body.get("tool_choice") not in (None, "auto", "none")
            or self._quoted == len(self._messages)
            or any(has_media(message) for message in self._messages)
        )

    def everything(self) -> list[Message]:
        return [_for_template(message) for message in self._messages]

    def since_reply(self) -> list[Message]:
        """The last assistant turn, and all that follows it."""
        return [_for_template(message) for message in self._messages[self._quoted - 1 :]]

    def preamble(self) -> list[Message]:
        first = _for_template(self._messages[0])
        return [first] if first["role"] == "system" else []

    def completion_body(self, prompt: bytes, max_tokens: int, stop_ids: list[int]) -> bytes:
        """`prompt` is the JSON of its ids."""
        body = {key: value for key, value in self._body.items() if key not in _CHAT_ONLY}
        body["prompt"] = msgspec.Raw(prompt)
        body["max_tokens"] = max_tokens  # Left out or null, it would be 16.
        body["logprobs"] = self._body.get("top_logprobs") or 0
        body["stop_token_ids"] = [*(body.get("stop_token_ids") or ()), *stop_ids]
        return dumps(body)

    def as_chat(self, generation: Generation, parsed: Parsed, call: str) -> Generation:
        choice = dict(generation.completion["choices"][0])
        choice.pop("text", None)
        content, reasoning, calls = parsed
        if isinstance(stop := choice.get("stop_reason") or choice.get("matched_stop"), str):
            content = content.partition(stop)[0]  # The engine trims its text, but not its tokens.
        message: Message = {"role": "assistant", "content": content}
        if reasoning:
            message["reasoning_content"] = reasoning
        if calls:
            calls = calls[:1] if self._body.get("parallel_tool_calls") is False else calls
            message["content"] = content or None
            message["tool_calls"] = [_wire_call(each, call, index) for index, each in enumerate(calls)]
            if choice.get("finish_reason") == "stop":
                choice["finish_reason"] = "tool_calls"
        choice |= {"message": message, "logprobs": {"content": _entries(choice.get("logprobs") or {})}}
        completion = generation.completion | {"object": "chat.completion", "choices": [choice]}
        return generation._replace(completion=completion)


def check_vocabulary(generation: Generation, decoded: str) -> None:
    """With the wrong tokenizer every prompt would be nonsense to the model, and nothing else would say so."""
    words = _WORD.findall(str(generation.completion["choices"][0].get("text"))[:200])
    if len(words) >= 4 and 2 * sum(word in decoded for word in words) < len(words):
        why = "its text is not what its token ids mean to the configured tokenizer. Name the model's own"
        raise unusable(why, "wrong_tokenizer")


def _for_template(message: Message) -> Message:
    """What engines hand to a template: text as one string, and arguments as an object."""
    content = message.get("content") or ""
    plain = {key: value for key, value in message.items() if value}
    plain["content"] = "\n".join(text_of(p) or "" for p in content) if isinstance(content, list) else content
    if plain["role"] == "developer":
        plain["role"] = "system"
    if reasoning := message.get("reasoning") or message.get("reasoning_content"):
        plain["reasoning"] = plain["reasoning_content"] = reasoning
    if calls := message.get("tool_calls"):
        plain["tool_calls"] = [call | {"function": _with_object(call["function"])} for call in calls]
    return plain


def _with_object(function: dict[str, Any]) -> dict[str, Any]:
    arguments = function.get("arguments") or {}
    try:
        return function | {"arguments": json.loads(arguments) if isinstance(arguments, str) else arguments}
    except ValueError:
        return function


def _wire_call(tool_call: ToolCall, call: str, index: int) -> dict[str, Any]:
    name, arguments, id = tool_call
    text = arguments if isinstance(arguments, str) else json.dumps(arguments or {}, ensure_ascii=False)
    id = id or f"call_{call.removeprefix('chatcmpl-')[:16]}_{index}"
    return {"id": id, "type": "function", "function": {"name": name, "arguments": text}}


def _entries(logprobs: dict[str, Any]) -> list[dict[str, Any]]:
    tokens, values = logprobs.get("tokens") or (), logprobs.get("token_logprobs") or ()
    tops = logprobs.get("top_logprobs") or [None] * len(tokens)
    return [
        {
            "token": token,
            "logprob": value,
            "bytes": None,
            "top_logprobs": [{"token": t, "logprob": v, "bytes": None} for t, v in (top or {}).items()],
        }
        for token, value, top in zip(tokens, values, tops, strict=False)
    ]
