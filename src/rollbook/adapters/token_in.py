"""Token-in mode: the engine gets the parent's exact tokens and the new turns, so nothing is re-tokenised."""

import asyncio
import gc
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Any, NamedTuple, Protocol, Self, TypeVar
from weakref import WeakValueDictionary

from cachetools import LRUCache

from rollbook.adapters.chat_defaults import ChatDefaults, Question
from rollbook.adapters.rendering import generation_config, load_format
from rollbook.adapters.rendering.control_tokens import ControlTokens
from rollbook.adapters.rendering.text import after_stand_in, closed_by, shown
from rollbook.adapters.upstream import Rejected, Upstreams
from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB, TOKENISED_BYTES
from rollbook.wire import rows
from rollbook.wire.engine import Generation
from rollbook.wire.engine_tokens import Conversation, check_vocabulary
from rollbook.wire.jsontext import dumps
from rollbook.wire.setbacks import unusable

T = TypeVar("T")


class Ancestors(Protocol):
    async def __call__(self, rollout: str, call: str, /, *, from_parent: bool = True) -> list[bytes]:
        """The rows of a call's ancestors, oldest first. Without `from_parent`, its own is the last."""


_CACHED_BYTES = 96 * MIB
_TAIL_BYTES = 2048
"""Some hundreds of tokens, of which a reply's header takes a few."""
_PIECE_CHARACTERS = 2**16
_UNCOUNTED_BYTES = MIB // 2
"""So much text takes half a second at the worst, so it is left to the engine to say whether it fits."""
_SEAM_TOKENS = 8
"""Cutting a text in two adds no more than this."""


class _Prompt(NamedTuple):
    """Kept as the engine is sent it, so that a continuation does no work for each of its parent's tokens."""

    text: bytes
    """As `Generation.prompt`."""
    tokens: int

    def plus(self, ids: list[int]) -> "_Prompt":
        return _Prompt(self.text + rows.ids_text(ids), self.tokens + len(ids))

    def tail(self) -> list[int]:
        start = self.text.rfind(b",", 0, max(0, len(self.text) - _TAIL_BYTES)) + 1
        return rows.prompt_ids(self.text[start:])


_EMPTY = _Prompt(b"", 0)


class _Sequence(NamedTuple):
    prompt: _Prompt
    reply: list[int]

    def size(self) -> int:
        return len(self.prompt.text) + 40 * len(self.reply)


