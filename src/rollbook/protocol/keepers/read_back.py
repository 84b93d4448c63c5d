"""Reading a leader's own copy back from its disk, before that copy becomes the shard's only one."""

import asyncio

from rollbook.protocol import timing
from rollbook.protocol.keepers.copy import Lost, Unreadable
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.reading import next_sound

_HINDRANCE = "reading back"


async def read_back(leader: Leader, log: Log, bytes_per_s: float) -> bool:
    """True once every frame is sound, mended from another copy, or lacking from all of them.

    It waits for a silent copy that may have what is damaged here. False if the leader is deposed first.
    """
    at, end = 0, log.durable
    while (at := max(at, log.first)) < end and not leader.deposed:
        if at in log.segments:
            await log.uncache(at)
        try:
            size = len(await log.check(at))
        except Lost:
            size = await next_sound(log.raw, at, end) - at
        except Unreadable:
            leader.hindrances[_HINDRANCE] = (
                "the copy that is to stay is damaged, so the drain waits for the other copy's host: "
                "start that, with an empty disk if its own is lost"
            )
            await asyncio.sleep(timing.PING)
            continue
        leader.hindrances.pop(_HINDRANCE, None)
        at += size
        await asyncio.sleep(size / bytes_per_s if leader.has_calls and not leader.stalled else 0)
    leader.hindrances.pop(_HINDRANCE, None)
    return not leader.deposed
