"""Keeping text that spells a control token from becoming that token at an engine's chat endpoint.

That endpoint tokenises its template and the messages as one text, but it also takes a prompt of ids. So a
number is put inside each spelling, at a place where tokenizers split text anyway. The server makes that
prompt, and the number's tokens are taken out of it again.
"""

import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from hashlib import sha256
from itertools import count
from typing import Any, NamedTuple

import msgspec
from cachetools import TTLCache

from rollbook.adapters import engine_questions as questions
from rollbook.adapters.engine_questions import Server
from rollbook.adapters.rendering.control_tokens import EVERY_TURN, REPLY_MARKUP, replaced
from rollbook.wire import rows
from rollbook.wire.engine import Generation
from rollbook.wire.fields import Json
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.origins import has_media
from rollbook.wire.setbacks import Dropped, Failed

Ask = Callable[[Callable[[Server], Awaitable[Any]]], Awaitable[Any]]
"""It puts a question to the rollout's server."""

_BARRED = '<(?:\\||\uff5c)[^\\s<>"\\\\]{1,64}>'
"""So most models spell their special tokens, also those that no template writes."""
_TAGS = r'<[^\s<>"\\]{1,64}>', r"\[/?[A-Z_]{3,32}\]"
_TAGS_IN_JSON = [re.compile(each.encode()) for each in _TAGS]
_ESCAPED = re.compile(rb"\\u(?:003[ce]|ff5c)|\\/", re.IGNORECASE)
_USUAL = "<s> </s> <bos> <eos> <pad> <unk> said"
_TO_THE_SPLIT = re.compile(r".*[A-Za-z](?![A-Za-z0-9])|.")
_ONE_TOKEN = {"max_tokens": 1, "max_completion_tokens": None, "min_tokens": 0}
_OWN_PROMPT = ("input_ids", "kv_transfer_params", "truncate_prompt_tokens", "echo")


class _Controls(NamedTuple):
    """The tags that a template writes. It does no harm to split one that is no token."""

    of_turns: set[str]
    """Those around a user's turn."""
    others: set[str]

    def may_be_in(self, text: bytes) -> bool:
        for start in "<[":  # A pattern with one first character is searched for far quicker.
            each = [re.escape(each) for each in sorted(self.of_turns | self.others) if each[0] == start]
            if (each := each + [_BARRED] * (start == "<")) and re.search("|".join(each).encode(), text):
                return True
        return False

    def split(self, message: Json, number: str, *, shows_special: bool) -> Json:
        """A harness may mean its instructions to have such tokens, and a reply's text may have kept some."""
        role, turns = message["role"], [*map(re.escape, self.of_turns)]
        if role in ("system", "developer") or (role == "assistant" and shows_special):
            return message

        def within(value: Any, patterns: list[str]) -> Any:
            change = partial(_with_number, number)
            return replaced(partial(re.compile("|".join(patterns) or "(?!)").sub, change), value)

        if role == "assistant":
            return {
                key: within(each, turns + [_BARRED] * (key == "tool_calls")) for key, each in message.items()
            }
        tools = [*map(re.escape, self.others)] if role in ("tool", "function") else []
        return dict(within(message, [*turns, *tools, _BARRED]))


class SpelledTokens:
    """All of a cluster's servers are taken to have the same tokenizer and template."""

    def __init__(self) -> None:
        self._known: TTLCache[str, _Controls | None] = TTLCache(256, questions.KNOWN_S)

    async def as_text(
        self, rollout: str, body: bytes, ask: Ask, generate: Callable[[bytes], Awaitable[Generation]]
    ) -> bytes:
        """The chat completion `body`, with a prompt of ids if its messages spell such a token."""
        text = dumps(loads(body)) if _ESCAPED.search(body) else body
        if not any(tag.search(text) for tag in _TAGS_IN_JSON):
            return body
        model = msgspec.json.decode(body, type=_Named).model
        try:
            controls = self._known[str(model)]
        except KeyError:
            controls = self._known[str(model)] = await ask(partial(_controls, model=model))
        if not controls or not controls.may_be_in(text):
            return body
        del text
        number = next(each for each in map(partial(_number, rollout), count()) if each.encode() not in body)
        if not (probe := _split(loads(body), controls, number)):
            return body
        made = await generate(probe)
        if not (prompt := await ask(partial(_without, model=model, number=number, prompt=made.prompt))):
            return body
        request = loads(body)
        if "matched_stop" in made.completion["choices"][0]:  # That field is SGLang's.
            return dumps(request | {"input_ids": prompt})
        return dumps(request | {"kv_transfer_params": {"prompt_token_ids": prompt}})


class _Named(msgspec.Struct):
    model: Any = None


def _number(rollout: str, attempt: int) -> str:
    """A rollout's is the same on every worker, for the server's prefix cache."""
    return str(10**11 + int.from_bytes(sha256(f"{attempt} {rollout}".encode()).digest()) % (9 * 10**11))


def _with_number(number: str, spelling: re.Match[str]) -> str:
    return _TO_THE_SPLIT.sub(lambda start: start[0] + number, spelling[0], count=1)


def _split(request: Json, controls: _Controls, number: str) -> bytes | None:
    """A request for the prompt with `number` in it. None if it needs none, or ids cannot stand for it."""
    messages, shows = request["messages"], request.get("skip_special_tokens") is False
    if any(map(request.get, _OWN_PROMPT)) or any(map(has_media, messages)):
        return None
    changed = [controls.split(each, number, shows_special=shows) for each in messages]
    return dumps(request | _ONE_TOKEN | {"messages": changed}) if changed != messages else None


async def _without(server: Server, model: Any, number: str, prompt: bytes) -> list[int] | None:
    before, after = [await _tokens(server, model, prompt=text) for text in ("a", f"a{number}")]
    if not before or not after[len(before) :]:
        return None
    ids = rows.prompt_ids((b"," + prompt).replace(b"," + rows.ids_text(after[len(before) :]), b",")[1:])
    text = await questions.text_of(server, ids, model, False)
    return ids if text and number not in text else None


async def _controls(server: Server, model: Any) -> _Controls | None:
    """None if the server does not tokenise on request."""

    async def written(conversation: Json) -> str:
        ids = await _tokens(server, model, **conversation)
        return (ids and await questions.text_of(server, ids, model, False)) or ""

    if not (plain := await written({"messages": [{"role": "user", "content": _USUAL}]})):
        return None
    tags, (opening, _, closing) = re.compile("|".join(_TAGS)).findall, plain.rpartition("said")
    of_turns = {*tags(opening), *tags(closing)[:1]} - REPLY_MARKUP
    return _Controls(of_turns, {*tags(plain), *tags(await written(EVERY_TURN)), *REPLY_MARKUP} - of_turns)


async def _tokens(server: Server, model: Any, **asked: Any) -> list[int]:
    """Empty if the server gives none."""
    body = asked | {"add_special_tokens": False} | ({"model": model} if model else {})
    with suppress(Dropped, Failed):  # A gateway may fail on a path that it lacks.
        match await questions.look_up(server, b"/tokenize", body, root=True):
            case {"tokens": list(ids)}:
                return ids
    return []
