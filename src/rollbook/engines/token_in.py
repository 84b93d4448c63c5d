"""Token-in mode: the engine gets the parent's exact tokens and the new turns, so nothing is re-tokenised."""

import asyncio
import gc
from bisect import bisect
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Any, NamedTuple, Protocol, Self, TypeVar
from weakref import WeakValueDictionary

from cachetools import LRUCache

from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB, TOKENISED_BYTES
from rollbook.engines.chat_defaults import ChatDefaults
from rollbook.engines.drawing import present_drawing
from rollbook.engines.forms.engine_tokens import (
    MARKER,
    Conversation,
    Parsed,
    bytes_of,
    check_vocabulary,
    framing_of,
)
from rollbook.engines.forms.last_turns import Seen
from rollbook.engines.forms.partial import Partial
from rollbook.engines.forms.pins import noting
from rollbook.engines.rendering.control_tokens import ControlTokens
from rollbook.engines.rendering.fragments import sglangs_bytes
from rollbook.engines.rendering.loading import generation_config, load_format
from rollbook.engines.rendering.text import after_stand_in, closed_by, shortened, shown
from rollbook.engines.resume import split_chat
from rollbook.engines.servers.questions import Server
from rollbook.engines.upstream import Upstreams, too_long
from rollbook.wire import rows
from rollbook.wire.engine_answer import ASK_FOR, Generation, matched_stop
from rollbook.wire.hashed import Hashed
from rollbook.wire.origins import has_media
from rollbook.wire.parsing.bounds import load_stored
from rollbook.wire.parsing.fields import Json
from rollbook.wire.tool_use import ToolUse

T = TypeVar("T")


class Ancestors(Protocol):
    async def __call__(self, rollout: str, call: str, /, *, from_parent: bool = True) -> list[bytes]:
        """The rows of a call's ancestors, oldest first. Without `from_parent`, its own is the last."""


_CACHED_BYTES = 96 * MIB
_SEEN_BYTES = 32 * MIB
_TAIL_BYTES = 2048
"""Some hundreds of tokens, of which a reply's header takes a few."""
_PIECE_CHARACTERS = 2**16
_UNCOUNTED_BYTES = MIB // 2
"""So much text takes half a second at the worst, so it is left to the engine to say whether it fits."""
_LANE_BYTES = 2**17, 2**20
"""Texts of each size have a thread of their own, so that none waits for one that is far longer."""
_ON_LOOP_BYTES = 2**15
"""So much text usually takes a millisecond or two, to which a thread would add a good part."""
_REPLY_TOKEN_BYTES, _LOGPROB_BYTES = 8, 64
"""Reading a token of a reply, and listing a logprob, take as long as tokenising so much text."""
_SEAM_TOKENS = 8
"""Cutting a text in two adds no more than this."""


class _Prompt(NamedTuple):
    """Kept as the engine is sent it, so that a continuation does no work for each of its parent's tokens."""

    hashed: Hashed
    tokens: int

    @property
    def text(self) -> bytes:
        """As `Generation.prompt`."""
        return self.hashed.text

    def plus(self, ids: list[int]) -> "_Prompt":
        return _Prompt(self.hashed.plus(rows.ids_text(ids)), self.tokens + len(ids))

    def tail(self) -> list[int]:
        start = self.text.rfind(b",", 0, max(0, len(self.text) - _TAIL_BYTES)) + 1
        return rows.prompt_ids(self.text[start:])


_EMPTY = _Prompt(Hashed(), 0)


