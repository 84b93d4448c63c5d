"""Several keepers on each host. Random seeds run them too."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.core.cluster.placement import Share, keeper_name
from rollbook.core.cluster.versions import set_weights
from rollbook.protocol import timing
from rollbook.protocol.control.witnesses import leave_evidence
from rollbook.protocol.keepers import log, rollback_check
from rollbook.protocol.keepers.keeper import Keeper, WrongCluster
from rollbook.protocol.messages import NotLeader
from rollbook.protocol.ports import Snapshot
from rollbook.protocol.process import Process
from rollbook.protocol.view import View
from rollbook.protocol.workers.readiness import Readiness
from rollbook.sim.control import Client
from rollbook.sim.disk import Mount
from rollbook.sim.plants import Plant
from tests.sim.stage import perform


class BlankStore:
    def __init__(self):
        self.written = []

    async def read(self, *prefixes):
        return Snapshot(len(self.written), {})

    async def swap(self, expect, put):
        self.written += put
        return len(self.written)


def test_a_keeper_with_no_copy_founds_no_cluster_beside_anothers_copies():
    async def script(stage):
        await stage.call(stage.workers[0])
        store, random = BlankStore(), stage.world.random
        process = Process("h0/k1", None, View(store, random), random)
        disk = Mount(stage.cluster.drives["h0"], stage.world.loop)
        running = asyncio.create_task(Keeper(process, disk, Share(1, 2, 3), ("h0",), 5).run())
        await stage.until(lambda: len(store.written) > 2 or "live/run" in store.written)
        running.cancel()
        assert "live/run" not in store.written and "older than this cluster" in process.view.problem

    assert perform(script, 1) is None


def test_followers_leave_little_in_the_kernels_cache_and_the_leader_all():
    async def script(stage):
        dropped = []
        for host in stage.cluster.hosts:

            async def uncache(position, host=host):
                dropped.append(host)

            stage.cluster.replica(host, 0).log.uncache = uncache
        with patch.object(log, "CACHED_BYTES", 1000):
            for _ in range(10):
                await stage.call(stage.workers[0])
        assert set(dropped) == set(stage.cluster.hosts) - {stage.leader}

    assert perform(script, 1) is None


async def put_back_an_old_store(stage, dead=None):
    """A checkpoint is lost with it. Every process, or those named, is left dead. Returns it and its run."""
    cluster, store = stage.cluster, stage.cluster.store
    await stage.call(stage.workers[0])
    await asyncio.sleep(1)
    items, old = dict(store._items), store.run
    await stage.requests.commit("c", (await stage.requests.prepare("c", 0, 28, "refuse")).epoch)
    await asyncio.sleep(1)
    for name in dead or cluster.processes:
        cluster.kill(name)
    await asyncio.sleep(1)
    store._items, store.run = items, old
    return store, old


def test_a_keeper_with_an_empty_disk_writes_nothing_to_an_old_control_store():
    async def script(stage):
        cluster = stage.cluster
        store, old = await put_back_an_old_store(stage)
        cluster.drives["h2"].files.clear()
        for name in cluster.on("h2"):
            cluster.start(name)
        await asyncio.sleep(20)
        assert store.run == old

    assert perform(script, 1) is None


def test_keepers_that_ran_on_while_the_control_store_went_back_do_not_vouch_for_it():
    async def script(stage):
        cluster = stage.cluster
        store, old = await put_back_an_old_store(stage, cluster.on("h2"))
        cluster.drives["h2"].files.clear()
        for name in cluster.on("h2"):
            cluster.start(name)
        await asyncio.sleep(20)
        assert store.run == old
        stage.world.scheduler.stopped = True
        await asyncio.sleep(1)

    assert perform(script, 1) is None


async def a_store_loses_a_decision_that_one_shard_never_heard_of(stage):
    cluster, store, worker = stage.cluster, stage.cluster.store, stage.program(stage.workers[0])
    await stage.call(stage.workers[0])
    # A look ahead would tell the new keeper of the decision, and it would then refuse the store outright.
    with patch.object(Readiness, "keep_up"):
        prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    items, old = dict(store._items), store.run
    late = cluster.replica(store.placements[0].leader, 0).leader
    late.observe = lambda: None
    late._answer = lambda asked, decision, answer=late._answer: (
        answer(asked, decision) if asked.serial <= old.serial else NotLeader()
    )
    await stage.requests.commit("c", prepared.epoch)
    await stage.start(stage.workers[0], worker.process.view.read())  # Another may have coordinated.
    began = stage.world.now
    await stage.start(
        stage.workers[0], leave_evidence(worker.process, worker.session.ledger, of_a_commit=True)
    )
    assert stage.world.now < began + timing.PEER / 2, "The late shard was waited for."
    for name in cluster.on(fresh := next(host for host in cluster.hosts if host != late._process.host)):
        cluster.kill(name)
    store._items, store.run = items, old
    cluster.drives[fresh].files.clear()
    for name in cluster.on(fresh):
        cluster.start(name)
    await asyncio.sleep(10)
    assert cluster.lives[keeper_name(fresh)].program._process.view.doubt, "The old store is trusted."
    stage.world.scheduler.stopped = True
    await asyncio.sleep(1)


def test_most_shards_witness_a_commit_and_must_vouch_for_a_store_that_lacks_it():
    script, shape = a_store_loses_a_decision_that_one_shard_never_heard_of, {"shards": 3, "pause_limit_s": 28}
    assert perform(script, 1, **shape) is None
    any_one = Plant(rollback_check._enough_vouch, "each.open_epoch <= view.run.epoch", "True")
    assert "is trusted" in str(perform(script, 1, any_one, **shape))
    all_of_them = Plant(leave_evidence, "if of_a_commit else", "if False else")
    assert "was waited for" in str(perform(script, 1, all_of_them, **shape))


def test_an_old_control_store_is_refused_even_once_its_serial_has_caught_up():
    async def script(stage):
        store, _ = await put_back_an_old_store(stage)
        random = stage.world.random
        process = Process("h0/k", None, View(Client(store, "h0/k", stage.world.loop), random), random)
        for version in range(200):
            await process.view.update(lambda record, _, to=str(version): set_weights(record, to, None))
        disk = Mount(stage.cluster.drives["h0"], stage.world.loop)
        with pytest.raises(WrongCluster):
            await asyncio.wait_for(Keeper(process, disk, Share(), stage.cluster.hosts, 5).run(), 20)

    assert perform(script, 1) is None
