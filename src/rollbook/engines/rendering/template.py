"""Any other model, through its own chat template.

A template renders only whole conversations. To get what follows a reply, it is given a stand-in conversation
whose reply is a marker, and its text is cut at the end-of-turn token after that marker. So the separators
and the wrapping of tool results are the template's own, and the history is neither rendered nor tokenised.
"""

import re
from bisect import bisect_left
from copy import copy
from typing import Any

from jinja2 import TemplateError
from transformers import AutoTokenizer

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
from rollbook.engines.rendering.encoding import Encoder, spellings
from rollbook.engines.rendering.format import HARD_TEXT
from rollbook.engines.rendering.text import closed_by, json_call

_CALL = re.compile(r"<tool_call>(.*?)(?:</tool_call>|\Z)", re.DOTALL)
_THINKING, _CALLING = ("<think>", "</think>"), ("<tool_call>", "</tool_call>")
_OPENER_TOKENS = 8
_PROBED = {"id": "abcdefghi", "type": "function", "function": {"name": "probed", "arguments": {}}}
_NEW_TURNS: list[list[Message]] = [
    [marked_reply([]), ASKED],
    [for_template(marked_reply([_PROBED])), {"role": "tool", "tool_call_id": _PROBED["id"], "content": "?"}],
]


class Template:
    is_templated = True

    def __init__(self, tokenizer: str) -> None:
        self._tokenizer: Any = AutoTokenizer.from_pretrained(tokenizer)
        if not self._tokenizer.chat_template:
            raise ValueError("it has no chat template. Name its family with `renderer`")
        self._encoder = Encoder(self._tokenizer.backend_tokenizer) if self._tokenizer.is_fast else None
        added = self._tokenizer.added_tokens_decoder
        special = {id: token.content for id, token in added.items() if token.special}
        after = self._text([ASKED, marked_reply([]), ASKED]).partition(MARKER)[2]
        closer = next((id for id in self.encode(after) if id in special), None)
        if closer is None:
            raise ValueError("its chat template ends no turn with a special token")
        self._closer = special[closer]
        if self._closes_thoughts():
            raise ValueError(
                "its chat template ends a thought as it ends a turn. Name its family with `renderer`"
            )
        self.stop_ids = sorted({closer, self._tokenizer.eos_token_id} - {None})
        self._hidden = {
            may_call: {id for id, text in special.items() if text not in _THINKING + _CALLING * may_call}
            for may_call in (False, True)
        }
        self._reads_calls = self._probe_calls()
        self.counts_turns = any(map(self._depends_on_place, _NEW_TURNS))

    def _closes_thoughts(self) -> bool:
        """Then every reply would be stopped before its answer."""
        reply = marked_reply([]) | dict.fromkeys(("thinking", "reasoning", "reasoning_content"), MARKER[::-1])
        try:
            text = self._tokenizer.apply_chat_template([ASKED, reply], tokenize=False)
        except (TemplateError, ValueError, TypeError):
            return False
        return self._closer in text.partition(MARKER[::-1])[2].rpartition(MARKER)[0]

    def _depends_on_place(self, new: list[Message]) -> bool:
        """Whether it writes these turns otherwise further into a history, as by numbering them."""
        try:
            early, late = (self._text([ASKED, *new * times]).rpartition(MARKER)[2] for times in (1, 3))
        except (ValueError, TypeError):  # It may know no tools.
            return False
        return early != late

    def _probe_calls(self) -> bool:
        """False if the template writes tool calls in a way that `parse` cannot read."""
        try:
            text = self._text([ASKED, for_template(marked_reply([_PROBED]))])
        except ValueError:
            return False
        return "probed" not in text or any(each.name == "probed" for each in _split_calls(text)[1])

    def _text(self, messages: list[Message], conversation: Conversation | None = None) -> str:
        options = conversation.options | {"tools": conversation.tools} if conversation else {}
        options |= {"tokenize": False, "add_generation_prompt": True, "chat_template": None}
        try:
            return str(self._tokenizer.apply_chat_template(messages, **options))
        except TemplateError as error:
            raise ValueError(str(error)) from error

    def agree_with(self, ids: list[int]) -> bool:
        if self._encoder and self.encode(HARD_TEXT) != ids:
            self._encoder = self._encoder.like(ids, self._tokenizer.name_or_path) or self._encoder
        return self.encode(HARD_TEXT) == ids

    def encode(self, text: str) -> list[int]:
        if self._encoder:
            return self._encoder.encode(text)
        return list(self._tokenizer.encode(text, add_special_tokens=False, verbose=False))

    def encode_as_text(self, text: str) -> list[int]:
        if self._encoder:
            return self._encoder.encode_as_text(text)
        return list(self._tokenizer.encode(text, add_special_tokens=False, split_special_tokens=True))

    def added_tokens(self) -> tuple[dict[int, str], set[int]]:
        return spellings(self._tokenizer.added_tokens_decoder)

    def check(self, conversation: Conversation) -> None:
        if conversation.may_call and not self._reads_calls:
            raise ValueError(
                "its tool calls are not JSON in <tool_call> tags. Name its family with `renderer`"
            )

    def render(self, conversation: Conversation) -> list[int]:
        return self.encode(self._text(conversation.everything(), conversation))

    def extend(self, prompt: list[int], reply: list[int], conversation: Conversation) -> list[int] | None:
        messages = conversation.stand_in(whole=self.counts_turns).everything()
        before, marker, after = self._text(messages, conversation).rpartition(MARKER)
        if not marker or self._closer not in after:
            return None
        start = len(messages) - len(conversation.since_reply()) + 1
        # A template may gather instructions at the top, where the parent's tokens lack the new ones.
        if any(each["role"] == "system" or each["content"].strip() not in after for each in messages[start:]):
            blanked = messages[:start] + [each | {"content": MARKER[::-1]} for each in messages[start:]]
            if not self._text(blanked, conversation).startswith(before):
                return None
        return prompt + closed_by(reply, self.encode(after[after.index(self._closer) :]))

    def parse(self, prompt: list[int], reply: list[int], conversation: Conversation) -> Parsed:
        hidden = () if conversation.shows_special_tokens else self._hidden[conversation.may_call]
        body = reply[:-1] if reply and reply[-1] in self.stop_ids and not conversation.never_ends else reply
        text, reasoning = self.decode([id for id in body if id not in hidden]), None
        opened = self.decode(prompt[-_OPENER_TOKENS:]).rstrip().endswith("<think>")
        if opened or text.lstrip().startswith("<think>"):
            reasoning, _, text = text.lstrip().removeprefix("<think>").partition("</think>")
            reasoning, text = reasoning.strip("\n"), text.lstrip("\n")
        content, calls = _split_calls(text) if conversation.may_call else (text, [])
        return Parsed(content, reasoning, calls)

    def first_call_end(self, prompt: list[int], reply: list[int], conversation: Conversation) -> int | None:
        def closes_one(count: int) -> bool:
            text = self.parse(prompt, reply[:count], without_calls).content
            return _CALLING[1] in text.partition(_CALLING[0])[2]

        without_calls = copy(conversation)
        without_calls.may_call, without_calls.shows_special_tokens = False, True
        end = bisect_left(range(len(reply)), True, key=closes_one)
        return end if end < len(reply) else None

    def decode(self, tokens: list[int]) -> str:
        if self._encoder:
            return self._encoder.decode(tokens)
        return str(self._tokenizer.decode(tokens, clean_up_tokenization_spaces=False))


def _split_calls(text: str) -> tuple[str, list[ToolCall]]:
    """The text before its tool calls, and those. Both engines drop any text after them."""
    written = _CALL.findall(text)
    calls = [call for each in written if (call := json_call(each))]
    return (
        (text.partition("<tool_call>")[0].rstrip(), calls)
        if calls and len(calls) == len(written)
        else (text, [])
    )
