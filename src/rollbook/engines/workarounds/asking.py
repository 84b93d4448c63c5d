"""Asking a server how it tokenises, for a call in chat mode."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple, TypeVar, cast

from rollbook.core.errors import ApiError
from rollbook.engines.forms.engine_tokens import Conversation
from rollbook.engines.servers import questions
from rollbook.engines.servers.engine_http import Answer
from rollbook.engines.servers.questions import Server
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.engine_failures import BUSY, Failed
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads

T = TypeVar("T")
Ask = Callable[[Callable[[Server], Awaitable[Any]]], Awaitable[Any]]
"""It puts a question to the rollout's server."""

_ONE_TOKEN = {"max_tokens": 1, "max_completion_tokens": None, "min_tokens": 0}


class _Retried(NamedTuple):
    """A server whose word that it is busy counts as a failed try, and not as a path that it lacks."""

    server: Server

    async def exchange(self, path: bytes, body: bytes | None, *, root: bool = False) -> Answer:
        answer = await self.server.exchange(path, body, root=root)
        if answer.status in BUSY:
            raise Failed(f"answered {answer.status}")
        return answer


@dataclass
class Asked:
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
            if error.status in BUSY:
                raise
            return None
        self.is_sglang = "matched_stop" in made.completion["choices"][0]
        return made

    async def tokens(self, asked: Json) -> list[int]:
        """Empty if the server gives none."""
        body = {**asked, "add_special_tokens": False} | ({"model": self.model} if self.model else {})
        match await self.answer(partial(questions.look_up, path=b"/tokenize", body=body, root=True)):
            case {"tokens": list(ids)}:
                return ids
        return []

    async def rendered(self, body: bytes) -> list[int]:
        return await self.tokens(Conversation(body).to_render())

    async def text(self, ids: list[int]) -> str | None:
        return await self.answer(lambda server: questions.text_of(server, ids, self.model, False))

    async def is_special(self, token: int) -> bool:
        return await self.answer(lambda server: questions.is_special(server, self.model, token)) is not False

    async def answer(self, question: Callable[[Server], Awaitable[T]]) -> T | None:
        """A gateway may fail on a path that it lacks. That is believed only just after a generation."""
        with suppress(ApiError):
            return cast(T, await self.ask(lambda server: question(_Retried(server))))
        await self.one_token(self.body)
        with suppress(ApiError):
            return cast(T, await self.ask(lambda server: question(_Retried(server))))
        return None


async def ids_of(asked: Asked, number: str) -> bytes | None:
    """As text, between commas."""
    before, after = [await asked.tokens({"prompt": text}) for text in ("a", f"a{number}")]
    return b"," + rows.ids_text(after[len(before) :]) if before and after[len(before) :] else None


async def tokens_among(
    asked: Asked, spellings: set[str], number: str, separator: bytes | None
) -> dict[str, int] | None:
    """Those that are one token, with its id. None if the server does not say."""
    if separator and (ids := await asked.tokens({"prompt": number.join(["a", *spellings])})):
        _, *written = rows.ids_text(ids).split(separator)
        firsts = [int(each.partition(b",")[0]) for each in written if each]
        if len(firsts) == len(spellings) and (text := await asked.text(firsts)):
            found = zip(spellings, firsts, strict=True)
            return await asyncio.to_thread(lambda: {each: id for each, id in found if each in text})
    return None
