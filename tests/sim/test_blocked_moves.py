"""With a fault left in place, copies still move, or the status names what is in their way."""

import asyncio
import errno
from functools import partial

import pytest

from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.space import Headroom
from rollbook.protocol.control import hosts
from rollbook.protocol.control.status import cluster_status, health_problem
from rollbook.sim.control import Store
from rollbook.sim.disk import OpenFile
from tests.sim.stage import perform

ASKED = "h0/w0"


def listed(stage):
    return hosts.describe(stage.program(ASKED).process.view)


def entry(stage, host):
    return next(each for each in listed(stage)["hosts"] if each["name"] == host)


def order(stage, verb, host, *rest):
    return stage.start(ASKED, verb(stage.program(ASKED).process.view, host, *rest))


def status(stage):
    return stage.start(ASKED, cluster_status(stage.program(ASKED), 1))


async def drained(stage, host):
    await order(stage, hosts.drain, host)
    await stage.until(lambda: entry(stage, host)["state"] == "drained" and listed(stage)["balanced"])


def rebuilt_without(stage, host):
    return all(len({*each.voters} - {host}) == 3 for each in stage.cluster.store.placements.values())


def play(script, **shape):
    """The script gives what ends its faults."""

    async def whole(stage):
        await stage.call(ASKED)
        for end in await script(stage) or ():
            end()
        for host in sorted(set(map(host_of, stage.cluster.store.run.quarantined))):
            await order(stage, hosts.release_host, host)
        await stage.health()

    for seed in range(2):
        assert perform(whole, seed, **{"hosts": 5, "shards": 10, "rebuild_after_s": 8} | shape) is None


@pytest.mark.parametrize("quarantined", [1, 2])
def test_a_leader_is_drained_though_the_other_voters_are_quarantined(quarantined):
    async def script(stage):
        for _ in range(quarantined):
            await order(stage, hosts.quarantine_host, stage.leader, 0)
            await stage.until(lambda: stage.leader not in stage.cluster.store.run.quarantined)
        await drained(stage, stage.leader)

    play(script, shards=1)


@pytest.mark.parametrize("fault", ["no keeper", "no room", "no control store"])
def test_a_host_that_can_take_no_copy_does_not_keep_another_from_its_share(fault):
    async def nothing():
        return Headroom(0, 0)

    async def script(stage):
        await drained(stage, "h4")
        await drained(stage, "h1")
        if fault == "no room":
            keeper = stage.cluster.keeper("h1")
            end, keeper.headroom = partial(setattr, keeper, "headroom", keeper.headroom), nothing
        elif fault == "no keeper":
            end = stage.faults.crash("h1/k")
        else:
            end = stage.faults._cut_from_control(["h1/k"])
        for host in "h1", "h4":
            await order(stage, hosts.add, host, None, 0)
        await stage.until(lambda: entry(stage, "h4")["copies"] >= 7 and listed(stage)["balanced"])
        assert entry(stage, "h1")["unfit"]
        end()
        await stage.until(lambda: entry(stage, "h1")["copies"] == 6 and listed(stage)["balanced"])

    play(script)


def test_a_keeper_that_dies_at_each_write_is_replaced(monkeypatch):
    broken, write = set(), OpenFile.write

    async def failing(file, *arguments, **options):
        if file._drive.host in broken:
            await asyncio.sleep(0.3)
            raise OSError(errno.EIO, "EIO")
        await write(file, *arguments, **options)

    async def script(stage):
        stage.cluster.drives["h1"].ever_faulty = True
        broken.add("h1")
        await order(stage, hosts.drain, "h4")  # Every shard notes that.
        await stage.until(lambda: rebuilt_without(stage, "h1") and rebuilt_without(stage, "h4"))
        return [broken.clear]

    monkeypatch.setattr(OpenFile, "write", failing)
    play(script, shards=5)


def test_a_quarantined_host_is_a_spare():
    async def script(stage):
        await order(stage, hosts.quarantine_host, "h3", 0)
        await stage.until(lambda: not entry(stage, "h3")["running"])
        end = stage.faults.host_off("h1")
        await stage.until(lambda: rebuilt_without(stage, "h1"))
        return [end]

    play(script, hosts=4, shards=4)


def test_a_drain_that_only_a_quarantined_host_could_end_says_so():
    async def script(stage):
        await order(stage, hosts.quarantine_host, "h3", 0)
        await stage.until(lambda: not entry(stage, "h3")["running"])
        await order(stage, hosts.drain, "h1")
        assert "h3 (quarantined)" in (await status(stage))["shards"][0]["problem"]

    play(script, hosts=4, shards=1)


