"""Token-in mode: the engine gets the parent's exact tokens and the new turns, so nothing is re-tokenised."""

import asyncio
import gc
from array import array
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, Self, TypeVar

from cachetools import LRUCache, TTLCache

from rollbook.adapters.rendering import load_format
from rollbook.adapters.upstream import Upstreams
from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.wire import rows
from rollbook.wire.engine import Generation
from rollbook.wire.engine_tokens import Conversation, check_vocabulary
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.setbacks import unusable

T = TypeVar("T")
Ancestors = Callable[[str, str], Awaitable[list[bytes]]]
"""Given a rollout and one of its calls, the rows of that call's ancestors, oldest first."""

_CACHED_TOKENS = 2**24
_CONTEXT_TTL_S = 60
_SLACK_TOKENS = 32
"""SGLang keeps a few tokens of the context for itself, and refuses a request that would need them."""


class _Sequence(NamedTuple):
    """Four bytes a token: thousands of these wait on the engine at once."""

    prompt: "array[int]"
    reply: list[int]


class TokenIn(Upstreams):
    def __init__(
        self,
        urls: Sequence[str],
        settings: Engine,
        weight_version: Callable[[], str | None],
        ancestors: Ancestors,
    ) -> None:
        super().__init__(urls, settings, weight_version)
        self._ancestors = ancestors
        self._thread = ThreadPoolExecutor(1, "tokenizer")
        # Keyed by a digest of the tokens themselves, so no retry or restore can make an entry wrong.
        self._recent = LRUCache[bytes, _Sequence](_CACHED_TOKENS, lambda s: len(s.prompt) + 10 * len(s.reply))
        self._contexts: TTLCache[str, int] = TTLCache(64, _CONTEXT_TTL_S)

    async def __aenter__(self) -> Self:
        assert self._settings.tokenizer
        self._format = await asyncio.to_thread(load_format, self._settings.tokenizer, self._settings.renderer)
        gc.freeze()  # Or every full collection would walk those libraries, with the event loop stopped.
        return await super().__aenter__()

    async def __aexit__(self, *_: object) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)
        await super().__aexit__()

    async def generate(
        self, rollout: str, body: bytes, call: str = "", basis: bytes | None = None
    ) -> Generation:
        conversation = await self._off_loop(Conversation, body)
        if conversation.needs_engine:
            return await super().generate(rollout, body)
        parent = await self._parent(rollout, call, basis) if basis else None
        prompt, ids, inherited = await self._off_loop(self._prompt, conversation, parent)
        limit = conversation.max_tokens or await self._room(rollout, conversation.model, len(prompt))
        request = conversation.completion_body(ids, limit, self._format.stop_ids)
        skip = inherited - 1 if inherited and basis and rows.has_experts(basis) else 0

        generation = await self._generate(rollout, request, chat=False, skip_experts=skip)
        if generation.prompt[:-1] != ids[1:-1]:
            raise unusable("its prompt token ids are not the ones that it was sent")
        sequence = _Sequence(prompt, generation.token_ids)
        self._recent[rows.tokens_digest(generation)] = sequence
        return await self._off_loop(self._as_chat, conversation, generation, sequence, call)

    async def _parent(self, rollout: str, call: str, basis: bytes) -> _Sequence:
        if known := self._recent.pop(rows.tokens_digest_of(basis), None):
            return known  # Most calls have one child, and the ledger serves any other.
        chain = await self._ancestors(rollout, call)
        prompt, reply = await asyncio.to_thread(rows.last_tokens, chain)
        return _Sequence(array("I", prompt), reply)

    def _prompt(
        self, conversation: Conversation, parent: _Sequence | None
    ) -> tuple["array[int]", bytes, int]:
        """The tokens, their JSON, and how many of them are the parent's: all of its tokens, or 0."""
        ids, inherited = None, 0
        if parent:
            prompt, reply = parent.prompt.tolist(), parent.reply
            ids = self._format.extend(prompt, reply, conversation)
            if ids and ids[len(prompt) : len(prompt) + len(reply)] == reply:
                inherited = len(prompt) + len(reply)
        ids = ids or self._format.render(conversation)
        return array("I", ids), dumps(ids), inherited

    def _as_chat(
        self, conversation: Conversation, made: Generation, tokens: _Sequence, call: str
    ) -> Generation:
        check_vocabulary(made, self._format.decode(tokens.reply[:256]))
        parsed = self._format.parse(tokens.prompt.tolist(), tokens.reply, conversation)
        return conversation.as_chat(made, parsed, call)

    async def _room(self, rollout: str, model: Any, used: int) -> int:
        """A chat completion with no limit may fill the context. A text completion has to say so."""
        if (context := self._contexts.get(str(model))) is None:
            cards = loads(await self.models(rollout)).get("data") or ()
            lengths = {card.get("id"): card["max_model_len"] for card in cards if card.get("max_model_len")}
            if not lengths:
                why = "Set `max_tokens`: the model server does not list its `max_model_len`."
                raise ApiError(400, "invalid_request", why)
            context = self._contexts[str(model)] = lengths.get(str(model)) or min(lengths.values())
        return max(1, context - used - _SLACK_TOKENS)  # The engine's own error tells of a full context.

    async def _off_loop(self, work: Callable[..., T], *arguments: Any) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, work, *arguments)
        except (ValueError, TypeError, KeyError) as error:
            raise ApiError(
                400, "cannot_render", f"The model's format cannot take this request: {error}."
            ) from error
