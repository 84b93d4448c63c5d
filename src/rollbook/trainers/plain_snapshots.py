"""Calls the snapshot functions that are not async. No agent runs meanwhile, so each sees a steady state.

They run in turn on the agents' loop. If they prove to block, they run together in threads, while it waits.
"""

import asyncio
import inspect
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

IN_TURN_S = 2.0
"""How long those of one moment may take in all, before they count as blocking."""
_MARGIN_S = 0.5
"""So that one that hangs does not take the others past their limit."""


@dataclass
class _Call:
    function: Callable[[], Any]
    deadline: float
    in_turn: bool
    over: asyncio.Event
    outcome: tuple[Any, BaseException | None] | None = None
    in_time: tuple[Any, BaseException | None] | None = None
    """Its outcome as of when the agents went on."""

    def run(self) -> None:
        try:
            self.outcome = self.function(), None
        except BaseException as error:
            self.outcome = None, error


class PlainSnapshots:
    def __init__(self) -> None:
        self._waiting: list[_Call] = []
        self._they_block = False

    async def call(self, function: Callable[[], Any], deadline: float, *, in_turn: bool) -> Any:
        """`deadline` is by `time.monotonic`. `in_turn` is for one that may have failed for its thread."""
        self._waiting.append(call := _Call(function, deadline, in_turn, asyncio.Event()))
        if len(self._waiting) == 1:
            self._running = asyncio.create_task(self._run_all())
        await call.over.wait()
        returned, error = call.in_time or (None, TimeoutError("The snapshots took too long."))
        if error:
            raise error
        return returned

    async def _run_all(self) -> None:
        calls, self._waiting = self._waiting, []
        threads, blocked_s = list[tuple[threading.Thread, float]](), 0.0
        for call in calls:
            call.over.set()
            if (began := time.monotonic()) > call.deadline:
                continue
            if self._they_block and not call.in_turn:
                (thread := threading.Thread(target=call.run, name="rollbook-snapshot", daemon=True)).start()
                threads.append((thread, call.deadline))
                continue
            call.run()
            if call.outcome and not inspect.isawaitable(call.outcome[0]):
                blocked_s += time.monotonic() - began
                self._they_block |= blocked_s > IN_TURN_S
        for thread, deadline in threads:
            thread.join(max(0, deadline - _MARGIN_S - time.monotonic()))
        for call in calls:
            call.in_time = call.outcome
