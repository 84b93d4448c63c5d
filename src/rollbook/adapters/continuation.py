"""Going on with a reply that a weight update aborted, from the tokens that the engine returned.

Starting again would waste them, and would favour the replies that are short enough to fit between updates.
"""

import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress

from rollbook.adapters import engine_questions as questions
from rollbook.adapters import reply_parsers
from rollbook.adapters.call_ids import CallIds
from rollbook.adapters.default_penalty import DefaultPenalty
from rollbook.adapters.engine_questions import Server
from rollbook.adapters.last_step import LastSteps
from rollbook.core.errors import ApiError
from rollbook.wire import rows
from rollbook.wire.engine import Generation, Interrupted, token_limit, with_prompt
from rollbook.wire.engine_tokens import Conversation
from rollbook.wire.fields import Json
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.partial import HALF_A_CHARACTER, CannotContinue, Partial, obstacle
from rollbook.wire.setbacks import Dropped, Failed

Generate = Callable[[bytes, bool, int], Awaitable[Generation]]
"""Given a body, whether it is a chat completion, and how many more rows of routed experts to leave out."""

_TEXT_LIMIT = 16
"""Both engines' default for a text completion."""
_TAIL_TOKENS = 8


class Habits:
    """What a worker has found out about its servers, for all the replies that go on."""

    def __init__(self) -> None:
        self.steps, self.ids, self.penalty = LastSteps(), CallIds(), DefaultPenalty()

    def learn(self, server: Server, body: bytes, made: Generation) -> None:
        """From the answer to `body`."""
        self.steps.learn(server, body, made)
        self.ids.learn(server, made)


