"""The feed of rollouts as they end: reading on from a cursor, and changing the number of readers."""

import asyncio
from collections.abc import Sequence
from contextlib import ExitStack
from typing import NamedTuple

from rollbook.common.polling import endings_period_s
from rollbook.core import commands, limits
from rollbook.core.cluster.placement import shard_of
from rollbook.core.facts import Ended
from rollbook.core.parts import Part
from rollbook.core.prefix import ForkedFrom
from rollbook.core.shard.state.lookup import PAGE_ROLLOUTS
from rollbook.core.worker.cursors import Cursor, NewRanks, OldRank, OldRanks, Reached, invalid
from rollbook.protocol import timing
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import Signal, beside, every, now
from rollbook.protocol.workers.shard_client import CutOff, LedgerUnavailable

_QUESTIONS_PER_S = 2500
"""From all of a worker's waiting readers together."""
_CURSOR_BYTES = 2**22
"""Each ending has its own cursor. An answer takes about as many as fit in this."""


class Endings(NamedTuple):
    items: list[tuple[Ended, str]]
    """Each with the cursor after it."""
    cursor: str
    more: bool
    """False only if no shard has more, so that nobody takes a part for the whole."""
    unanswered: list[int]
    """The cursor has not moved in these shards, so their endings come later."""
    forked_from: dict[str, ForkedFrom]
    withheld: int
    """The size of the pages that were left out for lack of room."""


async def read(
    shards: Shards,
    text: str,
    part: Part,
    timeline: int | None,
    wait_s: float,
    room: int = 0,
    silent: Sequence[int] = (),
) -> Endings:
    """The part's endings after that cursor, if there is one. It waits up to `wait_s` for the first.

    `room` is as in `ListEndings`. The `silent` shards have just failed to answer, and are not asked again.
    """
    run = shards.session.view.run
    cursor = Cursor.parse(text) if text else Cursor(run.cluster, 0, part, [Reached() for _ in shards.numbers])
    if (cursor.cluster, len(cursor.shards)) != (run.cluster, run.shards):
        raise invalid(
            "This cluster did not give out that cursor. If it was saved with a checkpoint that has been "
            "loaded here, give it to `repartition`."
        )
    if cursor.part != part:
        raise invalid(f"That cursor is for {cursor.part}, and not for {part}. See `repartition`.")
    await shards.require_timeline(timeline or cursor.timeline)
    return await _Reading(shards, cursor, wait_s, room, silent).run()


