"""Steps and stories about what shards store."""

import asyncio

from rollbook.core.cluster.placement import keeper_name


def log_on(stage, host):
    return stage.program(keeper_name(host)).replicas[0].log


def followers(stage):
    return [host for host in stage.cluster.hosts if host != stage.leader]


async def trim_past(stage, position):
    while log_on(stage, stage.leader).first <= position:
        await stage.requests.pad_logs(20)
        await asyncio.sleep(0.1)


async def checkpoint(stage, name):
    epoch = (await stage.requests.prepare(name, 0, 28, "refuse")).epoch
    await stage.requests.commit(name, epoch)
    return stage.world.history.pauses[epoch]


async def some_calls(stage, count):
    return [await stage.call(stage.workers[0]) for _ in range(count)]
