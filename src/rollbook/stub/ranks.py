"""Data parallel ranks, each with a limited number of slots and a prefix cache."""

import asyncio
import sys
from collections import OrderedDict
from collections.abc import AsyncIterator
from contextlib import AbstractContextManager, asynccontextmanager
from itertools import cycle
from typing import NamedTuple

from aiohttp import web

BLOCK_TOKENS = 16


class Capacity(NamedTuple):
    ranks: int = 1
    slots: int = 0
    """How many replies each rank generates at once. 0 is any number."""
    cache_tokens: int = 0
    prefill_per_s: float = 0.0
    """A reply is later by its uncached prompt tokens at this rate. With 0 they take no time."""


class Rank:
    def __init__(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._blocks: OrderedDict[int, None] = OrderedDict()
        self._slots = asyncio.Semaphore(capacity.slots or sys.maxsize)
        self._steps = 0
        self.counts = {"requests": 0, "running": 0, "prompt_tokens": 0, "cached_tokens": 0}

    @asynccontextmanager
    async def slot(self, abortable: AbstractContextManager[asyncio.Future[bool]]) -> AsyncIterator[bool]:
        """Gives False, and no slot, if it is aborted in the queue."""
        taking: asyncio.Future[bool] = asyncio.create_task(self._slots.acquire())
        try:
            with abortable as aborted:
                await asyncio.wait([taking, aborted], return_when=asyncio.FIRST_COMPLETED)
            self.counts["running"] += (runs := taking.done())
            try:
                yield runs
            finally:
                self.counts["running"] -= runs
        finally:
            if not taking.cancel():
                self._slots.release()

    def progress(self) -> int:
        """It rises while there is work, as an engine's count of tokens does."""
        self._steps += self.counts["running"]
        return self._steps + self.counts["requests"]

    def prefill(self, salt: str | None, prompt: list[int], reply: list[int]) -> float:
        """Returns how long that takes. As in vLLM, an old history loses its last blocks first."""
        tokens, name, names = prompt + reply, hash(salt), []
        for end in range(BLOCK_TOKENS, len(tokens) + 1, BLOCK_TOKENS):
            names.append(name := hash((name, *tokens[end - BLOCK_TOKENS : end])))
        cached = BLOCK_TOKENS * sum(name in self._blocks for name in names[: len(prompt) // BLOCK_TOKENS])
        for name in reversed(names):
            self._blocks[name] = None
            self._blocks.move_to_end(name)
        while len(self._blocks) * BLOCK_TOKENS > self._capacity.cache_tokens:
            self._blocks.popitem(last=False)
        self.counts["requests"] += 1
        self.counts["prompt_tokens"] += len(prompt)
        self.counts["cached_tokens"] += cached
        return (len(prompt) - cached) / rate if (rate := self._capacity.prefill_per_s) else 0.0


class Ranks:
    """They are in one process's memory."""

    def __init__(self, capacity: Capacity) -> None:
        self.each = {str(number): Rank(capacity) for number in range(capacity.ranks)}
        self._turns = cycle(self.each)

    def pick(self, http: web.Request) -> Rank | None:
        """The one that the request names, if there is such a one. With no name, they take turns."""
        return self.each.get(http.headers.get("X-data-parallel-rank") or next(self._turns))

    async def metrics(self, _: web.Request) -> web.Response:
        """vLLM's."""
        lines = (
            f'vllm:generation_tokens_total{{engine="{number}"}} {rank.progress()}\n'
            for number, rank in self.each.items()
        )
        return web.Response(text="".join(lines))
