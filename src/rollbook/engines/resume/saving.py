"""Saving a long generation's tokens as it goes.

A stream would cost short calls too much, so a reply begins without one. Once it has lasted `save_every_s`,
the worker has the engine abort it, which gives its tokens so far. That is a *break*. The rest is streamed,
or gets more breaks where no route can stream it. A reply that could not go on from every token gets no break,
and is streamed from its start if that is of use. See journal/saved-tokens.md.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable, Hashable, Sequence
from contextlib import suppress
from contextvars import Context
from functools import cached_property
from typing import Any, NamedTuple

from blake3 import blake3
from cachetools import TTLCache

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.core.weights import Provisional
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.forms.partial import CannotContinue, unbegun, without_tokens
from rollbook.engines.resume import chunks
from rollbook.engines.resume.chunks import Piece, Start
from rollbook.engines.resume.continuation import ONE_TOKEN, Continuation, Habits
from rollbook.engines.resume.streams import Stream
from rollbook.engines.retry_log import Tally
from rollbook.engines.servers import questions
from rollbook.engines.servers.engine_http import Answer, Unfinished, Unreached
from rollbook.engines.servers.memory import Lately
from rollbook.engines.servers.pool import Informant
from rollbook.protocol.deadlines import Deadlines
from rollbook.protocol.waiting import beside, now
from rollbook.wire.engine_answer import ASK_FOR, Generation, Interrupted, settings_of
from rollbook.wire.engine_extras import Span
from rollbook.wire.engine_failures import Aborted, Setback
from rollbook.wire.fingerprints.chat_turns import PROSE
from rollbook.wire.origins import has_media
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.parsing.scanning import ListField
from rollbook.wire.sieve import Sieve

_PROBE = {"max_tokens": 1, "user": "rollbook-saving", **ASK_FOR}
_COPIED = ("model", "priority", "chat_template_kwargs", "reasoning_effort", "separate_reasoning")
_ASK_AGAIN_S = 0.5
_HEAD_START_S = 0.05
"""A queue probe's, on the request that follows it."""
_QUEUED = 1 / 4
"""A server has a queue if a first token takes this much of `save_every_s`."""
_STREAM_SAVES = 0.8
"""Of `save_every_s`. The rest is for the tokens that the engine has yet to send."""
_LOOKS = 8
"""At a stream, for each save."""
_SILENT_S = 1.5
_SHORT_IN_A_ROW = 16
"""After so many, replies are no longer streamed from their start, until one proves long."""
_HARD_SETTINGS = re.compile(
    rb'"(response_format|structured_outputs|frequency_penalty'
    rb'|parallel_tool_calls": ?f|tool_choice": ?("r|\{))'
)
_MEDIUM = Sieve(b'_url":{', b'_url": {')
_MESSAGES = ListField("messages", PROSE)
_LOSSES, _NO_BREAKS_S = 3, 600.0
"""Once saving has cost so many replies in a row at a server, none is saved there for so long."""
_ASKINGS = 8
"""Only the process of vLLM's that has a request can abort it, so a few askings in vain mean nothing."""


def _with_only_media(body: bytes) -> bytes:
    """A trial asks nothing else of the history, and decoding its texts would stop the loop."""
    try:
        messages, end, _ = _MESSAGES.items(body, start := _MESSAGES.start(body), text=lambda *_: "")
        return dumps(_MESSAGES.others(body, start, end, loads) | {"messages": [*filter(has_media, messages)]})
    except ValueError:
        return body


class Request(NamedTuple):
    """One that generates."""

    server: Informant
    rank: int | None
    path: bytes
    name: bytes


