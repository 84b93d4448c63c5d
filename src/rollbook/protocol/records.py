"""The trainer's requests about rollouts and rows."""

from collections.abc import AsyncIterator

from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.errors import ApiError
from rollbook.core.run import Checkpoint
from rollbook.core.tally import Tally
from rollbook.protocol.ledger import TimelineEnded
from rollbook.protocol.session import Session
from rollbook.protocol.waiting import every


class Records:
    """One request's view of the ledger, which stays in one timeline."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._ledger = session.ledger
        self.timeline = session.timeline

    async def declare(self, word: commands.Declare) -> str:
        """Returns the rollout's state. In a pause, the word acts at once but belongs to the next epoch."""
        word = replace(word, epoch=self._session.gate.open_epoch)
        answer = await self._ask(self._ledger.shard_of(word.rollout), word, self.timeline)
        assert isinstance(answer, commands.Declared)
        return answer.state

    async def calls(self, rollout: str | None, *, with_data: bool) -> AsyncIterator[list[commands.Row]]:
        query = commands.ListCalls(None, rollout, with_data)
        for shard in [self._ledger.shard_of(rollout)] if rollout else self._ledger.shards:
            async for page in self._pages(shard, query, self.timeline):
                assert isinstance(page, commands.CallPage)
                yield page.items

    async def checkpoint_calls(
        self, checkpoint: Checkpoint, *, with_data: bool
    ) -> AsyncIterator[list[commands.Row]]:
        """Raises at the end of any shard whose rows are not the ones that it sealed."""
        query = commands.ListCalls(checkpoint.scope, None, with_data)
        for shard in self._ledger.shards:
            seen = Tally()
            async for page in self._pages(shard, query, 0):
                assert isinstance(page, commands.CallPage)
                seen = sum((Tally.of(row.id, row.parent, held=row.held) for row in page.items), seen)
                yield page.items
            self._require_sealed(checkpoint, shard, seen)

    def _require_sealed(self, checkpoint: Checkpoint, shard: int, seen: Tally) -> None:
        if seen != checkpoint.cuts[shard].tally:
            raise ApiError(500, "checkpoint_lost", f"The rows of shard {shard} do not match its digest.")

    async def checkpoint_rollouts(self, checkpoint: Checkpoint) -> AsyncIterator[list[commands.Resumable]]:
        """A page of every shard at a time, since a restored run waits for this."""
        queries = dict.fromkeys(self._ledger.shards, commands.ListRollouts(checkpoint.scope))
        while queries:
            pages = await every(self._ask(shard, query, 0) for shard, query in queries.items())
            for shard, page in zip(list(queries), pages, strict=True):
                assert isinstance(page, commands.RolloutPage)
                yield page.items
                if page.cursor:
                    queries[shard] = commands.ListRollouts(checkpoint.scope, page.cursor)
                else:
                    del queries[shard]

    async def _pages(
        self, shard: int, query: commands.PagedQuery, timeline: int
    ) -> AsyncIterator[commands.Page]:
        while True:
            page = await self._ask(shard, query, timeline)
            assert isinstance(page, commands.Page)
            yield page
            if not page.cursor:
                return
            query = replace(query, cursor=page.cursor)

    async def _ask(self, shard: int, command: commands.Command, timeline: int) -> commands.Answer:
        try:
            return await self._ledger.ask(shard, command, timeline)
        except TimelineEnded as error:
            raise ApiError(503, error.code, error.message) from error
