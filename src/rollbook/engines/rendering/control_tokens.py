"""Keeping text that spells a control token, such as a file with `<|im_end|>` in it, from becoming that token.

A rendered prompt no longer says which characters were the template's. So each such spelling is replaced by
a word before anyone renders it, and the text around each word is afterwards tokenised again, as it was.
"""

import re
import secrets
import string
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from functools import partial
from itertools import groupby
from typing import Any

from rollbook.engines.forms.engine_tokens import Conversation, Message
from rollbook.engines.rendering.format import Format
from rollbook.wire.parsing.jsontext import dumps, loads

_WORD = "".join(secrets.choice(string.ascii_lowercase) for _ in range(12))
_MASK = re.compile(rf"{_WORD}([0-9]+)z")
REPLY_MARKUP = {"<think>", "</think>", "<tool_call>", "</tool_call>"}
"""Harnesses ask for these in their prompts, and replies may keep them in their text."""
SWITCH = re.compile("think|tool(?!.?(?:result|response|output))", re.IGNORECASE)
"""Some models' system messages are meant to have tokens of such names."""
_CALL = {"id": "abcdefghi", "type": "function", "function": {"name": "f", "arguments": '{"a": "b"}'}}
EVERY_TURN = {
    "tools": [
        {"type": "function", "function": {"name": "f", "description": "e", "parameters": {"type": "object"}}}
    ],
    "messages": [
        {"role": "user", "content": "a"},
        {"role": "assistant", "content": "b", "reasoning": "c", "tool_calls": [_CALL]},
        {"role": "tool", "tool_call_id": _CALL["id"], "content": "d"},
    ],
}


class ControlTokens:
    def __init__(self, format: Format) -> None:
        self._format = format
        self._spellings, special_ids = format.added_tokens()
        self._ids = {text: id for id, text in self._spellings.items()}
        special = {self._spellings[id] for id in special_ids}
        markup = REPLY_MARKUP & self._ids.keys()
        with suppress(ValueError, TypeError, KeyError):  # The format may know no tools.
            written = (self._spellings.get(id, "") for id in format.render(Conversation(dumps(EVERY_TURN))))
            markup |= {text for text in written if text.startswith(("<", "["))}
        self._in_any_text, self._in_results = _any_of(special - REPLY_MARKUP), _any_of(special | markup)
        switches = {text for text in special if SWITCH.search(text)} - set(
            map(self._spellings.get, format.stop_ids)
        )
        self._in_instructions = _any_of(special - REPLY_MARKUP - switches)
        self._any_special = _any_of(special)
        self._prefix = self._decode(format.encode_as_text("a")).removesuffix("a")
        """Some tokenizers put a space before each stretch of text."""

    def spells_special(self, text: str) -> bool:
        return bool(self._any_special.search(text))

    def mask(self, conversation: Conversation, *, whole: bool) -> None:
        """Without `whole`, only in the turns after the last reply."""
        conversation.rewrite(partial(self._masked_message, conversation), whole=whole)

    def unmasked(self, ids: list[int], conversation: Conversation) -> list[int]:
        """`ids` is what a masked conversation was rendered as."""
        return [id for run in self._runs(ids) for id in run] if conversation.rewritten else ids

    def _runs(self, ids: list[int]) -> Iterator[list[int]]:
        for added, group in groupby(ids, self._spellings.__contains__):
            run = list(group)
            if not added and _WORD in (text := self._decode(run).removeprefix(self._prefix)):
                run = self._format.encode_as_text(_MASK.sub(lambda mask: self._spellings[int(mask[1])], text))
            yield run

    def _decode(self, run: list[int]) -> str:
        """As it reads after a control token, since a decoder may strip the space that starts its text."""
        before = self._format.stop_ids[:1]
        return self._format.decode(before + run).removeprefix(self._format.decode(before))

    def _masked_message(self, conversation: Conversation, message: Message) -> Message:
        role = message.get("role")
        if role == "assistant" and conversation.shows_special_tokens:
            return message
        pattern = self._in_results if role in ("tool", "function") else self._in_any_text
        pattern = self._in_instructions if role in ("system", "developer") else pattern
        return dict(replaced(partial(pattern.sub, lambda found: f"{_WORD}{self._ids[found[0]]}z"), message))


def replaced(change: Callable[[str], str], value: Any, key: str = "", *, inner: bool = False) -> Any:
    """`value`, which is a message or part of one, with each of its texts changed.

    It is `inner` if it lies within a call's arguments.
    """
    deeper = inner or key == "arguments"
    if isinstance(value, dict):
        return {replaced(change, k): replaced(change, v, k, inner=deeper) for k, v in value.items()}
    if isinstance(value, list):
        return [replaced(change, each, inner=deeper) for each in value]
    if not isinstance(value, str):
        return value
    if deeper and not inner:  # A template gets them decoded, and JSON may escape `<`.
        with suppress(ValueError, RecursionError):
            changed = replaced(change, arguments := loads(value.encode()), inner=True)
            return value if changed == arguments else dumps(changed).decode()
    return change(value)


def _any_of(texts: Collection[str]) -> re.Pattern[str]:
    """Those that start alike are grouped, so that code with many a `<` is not compared with hundreds."""
    longest_first = sorted(texts, key=lambda text: (text[:2], -len(text)))
    groups = [
        f"{re.escape(start)}(?:{'|'.join(re.escape(text[2:]) for text in alike)})"
        for start, alike in groupby(longest_first, lambda text: text[:2])
    ]
    return re.compile("|".join(reversed(groups)) or "(?!)")