class Savers:
    """What the replies of one model have in common."""

    def __init__(
        self,
        every_s: float,
        habits: Habits,
        tally: Tally,
        label: Callable[[Sequence[Span], Start], Provisional | None],
    ) -> None:
        self.every_s, self.habits, self.tally, self.label = every_s, habits, tally, label
        self.restored_rolls: Callable[[], tuple[str, ...]] = tuple
        self.losses: TTLCache[str, list[str]] = TTLCache(1024, _NO_BREAKS_S)
        """For each server, why its latest replies could not go on from being saved."""
        self.queued: set[str] = set()
        """The servers whose last first token was late. Every request to one has a queue probe."""
        self.obstacles: Lately[Hashable, tuple[bool, str]] = Lately(4096, questions.KNOWN_S)
        """By kind of request: whether its server is SGLang, and any reason why it can take no break."""
        self.needs_opening: Lately[Hashable, bool] = Lately(4096, questions.KNOWN_S)
        self.had_unbreakable = False
        """A long reply could take no break."""
        self.ended = 0
        self.short_in_a_row = 0
        """Of the replies that might have had to be streamed from their start."""
        self.long = Deadlines[Saver](Saver.prepare_break)

    def note_loss(self, url: str, why: str) -> None:
        self.losses[url] = [*self.losses.get(url, ()), why][-_LOSSES:]

    def distrust(self, server: Informant) -> str | None:
        """Why no reply is saved there for now, if none is."""
        losses = self.losses.get(server.member.url, [])
        return losses[-1] if len(losses) == _LOSSES else None

    def note_wait(self, server: Informant, waited_s: float) -> None:
        """For a first token."""
        if waited_s > _QUEUED * self.every_s:
            self.queued.add(server.member.url)
        else:
            self.queued.discard(server.member.url)


