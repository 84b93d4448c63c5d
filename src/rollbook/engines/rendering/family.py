"""The model families whose turns, tool calls and reasoning the `renderers` library knows."""

import json
import re
import threading
from functools import lru_cache, partial
from types import SimpleNamespace
from typing import Any

from renderers import ToolCallParseStatus, config_from_name, create_renderer
from renderers.base import MODEL_RENDERER_MAP
from renderers.tokenizer import FastTokenizer, load_tokenizer

from rollbook.engines.forms.engine_tokens import (
    ASKED,
    MARKER,
    Conversation,
    Message,
    Parsed,
    ToolCall,
    for_template,
    marked_reply,
)
from rollbook.engines.rendering import harmony
from rollbook.engines.rendering.encoding import Encoder, spellings
from rollbook.engines.rendering.folding import Folding, unfolded
from rollbook.engines.rendering.format import HARD_TEXT
from rollbook.engines.rendering.text import after_stand_in, closed_by, json_call

_THOUGHT_ENDS = re.compile(r"\s*(?:<think>\s*)?</think>(\n*)")

_CALL = {"id": "abcdefghi", "type": "function", "function": {"name": "f"}}
_ONE_CALL = [
    ASKED,
    for_template(marked_reply([_CALL]) | {"content": ""}),  # A template may write that after the result.
    {"role": "tool", "tool_call_id": _CALL["id"], "name": "f", "content": "?"},
]


def family_of(tokenizer: str) -> str | None:
    family: str | None = MODEL_RENDERER_MAP.get(tokenizer)
    return family


class _Sharing(FastTokenizer):  # type: ignore[misc]
    """The library's own way would hold the GIL, and so the event loop, for a second a MB."""

    encoder: Encoder

    def _encode(self, text: str, add_special_tokens: bool, split: bool) -> Any:
        if add_special_tokens or split:
            ids = self.encoder.encode_with(text, add_special_tokens=add_special_tokens, split=split)
        else:
            ids = self.encoder.encode(text)
        return SimpleNamespace(ids=ids)

    def decode(self, token_ids: list[int], *, skip_special_tokens: bool = False) -> str:
        return self.encoder.decode(token_ids, skip_special_tokens=skip_special_tokens)


