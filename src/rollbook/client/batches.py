"""Sends the holds and the releases of many rollouts in few requests, so that none is held for another's sake.

A request costs far more than a rollout in it. See journal/rolling-saves-at-size.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from itertools import islice
from typing import Generic, TypeVar

from rollbook.client.cluster import shard_of
from rollbook.client.records import Hold

K = TypeVar("K", bound=Hashable)
T = TypeVar("T")

RUN = 32
"""About so many rollouts of one shard are begun together."""
MOST = 2 * RUN
"""In a request that waits its turn. Their snapshots all begin in one turn of the event loop."""


def in_runs(rollouts: list[str], shards: int, at_once: int) -> list[str]:
    """Nearly sorted. Neighbours mostly share a shard, and no shard gets every hold for long."""
    ordered, window = sorted(rollouts), shards * min(at_once // 2, RUN) or 1
    windows = (ordered[at : at + window] for at in range(0, len(ordered), window))
    return [rollout for each in windows for rollout in sorted(each, key=lambda id: shard_of(id, shards))]


class Batches(Generic[K, T]):
    """What is asked under one key in one turn of the event loop shares a request, and its error.

    `in_turn` allows a key one request at a time, and what is asked meanwhile shares the next.
    """

    def __init__(self, send: Callable[[K, list[T]], Awaitable[list[Hold]]], *, in_turn: bool) -> None:
        self._send, self._in_turn = send, in_turn
        self._waiting = defaultdict[K, dict[asyncio.Future[Hold], T]](dict)
        self._sending: set[asyncio.Task[None]] = set()

    def ask(self, key: K, item: T) -> asyncio.Future[Hold]:
        if key not in self._waiting:
            self._sending.add(sending := asyncio.create_task(self._send_all(key)))
            sending.add_done_callback(self._sending.discard)
        self._waiting[key][answer := asyncio.get_running_loop().create_future()] = item
        return answer

    def cancel(self) -> list[asyncio.Task[None]]:
        """For when nobody waits any more. Returns the tasks to wait for. A request may still take effect."""
        return [each for each in self._sending if each.cancel()]

    async def _send_all(self, key: K) -> None:
        if not self._in_turn:
            await self._send_one(key, self._waiting.pop(key))
            return
        while waiting := self._waiting[key]:
            await self._send_one(key, {each: waiting.pop(each) for each in list(islice(waiting, MOST))})
        del self._waiting[key]

    async def _send_one(self, key: K, asked: dict[asyncio.Future[Hold], T]) -> None:
        if not (asked := {answer: item for answer, item in asked.items() if not answer.done()}):
            return
        try:
            for answer, found in zip(asked, await self._send(key, list(asked.values())), strict=True):
                if not answer.done():
                    answer.set_result(found)
        except Exception as error:
            for answer in asked:
                if not answer.done():
                    answer.set_exception(error)
