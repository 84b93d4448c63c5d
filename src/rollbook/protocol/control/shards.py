"""One control request's way to the shards, which stays in one timeline."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator

from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.cluster.run import require_timeline
from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import ahead
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.shard_client import TimelineEnded

ANY_TIMELINE = 0
"""For a question about a checkpoint, which no restore changes."""
_WIDER, _MOST_AHEAD = 4, 16


class Shards:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.timeline = session.timeline
        self.restored_rolls = session.view.run.restored_rolls
        self._pinned = False
        self.numbers = session.ledger.shards
        self.shard_of = session.ledger.shard_of

    def keep_to(self, rank: int, world: int) -> None:
        """For a listing that several workers share, since one lists fewer rows than a large run makes."""
        self.numbers = self.session.ledger.shards[rank::world]

    async def require_timeline(self, timeline: int | None) -> None:
        if not timeline:
            return
        self._pinned = True
        if timeline > self.timeline:  # This worker may be the last to hear of a restore.
            run = (await self.session.view.read()).run
            self.timeline, self.restored_rolls = run.timeline, run.restored_rolls
        require_timeline(self.timeline, timeline)

    async def ask(self, shard: int, command: commands.Command, timeline: int) -> commands.Answer:
        try:
            return await self.session.ledger.ask(shard, command, timeline)
        except TimelineEnded as error:
            if self._pinned and timeline:  # As a request that came a moment later, it is told what to do.
                require_timeline(max(self.session.view.run.timeline, timeline), timeline)
            raise ApiError(410 if self._pinned and timeline else 503, error.code, error.message) from error

    async def ask_about(self, rollout: str, command: commands.Command) -> commands.Answer:
        return await self.ask(self.shard_of(rollout), command, self.timeline)

    async def pages(self, shard: int, query: commands.PagedQuery) -> AsyncIterator[commands.Page]:
        while True:
            page = await self.ask(shard, query, self.timeline_for(query.scope))
            assert isinstance(page, commands.Page)
            yield page
            if not page.cursor:
                return
            query = replace(query, cursor=page.cursor)

    async def in_turn(
        self, query: commands.PagedQuery, only: int | None = None
    ) -> AsyncIterator[tuple[int, AsyncIterator[commands.Page]]]:
        """Each shard with its pages. While shards have only one, the next are asked ahead, more and more.

        Each answer takes a round of its log, and a small run would otherwise wait for them one by one.
        """

        async def from_first(shard: int, page: commands.Page) -> AsyncIterator[commands.Page]:
            yield page
            if page.cursor:
                async for later in self.pages(shard, replace(query, cursor=page.cursor)):
                    yield later

        left, width = deque(self.numbers if only is None else [only]), 1
        asked = deque[tuple[int, asyncio.Task[commands.Answer]]]()
        try:
            while left or asked:
                while left and len(asked) < width:
                    shard = left.popleft()
                    asked.append((shard, ahead(self.ask(shard, query, self.timeline_for(query.scope)))))
                shard, asking = asked.popleft()
                first = await asking
                assert isinstance(first, commands.Page)
                width = 1 if first.cursor else min(_WIDER * width, _MOST_AHEAD)
                yield shard, from_first(shard, first)
        finally:
            for _, asking in asked:
                asking.cancel()

    def timeline_for(self, scope: commands.Scope | None) -> int:
        return ANY_TIMELINE if scope else self.timeline
