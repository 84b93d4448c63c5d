"""Reading what a trainer learns from: the calls that make rollouts' samples."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from itertools import groupby

from rollbook.core import commands
from rollbook.core.batches import batches
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import Outline, Scope, Step
from rollbook.core.errors import ApiError
from rollbook.core.shard.reads.queries import PAGE_BYTES, PAGE_CALLS
from rollbook.core.tally import Tally
from rollbook.protocol import timing
from rollbook.protocol.control.records import all_seen, require_sealed
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import every, now


class Harvest:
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
        """In the order given, with a page for each stretch that one shard holds."""
        stretches = groupby(rollouts, self._shards.shard_of)
        for page in await every(self._settled(shard, list(names)) for shard, names in stretches):
            yield page

    async def _settled(self, shard: int, rollouts: list[str]) -> list[Outline]:
        """An agent can have its last reply before the ledger knows, so this waits for sends under way."""
        query = commands.ListOutlines(None, chosen=rollouts, train_unproven=self._train_unproven)
        deadline, backoff = now() + timing.CLIENT_SILENCE + timing.PEER, 0.005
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
        for shard in self._shards.numbers:
            seen = Tally()
            async for page in self._shards.pages(shard, query):
                assert isinstance(page, commands.OutlinePage)
                if checkpoint:
                    steps = (step for outline in page.items for step in outline.steps)
                    seen = sum((Tally.of(step.id, step.parent, held=step.held) for step in steps), seen)
                yield page.items
                if checkpoint and all_seen(checkpoint, shard, seen):
                    break
            if checkpoint:
                require_sealed(checkpoint, shard, seen)

    async def rows(self, scope: Scope | None, wanted: Sequence[tuple[str, Step]]) -> AsyncIterator[bytes]:
        """The stored rows of these (rollout, call) pairs of one shard, in order."""
        for batch in batches(list(wanted), lambda pair: pair[1].size, PAGE_BYTES, PAGE_CALLS):
            shard = self._shards.shard_of(batch[0][0])
            query = commands.ReadCalls(scope, [(rollout, step.id) for rollout, step in batch])
            page = await self._shards.ask(shard, query, self._shards.timeline_for(scope))
            assert isinstance(page, commands.CallPage)
            if len(page.items) < len(batch):
                raise ApiError(500, "calls_lost", f"Shard {shard} has lost calls that it had listed.")
            for row in page.items:
                assert row.data
                yield row.data
