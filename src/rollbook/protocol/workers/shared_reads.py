"""Reads of a rollout's past, which cost its shard far more than the small requests that ask for them."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass
from typing import Generic, TypeVar
from weakref import WeakValueDictionary

from rollbook.core import limits
from rollbook.core.errors import ApiError

T = TypeVar("T")


@dataclass(slots=True)
class _Read(Generic[T]):
    task: asyncio.Task[T]
    waiters: int = 0


class SharedReads(Generic[T]):
    """A rollout has one under way at a time, and its requests that wait for the same thing share the next.

    None joins a read that has begun, which may be too old for it.
    """

    def __init__(self) -> None:
        self._next: dict[tuple[str, Hashable], _Read[T]] = {}
        self._turns = WeakValueDictionary[str, asyncio.Lock]()

    async def get(self, rollout: str, what: Hashable, fetch: Callable[[], Awaitable[T]]) -> T:
        key = rollout, what
        if not (read := self._next.get(key)):
            read = self._next[key] = _Read(asyncio.create_task(self._in_turn(key, fetch)))
            read.task.add_done_callback(lambda task: task.cancelled() or task.exception())
        read.waiters += 1
        try:
            return await asyncio.shield(read.task)
        finally:
            read.waiters -= 1
            if not read.waiters:
                read.task.cancel()
                if self._next.get(key) is read:
                    del self._next[key]

    async def _in_turn(self, key: tuple[str, Hashable], fetch: Callable[[], Awaitable[T]]) -> T:
        turn = self._turns.setdefault(key[0], asyncio.Lock())
        try:
            async with asyncio.timeout(limits.TURN_PATIENCE_S):
                await turn.acquire()
        except TimeoutError:
            del self._next[key]
            message = "This rollout is at its limit of requests that wait for its earlier calls to be read."
            raise ApiError(503, "rollout_busy", f"{message} Let some finish.") from None
        try:
            del self._next[key]
            return await fetch()
        finally:
            turn.release()
