"""Asking a host how much more it can store."""

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Gauge, Gauged
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask


async def gauge(process: Process, host: str, shard: int, replacing: int | None = None) -> Gauged | None:
    """A fresh measurement, or None if the host does not answer."""
    reply = await ask(process.network, keeper_name(host), Gauge(shard, replacing), timing.PEER)
    return reply if isinstance(reply, Gauged) else None
