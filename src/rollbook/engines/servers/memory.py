"""Answers from the model servers that many calls need at once."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextvars import Context
from dataclasses import dataclass
from typing import Any, TypeVar, cast

from cachetools import LRUCache

from rollbook.engines.drawing import admitted
from rollbook.engines.servers import questions
from rollbook.protocol.waiting import now

T = TypeVar("T")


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
        self._entries: LRUCache[object, _Entry] = LRUCache(4096)

    async def recall(
        self, key: object, question: Callable[[], Awaitable[T]], *, within_s: float | None = None
    ) -> T:
        """Those who need it at the same time share one asking, and its failure. None is not remembered.

        With `within_s`, an old answer serves while it is renewed, and a first may raise `TimeoutError`.
        """
        entry = self._entries.setdefault(key, _Entry())
        if now() - entry.at >= questions.KNOWN_S:
            await admitted()  # Another may have asked by then.
        if now() - entry.at < questions.KNOWN_S:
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
