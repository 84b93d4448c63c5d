"""A chat completion as a text completion of token ids, and its answer as a chat completion again."""

import json
import re
import secrets
from collections.abc import Callable, Iterable, Iterator
from copy import copy
from itertools import chain, repeat, takewhile
from typing import Any, NamedTuple

from msgspec import Raw

from rollbook.common.text import utf8
from rollbook.core.errors import ApiError
from rollbook.engines.forms import last_turns
from rollbook.wire.engine_answer import Generation, keeps_stop, token_limit, with_prompt
from rollbook.wire.engine_failures import unusable
from rollbook.wire.origins import text_of
from rollbook.wire.parsing.fields import invalid, mapping
from rollbook.wire.parsing.jsontext import dumps, dumps_for_tokenizer, loads

Message = dict[str, Any]
Spell = Callable[[str, int | None], bytes | None]
"""Given a token's name, and its id if that is known."""

HALF_A_CHARACTER = "\ufffd"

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
_TEXT_ONLY = ("prompt", "prompt_embeds", "suffix", "best_of", "json_schema")
"""The chat endpoint ignores these, and the text endpoint would not."""
_ENGINE_ONLY = (
    *("functions", "chat_template", "documents", "echo", "continue_final_message", "input_ids", "task"),
    *("thinking", "reasoning", "add_special_tokens", "truncate_prompt_tokens", "use_beam_search"),
    *("structured_outputs", "regex", "ebnf", "stop_regex", "guided_json", "guided_regex", "guided_choice"),
    "guided_grammar",
)
_ENGINE_ONLY_IF_OFF = ("add_generation_prompt", "separate_reasoning")
_REWRITING = ("chat_template", "documents", "truncate_prompt_tokens")
_WORD = re.compile(r"[A-Za-z]{3,}")
_NAMED_BY_ID = re.compile(r"token_id:\d+")
_VOCABULARY = 2**17
MARKER = f"marker{secrets.token_hex(8)}"
ASKED: Message = {"role": "user", "content": "?"}


class ToolCall(NamedTuple):
    name: str
    arguments: Any
    id: str | None = None


class Parsed(NamedTuple):
    content: str
    reasoning: str | None
    calls: list[ToolCall]


def bytes_of(name: str, token: int | None) -> bytes | None:
    return None if HALF_A_CHARACTER in name or _NAMED_BY_ID.fullmatch(name) else utf8(name)


def _options(body: dict[str, Any]) -> dict[str, Any]:
    options = {
        key: value for key, value in mapping(body, "chat_template_kwargs").items() if value is not None
    }
    if (effort := body.get("reasoning_effort")) is None:
        return options
    return {"enable_thinking": effort != "none"} | options | {"reasoning_effort": effort}


def framing_of(request: dict[str, Any]) -> str | None:
    """Names the settings that may change how its prompt starts. None if they may change any of it."""
    if any(request.get(key) for key in _REWRITING):
        return None
    others = [request.get(key) for key in ("thinking", "reasoning", "task", "add_special_tokens")]
    shown_tools = None if request.get("tool_choice") == "auto" else request.get("tool_choice")
    if not (options := _options(request)) and others.count(None) == len(others) and shown_tools is None:
        return ""
    return json.dumps([options, shown_tools, others], sort_keys=True, default=str)


