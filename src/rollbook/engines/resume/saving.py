"""Saving a long generation's tokens as it goes.

No route shows the tokens of a request that is under way, and SGLang's chat endpoint streams no ids. So the
worker has the engine abort the request, which it answers with its tokens so far, and goes on as after a
weight update. That is a *break*. A reply gets one only if it can go on from wherever that may fall.
"""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from contextvars import Context
from typing import Any

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.core.weights import Provisional
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.forms.partial import CannotContinue
from rollbook.engines.resume import chunks
from rollbook.engines.resume.chunks import Piece, Start
from rollbook.engines.resume.continuation import Continuation, Habits
from rollbook.engines.retry_log import Tally
from rollbook.engines.servers import questions
from rollbook.engines.servers.engine_http import Unreached
from rollbook.engines.servers.pool import Informant
from rollbook.protocol.deadlines import Deadlines
from rollbook.protocol.waiting import now
from rollbook.wire.engine_answer import ASK_FOR, Generation, Interrupted
from rollbook.wire.engine_extras import Span
from rollbook.wire.engine_failures import Aborted, Setback
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import loads

_PROBE = {"max_tokens": 1, "user": "rollbook-saving", **ASK_FOR}
_PARSING = ("model", "chat_template_kwargs", "reasoning_effort", "separate_reasoning")
_ASK_AGAIN_S = 0.5
_QUEUED_S = 2.0
"""A server that takes longer over one token has a queue, which a break would send the reply back into."""
_WORK_PER_WAIT = 10
"""There a request gets its break only once it has lasted so many times as long as that wait."""
_NO_BREAKS_S = 600.0
"""After a reply could not go on from a break, a worker makes none for so long. Each might cost a reply."""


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
        self.no_breaks_until = -math.inf
        self.long = Deadlines[Saver](Saver.prepare_break)


class Saver:
    """Of one reply. A short one costs it only `sending` and `answered`."""

    _broke = False
    """The latest request was told to stop."""
    _had_break = False
    _unsaved_s = _sent_at = 0.0
    _known_safe: bool | None = None
    _breaking: asyncio.Task[None] | None = None
    _writing: asyncio.Task[None] | None = None
    _wanted = True
    _draw = _chunks = _pieces = 0
    """Which generation the ledger has, in how many chunks, and how many pieces those hold."""
    _due = 0

    def __init__(self, savers: Savers, drawing: Drawing, body: bytes, start: Start, *, chat: bool) -> None:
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
        self._savers.tally.count_saving("taken_over")
        return pieces

    # Breaks

    def sending(self, server: Informant, rank: int | None, path: bytes, name: bytes) -> None:
        self._broke, self._sent_at = False, now()
        if self._savers.every_s and self._drawing.saves:
            self._request = server, rank, path, name
            self._savers.long.set(self, self._sent_at + (self._savers.every_s - self._unsaved_s) / 2)

    def answered(self) -> None:
        """Or failed."""
        self._savers.long.lift(self)
        if self._breaking:
            self._breaking.cancel()
            self._breaking = None

    def prepare_break(self) -> None:
        if self._wanted and self._known_safe is not False and now() >= self._savers.no_breaks_until:
            self._breaking = asyncio.create_task(self._break(*self._request), context=Context())

    async def _break(self, server: Informant, rank: int | None, path: bytes, name: bytes) -> None:
        """A token is asked for first. A full server gives that only once this request has left its queue."""
        request: Json = loads(self._body)
        while self._known_safe is not False:
            with suppress(Setback, Unreached):
                asked_at = now()
                if token := await self._one_token(server, rank, request):
                    waited_s = now() - asked_at
                    if waited_s <= max(_QUEUED_S, (now() - self._sent_at) / _WORK_PER_WAIT):
                        break
            await asyncio.sleep(_ASK_AGAIN_S)
        else:
            return
        await asyncio.sleep(self._sent_at + self._savers.every_s - self._unsaved_s - now())
        self._broke, sglang, wait_s = True, "matched_stop" in token.completion["choices"][0], _ASK_AGAIN_S / 4
        while await server.member.stopper.interrupt(name, path, sglang=sglang) is not False:
            await asyncio.sleep(wait_s := min(1.2 * wait_s, self._savers.every_s))
        self._broke = False
        self._go_unsaved(server, "no_abort")

    async def _one_token(self, server: Informant, rank: int | None, request: Json) -> Generation | None:
        """None if this reply is to have no break."""
        asked: Any = {"messages": questions.GREETING} if self._chat else {"prompt": request["prompt"][-1:]}
        asked |= {key: request[key] for key in _PARSING if key in request} | _PROBE
        asked |= {"model": self._drawing.sent_name} if self._drawing.sent_name else {}
        asked |= {} if self._chat else {"logprobs": 0}
        try:
            if not (token := await questions.generated(server._replace(rank=rank), asked)):
                raise CannotContinue("unsupported")
            if not self._known_safe:
                trial = Continuation(self._body, [Piece(token)], self._savers.habits, chat=self._chat)
                await trial.require_it_goes_on_anywhere(server)
        except (CannotContinue, ApiError) as why:
            self._go_unsaved(server, str(why) if isinstance(why, CannotContinue) else "unsupported")
            return None
        self._known_safe = True
        return token

    def _go_unsaved(self, server: Informant, why: str) -> None:
        self._known_safe = False
        self._savers.tally.unsaved(server.member.url, why)

    # Saves

    def aborted(self, abort: Aborted, reply: Continuation | None) -> bool:
        """Returns whether it was a break that lost nothing. The `reply` has any tokens that it left."""
        broke, self._broke = self._broke, False
        if broke and abort.loses_tokens:
            self._savers.no_breaks_until = now() + _NO_BREAKS_S
        if not (reply and isinstance(abort, Interrupted)):
            if broke:  # Its first token takes longer, and would never come between such breaks.
                self._unsaved_s -= now() - self._sent_at
            return broke and not abort.loses_tokens
        self._had_break |= broke
        self._unsaved_s = max(0.0, self._unsaved_s) + now() - self._sent_at
        if broke or (self._drawing.saves and 0 < self._savers.every_s <= self._unsaved_s):
            self._unsaved_s, self._due = 0.0, len(reply.pieces)
            if self._wanted and (not self._writing or self._writing.done()):
                self._writing = asyncio.create_task(self._write(reply.pieces))
        return broke

    def restarted(self) -> None:
        """The reply has lost its tokens."""
        if self._had_break:
            self._savers.no_breaks_until = now() + _NO_BREAKS_S
        self.close()
        self._unsaved_s, self._chunks, self._pieces = 0.0, 0, 0
        self._had_break, self._wanted = False, True

    def close(self) -> None:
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
