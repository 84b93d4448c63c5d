"""A saved checkpoint's calls and samples, read with no cluster.

Each part goes into a book of its own, so the answers come from the same rules as a cluster's.
"""

from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from rollbook.archive.files import Archive, Manifest
from rollbook.core import commands, facts
from rollbook.core.commands import Outline, Row, Scope, Step
from rollbook.core.saved import prefix_name
from rollbook.core.shard.reads import queries
from rollbook.core.shard.state.book import Book


class Offline:
    def __init__(self, archive: Archive, manifest: Manifest) -> None:
        self._archive = archive
        self._manifest = manifest
        self._scope = manifest.loaded.scope
        self._rows: dict[str, bytes] = {}
        """Those of the part that is being read."""
        self.timeline = manifest.checkpoint.timeline
        self.restored_rolls = manifest.checkpoint.restored_rolls

    async def calls(self) -> AsyncIterator[list[Row]]:
        async for page in self._pages(commands.ListCalls(self._scope, None, with_data=False)):
            assert isinstance(page, commands.CallPage)
            yield [replace(row, data=self._rows[row.id]) for row in page.items]

    async def outlines(self, *, train_unproven: bool = False) -> AsyncIterator[list[Outline]]:
        async for page in self._pages(commands.ListOutlines(self._scope, train_unproven=train_unproven)):
            assert isinstance(page, commands.OutlinePage)
            yield page.items

    async def rows(self, scope: Scope | None, wanted: Sequence[tuple[str, Step]]) -> AsyncIterator[bytes]:
        """Of calls in the latest page of `outlines`."""
        for rollout, step in wanted:
            yield self._rows[prefix_name(step.id, rollout) if step.is_prefix else step.id]

    async def _pages(self, query: commands.PagedQuery) -> AsyncIterator[commands.Page]:
        await self._archive.require_files(self._manifest)
        for part in (each for each in self._manifest.parts if each.tally.rows):
            rollouts = await self._archive.rollouts(part)
            self._rows = await self._archive.rows(part, (call for each in rollouts for call in each.calls))
            book = Book()
            book.apply(facts.Imported(self._scope.timeline, rollouts), 0)
            book.apply(facts.Frozen(self._scope.timeline, self._scope.epoch), 0)
            cursor: commands.Cursor | None = (0, 0)
            while cursor:
                page = queries.answer(book, replace(query, cursor=cursor))
                assert isinstance(page, commands.Page)
                yield page
                cursor = page.cursor
