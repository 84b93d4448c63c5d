"""What a server's chat endpoint adds to a request, and its text endpoint does not.

Token-in mode has to add the same, or the model would get another prompt and be sampled in another way.
"""

import time
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar, cast

import msgspec
from cachetools import LRUCache

from rollbook.core.errors import ApiError
from rollbook.engines.forms.engine_tokens import Conversation, wrong_tokenizer
from rollbook.engines.rendering.format import HARD_TEXT, Format
from rollbook.engines.rendering.text import after_stand_in
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.engines.upstream import Rejected
from rollbook.wire.engine_answer import TokenIds
from rollbook.wire.engine_failures import failure, unusable
from rollbook.wire.parsing.fields import Json, invalid
from rollbook.wire.parsing.jsontext import dumps

T = TypeVar("T")
Question = Callable[[Server], Awaitable[T]]

_SAMPLING = ("temperature", "top_p", "top_k", "min_p", "repetition_penalty")
_SWITCHES: list[Json] = [
    {},
    *({"enable_thinking": on, "thinking": on} for on in (False, True)),
    *({"reasoning_effort": effort} for effort in ("low", "medium", "high", "xhigh", "max")),
    {"low_effort": True},
    {"medium_effort": True},
]
"""The options of templates that change how a reply is opened."""
_ROLES = {"user", "tool", "system", "developer"}
SPLITS_OTHERWISE = "splits text into other tokens than `tokenizer` does. Give that the server's own files."
_SAID = "Something new."


class _Rendered(msgspec.Struct):
    tokens: TokenIds


class ChatDefaults:
    """All of a cluster's servers are taken to be set up alike."""

    def __init__(
        self,
        format: Format,
        config: Json | None,
        ask: Callable[[str, Question[Any]], Awaitable[Any]],
        off_loop: Callable[..., Awaitable[Any]],
    ) -> None:
        """`ask` puts a question to a rollout's server, and `off_loop` runs its work with `format`."""
        self._format, self._config, self._ask, self._off_loop = format, config, ask, off_loop
        self._known: LRUCache[Hashable, tuple[float, Any]] = LRUCache(256)

    async def match_tokenizer(self, rollout: str, model: Any) -> None:
        """The server tokenises a sample's first turn and the worker its others, so they have to agree."""

        async def question(server: Server) -> bool:
            tokens = await hard_text_ids(server, model)
            return bool(tokens) and not await self._off_loop(rollout, self._format.agree_with, tokens)

        if await self._remembered(rollout, ("splits otherwise", str(model)), question):
            raise ApiError(502, "wrong_tokenizer", f"The model server {SPLITS_OTHERWISE}")

    async def switches(self, rollout: str, conversation: Conversation) -> Json | None:
        """The server's defaults for the template, or None if it does not render prompts on request."""
        if not self._format.is_templated:
            return None

        async def question(server: Server) -> Json | None:
            probe = Conversation(dumps(conversation.rendering | {"messages": questions.GREETING}))
            tokens = _tokens(await questions.look_up(server, b"/tokenize", probe.to_render(), root=True))
            found: Json | None = await self._off_loop(rollout, self._match, probe, tokens) if tokens else None
            return found

        return await self._remembered(rollout, dumps(conversation.rendering), question)

    def _match(self, probe: Conversation, tokens: list[int]) -> Json:
        """Only what follows the user's text has to agree, since the server renders how a prompt starts."""
        said = questions.GREETING[0]["content"]
        _, found, theirs = self._format.decode(tokens).rpartition(said)
        if not found:
            raise wrong_tokenizer()
        self._format.render(probe)  # The request's own options may be at fault.
        asked = probe.options
        for switches in _SWITCHES:
            probe.options = switches | asked
            with suppress(ValueError):
                if self._format.decode(self._format.render(probe)).rpartition(said)[2] == theirs:
                    return switches
        why = f"The model server ends a prompt with {theirs[:200]!r}, which the configured format does not"
        raise ApiError(502, "wrong_template", f"{why}. Give `tokenizer` the server's template and defaults.")

    async def joins_otherwise(self, rollout: str, conversation: Conversation, switches: Json) -> bool:
        """Whether the server's template writes a turn like the new ones in another way than the format."""

        async def question(role: str, in_parts: bool, server: Server) -> bool:
            probe = _probe(conversation, role, in_parts=in_parts)
            tokens = _tokens(await questions.look_up(server, b"/tokenize", probe.to_render(), root=True))
            probe.options = switches | probe.options
            return bool(tokens and await self._off_loop(rollout, self._differs, probe, tokens))

        for kind in conversation.new_kinds():
            if kind[0] in _ROLES and await self._remembered(
                rollout, (kind, dumps(conversation.rendering)), partial(question, *kind)
            ):
                return True
        return False

    def _differs(self, probe: Conversation, tokens: list[int]) -> bool:
        with suppress(ValueError):  # The call's own join then says what the format cannot take.
            ours, theirs = (after_stand_in(self._format, ids) for ids in (self._format.render(probe), tokens))
            if ours and theirs and _SAID in self._format.decode(tokens):
                return self._format.decode(theirs) != self._format.decode(ours)
        return False

    async def render(self, rollout: str, conversation: Conversation) -> list[int]:
        """The very prompt that the chat endpoint would make."""

        async def question(server: Server) -> list[int]:
            answer = await _demand(server, b"/tokenize", conversation.to_render(), root=True)
            try:
                return msgspec.json.decode(answer, type=_Rendered).tokens
            except ValueError:
                raise unusable("its rendering of the prompt has no token ids") from None

        tokens: list[int] = await self._ask(rollout, question)
        return tokens

    async def sampling(self, rollout: str, conversation: Conversation) -> Json:
        """The model's own settings for those that the request leaves out. vLLM applies them by itself."""
        if not (unset := [key for key in _SAMPLING if not conversation.sets(key)]):
            return {}
        source = await self._remembered(rollout, "sampling", questions.sampling_defaults)
        if source == "model" and self._config is None:
            why = "SGLang would sample as the model's generation_config.json says, and `tokenizer` has none"
            raise ApiError(
                502, "no_generation_config", f"{why}. Copy it there, or write {{}} if it has none."
            )
        config = self._config or {}
        own = {key: config[key] for key in unset if config.get(key) is not None}
        if not own or source == "model":
            return own
        return (
            {} if source or questions.is_vllm(await self._listed_model(rollout, conversation.model)) else own
        )

    async def limit(self, rollout: str, model: Any, used: int) -> int:
        """A chat completion with no limit may fill the context. A text completion has to say so."""
        if not (listed_model := await self._listed_model(rollout, model)):
            raise invalid("Set `max_tokens`: the model server does not list its `max_model_len`.")
        ask = partial(questions.look_up, path=b"/server_info", root=True)
        options = (
            await self._remembered(rollout, "options", ask)
            if listed_model.get("owned_by") == "sglang"
            else None
        )
        room = questions.room_for_reply(listed_model, used, options)
        if questions.is_vllm(listed_model) and (self._config or {}).get("max_new_tokens"):
            question = partial(questions.reply_limit, model=model, asked=None)
            most = await self._remembered(rollout, ("limit", str(model)), question)
            room = min(room, most or room)
        return max(1, room)  # The engine's own error tells of a full context.

    async def context(self, rollout: str, model: Any) -> int | None:
        with suppress(ApiError):  # A gateway may list no models.
            if listed_model := await self._listed_model(rollout, model):
                return int(listed_model["max_model_len"])
        return None

    async def _listed_model(self, rollout: str, model: Any) -> Json | None:
        return questions.find_listed_model(await self._remembered(rollout, "models", _models), model)

    async def _remembered(self, rollout: str, key: Hashable, question: Question[T]) -> T | None:
        """One call asks again when an answer is old, while the others go on with that one."""
        until, answer = self._known.get(key, (0, None))
        if time.monotonic() < until:
            return cast(T | None, answer)
        if until:
            self._known[key] = time.monotonic() + questions.KNOWN_S, answer

        async def once(server: Server) -> Any:
            fresh = await question(server)
            self._known[key] = time.monotonic() + questions.KNOWN_S, fresh
            return fresh

        try:
            found: T | None = await self._ask(rollout, once)
        except ApiError:
            self._known.pop(key, None)
            raise
        return found