class TokenIn(Upstreams):
    extends_parents = True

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
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        # Keyed by a digest of the tokens themselves, so no retry or restore can make an entry wrong.
        self._recent = LRUCache[bytes, _Sequence](_CACHED_BYTES, _Sequence.size)

    async def __aenter__(self) -> Self:
        assert self._settings.tokenizer
        self._format = await asyncio.to_thread(load_format, self._settings.tokenizer, self._settings.renderer)
        self._controls = await asyncio.to_thread(ControlTokens, self._format)
        config = await asyncio.to_thread(generation_config, self._settings.tokenizer)
        self._defaults = ChatDefaults(self._format, config, self._question, self._off_loop)
        gc.freeze()  # Or every full collection would walk those libraries, with the event loop stopped.
        return await super().__aenter__()

    async def __aexit__(self, *_: object) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)
        await super().__aexit__()

    async def _chat(
        self, rollout: str, body: bytes, call: str = "", basis: bytes | None = None, parent: str = ""
    ) -> Generation:
        with _rendering():
            conversation = Conversation(body)  # Decoding holds the GIL, so a thread would not free the loop.
        if conversation.needs_engine:
            return await super()._chat(rollout, body)
        before = await self._parent(rollout, call, basis, parent) if basis else None
        prompt, inherited = await self._prompt(rollout, conversation, before)
        added = await self._defaults.sampling(rollout, conversation) | conversation.stopping(
            self._format.stop_ids
        )
        if conversation.max_tokens is None:
            added["max_tokens"] = await self._defaults.limit(rollout, conversation.model, prompt.tokens)
        request = conversation.completion_body(prompt.text, added)
        skip = inherited - 1 if inherited and basis and rows.has_experts(basis) else 0

        generation = await self._generate(rollout, request, chat=False, skip_experts=skip)
        if generation.prompt != prompt.text:
            raise unusable("its prompt token ids are not the ones that it was sent")
        generation = generation._replace(added=dumps(added))
        sequence = _Sequence(prompt, generation.token_ids)
        self._recent[rows.tokens_digest(generation)] = sequence
        return await self._off_loop(rollout, self._as_chat, conversation, generation, sequence, call)

    async def _parent(self, rollout: str, call: str, basis: bytes, parent: str) -> _Sequence:
        if known := self._recent.get(digest := rows.tokens_digest_of(basis)):
            if call:
                del self._recent[digest]  # Most calls have one child, and the ledger serves any other.
            return known
        chain = await (
            self._ancestors(rollout, parent, from_parent=False) if parent else self._ancestors(rollout, call)
        )
        text, tokens, reply = await asyncio.to_thread(rows.last_tokens, chain)
        return _Sequence(_Prompt(text, tokens), reply)

    async def _prompt(
        self, rollout: str, conversation: Conversation, parent: _Sequence | None
    ) -> tuple[_Prompt, int]:
        """The tokens, and how many of them are the parent's: all of its tokens, or 0."""
        off_loop = partial(self._off_loop, rollout)
        await self._check_size(rollout, conversation, whole=not parent)
        switches = await self._defaults.switches(rollout, conversation)
        rendered = None
        if (
            parent
            and switches is not None
            and await self._defaults.joins_otherwise(rollout, conversation, switches)
        ):
            await off_loop(lambda: self._controls.mask(conversation, whole=False))
            # Its template may number the turns.
            rendered = await self._defaults.render(rollout, conversation.stand_in(whole=True))
        if made := await off_loop(self._joined, conversation, parent, switches or {}, rendered):
            return made
        if parent:
            await self._check_size(rollout, conversation, whole=True)
        await off_loop(lambda: self._controls.mask(conversation, whole=True))
        if switches is None:
            ids = await off_loop(self._format.render, conversation)
        else:
            ids = await self._defaults.render(rollout, conversation)
        return await off_loop(lambda: _EMPTY.plus(self._controls.unmasked(ids, conversation))), 0

    async def _check_size(self, rollout: str, conversation: Conversation, *, whole: bool) -> None:
        """Refuses text that cannot fit. It is counted in pieces, between which other rollouts get their turn.

        Tokenised whole, some text takes a second and 150 MiB for each MiB.
        """
        if (size := conversation.size(whole=whole)) < _UNCOUNTED_BYTES:
            return
        context = await self._defaults.context(rollout, conversation.model)
        if size > TOKENISED_BYTES:
            raise _too_long(context, f"{size} bytes of text to tokenise, and the limit is {TOKENISED_BYTES}")
        text, tokens = "".join(conversation.inputs(whole=whole)), 0
        for at in range(0, len(text) if context else 0, _PIECE_CHARACTERS):
            ids = await self._off_loop(rollout, self._format.encode, text[at : at + _PIECE_CHARACTERS])
            if context and (tokens := tokens + len(ids) - _SEAM_TOKENS) > context:
                raise _too_long(context, f"at least {tokens} input tokens")

    def _joined(
        self,
        conversation: Conversation,
        parent: _Sequence | None,
        switches: dict[str, Any],
        rendered: list[int] | None,
    ) -> tuple[_Prompt, int] | None:
        """`rendered` is the server's rendering of the masked stand-in, if the format's would not do."""
        conversation.options = switches | conversation.options
        self._format.check(conversation)
        if not parent:
            return None
        tail, reply = parent.prompt.tail(), parent.reply
        if rendered is None:
            self._controls.mask(conversation, whole=False)
            ids = self._format.extend(tail, reply, conversation)
        else:
            turns = after_stand_in(self._format, rendered)
            ids = turns and tail + closed_by(reply, turns)
        if not ids or ids[: len(tail)] != tail:
            return None
        ids = self._controls.unmasked(ids[len(tail) :], conversation)
        return parent.prompt.plus(ids), parent.prompt.tokens + len(reply) if ids[: len(reply)] == reply else 0

    def _as_chat(
        self, conversation: Conversation, made: Generation, tokens: _Sequence, call: str
    ) -> Generation:
        check_vocabulary(made, self._format.decode)
        reply = shown(self._format, tokens.reply, made.completion["choices"][0], conversation)
        parsed = self._format.parse(tokens.prompt.tail(), reply, conversation)
        return conversation.as_chat(made, parsed, call)

    async def _question(self, rollout: str, question: Question[T]) -> T:
        return await self._ask(rollout, lambda url: question(self.pool.informant(url)))

    async def _off_loop(self, rollout: str, work: Callable[..., T], *arguments: Any) -> T:
        """A rollout has one place in the thread's queue, however many calls it makes."""
        async with self._turns.setdefault(rollout, asyncio.Lock()):
            with _rendering():
                return await asyncio.get_running_loop().run_in_executor(self._thread, work, *arguments)


def _too_long(context: int | None, has: str) -> Rejected:
    """In the engines' words, on which agents shorten their histories."""
    most = f"is {context} tokens" if context else "is exceeded"
    message = f"This model's maximum context length {most}. However, your request has {has}."
    error = {"message": message, "type": "BadRequestError", "code": "context_length_exceeded"}
    return Rejected(400, dumps({"error": error}), {b"content-type": b"application/json"})


@contextmanager
def _rendering() -> Iterator[None]:
    try:
        yield
    except (ValueError, TypeError, KeyError) as error:
        raise ApiError(
            400, "cannot_render", f"The model's format cannot take this request: {error}."
        ) from error
