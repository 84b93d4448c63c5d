"""Whether a host whose copy no longer counts may still have bytes that the other copies have lost."""

from zlib_ng.zlib_ng import crc32

from rollbook.core.call import Stored
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.storage import frames
from rollbook.protocol import timing
from rollbook.protocol.keepers.copy import Lost
from rollbook.protocol.messages import Fetched, Gauge, Gauged, Peek
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every


async def require_gone(process: Process, shard: int, stored: Stored) -> None:
    """Raises `Lost` with what to do, unless every other host has answered that it lacks them."""
    peek = Peek(shard, stored.entry + frames.HEADER_SIZE, stored.size)
    seconds = timing.PEER + stored.size / timing.BYTES_PER_SECOND

    async def check(host: str) -> None:
        keeper = keeper_name(host)
        # A keeper declines a `Peek` both if it has no copy and if it has yet to open its copies.
        # The worker waits `PEER` in all, and must hear which host is frozen.
        started = isinstance(await ask(process.network, keeper, Gauge(shard), timing.PING_REPLY), Gauged)
        reply = await ask(process.network, keeper, peek, seconds) if started else None
        if isinstance(reply, Fetched) and (len(reply.data), crc32(reply.data)) == (stored.size, stored.crc):
            raise Lost(f"Host {host} still has it. Try again, or put the segment back from there.")
        if reply is None:
            raise Lost(
                f"Host {host} does not answer, and may have it. Start it, on an empty disk if need be."
            )

    await every(check(host) for host in process.view.run.hosts if host != process.host)
