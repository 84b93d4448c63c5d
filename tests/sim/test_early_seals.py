"""Some shards have sealed, and a worker has yet to vote, since its client's packets are being lost."""

import asyncio
from functools import partial

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.sim.history import NEVER
from tests.sim.stage import perform
from tests.sim.support import generating_until

MISHAPS = ["none", "leader crashes", "leader freezes", "worker crashes", "abort", "second commit"]
SHAPE = {"shards": 4, "pause_limit_s": 28, "clock_skew": 0}


def sealers(stage, epoch):
    for shard, placement in stage.cluster.store.placements.items():
        keeper = keeper_name(placement.leader)
        if epoch in stage.program(keeper).replicas[shard].log.book.present.seals:
            yield keeper


async def between_seal_and_vote(mishap, stage):
    random, requests, ready = stage.world.random, stage.requests, []
    clients = [generating_until(stage, random.choice(stage.workers), lambda: ready) for _ in range(10)]
    await stage.until(lambda: all(each.exchange.call for each in clients))
    epoch = (await requests.prepare("c", 0, 28, "keep")).epoch
    ready.append(True)
    await stage.until(lambda: all(each.exchange.ready_at < NEVER for each in clients))
    gone, leaving, late, *_ = clients
    gone.leave("close")
    leaving.lost_s, late.lost_s = 6, random.uniform(1, 3 if "leader" in mishap else 9)
    stage.world.scheduler.after(random.uniform(0, 5), leaving.leave, random.choice(["reset", "silent"]))
    commit = asyncio.ensure_future(requests.commit("c", epoch))
    await stage.until(lambda: any(sealers(stage, epoch)))
    assert not commit.done()
    keeper, later = next(sealers(stage, epoch)), partial(stage.world.scheduler.after, random.uniform(0, 6))
    if mishap == "leader crashes":
        later(stage.faults.crash(keeper))
    elif mishap == "leader freezes":
        later(stage.faults.freeze(keeper))
    elif mishap == "worker crashes":
        later(stage.faults.crash(random.choice(stage.workers)))
    elif mishap == "abort":
        await requests.abort("c", epoch)
    elif mishap == "second commit":
        await requests.commit("c", epoch)
    failed = (await commit).state != "committed"
    assert mishap in ("worker crashes", "abort") or (not failed and late.exchange.read), "It was given up."
    await asyncio.sleep(12)
    await stage.health()
    if failed:
        epoch = (await requests.prepare("d", 0, 28, "keep")).epoch
        await requests.commit("d", epoch)
    await requests.read_checkpoint(pause := stage.world.history.pauses[epoch])
    counts, read = pause.committed.counts, sum(each.exchange.read for each in clients)
    unknown = counts.unconfirmed * (mishap == "worker crashes")
    assert read - unknown <= counts.delivered + counts.held <= read, "It has other rows."


@pytest.mark.parametrize("mishap", MISHAPS)
def test_a_checkpoint_has_exactly_the_clients_that_stayed(mishap):
    for seed in range(1, 3):
        assert perform(partial(between_seal_and_vote, mishap), seed, **SHAPE) is None, f"seed {seed}"