class Continuation:
    """It keeps what it has through any setback, so `finish` can be tried again, on any server."""

    def __init__(
        self, body: bytes, aborted: Generation, habits: Habits, *, chat: bool, experts: bool
    ) -> None:
        """With `experts`, the reply must have its routed experts."""
        self._body, self._aborted, self._habits = body, aborted, habits
        self._chat, self._experts = chat, experts
        self._request: Json = loads(body)
        self._request.pop("prompt", None)
        self._reply: Partial | None = None
        self._parser: reply_parsers.Parser | None = None
        self._limit: int | None = None
        self._stepped = self._torn = self._ended = False
        self._unsearched = False
        """The engine was not asked to look for stop strings in the latest piece."""

    async def finish(self, server: Server, generate: Generate) -> Generation:
        """Raises `CannotContinue`, or what `generate` does."""
        if not self._reply:
            try:
                self._reply = await self._begin(server)
            except (Dropped, Failed):  # A gateway may fail on a path that it lacks.
                raise CannotContinue("unsupported") from None
        reply = self._reply
        while not self._ended:
            await self._mend(server, reply)
            if reply.sglang and reply.aborted:
                if await self._habits.steps.settle(server, self._request, reply, self._limit):
                    break
            elif self._unsearched and reply.find_stop():
                break
            if (left := None if self._limit is None else self._limit - len(reply.token_ids)) == 0:
                break
            # One token at a time, for as long as the join may lie inside a stop string or a character.
            self._stepped = self._torn or reply.may_be_in_stop()
            await self._check_penalty(server, reply)
            await self._extend(reply, generate, 1 if self._stepped else left)
        self._ended = True
        if reply.aborted:  # Its very last token came with an abort.
            reply.end(len(reply.token_ids), reply.text, None)
        if self._experts and not reply.has_experts:
            raise CannotContinue("unsupported")
        return await self._as_chat(server, reply) if self._chat else reply.whole()

    async def _begin(self, server: Server) -> Partial:
        request, aborted = self._request, self._aborted
        choice = aborted.completion["choices"][0]
        sglang = "matched_stop" in choice
        if not sglang and "stop_reason" not in choice:
            raise CannotContinue("unsupported")
        if why := obstacle(request, sglang=sglang):
            raise CannotContinue(why)
        self._limit = await self._find_limit(server, sglang=sglang)
        if not sglang and self._limit is not None and self._limit <= len(aborted.token_ids):
            raise CannotContinue("unsupported")
        if not self._chat:
            return Partial(request, aborted, str(choice.get("text") or ""))
        if reply_parsers.may_call(request):
            request["skip_special_tokens"] = False  # As the chat endpoint has it: markup may be special.
        plain = reply_parsers.plain_text(request, aborted)
        if (text := plain or await self._text_of(server, aborted.token_ids)) is not None:
            self._parser = await (
                reply_parsers.sglangs(server, request, aborted, text)
                if sglang
                else reply_parsers.vllms(server, request, aborted)
            )
        if text is None or not (self._parser or plain):
            raise CannotContinue("no_parser")
        return Partial(request, aborted, text)

    async def _find_limit(self, server: Server, *, sglang: bool) -> int | None:
        """How many tokens the whole reply may have. None leaves that to SGLang's chat endpoint."""
        model, asked = self._request.get("model"), token_limit(self._request)
        if asked is not None and type(asked) is not int:
            raise CannotContinue("unsupported")
        if not self._chat:
            return asked or _TEXT_LIMIT
        if sglang:
            return asked
        if not (card := questions.model_card(await questions.look_up(server, b"/models"), model)):
            if not asked:
                raise CannotContinue("unsupported")
            return asked
        cap = await questions.reply_limit(server, model, asked) if questions.is_vllm(card) else None
        room = questions.room_for_reply(card, self._aborted.prompt.count(b","))
        return min(cap or room, asked or room, room)

    async def _check_penalty(self, server: Server, reply: Partial) -> None:
        model, unset = self._request.get("model"), self._request.get("repetition_penalty") is None
        if not (self._chat and reply.sglang and unset):
            return
        with suppress(Dropped, Failed):  # A gateway may fail on a path that it lacks.
            if not await self._habits.penalty.may_apply(server, model, self._aborted.prompt):
                return
        raise CannotContinue("sampling")

    async def _mend(self, server: Server, reply: Partial) -> None:
        """A character whose bytes are in two pieces is in the text of neither."""
        if (tail := await self._text_of(server, reply.token_ids[-_TAIL_TOKENS:])) is None:
            last = reply.names(len(reply.token_ids) - 1)
            if self._torn or last == [""] or HALF_A_CHARACTER in "".join((reply.text[-1:], *last)):
                raise CannotContinue("unsupported")
        elif (torn := tail.endswith(HALF_A_CHARACTER)) or self._torn:
            if (text := await self._text_of(server, reply.shown_ids)) is None:
                raise CannotContinue("unsupported")
            reply.text, self._torn = text, torn

    async def _text_of(self, server: Server, tokens: list[int]) -> str | None:
        return await questions.text_of(
            server, tokens, *map(self._request.get, ("model", "skip_special_tokens"))
        )

    async def _extend(self, reply: Partial, generate: Generate, most: int | None) -> None:
        body, chat = self._next_request(reply, most)
        try:
            piece = await generate(body, chat, reply.experts.shape[0] if reply.experts else 0)
        except Interrupted as interrupted:
            self._add(reply, interrupted.made, chat=chat)
            raise
        except ApiError as error:
            if error.status >= 500 and error.code != "no_token_ids":
                raise
            raise CannotContinue("unsupported") from None  # The client's own request was taken.
        self._add(reply, piece, chat=chat)
        self._ended = not (self._stepped and reply.choice["finish_reason"] == "length" and piece.token_ids)

    def _add(self, reply: Partial, piece: Generation, *, chat: bool) -> None:
        if piece.prompt != reply.prompt:
            raise CannotContinue("unsupported")
        choice, self._unsearched = piece.completion["choices"][0], self._stepped
        reply.add(piece, str((choice["message"].get("content") if chat else choice.get("text")) or ""))

    def _next_request(self, reply: Partial, most: int | None) -> tuple[bytes, bool]:
        """SGLang's text endpoint lacks the model's sampling defaults, but its chat endpoint takes ids."""
        request = self._request | reply.settings(most, stops=not self._stepped)
        if chat := self._chat and reply.sglang:
            raw = {
                "messages": questions.GREETING,
                "separate_reasoning": False,
                "continue_final_message": None,
            }
            request |= raw | dict.fromkeys(("tools", "tool_choice", "parallel_tool_calls"))
            request["input_ids"] = rows.prompt_ids(reply.prompt)
        elif self._chat:
            return Conversation(dumps(request | {"messages": []})).completion_body(reply.prompt, {}), False
        body = dumps({key: value for key, value in request.items() if value is not None})
        return (body if chat else with_prompt(body, reply.prompt)), chat

    async def _as_chat(self, server: Server, reply: Partial) -> Generation:
        if not (parsed := await (self._parser or reply_parsers.unparsed)(server, reply)):
            raise CannotContinue("no_parser")
        if parsed.calls and not reply.sglang:
            calls = await self._habits.ids.given(
                server, self._request.get("model"), reply.token_ids, parsed.calls
            )
            parsed = parsed._replace(calls=calls)
        whole = reply.whole()
        logprobs = whole.completion["choices"][0].pop("logprobs")
        made = Conversation(self._body).as_chat(whole, parsed, secrets.token_hex(8))
        made.completion["choices"][0]["logprobs"] = logprobs
        return made