async def hard_text_ids(server: Server, model: Any) -> list[int] | None:
    body = {"prompt": HARD_TEXT, "add_special_tokens": False} | ({"model": model} if model else {})
    return _tokens(await questions.look_up(server, b"/tokenize", body, root=True))


def _probe(conversation: Conversation, role: str, *, in_parts: bool) -> Conversation:
    """A stand-in with a turn of that role after its reply, or two results of tools."""
    new: list[Json] = [
        {"role": role, "content": [{"type": "text", "text": _SAID}] * 2 if in_parts else _SAID}
    ]
    reply: Json = {"role": "assistant"}
    if role == "tool":
        ids = "abcdefghi", "bcdefghij"
        reply["tool_calls"] = [{"id": id, "type": "function", "function": {"name": "f"}} for id in ids]
        new = [new[0] | {"tool_call_id": id, "name": "f"} for id in ids]
    tools = [{"type": "function", "function": {"name": "f", "parameters": {"type": "object"}}}]
    asked = {"messages": [*questions.GREETING, reply, *new], "tools": tools if role == "tool" else None}
    return Conversation(dumps(conversation.rendering | asked)).stand_in()


async def _demand(server: Server, path: bytes, body: Any = None, *, root: bool = False) -> bytes:
    status, answer = await questions.ask(server, path, body, root=root)
    if status == questions.NOT_IMPLEMENTED:
        raise failure(status, answer)
    if status != 200:
        raise Rejected(status, answer, {b"content-type": b"application/json"})
    return answer


async def _models(server: Server) -> Any:
    return questions.parsed(200, await _demand(server, b"/models"))


def _tokens(answer: Any) -> list[int] | None:
    with suppress(msgspec.ValidationError):
        return msgspec.convert(answer, _Rendered).tokens
    return None
