"""Keeping text that spells a control token from becoming that token at an engine's chat endpoint.

That endpoint tokenises its template and the messages as one text, but it also takes a prompt of ids. So a
number is put inside each spelling, at a place where tokenizers split text anyway. The server makes that
prompt, and the number's tokens are taken out of it again.
"""

import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from hashlib import sha256
from itertools import count
from typing import Any, NamedTuple, TypeVar, cast

import msgspec
from cachetools import TTLCache

from rollbook.adapters import engine_questions as questions
from rollbook.adapters.engine_http import Answer
from rollbook.adapters.engine_questions import Server
from rollbook.adapters.rendering.control_tokens import EVERY_TURN, REPLY_MARKUP, replaced
from rollbook.core.errors import ApiError
from rollbook.wire import rows
from rollbook.wire.engine import Generation
from rollbook.wire.engine_tokens import Conversation
from rollbook.wire.fields import Json
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.origins import has_media, is_medium
from rollbook.wire.setbacks import Failed

T = TypeVar("T")
Ask = Callable[[Callable[[Server], Awaitable[Any]]], Awaitable[Any]]
"""It puts a question to the rollout's server."""

_QUOTE = r'<\|\\{0,3}"\|>'
"""Gemma's, with the escapes that it gets in JSON."""
_BARRED = _QUOTE + '|<(?:\\||\uff5c)[^\\s<>"\\\\]{1,64}>'
"""So most models spell their special tokens, also those that no template writes."""
_TAGS = r'<[^\s<>"\\]{1,64}>', r"\[/?[A-Z_]{3,32}\]"
_TAGS_IN_JSON = [re.compile(each.encode()) for each in (*_TAGS, _QUOTE)]
_ESCAPED = re.compile(rb"\\u(?:003[ce]|ff5c)|\\/", re.IGNORECASE)
_USUAL = "<s> </s> <bos> <eos> <pad> <unk> said"
_TO_THE_SPLIT = re.compile(r".*[A-Za-z](?![A-Za-z0-9])|.")
_ONE_TOKEN = {"max_tokens": 1, "max_completion_tokens": None, "min_tokens": 0}
_OWN_PROMPT = ("input_ids", "kv_transfer_params", "truncate_prompt_tokens", "echo")
_PASSING = (408, 429, 503)
"""Such a failure says nothing of the request, and an agent tries again after it."""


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


class _Retried(NamedTuple):
    """A server whose word that it is busy counts as a failed try, and not as a path that it lacks."""

    server: Server

    async def exchange(self, path: bytes, body: bytes | None, *, root: bool = False) -> Answer:
        answer = await self.server.exchange(path, body, root=root)
        if answer.status in _PASSING:
            raise Failed(f"answered {answer.status}")
        return answer


@dataclass
class _Asked:
    """The servers, as the call with this `body` asks them. Only a failure that will pass ends the call."""

    body: bytes
    model: Any
    ask: Ask
    generate: Callable[[bytes], Awaitable[Generation]]
    is_sglang: bool = False

    async def one_token(self, body: bytes) -> Generation | None:
        try:
            made = await self.generate(dumps(loads(body) | _ONE_TOKEN))
        except ApiError as error:
            if error.status in _PASSING:
                raise
            return None
        self.is_sglang = "matched_stop" in made.completion["choices"][0]
        return made

    async def tokens(self, asked: Json) -> list[int]:
        """Empty if the server gives none."""
        body = {**asked, "add_special_tokens": False} | ({"model": self.model} if self.model else {})
        match await self._answer(partial(questions.look_up, path=b"/tokenize", body=body, root=True)):
            case {"tokens": list(ids)}:
                return ids
        return []

    async def rendered(self, body: bytes) -> list[int]:
        return await self.tokens(Conversation(body).to_render())

    async def text(self, ids: list[int]) -> str | None:
        return await self._answer(lambda server: questions.detokenised(server, ids, self.model, False))

    async def _answer(self, question: Callable[[Server], Awaitable[T]]) -> T | None:
        """A gateway may fail on a path that it lacks. That is believed only just after a generation."""
        with suppress(ApiError):
            return cast(T, await self.ask(lambda server: question(_Retried(server))))
        await self.one_token(self.body)
        with suppress(ApiError):
            return cast(T, await self.ask(lambda server: question(_Retried(server))))
        return None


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
        asked = _Asked(body, model := _model(body), ask, generate)
        try:
            controls = self._known[str(model)]
        except KeyError:
            controls = self._known[str(model)] = await _controls(asked)
        if not controls or not controls.may_be_in(text):
            return body
        del text
        number = next(each for each in map(partial(_number, rollout), count()) if each.encode() not in body)
        if not (split := _split(loads(body), controls, number)):
            return body
        numbered = await _numbered_prompt(asked, body, split)
        if not numbered or not (prompt := await _without(asked, number, numbered)):
            return body
        request = loads(body)
        if asked.is_sglang:
            return dumps(request | {"input_ids": prompt})
        return dumps(request | {"kv_transfer_params": {"prompt_token_ids": prompt}})


