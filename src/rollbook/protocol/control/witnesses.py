"""Leaving evidence of a change outside the control store, before anyone is told that it is made.

etcd confirms a write that two of three disks have. If one of those comes back old, the other two can form a
quorum without it. `rollback_check.py` and `etcd_seen.py` then find that out, by what this has left.
"""

import asyncio
from contextlib import suppress

from rollbook.core import commands
from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.core.cluster.run import EMPTY
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.messages import Witness
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every
from rollbook.protocol.workers.shard_client import ShardClient


async def leave_evidence(process: Process, ledger: ShardClient) -> None:
    """The change stands in any case, so a shard or a host that is down is passed over."""

    async def in_log(shard: int) -> None:
        with suppress(
            ApiError, TimeoutError
        ):  # Any answer waits until the shard's alignment is on two disks.
            async with asyncio.timeout(timing.PEER):
                await ledger.ask(shard, commands.CountLoaded(EMPTY), 0)

    async def beside_member(host: str) -> None:
        await ask(process.network, keeper_name(host), Witness(run), timing.PING_REPLY)

    run = process.view.run
    up = set(map(host_of, [*run.roster, *run.quarantined]))
    await every([*map(in_log, ledger.shards), *(beside_member(host) for host in run.seats if host in up)])
