"""Making the connections of a checkpoint's rounds before the first checkpoint needs them.

Each costs three round trips and a TLS handshake. A worker that serves only a few shards' calls would make
dozens as it began to coordinate, and a keeper one to each of its host's workers. In a large cluster the first
worker also begins to look ahead, as if it had taken the checkpoint before.
"""

import asyncio
from typing import NoReturn

from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Gather, Ping
from rollbook.protocol.waiting import ask
from rollbook.protocol.workers.worker import Worker

MOST_CONNECTIONS = 4096
"""If all workers' would be more than this, only the first worker makes them. Clients try that one first."""
MANY_WORKERS = 32
"""With fewer, a look ahead adds little to the first prepare."""
LOOK_S = 3.0
_ALL_S = 8.0
"""The pauses between connections take no longer than this in all."""


async def rehearse(worker: Worker) -> NoReturn:
    process, view, done = worker.process, worker.process.view, dict[object, object]()
    while True:
        seen = view.run.roster, list(view.placements)
        await asyncio.sleep(LOOK_S)
        run = view.run
        spared = len(run.roster) * run.shards > MOST_CONNECTIONS and process.name != run.first_worker
        if spared or process.name not in run.roster or seen != (run.roster, view.placements):
            continue  # A start or a failover has handshakes enough.
        hosts: dict[str, dict[str, int]] = {}
        for name, number in run.roster.items():
            hosts.setdefault(host_of(name), {})[name] = number
        ways = [(each.leader, shard, each.term) for shard, each in enumerate(seen[1]) if each.leader]
        leaders = {host for host, _, _ in ways}
        for host, shard, term in (*ways, *((host, None, 0) for host in hosts if host not in leaders)):
            if done.get((host, shard)) != (term, workers := hosts.get(host, {})):
                done[host, shard] = term, workers
                request = Gather(shard, list(workers), Ping(), timing.PING_REPLY)
                await ask(process.network, keeper_name(host), request, timing.PEER)
                await asyncio.sleep(min(timing.PING, _ALL_S / len(ways)))
        if worker.session and process.name == run.first_worker and len(run.roster) >= MANY_WORKERS:
            worker.session.readiness.expect_first()