class _Named(msgspec.Struct):
    model: Any = None


def _model(body: bytes) -> Any:
    try:
        return msgspec.json.decode(body, type=_Named).model
    except (ValueError, RecursionError):  # Clients write more than JSON, such as `-Infinity`.
        return loads(body).get("model")


def _number(rollout: str, attempt: int) -> str:
    """A rollout's is the same on every worker, for the server's prefix cache."""
    return str(10**11 + int.from_bytes(sha256(f"{attempt} {rollout}".encode()).digest()) % (9 * 10**11))


def _with_number(number: str, spelling: re.Match[str]) -> str:
    return _TO_THE_SPLIT.sub(lambda start: start[0] + number, spelling[0], count=1)


def _split(request: Json, controls: _Controls, number: str) -> bytes | None:
    """A request for the prompt with `number` in it. None if it needs none, or ids cannot stand for it."""
    messages, shows = request["messages"], request.get("skip_special_tokens") is False
    parts = (part for each in filter(has_media, messages) for part in each["content"])
    if any(map(request.get, _OWN_PROMPT)) or any(map(is_medium, parts)):
        return None
    changed = [controls.split(each, number, shows_special=shows) for each in messages]
    return dumps(request | {"messages": changed}) if changed != messages else None


async def _numbered_prompt(asked: _Asked, body: bytes, split: bytes) -> bytes | None:
    """The prompt of `split`, which is `body` with the numbers in it."""
    if made := await asked.one_token(split):
        return made.prompt
    # The numbers may have overfilled the context. `/tokenize` has no limit, but may render otherwise.
    if not (made := await asked.one_token(body)) or await asked.rendered(body) != rows.prompt_ids(
        made.prompt
    ):
        return None
    return rows.ids_text(await asked.rendered(split))


async def _without(asked: _Asked, number: str, prompt: bytes) -> list[int] | None:
    before, after = [await asked.tokens({"prompt": text}) for text in ("a", f"a{number}")]
    if not before or not after[len(before) :]:
        return None
    ids = rows.prompt_ids((b"," + prompt).replace(b"," + rows.ids_text(after[len(before) :]), b",")[1:])
    text = await asked.text(ids)
    return ids if text and number not in text else None


async def _controls(asked: _Asked) -> _Controls | None:
    """None if the server does not tokenise on request."""

    async def written(conversation: Json) -> str:
        ids = await asked.tokens(conversation)
        return (ids and await asked.text(ids)) or ""

    if not (plain := await written({"messages": [{"role": "user", "content": _USUAL}]})):
        return None
    tags, (opening, _, closing) = re.compile("|".join(_TAGS)).findall, plain.rpartition("said")
    of_turns = {*tags(opening), *tags(closing)[:1]} - REPLY_MARKUP
    return _Controls(of_turns, {*tags(plain), *tags(await written(EVERY_TURN)), *REPLY_MARKUP} - of_turns)