class Saver:
    """Of one reply. A short one costs it only two looks, `sending` and `answered`."""

    _broke = False
    """The latest request was told to stop."""
    _unheeded_at = ""
    """The server at which it has since missed a save. Only its answer tells a slow abort from none."""
    _split_at = ""
    """The server at which this generation was last made to go in pieces for the sake of saving."""
    _is_long = _probed_queue = _sglang = False
    _may_open, _examined, _opened = True, False, False
    """Whether it may yet get an `opening`, was looked at for one, and has one."""
    _queue_probe: asyncio.Task[None] | None = None
    _unsaved_s = _sent_at = 0.0
    _known_safe: bool | None = None
    _breaking: asyncio.Task[None] | None = None
    _writing: asyncio.Task[None] | None = None
    _wanted = _streams = True
    _draw = _chunks = _pieces = 0
    """Which generation the ledger has, in how many chunks, and how many pieces those hold."""
    _due = 0

    def __init__(
        self,
        savers: Savers,
        drawing: Drawing,
        body: bytes,
        start: Start,
        *,
        chat: bool,
        name: Callable[[], str | None],
    ) -> None:
        """`name` is as for a `Continuation`."""
        self._name = name
        self._savers, self._drawing, self._body, self._start, self._chat = savers, drawing, body, start, chat

    async def inherited(self) -> list[Piece]:
        """What an earlier call saved of this reply. A call's probes of the server have other bodies."""
        drawing = self._drawing
        if drawing.saved is None and drawing.saves:
            drawing.saved = await drawing.saves.take_up()
        if not drawing.saved:
            return []
        rolls = self._savers.restored_rolls()
        if not (found := await asyncio.to_thread(chunks.unpack, drawing.saved, self._body, rolls)):
            return []
        start, pieces = found
        self._start.roll, self._start.weight_version = start.roll, start.weight_version
        self._chunks, self._pieces, self._due = len(drawing.saved), len(pieces), len(pieces)
        drawing.saved, drawing.inherits = [], False
        self._is_long = True
        self._savers.tally.count_saving("taken_over")
        return pieces

    # Streams

    @property
    def streaming_every_s(self) -> float:
        streamed = self._wanted and self._streams and (self._is_long or self._opened)
        return self._savers.every_s if streamed else 0.0

    def may_need_opening(self) -> bool:
        """That must not depend on the reply's own tokens, or it would favour some."""
        savers = self._savers
        if not (self._may_open and savers.every_s and self._drawing.saves):
            return False
        if savers.short_in_a_row >= _SHORT_IN_A_ROW:
            return False
        hard = savers.had_unbreakable or self._drawing.strict
        hard = hard or bool(_HARD_SETTINGS.search(settings_of(self._body)))
        # A pass over every history would add 2% to a call.
        return hard or (savers.ended < _SHORT_IN_A_ROW and _MEDIUM.catches(self._body))

    async def opening(
        self, server: Informant, generate: Callable[[bytes], Awaitable[Generation]]
    ) -> Generation | None:
        """A first piece with only the prompt, if the reply is to be streamed from its start."""
        self._examined, made = True, None
        if not self._savers.distrust(server) and await self._needs_opening(server):
            self._known_safe = False
            try:
                made = await generate(dumps(loads(self._body) | ONE_TOKEN))
            except Interrupted as interrupted:
                made = interrupted.made
            except ApiError as error:
                if error.status >= 500:  # Any refusal is to be of the client's own request.
                    raise
        self._may_open, self._opened = False, bool(made)
        self._split_at = server.member.url if made else ""
        return made and without_tokens(made)

    async def follow(
        self,
        request: Request,
        stream: Stream,
        send: Callable[[], Awaitable[Answer]],
        label: Callable[[Generation], Awaitable[Generation]],
    ) -> Answer:
        """Saves the stream's tokens as they come, and gives the last of them as an unstreamed answer."""

        async def exchange() -> Answer:
            return await send()

        between_s, asked_at = _STREAM_SAVES * self._savers.every_s, now()
        self._broke, self._unheeded_at, self._sent_at, self._request = False, "", asked_at, request
        with beside(exchange()) as answering:
            with beside(self._break_silent_stream(request)):
                while not stream.chunks and not answering.done():
                    self._sent_at = now()
                    await asyncio.wait([answering], timeout=between_s / _LOOKS)
            if stream.chunks:
                self._savers.note_wait(request.server, self._sent_at - asked_at)
            while not answering.done():
                left_s = self._sent_at + between_s - self._unsaved_s - now()
                await asyncio.wait([answering], timeout=max(left_s, between_s / _LOOKS))
                with suppress(Setback, Unreached):  # A question about it need not cost the stream.
                    await self._save_from(stream, label)
            if not (answer := answering.result()).is_stream:
                return answer
        stream.feed(answer.body)
        stream.catch_up()
        if not stream.ended:
            raise Unfinished("its stream has no last chunk")
        return stream.answer()

    async def _break_silent_stream(self, request: Request) -> None:
        """A gateway may hold a stream back. A later request's token shows that it is not just queued."""
        wait_s = max(self._savers.every_s / 2, _SILENT_S)
        while True:
            await asyncio.sleep(wait_s)
            with suppress(Setback, Unreached, ApiError):
                await self._one_token(request.server, request.rank)
                break
        await asyncio.sleep(wait_s)
        if self._known_safe is False:
            self._savers.tally.unsaved(request.server.member.url, "no_stream")
        elif await self._may_break(request):
            self._streams, self._probed_queue = False, True
            await self._interrupt(request)

    async def _save_from(self, stream: Stream, label: Callable[[Generation], Awaitable[Generation]]) -> None:
        stream.catch_up()
        if stream.ended or not stream.has_tokens:
            return
        read_at, part = now(), stream.part()
        if pieces := await stream.keep(await label(part)):
            stream.advance()
            self._sent_at = read_at
            self._save(pieces)
            if not pieces[0].made.token_ids:
                self._savers.had_unbreakable, self._savers.short_in_a_row = True, 0

    # Breaks

    def needs_queue_probe(self, server: Informant) -> bool:
        if self._known_safe is False or not self._drawing.saves:
            return False
        return self._is_long or server.member.url in self._savers.queued

    async def send_queue_probe(self, server: Informant, rank: int | None) -> None:
        """A request for one token. It leaves a queue just before the next request, and so shows when."""

        async def queue_probe() -> None:
            asked_at = now()
            with suppress(Setback, Unreached, ApiError):
                await self._one_token(server, rank)
            self._sent_at = now()
            self._savers.note_wait(server, now() - asked_at)

        self._queue_probe = asyncio.create_task(queue_probe(), context=Context())
        await asyncio.wait([self._queue_probe], timeout=_HEAD_START_S)

    def sending(self, request: Request) -> None:
        self._broke, self._sent_at, self._probed_queue = False, now(), bool(self._queue_probe)
        self._unheeded_at = ""
        if self._savers.every_s and self._drawing.saves:
            self._request = request
            self._savers.long.set(self, self._sent_at + (self._savers.every_s - self._unsaved_s) / 2)

    def answered(self) -> None:
        """Or failed."""
        self._savers.long.lift(self)
        if self._breaking:
            self._breaking.cancel()
            self._breaking = None
        if self._queue_probe and self._queue_probe.cancel():  # It never left the queue.
            self._sent_at = now()
        self._queue_probe = None

    def ran_to_its_end(self) -> None:
        """The latest request did. If it was told to stop long before, a gateway may have renamed it."""
        if self._unheeded_at:
            self._savers.tally.unsaved(self._unheeded_at, "no_abort")

    def prepare_break(self) -> None:
        if self._wanted and self._known_safe is not False:
            self._breaking = asyncio.create_task(self._break(self._request), context=Context())

    async def _break(self, request: Request) -> None:
        if await self._may_break(request):
            if self._queue_probe:
                await self._queue_probe
            await asyncio.sleep(self._sent_at + self._savers.every_s - self._unsaved_s - now())
            await self._interrupt(request)

    async def _may_break(self, request: Request) -> bool:
        server, rank = request.server, request.rank
        if distrust := self._savers.distrust(server):
            self._go_unsaved(server.member.url, distrust)
        while self._known_safe is None:
            try:
                await self._try_going_on(server, rank)
            except (Setback, Unreached):
                await asyncio.sleep(_ASK_AGAIN_S)
            except (CannotContinue, ApiError) as why:
                self._go_unsaved(
                    server.member.url, str(why) if isinstance(why, CannotContinue) else "unsupported"
                )
                if str(why) in ("grammar", "media", "sampling") and not (self._sglang or self._examined):
                    with suppress(Unreached):
                        await self._examine_in_hindsight(server)
        return self._known_safe

    async def _interrupt(self, request: Request) -> None:
        server, _, path, name = request
        self._broke, stopper, wait_s = True, server.member.stopper, _ASK_AGAIN_S / 4
        missed_at, askings = now() + self._savers.every_s, 0
        with stopper.interrupting(name):
            while await stopper.interrupt(name, path, sglang=self._sglang) is not False:
                await asyncio.sleep(wait_s := min(1.2 * wait_s, self._savers.every_s))
                askings += 1
                if askings >= _ASKINGS and now() >= missed_at:
                    self._unheeded_at = server.member.url
        self._broke = False
        self._go_unsaved(server.member.url, "no_abort")

    async def _try_going_on(self, server: Informant, rank: int | None) -> None:
        """The answer is the same for all requests with its settings, and takes several questions."""
        kind, obstacles = self._kind(server), self._savers.obstacles
        if not (found := obstacles.get(kind)):
            why = await self._obstacle(server, rank)
            found = obstacles[kind] = self._sglang, why
        self._sglang, why = found
        if why:
            raise CannotContinue(why)
        self._known_safe = True

    async def _obstacle(self, server: Informant, rank: int | None) -> str:
        """A token would wait in any queue, so one is asked for only if the server's options do not tell."""
        with suppress(CannotContinue):
            self._sglang = await self._savers.habits.setup.is_sglang(server)
            await self._trial(unbegun(sglang=self._sglang)).require_it_goes_on_anywhere(server)
            return ""
        if not (token := await self._one_token(server, rank)):
            return "unsupported"
        self._sglang = "matched_stop" in token.completion["choices"][0]
        try:
            await self._trial(token).require_it_goes_on_anywhere(server)
        except CannotContinue as why:
            return str(why)
        return ""

    @cached_property
    def _for_trials(self) -> bytes:
        return _with_only_media(self._body) if self._chat else settings_of(self._body)

    def _kind(self, server: Informant) -> Hashable:
        """All that a trial depends on."""
        return server.member, self._chat, self._name(), blake3(self._for_trials).digest()

    def _trial(self, made: Generation) -> Continuation:
        habits = self._savers.habits
        return Continuation(self._for_trials, [Piece(made)], habits, chat=self._chat, name=self._name)

    async def _one_token(self, server: Informant, rank: int | None) -> Generation | None:
        request: Json = loads(settings_of(self._body))
        asked: Any = {"messages": questions.GREETING} if self._chat else {"prompt": [0]}
        asked |= {key: request[key] for key in _COPIED if key in request} | _PROBE
        asked |= {"model": name} if (name := self._name()) else {}
        asked |= {} if self._chat else {"logprobs": 0}
        return await questions.generated(server._replace(rank=rank), asked)

    async def _examine_in_hindsight(self, server: Informant) -> None:
        """Later calls are examined only if that would have saved this one."""
        if await self._needs_opening(server):
            self._savers.had_unbreakable, self._savers.short_in_a_row = True, 0

    async def _needs_opening(self, server: Informant) -> bool:
        kind, known = self._kind(server), self._savers.needs_opening
        with suppress(CannotContinue, ApiError, Setback):
            if kind not in known:
                known[kind] = await self._trial(unbegun(sglang=False)).needs_stream_throughout(server)
        return known.get(kind, False)

    def _go_unsaved(self, url: str, why: str) -> None:
        self._known_safe = False
        self._savers.tally.unsaved(url, why)

    def _lose(self, url: str, why: str) -> None:
        """Saving has cost this reply a generation, and must not cost it another."""
        self._savers.note_loss(url, why)
        self._go_unsaved(url, why)

    # Saves

    def aborted(self, abort: Aborted, reply: Continuation | None) -> bool:
        """Returns whether it was a break that lost nothing. The `reply` has any tokens that it left."""
        broke, self._broke = self._broke, False
        self._is_long |= broke
        if broke and abort.loses_tokens:
            self._lose(self._request.server.member.url, "unsupported")
        if not (reply and isinstance(abort, Interrupted)):
            if (
                broke and self._probed_queue
            ):  # Its first token takes longer, and would never come between breaks.
                self._unsaved_s -= now() - self._sent_at
            elif broke:
                self._savers.note_wait(self._request.server, now() - self._sent_at)
            return broke and not abort.loses_tokens
        if broke:
            self._split_at = self._request.server.member.url
            self._savers.tally.count_saving("interrupted")
        self._unsaved_s = max(0.0, self._unsaved_s) + now() - self._sent_at
        if broke or (self._drawing.saves and 0 < self._savers.every_s <= self._unsaved_s):
            self._save(reply.pieces)
        return broke

    def _save(self, pieces: list[Piece]) -> None:
        self._unsaved_s, self._due, self._is_long = 0.0, len(pieces), True
        if self._wanted and (not self._writing or self._writing.done()):
            self._writing = asyncio.create_task(self._write(pieces))

    def restarted(self, lost_for: str | None) -> None:
        """`lost_for` is why the reply lost its tokens, if it had any."""
        by_an_update = lost_for in ("grammar", "sampling")  # A stream alone never ends in those.
        opened, self._opened = self._opened, False
        self._may_open |= opened and by_an_update
        if self._split_at and lost_for and not (opened and by_an_update):
            self._lose(self._split_at, lost_for)
        self._stop_writing()
        self._unsaved_s, self._chunks, self._pieces = 0.0, 0, 0
        self._split_at, self._wanted = "", True

    def finished(self) -> None:
        """The reply has gone on to its end."""
        self._savers.losses.pop(self._split_at, None)

    def close(self) -> None:
        if self._queue_probe:
            self._queue_probe.cancel()
        self._savers.ended += 1
        if self._examined and not self._is_long:
            self._savers.short_in_a_row += 1
        self._stop_writing()

    def _stop_writing(self) -> None:
        if self._writing:
            self._writing.cancel()
            self._writing = None

    async def _write(self, pieces: list[Piece]) -> None:
        """The generation goes on meanwhile."""
        drawing = self._drawing
        assert drawing.saves
        while self._wanted and (due := self._due) > self._pieces:
            if not self._chunks:
                self._draw = drawing.saved_draws = drawing.saved_draws + 1
            label = self._savers.label(
                [span for each in pieces[:due] for span in each.made.spans], self._start
            )
            begins = None if self._chunks else (self._body, self._start)
            data = await asyncio.to_thread(chunks.pack, self._to_keep(pieces, due), label, begins)
            self._wanted = await drawing.saves.save(self._draw, self._chunks, data)
            self._savers.tally.count_saving("saved" if self._wanted else "refused")
            self._chunks, self._pieces = self._chunks + 1, due

    def _to_keep(self, pieces: list[Piece], due: int) -> list[Piece]:
        """Once its routed experts are too many to keep, an engine has to work out all from there on."""
        kept = pieces[self._pieces : due]
        size = sum(len(each.made.experts.data) for each in pieces[:due] if each.made.experts)
        if size > limits.SAVED_EXPERT_BYTES:
            kept = [each._replace(made=each.made._replace(experts=None)) for each in kept]
        return kept if self._chat else [each._replace(made=each.made._replace(prompt=b"")) for each in kept]