class Conversation:
    """A chat completion's body, in the terms that a chat template takes."""

    def __init__(self, text: bytes, seen: last_turns.Seen | None = None) -> None:
        """`text` is a request's `for_engine`, which has no lone surrogates.

        The messages that an earlier conversation has `seen` are decoded only if something needs them.
        """
        self._body, self._messages, self._unread, self.seen = last_turns.read(text, seen)
        self.decoded_bytes = len(text) - len(self._unread or b"")
        """They hold all that a continuation renders."""
        body = self._body
        self.tools: list[dict[str, Any]] | None = body.get("tools") or None
        self.may_call = bool(self.tools) and body.get("tool_choice") != "none"
        self.one_call = body.get("parallel_tool_calls") is False
        self.model = body.get("model")
        self.max_tokens = token_limit(body)
        stops = body.get("stop")
        self.stops = [
            each for each in (stops if isinstance(stops, list) else [stops]) if isinstance(each, str)
        ]
        self.keeps_stop = keeps_stop(body)
        self.never_ends = bool(body.get("ignore_eos")) and not body.get("stop_token_ids")
        self.penalises = bool(body.get("presence_penalty"))
        self.shows_special_tokens = body.get("skip_special_tokens") is False
        self.options, effort = _options(body), body.get("reasoning_effort")
        self.framing = framing_of(body)
        how = {"model": self.model, "reasoning_effort": effort, "chat_template_kwargs": self.options or None}
        self.rendering = {key: value for key, value in how.items() if value is not None}
        """The fields that say how to render it. vLLM's `/tokenize` takes an effort only among the options."""
        roles = [message["role"] for message in self._messages]
        self._quoted = len(roles) - roles[::-1].index("assistant") if "assistant" in roles else 0
        self.needs_engine = (for_settings := self._needs_engine()) or not self.seen.only_text
        self.needs_only_media = self.needs_engine and not for_settings
        self.rewritten, self.lists_logprobs = False, True

    def _needs_engine(self) -> bool:
        """Only the chat endpoint knows what to do with it.

        Token ids cannot continue a turn. A grammar, such as a strict tool's, has to wait
        for the reasoning to end. And servers differ on whether to show tools that may not be called.
        """
        body = self._body
        return (
            any(body.get(key) for key in _ENGINE_ONLY)
            or any(body.get(key) is False for key in _ENGINE_ONLY_IF_OFF)
            or body.get("tool_choice") not in ((None, "auto") if self.tools else (None, "auto", "none"))
            or any(mapping(tool, "function").get("strict") for tool in self.tools or ())
            or body.get("response_format") not in (None, {"type": "text"})
            or self._quoted == len(self._messages)
        )

    def _read(self, *, whole: bool) -> list[Message]:
        """All the messages, or at least those from the last reply on. `_quoted` is a place among them."""
        if whole and self._unread:
            earlier = loads(b"".join((self._unread, b"]")))
            self._messages, self._quoted = earlier + self._messages, len(earlier) + self._quoted
            self._unread = None
        return self._messages

    def logprobs_a_token(self) -> int:
        """How many the reply is to list. A negative `top_logprobs` asks for the whole vocabulary."""
        top = self._body.get("top_logprobs") or 0
        return self.lists_logprobs * (1 + top if type(top) is int and top >= 0 else _VOCABULARY)

    def sets(self, key: str) -> bool:
        return self._body.get(key) is not None

    def rewrite(self, change: Callable[[Message], Message], *, whole: bool) -> None:
        """Changes each message after the last reply, or with `whole` each message and tool."""
        messages = self._read(whole=whole)
        lists = [(messages, 0), (self.tools or [], 0)] if whole else [(messages, self._quoted)]
        for listed, start in lists:
            changed = [change(each) for each in listed[start:]]
            self.rewritten |= changed != listed[start:]
            listed[start:] = changed

    def size(self, *, whole: bool) -> int:
        """The bytes of JSON that are to be rendered: everything, or only what follows the last reply."""
        messages = self._read(whole=whole)
        return len(dumps([self.options, self.tools, messages if whole else messages[self._quoted - 1 :]]))

    def inputs(self, *, whole: bool) -> list[str]:
        """The texts among those that every template prints. One may leave out parts of past replies."""
        messages = self._read(whole=whole)[0 if whole else self._quoted :]
        contents = (each.get("content") or [] for each in messages if each["role"] != "assistant")
        return [
            text_of(part) or "" for each in contents for part in ([each] if isinstance(each, str) else each)
        ]

    def to_render(self) -> dict[str, Any]:
        """A request for `/tokenize`. vLLM's knows reasoning by one name only."""
        messages = [
            each | {"reasoning": each["reasoning_content"]} if each.get("reasoning_content") else each
            for each in self._read(whole=True)
        ]
        return self.rendering | {"messages": messages} | ({"tools": self.tools} if self.tools else {})

    def everything(self) -> list[Message]:
        return [for_template(message) for message in self._read(whole=True)]

    def since_reply(self) -> list[Message]:
        """The last assistant turn, and all that follows it."""
        return [for_template(message) for message in self._messages[self._quoted - 1 :]]

    def new_kinds(self) -> set[tuple[str, bool]]:
        """The role of each message after the last reply, and whether it has several parts."""
        new = self._messages[self._quoted :]
        return {
            (each["role"], isinstance(parts := each.get("content"), list) and len(parts) > 1) for each in new
        }

    def stand_in(self, *, whole: bool = False) -> "Conversation":
        """The turns after the last reply, behind a reply of `MARKER` and a short history, or the `whole`."""
        *before, quoted = self._read(whole=whole)[: self._quoted]
        if not whole:
            before = [
                *(self.seen.instructions if self._unread else last_turns.instructions_in(before)),
                ASKED,
            ]
        other = copy(self)
        other._messages = [
            *before,
            marked_reply(quoted.get("tool_calls") or []),
            *self._messages[self._quoted :],
        ]
        other._quoted, other._unread = len(before) + 1, None
        return other

    def before_reply(self) -> "Conversation":
        """As it was when the last reply was asked for."""
        other = copy(self)
        other._messages, other._quoted = other._read(whole=True)[: other._quoted - 1], 0
        return other

    def opening(self) -> "Conversation":
        """Its tools and the messages before the first turn, and then a user's turn of `MARKER`."""
        other = copy(self)
        lead = takewhile(lambda each: each["role"] in ("system", "developer"), other._read(whole=True))
        other._messages, other._quoted = [*lead, {"role": "user", "content": MARKER}], 0
        return other

    def stopping(self, stop_ids: list[int]) -> dict[str, Any]:
        """The setting that stops the model at the end of its turn."""
        if self._body.get("ignore_eos"):
            return {}
        if not isinstance(own := self._body.get("stop_token_ids") or [], list):
            raise invalid("`stop_token_ids` must be a list of token ids.")
        return {"stop_token_ids": [*own, *stop_ids]}

    def completion_body(self, prompt: bytes, added: dict[str, Any]) -> bytes:
        """`prompt` is as in a `Generation`. If the request has no limit, `added` must, or it would be 16."""
        dropped = _CHAT_ONLY + _TEXT_ONLY
        body = {key: value for key, value in self._body.items() if key not in dropped and value is not None}
        body["max_tokens"] = self.max_tokens
        body["logprobs"] = self._body.get("top_logprobs") or 0
        if type(body["logprobs"]) is not int:
            raise invalid("`top_logprobs` must be a whole number.")
        return with_prompt(dumps(body | added), prompt)

    def as_chat(
        self, generation: Generation, parsed: Parsed, call: str, spell: Spell = bytes_of
    ) -> Generation:
        choice = dict(generation.completion["choices"][0])
        choice.pop("text", None)
        content, reasoning, calls = parsed
        message: Message = {"role": "assistant", "content": content}
        if reasoning:
            message["reasoning_content"] = reasoning
            if "matched_stop" not in choice:  # Only SGLang has that, and only it lacks this name.
                message["reasoning"] = reasoning
        if calls:
            message["content"] = content or None
            message["tool_calls"] = [_wire_call(each, call, index) for index, each in enumerate(calls)]
            if choice.get("finish_reason") == "stop":
                choice["finish_reason"] = "tool_calls"
        given = choice.get("logprobs") or {}
        choice |= {"message": message, "logprobs": None}
        if self.lists_logprobs:
            entries = chat_logprobs(given, self._body.get("top_logprobs") or 0, spell, generation.token_ids)
            # As objects they may be millions.
            choice["logprobs"] = {"content": Raw(b"[%b]" % b",".join(map(dumps, entries)))}
        completion = generation.completion | {"object": "chat.completion", "choices": [choice]}
        return generation._replace(completion=completion, names=given.get("tokens") or ())


