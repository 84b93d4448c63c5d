"""Reading what a trainer learns from: the calls that make rollouts' samples."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Sequence
from functools import cache
from itertools import groupby

from rollbook.core import commands
from rollbook.core.batches import batches
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import Outline, Scope, Step
from rollbook.core.errors import ApiError
from rollbook.core.shard.reads.queries import PAGE_BYTES, PAGE_CALLS
from rollbook.protocol import timing
from rollbook.protocol.control.records import sealed_pages
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import ahead, every, now

AHEAD_BYTES = 2**23
"""Of the rows that are asked for before they are needed."""


class SampleReader:
    def __init__(
        self, shards: Shards, checkpoint: Checkpoint | None = None, *, train_unproven: bool = False
    ) -> None:
        """`checkpoint` is the one whose samples are read, if they are not the present timeline's."""
        self._shards, self._train_unproven = shards, train_unproven
        self.restored_rolls = (checkpoint or shards).restored_rolls

    @property
    def timeline(self) -> int:
        return self._shards.timeline

    async def outlines_of(self, rollouts: Sequence[str]) -> AsyncIterator[list[Outline]]:
        """One page, in the order given."""
        stretches = groupby(rollouts, self._shards.shard_of)
        pages = await every(self._settled(shard, list(names)) for shard, names in stretches)
        yield [outline for page in pages for outline in page]

    async def _settled(self, shard: int, rollouts: list[str]) -> list[Outline]:
        """An agent can have its last reply before the ledger knows, so this waits for sends under way."""
        query = commands.ListOutlines(None, chosen=rollouts, train_unproven=self._train_unproven)
        deadline, backoff = now() + timing.COMMIT_SILENCE + timing.PEER, 0.005
        awaited: set[str] | None = None
        while True:
            found: list[Outline] = []
            async for page in self._shards.pages(shard, query):
                assert isinstance(page, commands.OutlinePage)
                found += page.items
            sending = {step.id for outline in found for step in outline.steps if step.sending}
            awaited = sending if awaited is None else awaited & sending
            if not awaited or now() > deadline:
                return found
            await asyncio.sleep(backoff)
            backoff = min(2 * backoff, timing.PING)

    async def outlines(self, checkpoint: Checkpoint | None) -> AsyncIterator[list[Outline]]:
        """Every rollout of a checkpoint, or of the present timeline."""
        query = commands.ListOutlines(
            checkpoint.scope if checkpoint else None, train_unproven=self._train_unproven
        )
        pages = (page async for _, page in self._shards.abreast(query))
        async for page in sealed_pages(self._shards, checkpoint, query) if checkpoint else pages:
            assert isinstance(page, commands.OutlinePage)
            yield page.items

    async def rows(self, scope: Scope | None, wanted: Sequence[tuple[str, Step]]) -> AsyncIterator[bytes]:
        """The stored rows of these (rollout, call) pairs, in order.

        Rollouts that end together are mostly on different shards, and on busy hosts a round trip takes longer
        than building a sample. So it asks ahead, though never for two pages of one shard.
        """
        shard_of = cache(self._shards.shard_of)
        left = deque(
            (shard, batch, sum(step.size for _, step in batch))
            for shard, own in groupby(wanted, lambda pair: shard_of(pair[0]))
            for batch in batches(list(own), lambda pair: pair[1].size, PAGE_BYTES, PAGE_CALLS)
        )
        asked: dict[int, tuple[asyncio.Task[list[bytes]], int]] = {}
        try:
            while left or asked:
                while (
                    left and left[0][0] not in asked and sum(size for _, size in asked.values()) < AHEAD_BYTES
                ):
                    shard, batch, size = left.popleft()
                    asked[shard] = ahead(self._page(shard, scope, batch)), size
                page = await asked[first := next(iter(asked))][0]
                del asked[first]
                for row in page:
                    yield row
        finally:
            for task, _ in asked.values():
                task.cancel()

    async def _page(self, shard: int, scope: Scope | None, wanted: list[tuple[str, Step]]) -> list[bytes]:
        query = commands.ReadCalls(scope, [(rollout, step.id) for rollout, step in wanted])
        page = await self._shards.ask(shard, query, self._shards.timeline_for(scope))
        assert isinstance(page, commands.CallPage)
        if len(rows := [row.data for row in page.items if row.data]) < len(wanted):
            raise ApiError(500, "calls_lost", f"Shard {shard} has lost calls that it had listed.")
        return rows
