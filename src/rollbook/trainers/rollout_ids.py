"""A job's rollout ids rise with time, so one retired range stands for all that it is done with."""

import time
from collections.abc import Iterable
from uuid import uuid4

from rollbook.client import AsyncRollbook

_TIME_DIGITS, _RANDOM_DIGITS = 11, 12


class RolloutIds:
    def __init__(self, book: AsyncRollbook, prefix: str, suffix: str) -> None:
        self._book, self._prefix, self._suffix = book, prefix, suffix
        self._first = self._lowest_at(0)
        self._ms = 0
        """The time in the next id. It never goes back, whatever this machine's clock or another's does."""

    def new(self) -> str:
        return f"{self._prefix}{self._now():0{_TIME_DIGITS}x}{uuid4().hex[:_RANDOM_DIGITS]}{self._suffix}"

    async def learn(self) -> None:
        """What earlier jobs have retired."""
        await self._retire(self._first)

    async def retire_all_but(self, in_use: Iterable[str]) -> None:
        """As far as the oldest of those."""
        await self._retire(min([self._lowest_at(self._now()), *filter(self._is_own, in_use)]))

    async def _retire(self, before: str) -> None:
        before = await self._book.retire(self._first, before)
        start = len(self._prefix)
        self._ms = max(self._ms, int(before[start : start + _TIME_DIGITS], 16) + 1)

    def _now(self) -> int:
        self._ms = max(self._ms, time.time_ns() // 10**6)
        return self._ms

    def _lowest_at(self, ms: int) -> str:
        return f"{self._prefix}{ms:0{_TIME_DIGITS}x}{'0' * _RANDOM_DIGITS}{self._suffix}"

    def _is_own(self, id: str) -> bool:
        return len(id) == len(self._first) and id.startswith(self._prefix)