class Family:
    counts_turns = False

    def __init__(self, tokenizer: str, family: str) -> None:
        kind = type(config_from_name(family))
        # Otherwise a new user turn drops the earlier reasoning, and that splits the sample.
        self._config = kind(thinking_retention="all")
        self.is_templated = family != harmony.FAMILY
        self._tokenizer = load_tokenizer(tokenizer)
        if isinstance(self._tokenizer, FastTokenizer):
            self._tokenizer.__class__ = _Sharing
            self._tokenizer.encoder = Encoder(self._tokenizer._backend)
        self._with_options = lru_cache(48)(self._create)
        self.stop_ids: list[int] = self._create("{}").get_stop_token_ids()

    def _create(self, options: str, thread: int = 0) -> Any:
        """Each thread has renderers of its own."""
        tokenizer = Folding(self._tokenizer)
        made = create_renderer(tokenizer, self._config, chat_template_kwargs=json.loads(options))
        return made if self.is_templated else harmony.Harmony(made, self.encode)

    def _renderer(self, conversation: Conversation) -> Any:
        """Like a template, it ignores the options that it does not know."""
        if not conversation.options:
            return self._with_options("{}", threading.get_ident())
        known = self._config.template_field_names()
        options = {key: value for key, value in conversation.options.items() if key in known}
        return self._with_options(json.dumps(options, sort_keys=True), threading.get_ident())

    def check(self, conversation: Conversation) -> None:
        """It reads its own notation."""

    def render(self, conversation: Conversation) -> list[int]:
        return self._render(conversation.everything(), conversation)

    def _render(self, messages: list[Message], conversation: Conversation) -> list[int]:
        render = self._renderer(conversation).render_ids
        return unfolded(lambda: render(messages, tools=conversation.tools, add_generation_prompt=True))

    def _one_turn(self, reply: list[int]) -> list[int]:
        """With `ignore_eos` a reply goes on past the end of its turn, where the library would cut it."""
        if set(self.stop_ids).isdisjoint(reply[:-1]):
            return reply
        return [id for id in reply[:-1] if id not in self.stop_ids] + reply[-1:]

    def extend(self, prompt: list[int], reply: list[int], conversation: Conversation) -> list[int] | None:
        ids = unfolded(lambda: self._extend(prompt, reply, conversation) or [], len(prompt))
        return ids if ids and ids[: len(prompt)] == prompt else None

    def _extend(self, prompt: list[int], reply: list[int], conversation: Conversation) -> list[int] | None:
        if (turn := self._one_turn(reply)) != reply:
            longer, known = self._extend(prompt, turn, conversation) or [], prompt + turn
            return prompt + reply + longer[len(known) :] if longer[: len(known)] == known else None
        quoted, *new = conversation.since_reply()
        # Some families name the tool in its result, and the bridge does not see the turn that called it.
        calls = quoted.get("tool_calls", ())
        names = {call.get("id"): call["function"].get("name") for call in calls}
        for message in new:
            if message["role"] == "tool" and (name := names.get(message.get("tool_call_id"))):
                message.setdefault("name", name)
        if calls and reply and reply[-1] not in self.stop_ids:
            reply = reply + self._end_of_calls(prompt, reply, conversation)
        renderer = self._renderer(conversation)
        bridge = partial(renderer.bridge_to_next_turn, prompt, new_messages=new, tools=conversation.tools)
        if getattr(renderer, "supports_previous_tool_call_ids", False):  # Its template sorts the results.
            bridge = partial(bridge, previous_tool_call_ids=[str(call.get("id")) for call in calls])
        if (joined := bridge(reply)) is not None:
            return list(joined.token_ids)
        # The library declines a turn that ended inside a thought, but closes one that was cut there.
        if reply and reply[-1] in self.stop_ids and (joined := bridge(reply[:-1])) is not None:
            ids, cut = list(joined.token_ids), prompt + reply[:-1]
            closer = next((at for at in range(len(cut), len(ids)) if ids[at] in self.stop_ids), None)
            if closer and ids[: len(cut)] == cut:
                return prompt + closed_by(reply, ids[closer:])
        turns = self._rendered_turns(conversation)
        return prompt + closed_by(reply, turns) if turns and turns[:1] == reply[-1:] else None

    def _end_of_calls(self, prompt: list[int], reply: list[int], conversation: Conversation) -> list[int]:
        """What closes the turn and any list of calls in it, if the reply ends with a call."""
        spans = self._call_spans(prompt, reply, conversation)
        if not spans or spans[-1][1] != len(reply):
            return []
        ids = self._render(_ONE_CALL, conversation)
        if not (turns := after_stand_in(self, ids)):
            return []
        written = ids[: -len(turns)]
        written = written[max((at + 1 for at, id in enumerate(written) if id in self.stop_ids), default=0) :]
        spans = self._call_spans([], written, conversation)
        ends_alike = spans and written[spans[-1][1] - 1] == reply[-1]
        return written[spans[-1][1] :] + turns[:1] if ends_alike else []

    def first_call_end(self, prompt: list[int], reply: list[int], conversation: Conversation) -> int | None:
        spans = self._call_spans(prompt, reply, conversation)
        return spans[0][1] if len(spans) > 1 and spans[0][1] <= spans[1][0] else None

    def _call_spans(
        self, prompt: list[int], reply: list[int], conversation: Conversation
    ) -> list[tuple[int, int]]:
        """Empty unless the library can place every call."""
        parsed = self._renderer(conversation).parse_response(
            reply, tools=conversation.tools, prompt_ids=prompt
        )
        spans = [call.token_span for call in parsed.tool_calls]
        return spans if all(spans) else []

    def _rendered_turns(self, conversation: Conversation) -> list[int] | None:
        """The new turns as in a full render, unless that puts any of their text before the reply's end."""
        messages = conversation.stand_in().everything()
        start = len(messages) - len(conversation.since_reply()) + 1
        if messages[start - 1].get("tool_calls"):
            messages[start - 1]["content"] = ""  # A template may write it after the results.
        blanked = messages[:start] + [each | {"content": MARKER[::-1]} for each in messages[start:]]
        ids, other = (self._render(each, conversation) for each in (messages, blanked))
        turns = after_stand_in(self, ids)
        return turns if turns and other[: len(ids) - len(turns)] == ids[: -len(turns)] else None

    def parse(self, prompt: list[int], reply: list[int], conversation: Conversation) -> Parsed:
        if (turn := self._one_turn(reply)) != reply:
            whole = self.parse(prompt, turn, conversation)
            if whole.calls or not conversation.shows_special_tokens:
                return whole
        read = partial(
            self._renderer(conversation).parse_response, tools=conversation.tools, prompt_ids=prompt
        )
        parsed = read(reply)
        calls = [call for each in parsed.tool_calls if (call := _served(each))]
        if calls and len(calls) == len(parsed.tool_calls) and conversation.may_call:
            return Parsed(parsed.content, parsed.reasoning_content, calls)
        if parsed.reasoning_complete is False:
            return Parsed(parsed.content, parsed.reasoning_content, [])

        # The library trims the text and takes the calls out of it, so it only says where the text starts.
        marked = conversation.shows_special_tokens or (conversation.may_call and parsed.tool_calls)
        decode = partial(self._tokenizer.decode, skip_special_tokens=not marked)
        body = reply[:-1] if reply and reply[-1] in self.stop_ids and not conversation.never_ends else reply
        text = before = decode(body)
        lead = parsed.content
        if parsed.tool_calls:
            head = body[: (parsed.tool_calls[0].token_span or (len(body),))[0]]
            before, lead = decode(head), read(head).content
        lead = decode(self.encode(lead))
        text = text[_start_of_text(before, lead, parsed.reasoning_content) :]
        if not parsed.tool_calls and text.strip() != lead.strip() and set(body).isdisjoint(self.stop_ids):
            text = parsed.content  # It was in several pieces, with the format's own markers between them.
        return Parsed(text, parsed.reasoning_content, [])

    def agree_with(self, ids: list[int]) -> bool:
        if isinstance(ours := self._tokenizer, _Sharing) and self.encode(HARD_TEXT) != ids:
            ours.encoder = ours.encoder.like(ids, ours.name_or_path) or ours.encoder
            self._with_options.cache_clear()
        return self.encode(HARD_TEXT) == ids

    def encode(self, text: str) -> list[int]:
        return list(self._tokenizer.encode(text, add_special_tokens=False))

    def encode_as_text(self, text: str) -> list[int]:
        if isinstance(self._tokenizer, _Sharing):
            return self._tokenizer.encoder.encode_as_text(text)
        return list(self._tokenizer.encode(text, split_special_tokens=True))

    def added_tokens(self) -> tuple[dict[int, str], set[int]]:
        if isinstance(self._tokenizer, _Sharing):
            return spellings(self._tokenizer._backend.get_added_tokens_decoder())
        return {id: text for text, id in self._tokenizer._special.items()}, set(self._tokenizer._skipped)

    def decode(self, tokens: list[int]) -> str:
        if isinstance(self._tokenizer, _Sharing):
            return self._tokenizer.encoder.decode(tokens)
        return str(self._tokenizer.decode(tokens))


def _served(call: Any) -> ToolCall | None:
    if call.status is ToolCallParseStatus.OK:
        written = (
            None if call.arguments else json_call(call.raw)
        )  # The library knows only one of their names.
        return ToolCall(call.name, (written and written.arguments) or call.arguments, call.id)
    # A harness may stop the model at the closing tag.
    return json_call(call.raw) if call.status is ToolCallParseStatus.UNCLOSED_BLOCK else None


def _start_of_text(written: str, lead: str, reasoning: str | None) -> int:
    """Where reasoning and headers end in what was `written` before any call. `lead` is the library's text."""
    thought = written.find(reasoning) + len(reasoning) if reasoning and reasoning in written else 0
    if closed := _THOUGHT_ENDS.match(written, thought):
        return closed.start(1) if lead.startswith("\n") else closed.end()
    start = written.rfind(lead, thought) if lead else -1
    return start if start > 0 and written[:start].strip() else thought
