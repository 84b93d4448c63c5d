"""Going on with a reply that a weight update aborted, from the tokens that the engine returned.

Starting again would waste them, and would favour the replies that are short enough to fit between updates.
"""

import asyncio
import re
import secrets
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from cachetools import TTLCache

from rollbook.core.errors import ApiError
from rollbook.engines.forms import sglang_generate
from rollbook.engines.forms.engine_tokens import HALF_A_CHARACTER, Conversation
from rollbook.engines.forms.partial import (
    CannotContinue,
    Partial,
    counts_tokens,
    ends_within,
    forces_a_call,
    has_grammar,
    may_be_json,
    samples_otherwise,
)
from rollbook.engines.resume import known_settings, reply_parsers, sglang_parsers, split_chat, unasked
from rollbook.engines.resume.call_ids import CallIds
from rollbook.engines.resume.chunks import Piece
from rollbook.engines.resume.default_penalty import DefaultPenalty
from rollbook.engines.resume.last_step import LastSteps
from rollbook.engines.resume.streams import BY_ID, SglangStream, Stream
from rollbook.engines.servers import questions
from rollbook.engines.servers.probe import is_counting
from rollbook.engines.servers.questions import Server
from rollbook.engines.servers.setup import Setup
from rollbook.protocol.waiting import beside, now
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation, Interrupted, settings_of, token_limit, with_prompt
from rollbook.wire.engine_failures import BUSY, Dropped, Failed, Paused
from rollbook.wire.origins import has_media
from rollbook.wire.parsing.fields import Json, mapping
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.tool_use import tool_use

T = TypeVar("T")
Generate = Callable[[bytes, bytes, Stream | None, int], Awaitable[Generation]]
"""Given a body, its path, the stream that it asks for, and how many more rows of routed experts to skip."""
CHAT, TEXT = b"/chat/completions", b"/completions"
ONE_TOKEN = {"max_tokens": 1, "max_completion_tokens": None, "min_tokens": 0}

_TEXT_LIMIT = 16
"""Both engines' default for a text completion."""
_NO_SEED = -1
_TAIL_TOKENS = 8
_BIASED_TOKENS = 1024
"""vLLM admits a request with more, and then raises an error in its model runner."""
_CHUNKS_A_SAVE = 16
_STEPPING_S = 10.0
"""How long a reply may go on one token at a time. On a full server each token waits in the queue."""
_STEP_S = 0.5
_NO_STEPPING_S = 600.0
"""So long afterwards none tries there, or each would lose that time between any two updates."""
_FRAMING_EVERY_TURN = ("beam", "response_template")
"""These parsers of SGLang's make a grammar for a request with no tools too."""
_HALF_A_TAG = re.compile(r"(<|\[/)[^>\]\s]{0,32}\Z")


class Habits:
    """What a worker has found out about its servers, for all the replies that go on."""

    def __init__(self) -> None:
        self.setup = Setup()
        self.steps, self.ids, self.penalty = LastSteps(), CallIds(), DefaultPenalty(self.setup)
        self.too_slow_for_steps: TTLCache[Server, bool] = TTLCache(1024, _NO_STEPPING_S)

    def learn(self, server: Server, body: bytes, made: Generation) -> None:
        """From the answer to `body`."""
        self.steps.learn(server, body, made)
        self.ids.learn(server, made)


