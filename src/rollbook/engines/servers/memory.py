"""Answers from the model servers that many calls need at once."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextvars import Context
from dataclasses import dataclass
from typing import Any, TypeVar, cast

from rollbook.engines.drawing import admitted
from rollbook.engines.servers import questions
from rollbook.protocol.waiting import now, running_loop

K = TypeVar("K")
T = TypeVar("T")


class Lately(dict[K, T]):
    """Forgets an entry after `seconds`, and the oldest beyond `most`. Only `[key] =` may add one.

    It is for what every call looks up. A library's cache runs five functions of Python for that.
    """

    def __init__(self, most: int, seconds: float | None = None) -> None:
        self._most, self._seconds = most, seconds
        self._timers: dict[K, asyncio.TimerHandle] = {}

    def __setitem__(self, key: K, value: T) -> None:
        self._forget(key)
        if len(self) >= self._most:
            self._forget(next(iter(self)))
        super().__setitem__(key, value)
        if self._seconds:
            self._timers[key] = running_loop().call_later(self._seconds, self._forget, key, context=Context())

    def _forget(self, key: K) -> None:
        self.pop(key, None)
        if timer := self._timers.pop(key, None):
            timer.cancel()


@dataclass
class _Entry:
    answer: Any = None
    at: float = -math.inf
    asking: asyncio.Task[Any] | None = None

    async def renew(self, question: Callable[[], Awaitable[T]]) -> T:
        try:
            if (answer := await question()) is not None:
                self.answer, self.at = answer, now()
            return answer
        finally:
            self.asking = None


class Memory:
    def __init__(self) -> None:
        self._entries: Lately[object, _Entry] = Lately(4096)

    async def recall(
        self, key: object, question: Callable[[], Awaitable[T]], *, within_s: float | None = None
    ) -> T:
        """Those who need it at the same time share one asking, and its failure. None is not remembered.

        With `within_s`, an old answer serves while it is renewed, and a first may raise `TimeoutError`.
        """
        if not (entry := self._entries.get(key)):
            entry = self._entries[key] = _Entry()
        if not (fresh := now() - entry.at < questions.KNOWN_S):
            await admitted()  # Another may have asked by then.
        if fresh or now() - entry.at < questions.KNOWN_S:
            return cast(T, entry.answer)
        if not entry.asking:
            entry.asking = asyncio.create_task(entry.renew(question), context=Context())  # It is no call's.
            entry.asking.add_done_callback(lambda task: task.cancelled() or task.exception())
        if within_s and entry.answer is not None:
            return cast(T, entry.answer)
        return cast(T, await asyncio.wait_for(asyncio.shield(entry.asking), within_s))

    def close(self) -> None:
        for entry in self._entries.values():
            if entry.asking:
                entry.asking.cancel()
