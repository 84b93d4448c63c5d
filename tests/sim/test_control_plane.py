"""What a checkpoint or a takeover costs must not grow with the product of hosts, workers and shards."""

import asyncio
from collections import Counter
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.core.cluster.run import Change
from rollbook.protocol.control.announcements import announce
from rollbook.protocol.messages import Gather, News, Observe, Outdated, Poll
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import ControlWentBack, View
from rollbook.sim import network
from rollbook.sim.control import Client
from tests.sim.stage import perform


@contextmanager
def sent():
    messages, encode = [], network._encode
    with patch.object(network, "_encode", lambda message: messages.append(message) or encode(message)):
        yield messages


@contextmanager
def shard_records_read(stage):
    counts, read = Counter(), stage.cluster.store.read

    def counting(prefixes):
        snapshot = read(prefixes)
        counts["records"] += sum(key.startswith("live/shard/") for key in snapshot.items)
        return snapshot

    with patch.object(stage.cluster.store, "read", counting):
        yield counts


def test_a_takeover_is_told_by_itself_and_nobody_reads_the_other_shards():
    async def script(stage):
        await asyncio.sleep(1)
        store, lost = stage.cluster.store, stage.leader
        before = dict(store.placements)
        with sent() as messages, shard_records_read(stage) as read:
            undo = stage.faults.host_off(lost)
            await stage.until(lambda: all(each.leader != lost for each in store.placements.values()))
            await asyncio.sleep(1)
        changed = {shard for shard, placement in store.placements.items() if placement != before[shard]}
        told = {shard for each in messages if type(each) is News for shard in each.placements}
        assert told == changed != set(before)
        assert read["records"] <= len(changed) * len(before)  # Each contest for a lead has a loser.
        for name in stage.cluster.lives:
            if name in stage.workers:
                assert stage.program(name).process.view.placements == [store.placements[s] for s in range(12)]
        undo()
        await stage.health()

    assert perform(script, 0, hosts=6, shards=12, rebuild_after_s=120) is None


def test_keepers_of_a_quiet_cluster_read_no_shards_record():
    async def script(stage):
        await asyncio.sleep(1)
        with shard_records_read(stage) as read:
            await asyncio.sleep(12)
        assert not read["records"]

    assert perform(script, 0, shards=2) is None


def test_a_checkpoint_sends_no_roster_and_one_message_a_round_to_a_host_that_leads_nothing():
    async def script(stage):
        await asyncio.sleep(1)
        asker = stage.cluster.lives[stage.workers[0]].endpoint
        with sent() as messages, patch.object(asker, "call", wraps=asker.call) as calls:
            assert (await stage.prepare(stage.workers[0], "c")).state == "prepared"
            await asyncio.sleep(1)
        runs = [each.run for each in messages if getattr(each, "run", None)]
        assert len(runs) > len(stage.workers) and not any(run.roster for run in runs)
        asked = [call.args for call in calls.call_args_list if type(call.args[1]) in (Gather, Poll)]
        assert Counter(peer for peer, _ in asked) == {keeper_name(host): 2 for host in stage.cluster.hosts}

    assert perform(script, 0, hosts=4, workers=3) is None


def test_processes_that_lack_the_latest_roster_are_sent_it():
    async def script(stage):
        asker, *_, behind = stage.workers
        run = stage.cluster.store.run
        for name in (behind, keeper_name(host_of(behind))):
            program = stage.program(name)
            view = (program.process if name == behind else program._process).view
            view.run = replace(run, serial=run.serial - 1, sites={"elsewhere": ("x", 1)})
        with sent() as messages:
            assert await stage.start(asker, announce(stage.program(asker).process)) == []
        assert [type(each) for each in messages].count(Outdated) == 2
        assert [each.run for each in messages if type(each) is Observe and not each.members] == [run]

    assert perform(script, 0) is None


def test_a_watch_that_shows_an_earlier_record_of_a_shard_is_not_believed():
    async def script(stage):
        store = stage.cluster.store
        view = View(Client(store, "reader", stage.world.loop), stage.world.random)
        revision = await view.refresh()
        earlier = msgpack.encode(replace(view.placements[0], serial=1))
        items = {
            key: store._items[key]._replace(version=revision + 1) for key in ("live/shard/0", "live/placed")
        }
        items["live/shard/0"] = items["live/shard/0"]._replace(value=earlier)
        with patch.dict(store._items, items):
            assert not view._take(store.read(("live/",)))
            with pytest.raises(ControlWentBack):
                await view.refresh()

    assert perform(script, 0) is None


@pytest.mark.parametrize("lacking", ["live/run", "live/shard/1"])
def test_no_takeover_is_written_to_a_store_that_lacks_what_its_writer_has_seen(lacking):
    async def script(stage):
        store = stage.cluster.store
        view = View(Client(store, "writer", stage.world.loop), stage.world.random)
        await view.refresh()
        backup = dict(store._items)
        if lacking == "live/run":
            await view.update(lambda run, _: Change(replace(run, releases=run.releases + 1)))
        else:
            assert await view.place(1, view.placements[1], view.placements[1])
        store._items = backup
        old, before = view.placements[0], backup["live/shard/0"]
        with pytest.raises(ControlWentBack):
            await view.place(0, old, replace(old, term=old.term + 1))
        assert store._items["live/shard/0"] == before

    assert perform(script, 0, shards=2) is None


def test_a_host_that_has_recovered_the_store_learns_nothing_from_the_one_that_it_gave_up():
    async def script(stage):
        view = View(Client(stage.cluster.store, "reader", stage.world.loop), stage.world.random)
        view.least_recoveries = 1
        with pytest.raises(ControlUnavailable, match="before the recovery"):
            await view.refresh()
        assert not view.run.serial

    assert perform(script, 0) is None


def test_a_listing_of_many_small_shards_does_not_wait_for_each_in_turn():
    async def script(stage):
        async def timed(rollout):
            began = stage.world.now
            await stage.requests.calls(rollout)
            return stage.world.now - began

        rollout = (await stage.call(stage.workers[0])).prompt.rollout
        await asyncio.sleep(1)
        assert await timed(None) < sum([await timed(rollout) for _ in range(8)])

    assert perform(script, 0, shards=32, sync_s=0.02, latency_s=0.002) is None
