"""Sending a crowd's commands to a shard as one message, which it answers from one log entry.

The first command of a loop's turn leaves at once, and the others at its end. So a quiet worker makes no
batches and adds no wait, and a reopening costs a shard one entry for each worker.
"""

import asyncio
from functools import partial
from typing import Any

from msgspec.structs import replace

from rollbook.core.commands import Answers, Batch
from rollbook.protocol.messages import Ask, Reply, Unanswered
from rollbook.protocol.routes import Routes
from rollbook.protocol.waiting import give_up_after

REST_OF_TURN_S = 0.0
"""The simulator's turns take no time, so it raises this to get batches."""
_Waiter = tuple[Ask, asyncio.Future[Any]]


class Batcher:
    def __init__(self, routes: Routes) -> None:
        self._routes = routes
        self._open: dict[tuple[str, int, int, type], list[_Waiter]] | None = None
        self._seconds = 0.0

    def join(self, keeper: str, asked: Ask, seconds: float) -> asyncio.Future[Any] | None:
        """Like `Routes.send`, but the answer comes within the time. Returns None if it should go alone.

        A batch has one kind of command, since all of it is answered together.
        """
        if self._open is None:
            self._open, self._seconds = {}, 0.0
            asyncio.get_running_loop().call_later(REST_OF_TURN_S, self._send, self._open)
            return None
        answer, self._seconds = asyncio.get_running_loop().create_future(), max(seconds, self._seconds)
        kind = keeper, asked.shard, asked.timeline, type(asked.command)
        self._open.setdefault(kind, []).append((asked, answer))
        return answer

    def _send(self, batches: dict[tuple[str, int, int, type], list[_Waiter]]) -> None:
        self._open = None
        for (keeper, *_), joined in batches.items():
            if waiters := [waiter for waiter in joined if not waiter[1].done()]:
                asked = waiters[-1][0]  # It knows the run's record best.
                if len(waiters) > 1:
                    parts: list[Any] = [each.command for each, _ in waiters]
                    asked = replace(asked, command=Batch(parts))
                sent = self._routes.send(keeper, asked, self._seconds)
                sent.add_done_callback(partial(_hand_out, waiters, give_up_after(self._seconds, sent)))


def _hand_out(waiters: list[_Waiter], timer: asyncio.TimerHandle, sent: asyncio.Future[Reply]) -> None:
    timer.cancel()
    reply = Unanswered() if sent.exception() else sent.result()
    replies: list[Any] = reply.answers if type(reply) is Answers else [reply] * len(waiters)
    for (_, answer), each in zip(waiters, replies, strict=True):
        if not answer.done():
            answer.set_result(each)
