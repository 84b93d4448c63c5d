"""The feed of ended rollouts."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated, Any

from aiohttp import web
from msgspec import Meta

from rollbook.core import limits
from rollbook.core.batches import batches
from rollbook.core.parts import Part
from rollbook.protocol.control import feed
from rollbook.protocol.workers.bulk import LEASE_S
from rollbook.server.control_api import forms, sample_forms
from rollbook.server.control_api.request import Request, bulky

MAX_WAIT_S = 25
_COPIES = 3
"""Of a page, as it is received, decoded and written."""
_BATCH_BYTES = 2**16
"""Of metadata. A reader that stalls leaves the worker with a few copies of one batch."""
GroupUntil = Annotated[
    str,
    Meta(pattern=r"^[ -~]?\Z", description="Ids that are equal up to this character have one rank."),
]


class FeedQuery(sample_forms.Query):
    cursor: str = ""
    wait_s: Annotated[float, Meta(ge=0, le=MAX_WAIT_S)] = 0
    part: Annotated[str, Meta(description="`RANK/WORLD`: only that rank's endings.")] = "0/1"
    group_until: GroupUntil = ""

    def own_part(self) -> Part:
        return Part(*forms.rank_and_world("part", self.part), self.group_until)


class Repartition(forms.Timeless, kw_only=True):
    cursors: Annotated[
        list[str | None], Meta(description="Each old rank's in order, or null if it has none.")
    ]
    world: Annotated[int, Meta(ge=1, le=limits.WORLD)]
    group_until: GroupUntil | None = None


async def listing(request: Request) -> web.StreamResponse:
    query, shards = request.query(FeedQuery), await request.shards()
    read = partial(feed.read, shards, query.cursor, query.own_part(), query.timeline)
    if (found := await read(query.wait_s, limits.LARGE_CONTROL_BYTES)).withheld:  # Waiting takes no room.
        await request.take_room(request.worker.bulk.endings, _COPIES * found.withheld)
        found = await read(0, silent=found.unanswered)

    unsent = deque(batches(found.items, lambda each: len(each[0].metadata), _BATCH_BYTES, len(found.items)))
    found.items.clear()
    end = {"timeline": shards.timeline, "cursor": found.cursor, "more": found.more}
    end["unanswered"] = found.unanswered

    def cut_short() -> None:
        """Before its room lapses, the worker drops what the reader has yet to take. It will ask again."""
        while len(unsent) > 1:
            unsent.pop()
            end.update(cursor=unsent[-1][-1][1], more=True)

    async def lines() -> AsyncIterator[list[dict[str, Any]]]:
        while unsent:
            yield [
                sample_forms.rollout_json(ended.rollout, ended, found.forked_from.get(ended.rollout))
                | {"timeline": shards.timeline, "cursor": cursor}
                for ended, cursor in unsent[0]
            ]
            unsent.popleft()

    lapse = asyncio.get_running_loop().call_later(LEASE_S / 2, cut_short)
    try:
        return await request.stream(lines(), end)
    finally:
        lapse.cancel()


@bulky
async def repartition(request: Request) -> dict[str, Any]:
    body = await request.body(Repartition, limits.CURSORS_BYTES)
    shards = await request.shards_in(body.timeline)
    cursors = await feed.repartition(shards, body.cursors, body.world, body.group_until or "")
    return {"cursors": cursors, "timeline": shards.timeline}
