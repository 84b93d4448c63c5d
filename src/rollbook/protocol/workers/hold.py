"""A reply's wait while a rolling checkpoint holds its rollout. Only the shard knows which are held."""

import asyncio
import math
from collections.abc import Callable, Iterator, Sized
from contextlib import contextmanager, suppress

from rollbook.core import commands
from rollbook.core.errors import ApiError
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.waiting import Signal, beside, now
from rollbook.protocol.workers.shard_client import LedgerUnavailable, ShardClient

_LOOK_GAP_S = 0.2
_TIMER_ERROR_S = 0.002
_EACH_S = 0.005
"""What it may take a starved host to let go of one reply. All of a crowd must be gone in time."""


class Hold:
    def __init__(self, ledger: ShardClient, timeline: int, rollout: str, attempt: str) -> None:
        self._ledger = ledger
        self._timeline = timeline
        self._rollout = rollout
        self._attempt = attempt
        self._woken = False
        self._wakes = Signal()
        self._kept_from = self._next_look = self._sooner_s = 0.0
        self._limit_s = timing.HOLD_LAPSE
        self._patience_s = timing.HELD_REPLY
        """How long the reply may wait in all, be it for holds or for a ledger that does not answer."""
        self._crowd: Sized = ()
        self._gate: Gate | None = None
        self._token: int | None = None
        self._since = 0.0
        """Since when the hold with that token has kept replies."""

    def wake(self) -> None:
        self._woken = True
        self._wakes.fire()

    async def is_on(self, *, lapse: bool = False) -> bool:
        waited = self._waited(0.0) if self._attempt else None  # An orphan keeps no client waiting.
        if lapse and self._gate:
            self._gate.lapsed_at = now()
        answer = await self._ask(commands.FindHold(self._rollout, self._attempt, lapse, waited))
        if not isinstance(answer, commands.Withheld):
            return False
        self.note(answer)
        self._kept_from = min(self._kept_from, now() - answer.kept_s)
        return True

    def note(self, answer: commands.Withheld) -> None:
        """Only a hold's first answer counts, so that errors of clocks do not add up between the two."""
        if answer.token != self._token:
            self._token, self._since = answer.token, now() - answer.kept_s
        self._limit_s = answer.limit_s or timing.HOLD_LAPSE
        self._patience_s = max(self._patience_s, self._limit_s + timing.LETTING_GO)

    def _waited(self, left_s: float) -> commands.Waited | None:
        return None if self._token is None else commands.Waited(self._token, now() - self._since, left_s)

    async def _ask(self, query: commands.FindHold) -> commands.Answer:
        return await self._ledger.ask(self._ledger.shard_of(self._rollout), query, self._timeline)

    async def pass_on(self) -> None:
        """For a reply that has given up. Its retry inherits the wait, whichever leader that meets."""
        left_at = now()
        with suppress(ApiError):
            while (left_s := now() - left_at) < timing.ADOPTION:
                with suppress(LedgerUnavailable):
                    answer = await self._ask(commands.FindHold(self._rollout, waited=self._waited(left_s)))
                    if not isinstance(answer, commands.Withheld) or answer.token != self._token:
                        return
                await asyncio.sleep(timing.HOLD_POLL)

    async def outlast(self, ready_at: float, limit: asyncio.Timeout) -> None:
        """For an error, which waits like a reply, but only for a snapshot that may have begun by now."""
        first = answer = await self._ask(commands.FindHold(self._rollout))
        if not isinstance(first, commands.Withheld) or first.working:
            return
        lapses_at = ready_at + (first.limit_s or timing.HOLD_LAPSE)
        limit.reschedule(max(ready_at + timing.HELD_REPLY, lapses_at + timing.LETTING_GO))
        while isinstance(answer, commands.Withheld) and answer.token == first.token and not answer.working:
            await asyncio.sleep(min(_LOOK_GAP_S, lapses_at - now()))  # Only calls are woken.
            lapse = lapses_at - now() < _TIMER_ERROR_S
            answer = await self._ask(commands.FindHold(self._rollout, lapse=lapse))

    async def excuses_silence(self) -> bool:
        """A held rollout's sandbox may be frozen for its snapshot. What counts is the release."""
        if now() < self._next_look:
            return False
        self._next_look = now() + _LOOK_GAP_S
        return await self.is_on()

    @contextmanager
    def keeping(self, gate: Gate, ready_at: float, give_up: Callable[[ApiError], None]) -> Iterator[None]:
        """Goes around the whole wait, which may last through several holds."""
        self._kept_from, self._crowd, loop = ready_at, gate.withheld, asyncio.get_running_loop()
        self._gate = gate
        timer: asyncio.TimerHandle

        def expire(after_s: float) -> None:
            nonlocal timer
            if after_s < self._patience_s:
                timer = loop.call_at(ready_at + self._patience_s, expire, self._patience_s)
            else:
                message = f"The ledger did not let this reply go within {math.ceil(after_s)} s. Try again."
                give_up(ApiError(503, "ledger_unavailable", message))

        timer = loop.call_at(ready_at + self._patience_s, expire, self._patience_s)
        gate.withheld.add(self._attempt)
        try:
            yield
        finally:
            gate.withheld.remove(self._attempt)
            timer.cancel()

    async def lifted(self) -> None:
        """Returns once it is worth asking for permission again. A wake-up may be lost, so it also asks.

        A slow shard's answer holds up neither a wake-up nor the lapse.
        """
        while not await self._wakes.until(lambda: self._woken, min(timing.HOLD_POLL, self._left_s)):
            self._allow_for_crowd()
            patience_s = self._left_s if self._left_s >= _TIMER_ERROR_S else None
            with beside(self.is_on(lapse=self._left_s < _TIMER_ERROR_S)) as asking:
                asking.add_done_callback(lambda _: self._wakes.fire())
                await self._wakes.until(lambda: self._woken or asking.done(), patience_s)
                if asking.done() and not asking.result():
                    break
        self._woken = False

    def _allow_for_crowd(self) -> None:
        """It is not taken back as the crowd thins, since those that have gone are still being sent."""
        lacking_s = _EACH_S * len(self._crowd) - (self._patience_s - self._limit_s)
        self._sooner_s = max(self._sooner_s, min(lacking_s, self._limit_s / 2))

    @property
    def _left_s(self) -> float:
        return self._kept_from + self._limit_s - self._sooner_s - now()
