"""One control request's way to the shards, which stays in one timeline."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable

from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.cluster.run import require_timeline
from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import ahead
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.shard_client import TimelineEnded

ANY_TIMELINE = 0
"""For a question about a checkpoint, which no restore changes."""
_WIDER, _MOST_AHEAD, _AHEAD_BYTES = 4, 16, 2**22


def _bytes_in(page: commands.Page) -> int:
    """Of what can be large in it."""
    if isinstance(page, commands.OutlinePage):
        return sum(len(each.ended.metadata) for each in page.items if each.ended)
    return sum(len(row.data or b"") for row in page.items) if isinstance(page, commands.CallPage) else 0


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

    async def abreast(
        self,
        query: commands.PagedQuery,
        only: int | None = None,
        *,
        has_all: Callable[[int], bool] = lambda shard: False,
    ) -> AsyncIterator[tuple[int, commands.Page]]:
        """The pages of more and more shards, by turns. No other comes between two pages of one rollout.

        Each takes its keeper far longer than this worker, which would otherwise wait for them one by one.
        `has_all` is asked after each page, and can end a shard early.
        """

        def ask(shard: int, cursor: commands.Cursor) -> tuple[int, asyncio.Task[commands.Answer]]:
            return shard, ahead(
                self.ask(shard, replace(query, cursor=cursor), self.timeline_for(query.scope))
            )

        left, width = deque(self.numbers if only is None else [only]), 1
        asked = deque[tuple[int, asyncio.Task[commands.Answer]]]()
        try:
            while left or asked:
                while left and len(asked) < width:
                    asked.append(ask(left.popleft(), query.cursor))
                shard, page = asked[0][0], await asked[0][1]
                assert isinstance(page, commands.Page)
                asked.popleft()
                following = page.cursor and ask(shard, page.cursor)
                if following and page.cursor:
                    (asked.appendleft if page.cursor[1] else asked.append)(following)
                width = min(_WIDER * width, _MOST_AHEAD, 1 + _AHEAD_BYTES // (1 + _bytes_in(page)))
                yield shard, page
                if following and has_all(shard):
                    following[1].cancel()
                    asked.remove(following)
        finally:
            for _, asking in asked:
                asking.cancel()

    def timeline_for(self, scope: commands.Scope | None) -> int:
        return ANY_TIMELINE if scope else self.timeline
