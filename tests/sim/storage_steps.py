"""Steps and stories about what shards store."""

import asyncio

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.storage import upkeep
from rollbook.sim.history import Start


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


def stale_after_two_restores(early, late, outcomes, shown_by="quote"):
    """`b` is restored, then `c`. The checkpoints in `early` are deleted before the second restore."""

    async def script(stage):
        async def go_back(name):
            await stage.requests.read_checkpoint(pauses[name])
            timeline = await stage.requests.restore(name)
            stage.world.history.starts[timeline] = Start(pauses[name], stage.world.now)

        async def delete(names):
            for name in names:
                await stage.requests.delete_checkpoint(pauses[name])
            await asyncio.sleep(3)

        pauses = {name: await checkpoint(stage, name) for name in "ab"}
        discarded = await stage.call(stage.workers[0])
        await go_back("b")
        await delete(early)
        pauses["c"] = await checkpoint(stage, "c")
        await go_back("c")
        await delete(late)
        prompt = stage.fleet.next_prompt(discarded)
        if shown_by == "mark":
            prompt = prompt._replace(quote=None, parent=None, marks=(discarded.call,))
        stale = stage.fleet.send(prompt, 3, stage.workers[0], marked=False, pinned=False)
        await stale.over
        await stage.requests.calls(None)
        outcomes.append(stale.exchange.error)

    return script


async def an_id_with_no_call_is_remembered_for_so_many_rollouts(stage):
    """Meanwhile, a late copy of the trainer's request does nothing."""

    async def remembered():
        await trim_past(stage, log_on(stage, stage.leader).end)  # Compaction has looked at every rollout.
        return bool(log_on(stage, stage.leader).book.disk_index.locator("r"))

    upkeep.TOMBSTONE_ROLLOUTS = 4  # `play` puts it back.
    await some_calls(stage, 1)
    await stage.requests.declare("abandon", "r")
    await asyncio.sleep(1)
    await some_calls(stage, 3)
    assert await remembered(), "It was forgotten too soon."
    await some_calls(stage, 1)
    assert not await remembered()
