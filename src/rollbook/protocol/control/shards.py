"""One control request's way to the shards, which stays in one timeline."""

from collections.abc import AsyncIterator

from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.cluster.run import require_timeline
from rollbook.core.errors import ApiError
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.shard_client import TimelineEnded

ANY_TIMELINE = 0
"""For a question about a checkpoint, which no restore changes."""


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

    def timeline_for(self, scope: commands.Scope | None) -> int:
        return ANY_TIMELINE if scope else self.timeline
