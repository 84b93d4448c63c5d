"""What the status page shows beside the status. None of it costs more as the run grows older."""

import asyncio
import math
from contextlib import suppress
from typing import Any

from msgspec import DecodeError, Struct, json

from rollbook.core import commands
from rollbook.core.errors import ApiError
from rollbook.core.facts import Ended
from rollbook.core.shard.state.lookup import PAGE_ROLLOUTS
from rollbook.core.worker.pulse import combined
from rollbook.protocol import timing
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.messages import Look, Vitals
from rollbook.protocol.waiting import ask, every
from rollbook.protocol.workers.worker import Worker

ENDINGS = 256
"""About so many are read, as many from each shard."""
_MOST_PAGES, _MOST_BYTES = 4, 2**16
"""From one shard. The second is of metadata, and the page that passes it is the last."""


class _Rewarded(Struct):
    reward: float | bool


async def history(worker: Worker, span_s: int) -> dict[str, Any]:
    network, roster = worker.process.network, worker.process.view.run.roster
    replies = await every(ask(network, name, Look(span_s), timing.PING_REPLY) for name in roster)
    return combined(each.traffic for each in replies if isinstance(each, Vitals)).history


async def latest_rewards(worker: Worker) -> dict[str, Any]:
    """From the ledger, so it has no ending that a restore has undone, and none twice."""
    shards = Shards(await worker.enrolled())
    most = min(math.ceil(ENDINGS / len(shards.numbers)), PAGE_ROLLOUTS)
    found = await every(_latest_endings(shards, shard, most) for shard in shards.numbers)
    endings = [
        {"rollout": ended.rollout, "state": ended.ending, "reward": _reward(ended.metadata)}
        for own in found
        for ended in own or ()
    ]
    read = sum(len(ended.metadata) for own in found for ended in own or ())
    return {"endings": endings, "unanswered": found.count(None), "bytes_read": read}


async def _latest_endings(shards: Shards, shard: int, most: int) -> list[Ended] | None:
    with suppress(ApiError, TimeoutError):
        async with asyncio.timeout(2 * timing.PEER):
            head = await shards.ask(shard, commands.ListPlaces(0, 0), shards.timeline)
            assert isinstance(head, commands.PlacePage)
            found, start = list[Ended](), max(0, head.count - most)
            for _ in range(_MOST_PAGES):
                if start >= head.count or sum(len(each.metadata) for each in found) > _MOST_BYTES:
                    break
                query = commands.ListEndings(start, lazy=False, most=head.count - start)
                page = await shards.ask(shard, query, shards.timeline)
                assert isinstance(page, commands.EndingPage)
                found, start = found + [ended for _, ended in page.items], page.next
            return found
    return None


def _reward(metadata: bytes) -> float | None:
    try:
        return float(json.decode(metadata, type=_Rewarded).reward)
    except (DecodeError, UnicodeError, RecursionError):
        return None