class _Reading:
    """Each shard is asked by itself, so that a dead one holds up no other."""

    def __init__(
        self, shards: Shards, cursor: Cursor, wait_s: float, room: int, silent: Sequence[int]
    ) -> None:
        self._shards, self._cursor, self._wait_s, self._room = shards, cursor, wait_s, room
        self._read_in, cursor.timeline = cursor.timeline, shards.timeline
        self._most = max(1, min(PAGE_ROLLOUTS, _CURSOR_BYTES // len(str(cursor)) // len(cursor.shards)))
        self._pages: list[list[commands.EndingPage]] = [[] for _ in shards.numbers]
        self._ready = False
        self._silent = silent if len(silent) < len(shards.numbers) else ()
        self._asked = [shard for shard in shards.numbers if shard not in self._silent]
        self._unanswered = dict.fromkeys(self._asked)
        self._asking = 0
        self._changed = Signal()

    async def run(self) -> Endings:
        began, changed = now(), self._changed
        with ExitStack() as stack:
            tasks = [stack.enter_context(beside(self._follow(shard))) for shard in self._asked]
            for task in tasks:
                self._shards.session.followed.add(task)
                task.add_done_callback(self._shards.session.followed.discard)
                task.add_done_callback(lambda _: changed.fire())

            def failures() -> list[BaseException]:
                return [error for task in tasks if task.done() and (error := task.exception())]

            await changed.until(lambda: self._ready or failures(), self._wait_s)
            # No answer takes longer than `PEER`, so a shard that is only slow is never left behind.
            await changed.until(lambda: not self._unanswered or failures(), began + timing.PEER - now())
            await changed.until(lambda: len(self._unanswered) < len(tasks) or failures())
            await changed.until(lambda: self._asking <= len(self._unanswered), timing.FOLLOW)
            for error in failures():
                raise error
        return self._answer()

    async def _follow(self, shard: int) -> None:
        cursor, began = self._cursor, now()
        reached = Reached.parse(cursor.shards[shard].text)
        while True:
            only = reached.unread[-self._most :]
            lazy = bool(self._wait_s and cursor.numbering and not only)
            query = commands.ListEndings(
                reached.start, lazy, self._read_in, cursor.part, only, self._most, self._room
            )
            self._asking += 1
            try:
                page = await self._shards.ask(shard, query, self._shards.timeline)
            except LedgerUnavailable as error:
                if isinstance(error, CutOff) or len(self._unanswered) == len(self._asked):
                    raise
                self._unanswered[shard] = None
                continue
            finally:
                self._asking -= 1
            self._unanswered.pop(shard, None)
            if isinstance(page, commands.EndingPage):
                self._pages[shard].append(page)
                self._ready |= bool(page.items or page.more)
                cursor.numbering = page.numbering
                reached.move_to(page.next)
            if self._ready or self._asking <= len(self._unanswered):
                self._changed.fire()
            if not self._wait_s or (isinstance(page, commands.EndingPage) and page.more):
                return
            crowded_s = len(self._shards.session.followed) / _QUESTIONS_PER_S
            period_s = max(endings_period_s(cursor.part.world), crowded_s)
            await asyncio.sleep(period_s - (now() - began) % period_s)

    def _answer(self) -> Endings:
        """In the order of the shards, so that asking again from any of its cursors gives the same order."""
        self._unanswered |= dict.fromkeys(self._silent)
        found, more = list[tuple[Ended, str]](), bool(self._unanswered)
        origins: dict[str, ForkedFrom] = {}
        for reached, pages in zip(self._cursor.shards, self._pages, strict=True):
            for page in pages:
                for place, ended in page.items:
                    reached.move_to(place)
                    found.append((ended, str(self._cursor)))
                reached.move_to(page.next)
                more |= page.more
                origins |= page.forked_from
        withheld = sum(page.withheld for pages in self._pages for page in pages)
        return Endings(found, str(self._cursor), more, sorted(self._unanswered), origins, withheld)


async def repartition(shards: Shards, texts: Sequence[str | None], world: int, group_until: str) -> list[str]:
    """A cursor for each of `world` ranks. Between them they have unread just what the old ranks had."""
    if len(texts) > limits.WORLD:
        raise invalid(f"`cursors` has one for each old rank, and those are at most {limits.WORLD:,}.")
    ranks: list[OldRank | None] = []
    for text in texts:
        ranks.append(None if text is None else OldRank(text))
        await asyncio.sleep(0)
    run, old = shards.session.view.run, OldRanks(ranks)
    own = [each for each in old.given if (each.cluster, each.shards) == (run.cluster, run.shards)]
    asked = commands.ListPlaces(0, 0, sorted({each.timeline for each in own}))
    heads = await every(_places(shards, shard, asked) for shard in shards.numbers)
    numbering, loaded = heads[0].numbering, heads[0].loaded
    same = len(own) == len(old.given) and {old.numbering or numbering, *heads[0].numberings} == {numbering}
    if not same and (not loaded or old.numbering in (0, numbering)):
        raise invalid("These cursors are neither this run's, nor those of a checkpoint that it has loaded.")
    if same and any(each.timeline > shards.timeline for each in own):
        raise invalid()
    new = NewRanks(world, group_until, run.shards)

    def was_read(shard: int, ending: commands.Placed) -> bool:
        if same:
            return old.have_read(ending.rollout, shard, ending.place)
        if not ending.loaded:
            return False
        if not ending.former:
            raise invalid(
                "An earlier release saved this checkpoint, without its endings' places. "
                "Follow with no cursor, and skip the rollouts that you have already read."
            )
        if ending.former.numbering != old.numbering:
            raise invalid("These cursors were not saved with the checkpoint that this run has loaded.")
        former_shard = shard_of(ending.rollout, old.given[0].shards)
        return old.have_read(ending.rollout, former_shard, ending.former.place)

    async def divide(shard: int) -> None:
        start, end = old.span(shard) if same else (0, heads[shard].count)
        if end > heads[shard].count:
            raise invalid("A cursor is ahead of the ledger.")
        while start < end:
            page = await _places(shards, shard, commands.ListPlaces(start, end))
            for ending in page.items:
                new.add(ending.rollout, shard, ending.place, read=was_read(shard, ending))
            start = page.next
        new.end(shard, end)

    await every(map(divide, shards.numbers))
    return new.cursors(run.cluster, shards.timeline, numbering)


async def _places(shards: Shards, shard: int, query: commands.ListPlaces) -> commands.PlacePage:
    page = await shards.ask(shard, query, shards.timeline)
    assert isinstance(page, commands.PlacePage)
    return page
