"""One page of the rollouts that meet a search, from all shards, newest first."""

import math
import re
from collections import deque

from rollbook.core import commands
from rollbook.core.errors import ApiError
from rollbook.core.overview import Overview, Search
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import every, now

SEARCH_S = 1.0
"""After this long a page ends, however short it is."""
_NEWEST = 2**60 - 1
_CURSOR = re.compile(r"[0-9a-f]{1,15}(\.[0-9a-f]{1,15})*")


async def page(shards: Shards, search: Search, cursor: str, most: int) -> tuple[list[Overview], str | None]:
    """A cursor has a number for each shard, below which its rollouts are still to come."""
    unread = _places(cursor, len(shards.numbers))
    waiting = [deque[Overview]() for _ in unread]
    found, deadline, share = list[Overview](), now() + SEARCH_S, min(most, most // len(unread) + 10)

    async def refill(shard: int) -> None:
        answer = await shards.ask(
            shard, commands.ListOverviews(search, unread[shard], share), shards.timeline
        )
        assert isinstance(answer, commands.OverviewPage)
        waiting[shard] += answer.items
        unread[shard] = answer.before

    def short_of(items: int) -> list[int]:
        return [shard for shard, line in enumerate(waiting) if unread[shard] and len(line) < items]

    while len(found) < most:
        if short_of(1):
            if now() > deadline:
                break
            await every(map(refill, short_of(share)))  # Or each would soon cost a round trip of its own.
        elif any(waiting):
            found.append(max(filter(None, waiting), key=_newness).popleft())
        else:
            break
    places = [line[0].number + 1 if line else place for line, place in zip(waiting, unread, strict=True)]
    return found, ".".join(f"{place:x}" for place in places) if any(places) else None


def _newness(line: deque[Overview]) -> float:
    """One with no call has no date, and must not keep back those behind it."""
    return (line[0].began_ms or 0) if line[0].calls else math.inf


def _places(cursor: str, shards: int) -> list[int]:
    if not cursor:
        return [_NEWEST] * shards
    if not _CURSOR.fullmatch(cursor) or cursor.count(".") != shards - 1:
        raise ApiError(400, "invalid_cursor", "This is no cursor from this cluster's list of rollouts.")
    return [int(place, 16) for place in cursor.split(".")]