class Continuation:
    """It keeps what it has through any setback, so `finish` can be tried again, on any server."""

    def __init__(
        self,
        body: bytes,
        pieces: list[Piece],
        habits: Habits,
        *,
        chat: bool,
        name: Callable[[], str | None],
        experts: bool = False,
        unexpanded: list[int] | None = None,
    ) -> None:
        """The last of the `pieces` was aborted. With `experts`, the reply must have its routed experts.

        `name` gives the model to ask for now. The weights that began the reply may have been unloaded.
        `unexpanded` is the prompt with one placeholder for each medium, unless the server rendered it.
        """
        self._name = name
        self._body, self._aborted, self._habits = body, pieces[0].made, habits
        self.pieces = pieces
        """All so far. Only the first has its prompt."""
        self._chat, self._experts = chat, experts
        self._request: Json = loads(body if chat else settings_of(body))  # A prompt takes long to parse.
        self._request.pop("prompt", None)
        match self._request:
            case {"kv_transfer_params": {"prompt_token_ids": _}}:  # It was the first piece's prompt.
                del self._request["kv_transfer_params"]
        self._reply: Partial | None = None
        self._parser: reply_parsers.Parser | None = None
        self._limit: int | None = None
        self._stepped = self._torn = self._ended = False
        self._unsearched = False
        """The engine was not asked to look for stop strings in the latest piece."""
        self._grammar = has_grammar(self._request)
        self._media = chat and any(map(has_media, self._request.get("messages", ())))
        self._unexpanded = unexpanded
        self._penalty_checked = self._text_is_parsed = self._plain = False
        self._steps_s = self._longest_step_s = 0.0
        self.save_every_s = 0.0
        """With this, the rest is streamed where it can be."""
        self._stream_failed = self._made_grammar = self._streamed = False

    @property
    def tokens(self) -> int:
        return sum(len(each.made.token_ids) for each in self.pieces)

    def _renew_name(self) -> None:
        if name := self._name():
            self._request["model"] = name

    async def finish(self, server: Server, generate: Generate) -> Generation:
        """Raises `CannotContinue`, or what `generate` does."""
        return await self._under_one_name(partial(self._finish, server, generate))

    async def _under_one_name(self, work: Callable[[], Awaitable[T]]) -> T:
        """A server refuses every question about an adapter that it has unloaded."""
        while True:
            name = self._name()
            self._renew_name()
            try:
                return await work()
            except CannotContinue:
                if self._name() == name:
                    raise

    async def _finish(self, server: Server, generate: Generate) -> Generation:
        if not self._reply:
            self._reply = await self._begin(server)
            for each in self.pieces[1:]:
                self._torn |= each.torn
                self._join(self._reply, each)
        reply = self._reply
        await self._retell(server, reply)
        while not self._ended:
            began = now()
            await self._mend(server, reply)
            if reply.sglang and reply.aborted:
                if await self._habits.steps.settle(server, self._request, reply, self._limit):
                    break
            elif self._unsearched and await self._ends_at_step(server, reply):
                break
            if (left := None if self._limit is None else self._limit - len(reply.token_ids)) == 0:
                break
            # One token at a time, for as long as the join may lie inside a stop string or a character.
            # So too with a presence penalty, which a token that came again would get on top of its bias.
            if to_the_end := bool(self._request.get("presence_penalty")):
                self._check_pace(server)
            self._stepped = self._torn or reply.may_be_in_stop() or to_the_end
            if self._outgrows_bias(reply, []):
                raise CannotContinue("sampling")
            await self._check_penalty(server, reply)
            piece = self._extend(server, reply, generate, 1 if self._stepped else left)
            await (_unless_queued(server, piece) if to_the_end else piece)
            await self._retell(server, reply)
            took = now() - began
            self._steps_s, self._longest_step_s = self._steps_s + took, max(self._longest_step_s, took)
        self._ended = True
        if reply.aborted:  # Its very last token came with an abort.
            reply.end(len(reply.token_ids), reply.text, None)
        if self._streamed and reply.sglang and isinstance(reply.stop, str):
            await self._cut_at_stop(server, reply)
        elif self._streamed and not reply.sglang and reply.stops and not reply.keeps_stop:
            reply.text = reply.text.removesuffix(await self._text_of_stop(server, reply))
        self._streamed = False
        if self._experts and not reply.has_experts:
            raise CannotContinue("unsupported")
        return await self._as_chat(server, reply) if self._chat else reply.whole()

    async def _text_of_stop(self, server: Server, reply: Partial) -> str:
        """Asked to keep a stop string in its text, vLLM keeps a token that it stops at too."""
        if isinstance(reply.stop, str):
            return reply.stop
        if reply.choice["finish_reason"] != "stop":
            return ""
        tail = reply.token_ids[-_TAIL_TOKENS:]
        return (await self._known_text(server, tail)).removeprefix(await self._known_text(server, tail[:-1]))

    async def _cut_at_stop(self, server: Server, reply: Partial) -> None:
        """SGLang streams the start of a stop string, if a chunk ends inside one of its characters."""
        text: str | None = reply.text
        if reply.stop not in reply.text and reply.may_be_in_stop():
            text = await self._text_of(server, reply.token_ids)
        if text is None:
            raise CannotContinue("unsupported")
        if found := reply.to_first_stop(text, 0):
            reply.text = found[0]

    async def require_it_goes_on_anywhere(self, server: Server) -> None:
        """Raises `CannotContinue` unless the request's reply could go on, at full speed, after any token.

        Its one piece need only be the server's answer to some request of the same kind, or `unbegun`.
        """
        await self._under_one_name(partial(self._try_out, server))

    async def _try_out(self, server: Server) -> None:
        if self._keeps_tools:
            raise self._needs_more_than_ids()
        reply, request = await self._begin(server), self._request
        if self._grammar:
            raise CannotContinue("grammar")
        if not known_settings.are_all_known(request):
            raise CannotContinue("sampling")
        if self._chat and reply.sglang:
            options = await self._habits.setup.sglangs_options(server)
            # Its chat endpoint reads a thought in the light of a prefill, which no other route is shown.
            if options is None or (options.get("reasoning_parser") and request.get("continue_final_message")):
                raise CannotContinue("no_parser")
        # A bias stands in for a frequency penalty, and vLLM limits its size.
        if request.get("presence_penalty") or (counts_tokens(request) and not reply.sglang):
            raise CannotContinue("sampling")
        if await self._needs_new_seed(server, reply):  # It would come out otherwise each time.
            raise CannotContinue("sampling")
        await self._check_penalty(server, reply)
        if await self._text_of(server, reply.token_ids or [0]) is None:
            raise CannotContinue("unsupported")
        if self._chat and not reply.sglang and reply_parsers.may_call(request):
            settled = await split_chat.settled(server, _given(request), reply.token_ids)
            if not settled or split_chat.grammar_of(settled):
                raise CannotContinue("grammar")

    async def needs_stream_throughout(self, server: Server) -> bool:
        """Whether it is vLLM, and could go on from some of the reply's tokens but not surely from all."""
        request = self._request
        if token_limit(request) == 1 or not known_settings.are_well_typed(request):
            return False
        if not known_settings.are_all_known(request):
            return False
        self._renew_name()
        asked = request if self._chat else {"model": request.get("model")}
        if (
            not (settled := await split_chat.settled(server, _given(asked), [0]))
            or "token_ids" not in settled
        ):
            return False
        await unasked.by_vllms_penalties(server, self._habits.setup, request)
        if samples_otherwise(request, sglang=False) or request.get("presence_penalty"):
            return False
        if not self._chat:
            return counts_tokens(request) and not self._grammar
        if split_chat.grammar_of(settled):
            return split_chat.grammar_is_at_rest(split_chat.for_generate(settled, [0]), "")
        return self._keeps_tools or counts_tokens(request)

    async def _needs_new_seed(self, server: Server, reply: Partial) -> bool:
        """Or the next piece might get the first one's random numbers. SGLang's depend on the position."""
        seed, model = self._request.get("seed"), self._request.get("model")
        if reply.sglang or type(seed) is not int or seed == _NO_SEED or self._request.get("temperature") == 0:
            return False
        return not await self._habits.setup.seeds_by_position(server, model)

    async def _ends_at_step(self, server: Server, reply: Partial) -> bool:
        """Some releases of SGLang say `length` for an end token at the limit, which is one token here."""
        return reply.find_stop() or (
            reply.sglang and await self._habits.steps.settle(server, self._request, reply, self._limit)
        )

    def _check_pace(self, server: Server) -> None:
        """The longest step is left out, since the server may have held it through an update."""
        if self._steps_s - self._longest_step_s > _STEPPING_S:
            self._habits.too_slow_for_steps[server] = True
        if server in self._habits.too_slow_for_steps:
            raise CannotContinue("sampling")

    async def _begin(self, server: Server) -> Partial:
        request, aborted = self._request, self._aborted
        choice = aborted.completion["choices"][0]
        sglang = "matched_stop" in choice
        if not sglang and "stop_reason" not in choice:
            raise CannotContinue("unsupported")
        if not known_settings.are_well_typed(request):
            raise CannotContinue("sampling")
        if self._grammar and (not self._chat or (sglang and forces_a_call(request))):
            raise CannotContinue("grammar")
        if not sglang:
            await unasked.by_vllms_penalties(server, self._habits.setup, request)
        if samples_otherwise(request, sglang=sglang):
            raise CannotContinue("sampling")
        self._limit = await self._find_limit(server, sglang=sglang)
        if not sglang and self._limit is not None and self._limit <= len(aborted.token_ids):
            raise CannotContinue("unsupported")
        if aborted.prompt and not aborted.token_ids and token_limit(request) not in (None, self._limit):
            raise CannotContinue("unsupported")  # The server has yet to see that limit, and may refuse it.
        if not self._chat:
            return Partial(request, aborted, str(choice.get("text") or ""))
        settled = None if sglang else await unasked.by_vllms_parser(server, request)
        if not reply_parsers.may_call(request):
            self._grammar |= bool(settled and split_chat.grammar_of(settled))
        elif not settled:
            request["skip_special_tokens"] = False  # As the chat endpoint has it: markup may be special.
        options = await unasked.by_sglangs_options(server, self._habits.setup, request) if sglang else None
        # Some parsers serve an unfinished thought as content, and any leaves an empty one out.
        plain = (
            None
            if options and options.get("reasoning_parser")
            else reply_parsers.plain_text(request, aborted)
        )
        self._plain = bool(plain)
        if (text := plain or await self._text_of(server, aborted.token_ids)) is None:
            raise CannotContinue("no_parser")
        if not sglang:
            self._parser = await reply_parsers.vllms(server, self._habits.setup, request, aborted)
        elif options is not None:
            self._parser = await sglang_parsers.parser(server, options, request, aborted, text)
        if not (self._parser or plain):
            raise CannotContinue("no_parser")
        if sglang and not self._grammar:
            self._grammar = await self._sglang_adds_grammar(server)
        return Partial(request, aborted, text)

    async def _sglang_adds_grammar(self, server: Server) -> bool:
        """Or may."""
        request, setup = self._request, self._habits.setup
        if (await setup.sglangs_options(server) or {}).get("tool_call_parser") in _FRAMING_EVERY_TURN:
            return True
        use = tool_use(request, strict=False)
        return bool(
            request.get("tools") and await setup.makes_grammar(server, request.get("model"), use, sglang=True)
        )

    async def _find_limit(self, server: Server, *, sglang: bool) -> int | None:
        """How many tokens the whole reply may have. None leaves that to SGLang's chat endpoint."""
        model = self._request.get("model")
        asked: int | None = token_limit(self._request)
        setup, asked = self._habits.setup, asked if self._chat else asked or _TEXT_LIMIT
        if sglang or not self._chat:
            cap = await (setup.sglangs_cap(server) if sglang else setup.vllms_text_cap(server, model))
            return min(filter(None, (asked, cap)), default=asked)
        if not (
            listed_model := questions.find_listed_model(await questions.look_up(server, b"/models"), model)
        ):
            if not asked:
                raise CannotContinue("unsupported")
            return asked
        cap = await questions.reply_limit(server, model, asked) if questions.is_vllm(listed_model) else None
        room = questions.room_for_reply(listed_model, self._aborted.prompt.count(b","))
        return min(cap or room, asked or room, room)

    async def _check_penalty(self, server: Server, reply: Partial) -> None:
        """Of SGLang's chat endpoint."""
        model, unset = self._request.get("model"), self._request.get("repetition_penalty") is None
        if self._penalty_checked or not (unset and reply.sglang and self._chat):
            return
        with suppress(Dropped, Failed):  # A gateway may fail on a path that it lacks.
            self._penalty_checked = not await self._habits.penalty.may_apply(
                server, model, self._aborted.prompt
            )
        if not self._penalty_checked:
            raise CannotContinue("sampling")

    async def _mend(self, server: Server, reply: Partial) -> None:
        """A character whose bytes are in two pieces is in the text of neither."""
        if (tail := await self._text_of(server, reply.token_ids[-_TAIL_TOKENS:])) is None:
            last = reply.names(len(reply.token_ids) - 1)
            nameless = last == [""] or (reply.sglang and "".join(last).startswith(BY_ID))
            if self._torn or nameless or HALF_A_CHARACTER in "".join((reply.text[-1:], *last)):
                raise CannotContinue("unsupported")
        elif (torn := tail.endswith(HALF_A_CHARACTER)) or self._torn:
            if (text := await self._text_of(server, reply.shown_ids)) is None:
                raise CannotContinue("unsupported")
            reply.text, self._torn = text, torn

    async def _text_of(self, server: Server, tokens: list[int]) -> str | None:
        if not tokens:
            return ""
        return await questions.text_of(
            server, tokens, *map(self._request.get, ("model", "skip_special_tokens"))
        )

    async def _retell(self, server: Server, reply: Partial) -> None:
        """SGLang takes the tool calls out of a piece's text, if it was offered the tools."""
        if not self._text_is_parsed:
            return
        text = await self._known_text(server, reply.token_ids)
        if reply.choice["finish_reason"] in ("stop", "tool_calls"):
            before = await self._known_text(server, reply.token_ids[:-1])
            found = reply.to_first_stop(text, len(before.rstrip(HALF_A_CHARACTER)))
            text = found[0] if found else text if reply.keeps_stop else before
            reply.choice["finish_reason"] = "stop"
        reply.text, self._text_is_parsed = text, False

    async def _known_text(self, server: Server, tokens: list[int]) -> str:
        """With the special ones."""
        if (text := await questions.text_of(server, tokens, self._request.get("model"), False)) is None:
            raise CannotContinue("unsupported")
        return text

    async def _piece(
        self, server: Server, reply: Partial, generate: Generate, most: int | None
    ) -> Generation:
        skip, before = reply.experts.shape[0] if reply.experts else 0, len(reply.token_ids)
        body, path, stream = await self._next_request(server, reply, most, skip)
        if stream:
            stream.keep = partial(self._keep, server, reply)
        self._streamed = bool(stream)
        try:
            return await generate(body, path, stream, skip)
        except Interrupted as interrupted:
            self._add(reply, interrupted.made)
            raise
        except (Dropped, Failed):  # A gateway may fail on a path that it lacks.
            self._stream_failed |= bool(stream and not stream.chunks)
            raise
        except ApiError as error:
            if error.status >= 500 and error.code != "no_token_ids":
                raise
            if error.status in BUSY:
                raise Paused(f"answered {error.status}") from None
            if not stream or len(reply.token_ids) > before:
                raise CannotContinue("unsupported") from None  # The client's own request was taken.
        finally:
            self._renew_name()
        self._stream_failed = True
        return await self._piece(server, reply, generate, most)

    async def _extend(self, server: Server, reply: Partial, generate: Generate, most: int | None) -> None:
        piece = partial(self._piece, server, reply, generate)
        # The server works out such a prompt itself, so see that it is right before much is made from it.
        if self._media and most != 1:
            self._check_prompt(reply, await piece(1))
        self._add(reply, made := await piece(most))
        self._ended = not (self._stepped and reply.choice["finish_reason"] == "length" and made.token_ids)

    async def _keep(self, server: Server, reply: Partial, part: Generation) -> list[Piece] | None:
        """As `Stream.keep`."""
        self._renew_name()
        request = self._request
        if self._outgrows_bias(reply, part.token_ids):
            return None
        if self._made_grammar:
            prompt = rows.prompt_ids(reply.prompt) + part.token_ids
            text = reply.text + part.completion["choices"][0]["text"]
            tail = await self._text_of(server, prompt[-_TAIL_TOKENS:])
            if tail is None or tail.endswith(HALF_A_CHARACTER) or ends_within(text, reply.stops):
                return None  # It would go on by steps, and one might lead into the grammar.
            settled = await split_chat.settled(server, _given(request | ONE_TOKEN), prompt)
            if not settled or not split_chat.grammar_is_at_rest(
                split_chat.for_generate(settled, prompt), text
            ):
                return None
        self._add(reply, part)
        return self.pieces

    def _outgrows_bias(self, reply: Partial, more: list[int]) -> bool:
        if reply.sglang or not counts_tokens(self._request):
            return False
        return len({*reply.token_ids, *more}) + len(mapping(self._request, "logit_bias")) > _BIASED_TOKENS

    def _check_prompt(self, reply: Partial, piece: Generation) -> None:
        if piece.prompt != reply.prompt:
            raise CannotContinue("media" if self._media else "unsupported")

    def _add(self, reply: Partial, piece: Generation) -> None:
        self._check_prompt(reply, piece)
        self.pieces.append(Piece(piece._replace(prompt=b""), self._stepped, self._torn))
        self._join(reply, self.pieces[-1])

    def _join(self, reply: Partial, piece: Piece) -> None:
        choice, self._unsearched = piece.made.completion["choices"][0], piece.stepped
        reply.add(piece.made, str(choice.get("text") or mapping(choice, "message").get("content") or ""))
        self._text_is_parsed = reply.sglang and self._keeps_tools and reply_parsers.may_call(self._request)

    @property
    def _keeps_tools(self) -> bool:
        """The server has to render them, or to make a grammar of them."""
        return self._media or self._grammar

    async def _next_request(
        self, server: Server, reply: Partial, most: int | None, skip_experts: int
    ) -> tuple[bytes, bytes, Stream | None]:
        new_seed = await self._needs_new_seed(server, reply)
        request = _given(self._request | reply.settings(most, stops=not self._stepped, new_seed=new_seed))
        chunk, coarse = self._chunk_tokens(most), dict[str, Any]()
        if chunk and not reply.sglang:  # It would hold back text that may begin a stop string, but no token.
            coarse = {"stream_interval": chunk} | (
                {"include_stop_str_in_output": True} if reply.stops else {}
            )
        elif chunk and (streamed := await self._sglangs_stream(server, reply, request, chunk)):
            return streamed
        if reply.sglang and self._chat:
            return dumps(_given(request | await self._for_sglang(server, reply))), CHAT, None
        # Its text endpoint streams no routed experts.
        if body := await self._for_vllms_ids(server, reply, request, anyway=bool(coarse) and self._experts):
            body["sampling_params"] |= coarse | {"routed_experts_prompt_start": skip_experts}
            body["stream"] = bool(coarse)
            return dumps(body), split_chat.GENERATE, Stream(reply.prompt) if coarse else None
        if self._keeps_tools:
            raise self._needs_more_than_ids()
        stream = Stream(reply.prompt) if coarse and not self._experts else None
        request |= coarse | {"stream": True} if stream else {}
        if not self._chat:
            return with_prompt(dumps(request), reply.prompt), TEXT, stream
        return Conversation(dumps(request | {"messages": []})).completion_body(reply.prompt, {}), TEXT, stream

    def _chunk_tokens(self, most: int | None) -> int:
        """0 for no stream. The last piece is about a save's worth, and any server makes some in a second."""
        if not self.save_every_s or self._stream_failed or most == 1:
            return 0
        return max(1, int(self.save_every_s), len(self.pieces[-1].made.token_ids) // _CHUNKS_A_SAVE)

    async def _sglangs_stream(
        self, server: Server, reply: Partial, request: Json, chunk: int
    ) -> tuple[bytes, bytes, Stream] | None:
        options = await self._habits.setup.sglangs_options(server)
        if options is None or self._keeps_tools:
            return None
        if self._chat and not sglang_generate.samples_as_chat_does(request, options):
            return None
        body = sglang_generate.streaming(
            request, rows.prompt_ids(reply.prompt), options, chunk, chat=self._chat
        )
        stream = SglangStream(reply.prompt, incremental=bool(options.get("incremental_streaming_output")))
        return dumps(body), sglang_generate.PATH, stream

    async def _for_vllms_ids(
        self, server: Server, reply: Partial, request: Json, *, anyway: bool
    ) -> Json | None:
        # vLLM may make a grammar of any tools, as its parser and its options have it.
        if self._chat and (self._keeps_tools or reply_parsers.may_call(request)):
            return await self._for_vllm(server, reply, request)
        if anyway and not request.get("return_tokens_as_token_ids"):
            with suppress(CannotContinue):
                if self._chat:
                    return await self._for_vllm(server, reply, request)
                settled = await split_chat.settled_text(
                    server, request, prompt := rows.prompt_ids(reply.prompt)
                )
                return settled and split_chat.for_generate(settled, prompt)
        return None

    def _needs_more_than_ids(self) -> CannotContinue:
        return CannotContinue("media" if self._media else "grammar")

    async def _for_vllm(self, server: Server, reply: Partial, request: Json) -> Json | None:
        """None only if the server has shown that it makes no grammar of the request."""
        prompt, media = rows.prompt_ids(reply.prompt), None
        if self._media:
            if (media := split_chat.media_of(request)) is None:
                raise CannotContinue("media")
            self._unexpanded = self._unexpanded or await split_chat.unexpanded(server, self._request)
            if not self._unexpanded:
                raise CannotContinue("media")
            prompt = self._unexpanded + reply.token_ids
        if not (settled := await split_chat.settled(server, request, prompt)):
            raise self._needs_more_than_ids()
        body, grammar = split_chat.for_generate(settled, prompt), split_chat.grammar_of(settled)
        self._made_grammar = bool(grammar)
        by_id = request.get("return_tokens_as_token_ids")  # That route does not know it.
        if grammar and (by_id or not split_chat.grammar_is_at_rest(body, reply.text)):
            raise CannotContinue("grammar")
        if by_id or not (grammar or media or settled.get("token_ids") == prompt):
            return None
        return body | {"content_parts": media}

    async def _for_sglang(self, server: Server, reply: Partial) -> Json:
        """Its text endpoint lacks the model's sampling defaults. Its chat endpoint takes ids, or images."""
        if self._grammar and not await self._is_thinking(server, reply):
            raise CannotContinue("grammar")
        changes: Json = {"separate_reasoning": False, "continue_final_message": self._media or None}
        if not self._keeps_tools:
            changes |= dict.fromkeys(("tools", "tool_choice", "parallel_tool_calls"))
        if not self._media:
            return changes | {"messages": questions.GREETING, "input_ids": rows.prompt_ids(reply.prompt)}
        begun = {"role": "assistant", "content": await self._known_text(server, reply.token_ids)}
        return changes | {"messages": [*self._request["messages"], begun]}

    async def _is_thinking(self, server: Server, reply: Partial) -> bool:
        """A grammar waits for the end of the thought, so until then it has nothing to remember."""
        if not self._parser or may_be_json(reply.text) or _HALF_A_TAG.search(reply.text):
            return False
        parsed = await self._parser(server, reply)
        thought = (parsed.reasoning or "").rstrip() if parsed and not parsed.content else ""
        return bool(thought) and reply.text.rstrip().endswith(thought)

    async def _as_chat(self, server: Server, reply: Partial) -> Generation:
        if not (parsed := await (self._parser or reply_parsers.unparsed)(server, reply)):
            raise CannotContinue("no_parser")
        if self._plain and not parsed.reasoning and not parsed.calls:
            parsed = parsed._replace(content=reply.text)  # vLLM's route for parsing shows special tokens.
        conversation = Conversation(self._body)
        if parsed.calls and not reply.sglang:
            calls = await self._habits.ids.given(
                server, self._request.get("model"), reply.token_ids, parsed.calls
            )
            parsed = parsed._replace(calls=calls)
        whole = reply.whole()
        logprobs = whole.completion["choices"][0].pop("logprobs")
        made = conversation.as_chat(whole, parsed, secrets.token_hex(8))
        made.completion["choices"][0]["logprobs"] = logprobs
        if not reply.sglang:  # As in the replies that it makes in one piece.
            made.completion["choices"][0]["message"].pop("reasoning_content", None)
        if not parsed.content and (parsed.reasoning or parsed.calls):
            made.completion["choices"][0]["message"]["content"] = "" if reply.sglang else None
        if isinstance(self._request.get("tool_choice"), dict):  # vLLM says `stop` for a call that was named.
            made.completion["choices"][0]["finish_reason"] = reply.choice["finish_reason"]
        return made


async def _unless_queued(server: Server, step: Coroutine[Any, Any, None]) -> None:
    """A server that keeps one token waiting while it makes others is full, and would do so with each."""
    with beside(step) as stepping:
        passed_over = 0
        while not (await asyncio.wait([stepping], timeout=_STEP_S))[0]:
            if passed_over == 2:  # The first time, a pause may have just ended.
                raise CannotContinue("sampling")
            passed_over = passed_over + 1 if await is_counting(server) else 0
        stepping.result()


def _given(request: Json) -> Json:
    return {key: value for key, value in request.items() if value is not None}
