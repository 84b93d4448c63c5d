"""Leaving evidence of a change outside the control store, before anyone is told that it is made.

etcd confirms a write that two of three disks have. If one of those comes back old, the other two can form a
quorum without it. `rollback_check.py` and `etcd_seen.py` then find that out, by what this has left.
"""

from functools import partial

from rollbook.core import commands
from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.core.cluster.run import EMPTY
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.keepers.rollback_check import most
from rollbook.protocol.messages import Witness
from rollbook.protocol.process import Process
from rollbook.protocol.rounds import timed
from rollbook.protocol.waiting import Expected, resolve, running_loop
from rollbook.protocol.workers.shard_client import ShardClient


async def leave_evidence(process: Process, ledger: ShardClient, *, of_a_commit: bool = False) -> None:
    """The change stands in any case, so a shard or a host that is down is passed over.

    Every shard's seal already shows that a commit was under way. A store that lacks its decision is trusted
    only if most shards vouch for it, so most are enough here, and no slow host is waited for.

    It uses callbacks. After a commit the loop's turns are long, and each layer of tasks would add two.
    """
    run, loop = process.view.run, running_loop()
    up = set(map(host_of, [*run.roster, *run.quarantined]))
    seats, out = [host for host in run.seats if host in up], quarantine.hosts_out(run)
    # A quarantined host is told too, but is awaited only if most seats cannot be had without it.
    spared = out if len(set(seats) - out) >= most(len(run.seats)) else set()
    lacking = most(len(ledger.shards)) if of_a_commit else len(ledger.shards)
    enough = loop.create_future()

    def look() -> None:
        if spared.issuperset(notes) and (lacking <= 0 or not questions):
            resolve(enough)

    def in_log(shard: int, answer: object) -> None:
        """Any answer waits until the shard's alignment is on two disks."""
        nonlocal lacking
        del questions[shard]
        lacking -= not isinstance(answer, ApiError)
        times.answered(f"shard {shard}")
        look()

    def beside_member(host: str, _: object) -> None:
        notes.pop(host).cancel()
        times.answered(f"etcd on {host}")
        look()

    def pass_over_hosts() -> None:
        for host in list(notes):
            beside_member(host, None)

    def pass_over_shards() -> None:
        while questions:
            questions.popitem()[1].cancel()
        look()

    with timed("witness") as times:
        notes = {host: Expected(process.crew, partial(beside_member, host)) for host in seats}
        for host, expected in notes.items():
            process.network.post(keeper_name(host), Witness(run), expected)
        ask = commands.CountLoaded(EMPTY)
        questions = {shard: ledger.tell(shard, ask, 0, partial(in_log, shard)) for shard in ledger.shards}
        loop.call_later(timing.PING_REPLY, pass_over_hosts)
        loop.call_later(timing.PEER, pass_over_shards)
        await enough