def test_the_hosts_of_a_lost_rack_are_drained_one_by_one():
    async def script(stage):
        ends = [stage.faults.host_off(host) for host in ("h4", "h5")]
        await stage.until(lambda: not any(entry(stage, host)["running"] for host in ("h4", "h5")))
        await drained(stage, "h4")
        assert any("h5" in (each["problem"] or "") for each in (await status(stage))["shards"])
        await drained(stage, "h5")
        await stage.until(lambda: rebuilt_without(stage, "h5"))
        return ends

    play(script, hosts=6, shards=6, racks="aabbcc")


def test_a_move_compares_few_keys_however_many_shards_there_are(monkeypatch):
    sizes, swap = set(), Store.swap
    monkeypatch.setattr(Store, "swap", lambda *given: sizes.add(len(given[1])) or swap(*given))
    play(lambda stage: drained(stage, "h4"))
    assert max(sizes) <= 3


def test_a_host_that_is_cut_off_from_the_control_store_is_named_and_not_counted_on():
    async def script(stage):
        def health():
            return stage.start("h2/w0", health_problem(stage.program("h2/w0")))

        ends = [stage.faults._cut_from_control(stage.cluster.on("h2"))]
        await stage.until(lambda: stage.program("h2/w0").process.view.problem)
        shown = await status(stage)
        assert (list(shown["cut_off"]), shown["layout"]["survives"]) == (["h2/k"], "nothing")
        assert "control store" in await health()
        ends.append(stage.faults.control_down(""))
        await stage.until(lambda: all(stage.program(each).process.view.problem for each in stage.workers))
        assert not await health(), "A balancer would drop every host, though calls flow."
        return ends

    play(script, hosts=3, shards=3)


def test_a_worker_finds_a_shard_that_has_moved_while_its_host_cannot_reach_the_control_store():
    async def script(stage):
        end = stage.faults._cut_from_control(stage.cluster.on("h6"))
        for host in "h0", "h1", "h2":
            await drained(stage, host)
        await stage.call("h6/w0")
        return [end]

    play(script, hosts=7, shards=1)


def test_a_rack_that_has_all_the_copies_serves_though_added_racks_are_silent():
    async def script(stage):
        for host in "h3", "h4":
            await drained(stage, host)
        ends = [stage.faults.host_off(host) for host in ("h3", "h4")]
        await stage.until(lambda: len(stage.cluster.store.run.roster) == 3)
        for host in "h3", "h4":
            await order(stage, hosts.add, host, None, 0)
        await asyncio.sleep(10)
        await stage.call(ASKED)
        return ends

    play(script, shards=1, racks="aaabc")


@pytest.mark.parametrize("racks", ["abbcc", ""])
def test_two_hosts_that_reach_only_each_other_and_the_control_store_stand_aside(racks):
    async def script(stage):
        inside, store = [*stage.cluster.on("h3"), *stage.cluster.on("h4")], stage.cluster.store
        links = [(a, b) for a in inside for b in stage.cluster.processes if b not in inside]
        end = stage.faults._cut([*links, *(link[::-1] for link in links)])
        await asyncio.sleep(15)
        roster = store.run.roster
        await asyncio.sleep(15)
        assert (store.run.roster, sorted(roster)) == (roster, stage.workers[:3])
        return [end]

    play(script, shards=2, racks=racks)


@pytest.mark.parametrize(
    ("count", "apart", "racks"),
    [
        (4, "23", ""),
        (7, "35", ""),
        (7, "456", ""),
        (9, "3456", ""),
        (6, "35", "aabbcc"),
    ],
)
def test_the_smaller_side_of_a_split_stands_aside_until_it_heals(count, apart, racks):
    async def script(stage):
        inside = [process for number in apart for process in stage.cluster.on(f"h{number}")]
        links = [(a, b) for a in inside for b in stage.cluster.processes if b not in inside]
        end, store = stage.faults._cut([*links, *(link[::-1] for link in links)]), stage.cluster.store
        await asyncio.sleep(40)
        stage.cluster.kill(restarted := f"h{apart[-1]}/w0")  # It has seen nobody join.
        stage.cluster.start(restarted)
        await asyncio.sleep(40)
        roster = store.run.roster
        await asyncio.sleep(15)
        assert (store.run.roster, set(roster)) == (roster, set(stage.workers) - set(inside))
        return [end]

    play(script, hosts=count, shards=2, racks=racks)


def test_a_smaller_side_whose_others_are_only_switched_off_serves():
    async def script(stage):
        ends = [stage.faults.host_off(f"h{number}") for number in range(3, 7)]
        await asyncio.sleep(30)
        assert sorted(stage.cluster.store.run.roster) == stage.workers[:3]
        await stage.call(ASKED)
        return ends

    play(script, hosts=7, shards=1)
