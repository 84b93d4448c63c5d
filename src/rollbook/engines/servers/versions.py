"""What a model's servers call their weights, as far as one worker knows."""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextvars import Context

from rollbook.core.weights import UNTOLD
from rollbook.protocol.waiting import every, now

Ask = Callable[[], Awaitable[str | None]]

_FRESH_S = 0.05
"""No update is over so soon."""


class Versions:
    def __init__(self) -> None:
        self._named: dict[str, str] = {}
        self._told: dict[str, str | None] = {}
        self.are_given = False
        """The trainer names its weights at the servers. So one with no name has been started again."""
        self._asked_at = -math.inf
        self._asking: asyncio.Task[None] | None = None
        self.in_use: list[str] = []

    def keep_only(self, urls: Collection[str]) -> None:
        self._named = {url: each for url, each in self._named.items() if url in urls}
        self._told = {url: each for url, each in self._told.items() if url in urls}
        self.in_use = sorted({*self._named.values()})

    def note(self, url: str, version: str | None) -> None:
        before = self._named.get(url)
        if version:
            self._named[url], self.are_given = version, True
        elif version != UNTOLD:
            self._named.pop(url, None)
        if self._named.get(url) != before:
            self.in_use = sorted({*self._named.values()})

    def told(self, url: str, version: str | None) -> None:
        """By the worker that watches the servers. Only a change is news, since a reply may be newer."""
        if version != UNTOLD and self._told.get(url) != version:
            self._told[url] = version
            self.note(url, version)

    async def renew(self, servers: Mapping[str, Ask]) -> None:
        """Those who need it at the same time share one asking."""
        if not self._asking or self._asking.done():
            if not servers or now() - self._asked_at < _FRESH_S:
                return
            self._asked_at, self._asking = now(), asyncio.create_task(self._ask(servers), context=Context())
        await asyncio.shield(self._asking)

    async def _ask(self, servers: Mapping[str, Ask]) -> None:
        """Any one server shows an update of all."""
        url = random.choice([*servers])
        if await servers[url]() not in (UNTOLD, self._named.get(url)):
            for url, version in zip(servers, await every(ask() for ask in servers.values()), strict=True):
                self.note(url, version)