def marked_reply(calls: list[dict[str, Any]]) -> Message:
    """Some templates leave out the text of a turn that calls tools, so the arguments are marked too."""
    marked = [call | {"function": call["function"] | {"arguments": f'{{"a": "{MARKER}"}}'}} for call in calls]
    return {"role": "assistant", "content": MARKER} | ({"tool_calls": marked} if marked else {})


def check_vocabulary(generation: Generation, parsed: Parsed, decode: Callable[[list[int]], str]) -> None:
    """With the wrong tokenizer every prompt would be nonsense to the model, and nothing else would say so."""
    words = _WORD.findall(str(generation.completion["choices"][0].get("text"))[:200])
    read = f"{parsed.reasoning} {parsed.content} {parsed.calls}"  # It is usually enough.
    texts = chain([read], map(decode, [generation.token_ids]))
    if len(words) >= 4 and all(2 * sum(word in text for word in words) < len(words) for text in texts):
        raise wrong_tokenizer()


def wrong_tokenizer() -> ApiError:
    why = "its text is not what its token ids mean to the configured tokenizer. Name the model's own"
    return unusable(why, "wrong_tokenizer")


def for_template(message: Message) -> Message:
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
        if isinstance(arguments, str):  # An escape may stand for a lone surrogate.
            arguments = loads(dumps_for_tokenizer(loads(arguments.encode()))[1])
        return function | {"arguments": arguments}
    except ValueError:
        return function


def _wire_call(tool_call: ToolCall, call: str, index: int) -> dict[str, Any]:
    name, arguments, id = tool_call
    text = arguments if isinstance(arguments, str) else json.dumps(arguments or {}, ensure_ascii=False)
    id = id or f"call_{call.removeprefix('chatcmpl-')[:16]}_{index}"
    # The model wrote any lone surrogate as an escape, and most clients can take it only as one.
    name, text = (each.encode(errors="backslashreplace").decode() for each in (name, text))
    return {"id": id, "type": "function", "function": {"name": name, "arguments": text}}


def chat_logprobs(
    logprobs: dict[str, Any], most: int, spell: Spell = bytes_of, ids: Iterable[int] = ()
) -> Iterator[dict[str, Any]]:
    """The text endpoint lists the sampled token among the likeliest even if that makes one too many."""

    def entry(name: Any, logprob: float, id: int | None) -> dict[str, Any]:
        spelled = spell(str(name), id)
        return {"token": name, "logprob": logprob, "bytes": None if spelled is None else list(spelled)}

    names, values = logprobs.get("tokens") or (), logprobs.get("token_logprobs") or ()
    tops = logprobs.get("top_logprobs") or [None] * len(names)
    for name, value, top, id in zip(names, values, tops, chain(ids, repeat(None)), strict=False):
        likeliest = list((top or {}).items())[: None if most < 0 else most]
        listed = [entry(each[0], each[1], id if each == (name, value) else None) for each in likeliest]
        yield entry(name, value, id) | {"top_logprobs": listed}
