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
from rollbook.protocol.keepers.rollback_check import most
from rollbook.protocol.messages import Witness
from rollbook.protocol.process import Process
from rollbook.protocol.rounds import timed
from rollbook.protocol.waiting import ask, every, resolve, running_loop
from rollbook.protocol.workers.shard_client import ShardClient


async def leave_evidence(process: Process, ledger: ShardClient, *, of_a_commit: bool = False) -> None:
    """The change stands in any case, so a shard or a host that is down is passed over.

    Every shard's seal already shows that a commit was under way. A store that lacks its decision is trusted
    only if most shards vouch for it, so most are enough here, and no slow host is waited for.
    """
    lacking = most(len(ledger.shards)) if of_a_commit else len(ledger.shards)
    enough = running_loop().create_future()

    async def in_log(shard: int) -> None:
        """Any answer waits until the shard's alignment is on two disks."""
        nonlocal lacking
        with suppress(ApiError, TimeoutError):
            async with asyncio.timeout(timing.PEER):
                await ledger.ask(shard, commands.CountLoaded(EMPTY), 0)
            in_logs.answered(f"shard {shard}")
            if (lacking := lacking - 1) == 0:
                resolve(enough)

    async def beside_member(host: str) -> None:
        await ask(process.network, keeper_name(host), Witness(run), timing.PING_REPLY)
        in_notes.answered(host)

    run = process.view.run
    up = set(map(host_of, [*run.roster, *run.quarantined]))
    with timed("witness") as in_logs:
        process.crew.spawn(every(map(in_log, ledger.shards))).add_done_callback(lambda _: resolve(enough))
        with timed("notes") as in_notes:
            await every(beside_member(host) for host in run.seats if host in up)
        await enough