class _Sequence(NamedTuple):
    prompt: _Prompt
    reply: list[int]
    framing: str | None
    unexpanded: bytes = b""
    """If the prompt has media and this is known: its ids with one placeholder for each."""

    def size(self) -> int:
        return (
            self.prompt.hashed.memory()
            + 40 * len(self.reply)
            + len(self.framing or "")
            + len(self.unexpanded)
        )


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
        self._lanes = [ThreadPoolExecutor(1, "tokenizer") for _ in (0, *_LANE_BYTES)]
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        # Keyed by a digest of the tokens themselves, so no retry or restore can make an entry wrong.
        self._recent = LRUCache[bytes, _Sequence](_CACHED_BYTES, _Sequence.size)
        self._seen = LRUCache[str, Seen](_SEEN_BYTES, lambda seen: seen.memory)

    async def __aenter__(self) -> Self:
        assert self._settings.tokenizer
        self._format = await asyncio.to_thread(load_format, self._settings.tokenizer, self._settings.renderer)
        self._controls = await asyncio.to_thread(ControlTokens, self._format)
        config = await asyncio.to_thread(generation_config, self._settings.tokenizer)
        self._defaults = ChatDefaults(self._format, config, self._question, self._off_loop)
        gc.freeze()  # Or every full collection would walk those libraries, with the event loop stopped.
        return await super().__aenter__()

    async def __aexit__(self, *_: object) -> None:
        for lane in self._lanes:
            lane.shutdown(wait=False, cancel_futures=True)
        await super().__aexit__()

    async def _chat(
        self,
        rollout: str,
        body: bytes,
        call: str = "",
        basis: bytes | None = None,
        parent: str = "",
        tools: ToolUse | None = None,
        *,
        logprobs: bool = True,
    ) -> Generation:
        with _rendering():
            # Decoding holds the GIL, so a thread would not free the loop.
            conversation = Conversation(body, self._seen.get(rollout))
        conversation.lists_logprobs = logprobs
        if call and conversation.seen.memory < _SEEN_BYTES // 16:
            self._seen[rollout] = conversation.seen
        extends = basis and (conversation.needs_only_media or not conversation.needs_engine)
        before = await self._parent(rollout, call, basis, parent) if basis and extends else None
        if conversation.needs_engine:
            if not before:
                return await super()._chat(rollout, body, tools=tools)
            return await self._at_chat_endpoint(
                rollout, body, tools, partial(self._with_media, rollout, before)
            )
        prompt, inherited = await self._prompt(rollout, conversation, before)
        added = await self._defaults.sampling(rollout, conversation) | conversation.stopping(
            self._format.stop_ids
        )
        if any(map(self._controls.spells_special, conversation.stops)):
            added["skip_special_tokens"] = (
                False  # The engine looks for stop strings in the text that it shows.
            )
        if conversation.max_tokens is None:
            added["max_tokens"] = await self._defaults.limit(rollout, conversation.model, prompt.tokens)
        request = conversation.completion_body(prompt.text, added)
        skip = inherited - 1 if inherited and basis and rows.has_experts(basis) else 0

        generation = await self._text(rollout, request, skip)
        generation = noting(generation.answering(prompt.hashed), added)
        sequence = _Sequence(prompt, generation.token_ids, conversation.framing)
        size = len(sequence.reply) * (_REPLY_TOKEN_BYTES + _LOGPROB_BYTES * conversation.logprobs_a_token())
        as_chat = partial(self._as_chat, conversation, generation, sequence, call)
        served = await self._off_loop(rollout, as_chat, size=min(size, _ON_LOOP_BYTES))
        self._recent[rows.tokens_digest(served)] = sequence._replace(reply=served.token_ids)
        return served

    async def _with_media(self, rollout: str, parent: _Sequence, body: bytes) -> Generation:
        """Only the engine can count an image's tokens, so it gets placeholders. See journal/images.md."""
        with _rendering():
            conversation = Conversation(body, self._seen.get(rollout))
        chat = partial(self._generate, rollout, body, chat=True)
        ask = partial(self._unexpanded, conversation=conversation, parent=parent)
        if not (ids := await self._question(rollout, ask)):
            return await chat()
        drawing = present_drawing()
        drawing.unexpanded = ids
        try:
            made = await chat()
        finally:
            were_sent, drawing.unexpanded = drawing.unexpanded, None
        if were_sent:
            prompt = _Prompt(Hashed(made.prompt), made.prompt.count(b","))
            sequence = _Sequence(prompt, made.token_ids, conversation.framing, rows.ids_text(ids))
            self._recent[rows.tokens_digest(made)] = sequence
        return made

    async def _unexpanded(
        self, server: Server, conversation: Conversation, parent: _Sequence
    ) -> list[int] | None:
        """The parent's tokens and the new turns, with a placeholder for each medium. Only vLLM takes that."""
        # With a presence penalty, a continuation takes a request for each token.
        if parent.framing != conversation.framing or parent.framing is None or conversation.penalises:
            return None
        if not await split_chat.settled(server, {"model": conversation.model, "max_tokens": 1}, [0]):
            return None
        earlier = conversation.before_reply().to_render()
        start = rows.prompt_ids(parent.unexpanded or parent.prompt.text)
        if not parent.unexpanded and any(map(has_media, earlier["messages"])):
            if not (forms := await split_chat.both_forms(server, earlier | ASK_FOR)):
                return None
            start = shortened(self._format, start, forms[0], rows.prompt_ids(forms[1])) or forms[0]
        rendered = await split_chat.unexpanded(server, conversation.stand_in().to_render() | ASK_FOR)
        turns = after_stand_in(self._format, rendered or [])
        return start + closed_by(parent.reply, turns) if turns else None

    async def _parent(self, rollout: str, call: str, basis: bytes, parent: str) -> _Sequence:
        if known := self._recent.get(digest := rows.tokens_digest_of(basis)):
            if call:
                del self._recent[digest]  # Most calls have one child, and the ledger serves any other.
            return known
        chain = await (
            self._ancestors(rollout, parent, from_parent=False) if parent else self._ancestors(rollout, call)
        )
        text, tokens, reply = await asyncio.to_thread(rows.last_tokens, chain)
        return _Sequence(
            _Prompt(Hashed(text), tokens), reply, framing_of(load_stored(rows.request_of(chain[-1])))
        )

    async def _prompt(
        self, rollout: str, conversation: Conversation, parent: _Sequence | None
    ) -> tuple[_Prompt, int]:
        """The tokens, and how many of them are the parent's: all of its tokens, or 0."""
        size = await self._checked_size(rollout, conversation, whole=not parent)
        await self._defaults.match_tokenizer(rollout, conversation.model)
        switches = await self._defaults.switches(rollout, conversation)
        if parent and not await self._starts_alike(rollout, conversation, parent, switches):
            parent, size = None, await self._checked_size(rollout, conversation, whole=True)
        if self._format.counts_turns:
            size = max(size, _ON_LOOP_BYTES)
        off_loop = partial(self._off_loop, rollout, size=size)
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
            off_loop = partial(off_loop, size=await self._checked_size(rollout, conversation, whole=True))
        await off_loop(lambda: self._controls.mask(conversation, whole=True))
        if switches is None:
            ids = await off_loop(self._format.render, conversation)
        else:
            ids = await self._defaults.render(rollout, conversation)
        return await off_loop(lambda: _EMPTY.plus(self._controls.unmasked(ids, conversation))), 0

    async def _starts_alike(
        self, rollout: str, conversation: Conversation, parent: _Sequence, switches: Json | None
    ) -> bool:
        """Whether the parent's prompt starts as this one's would, with the same tools and instructions."""
        if parent.framing is None or parent.framing == conversation.framing:
            return parent.framing is not None
        opening = conversation.opening()
        size = await self._checked_size(rollout, opening, whole=True)
        if switches is None:
            ids = await self._off_loop(rollout, self._format.render, opening, size=size)
        else:
            ids = await self._defaults.render(rollout, opening)

        def compare() -> bool:
            theirs = rows.prompt_ids(parent.prompt.text)[: 2 * len(ids)]
            return self._format.decode(theirs).startswith(self._format.decode(ids).partition(MARKER)[0])

        return await self._off_loop(rollout, compare, size=max(size, _ON_LOOP_BYTES))

    async def _checked_size(self, rollout: str, conversation: Conversation, *, whole: bool) -> int:
        """Refuses text that cannot fit. It is counted in pieces, between which other rollouts get their turn.

        Tokenised whole, some text takes a second and 150 MiB for each MiB.
        """
        if not whole and conversation.decoded_bytes < _ON_LOOP_BYTES:
            return conversation.decoded_bytes
        if (size := conversation.size(whole=whole)) < _UNCOUNTED_BYTES:
            return size
        context = await self._defaults.context(rollout, conversation.model)
        if size > TOKENISED_BYTES:
            raise too_long(context, f"{size} bytes of text to tokenise, and the limit is {TOKENISED_BYTES}")
        text, tokens = "".join(conversation.inputs(whole=whole)), 0
        for at in range(0, len(text) if context else 0, _PIECE_CHARACTERS):
            ids = await self._off_loop(rollout, self._format.encode, text[at : at + _PIECE_CHARACTERS])
            if context and (tokens := tokens + len(ids) - _SEAM_TOKENS) > context:
                raise too_long(context, f"at least {tokens} input tokens")
        return size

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
            said = self._format.decode(turns or [])
            # Its template may have put some of them before the reply, where the parent's tokens lack them.
            has_all = all(
                each["content"].strip() in said
                for each in conversation.since_reply()
                if each["role"] == "system"
            )
            ids = tail + closed_by(reply, turns) if turns and has_all else None
        if not ids or ids[: len(tail)] != tail:
            return None
        ids = self._controls.unmasked(ids[len(tail) :], conversation)
        return parent.prompt.plus(ids), parent.prompt.tokens + len(reply) if ids[: len(reply)] == reply else 0

    def _as_chat(
        self, conversation: Conversation, made: Generation, tokens: _Sequence, call: str
    ) -> Generation:
        choice, tail = made.completion["choices"][0], tokens.prompt.tail()
        parsed = self._format.parse(
            tail, shown(self._format, tokens.reply, choice, conversation), conversation
        )
        check_vocabulary(made, parsed, self._format.decode)
        if conversation.may_call and not parsed.calls and str(matched_stop(choice)).lstrip().startswith("<"):
            closed = self._format.parse(
                tail, tokens.reply, conversation
            )  # A harness may stop at a call's end.
            parsed = closed if closed.calls else parsed
        if conversation.one_call and len(parsed.calls) > 1:
            made, parsed = self._to_first_call(conversation, made, tail, parsed)
        spell = partial(sglangs_bytes, self._format) if "matched_stop" in choice else bytes_of
        return conversation.as_chat(made, parsed, call, spell)

    def _to_first_call(
        self, conversation: Conversation, made: Generation, tail: list[int], parsed: Parsed
    ) -> tuple[Generation, Parsed]:
        """As if the engine had stopped there, so that no call is trained on that the agent did not get."""
        if not (end := self._format.first_call_end(tail, made.token_ids, conversation)):
            return made, parsed
        kept, reply = made.token_ids[:end], Partial({}, made, "")
        reply.end(end, self._format.decode(kept), kept[-1])
        if (first := self._format.parse(tail, kept, conversation)).calls != parsed.calls[:1]:
            first = parsed._replace(calls=parsed.calls[:1])
        return reply.whole()._replace(
            restarts=made.restarts, added=made.added, provisional=made.provisional
        ), first

    async def _off_loop(
        self, rollout: str, work: Callable[..., T], *arguments: Any, size: int | None = None
    ) -> T:
        """Unless the text's `size` is known to be small. A rollout has one place in the queues."""
        if size is not None and size < _ON_LOOP_BYTES:
            with _rendering():
                return work(*arguments)
        lane = self._lanes[bisect(_LANE_BYTES, size or 0)]
        async with self._turns.setdefault(rollout, asyncio.Lock()):
            with _rendering():
                return await asyncio.get_running_loop().run_in_executor(lane, work, *arguments)


@contextmanager
def _rendering() -> Iterator[None]:
    try:
        yield
    except (ValueError, TypeError, KeyError) as error:
        raise ApiError(
            400, "cannot_render", f"The model's format cannot take this request: {error}."
        ) from error
