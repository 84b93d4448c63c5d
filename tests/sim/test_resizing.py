"""A cluster grows from one host and shrinks to one, with its run live."""

import asyncio
from collections import Counter
from functools import partial
from itertools import count, islice
from random import Random

import pytest
from msgspec import msgpack

from rollbook.core.cluster.placement import host_of
from rollbook.core.errors import ApiError
from rollbook.protocol import enrolment
from rollbook.protocol.control import hosts
from rollbook.protocol.keepers import membership
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.watchdog import Watchdog
from rollbook.protocol.reach import Reach
from rollbook.sim import shape
from rollbook.sim.oracle.moves import imbalance
from rollbook.sim.plants import Plant
from rollbook.sim.run import simulate
from tests.sim.stage import Scripts, perform
from tests.sim.storage_steps import log_on, some_calls

script = Scripts()
FAULTS = (*shape.PROCESS_FAULTS, *shape.NETWORK_FAULTS, *shape.CONTROL_FAULTS, "slow_disk", "full_disk")
ONE_OF_THREE = {"hosts": 3, "spares": 2, "resizes": True, "rebuild_after_s": 120}


def resizing(seed):
    random = Random(seed)
    size = random.choice((2, 3, 3, 4))
    return {
        "weather": "faulty",
        "faults": tuple(random.sample(FAULTS, random.randint(1, 6))),
        "hosts": size,
        "spares": random.choice((0, size - 1, size - 1)),
        "duration_s": random.uniform(8, 16),
        "changes_hosts": True,
        "resizes": True,
        "racks": "",
        "names_racks_late": False,
        "loses_host": False,
    }


@pytest.mark.parametrize("first", [1, 11, 21])
def test_every_promise_holds_while_the_number_of_copies_changes(first):
    counts = Counter()
    for seed in range(first, first + 10):
        outcome = simulate(seed, **resizing(seed))
        assert outcome.failure is None, f"seed {seed}"
        counts += outcome.counts
    assert counts["shard.quorum_of_1"] and counts["shard.quorum_of_2"]


def test_with_no_fault_a_shard_gives_up_only_the_copies_that_have_no_host():
    calm = (seed for seed in count(1) if shape.Shape.draw(Random(seed)).weather == "calm")
    counts = Counter()
    for seed in islice(calm, 10):
        outcome = simulate(seed, **resizing(seed) | {"weather": "calm", "faults": ()})
        assert outcome.failure is None, f"seed {seed}"
        counts += outcome.counts
    assert counts["shard.voter_dropped"]


def placements(stage):
    return stage.cluster.store.placements.values()


async def add(stage, *names):
    for name in names:
        await stage.start("h0/w0", hosts.add(stage.program("h0/w0").process.view, name, (name, 1), 1))


async def drain(stage, *names, by="h0/w0"):
    for name in names:
        await stage.start(by, hosts.drain(stage.program(by).process.view, name, fewer_copies=True))


async def within(stage, seconds, holds, complaint):
    deadline = stage.world.now + seconds
    await stage.until(lambda: holds() or stage.world.now > deadline)
    assert holds(), complaint


async def served(stage, worker="h0/w0"):
    connection = stage.send(worker)
    await within(stage, 3, lambda: connection.exchange.read, "It serves no call.")


def loaded(stage, worker="h0/w0"):
    async def keep_calling():
        while True:
            await stage.call(worker)

    return [stage.world.spawn(keep_calling()) for _ in range(4)]


async def stop(calling):
    for each in calling:
        each.cancel()
    await asyncio.sleep(1)


@script(
    Plant(Quorum.count, "2 if joining else placement.quorum", "placement.quorum"),
    "only",
    small_buffers=False,
    **ONE_OF_THREE,
)
async def a_second_copy_counts_before_its_record_is_written(stage):
    stage.cluster.store.slowness_s, stage.cluster.drives["h1"].slowness_s = 0.1, 0.05
    calling = loaded(stage)
    await add(stage, "h1")
    await within(stage, 20, lambda: all(each.quorum == 2 for each in placements(stage)), "It has only one.")
    await stop(calling)


@script(Plant(membership._with_fewer, "if active == [own]", "if False"), "still", **ONE_OF_THREE, shards=3)
async def one_host_grows_to_three_and_another_is_left_alone(stage):
    store, calling = stage.cluster.store, loaded(stage)
    await add(stage, "h1", "h2")
    await stage.until(lambda: not stage.cluster.problem() and not imbalance(store.run, store.placements))
    assert {len(each.voters) for each in placements(stage)} == {3}
    await drain(stage, "h0", "h1")
    await within(stage, 30, lambda: not imbalance(store.run, store.placements), "A copy is still there.")
    await stop(calling)
    for host in ("h0", "h1"):
        stage.faults.host_off(host)
    await asyncio.sleep(8)
    await served(stage, "h2/w0")
    assert (await stage.prepare("h2/w0", "c")).state == "prepared"


@script(Plant(Reach._choose_witnesses, "if hosts.stands_alone(", "if False and ("), "no call", **ONE_OF_THREE)
@script(Plant(enrolment._registrars, "return [own]", "return ['h1']"), "no call", **ONE_OF_THREE)
async def hosts_that_are_added_and_do_not_run_stop_nothing(stage):
    for host in ("h1", "h2"):
        stage.faults.host_off(host)
    await add(stage, "h1", "h2")
    await asyncio.sleep(5)
    await served(stage)
    stage.faults.crash("h0/w0", "h0/k")()
    await asyncio.sleep(3)
    await served(stage)


@script(Plant(Reach._choose_witnesses, "ring.sort(", "sorted(ring, "), "cut off", hosts=27, spares=24)
async def many_hosts_that_do_not_run_yet_make_none_seem_cut_off(stage):
    spares, problems = stage.cluster.hosts[3:], []
    for host in spares:
        stage.faults.host_off(host)
    for name in stage.workers[:3]:
        reach = stage.program(name).process.reach
        reach.listeners.append(lambda reach=reach: problems.append(reach.problem))
    await add(stage, *spares)
    await asyncio.sleep(6)
    assert not any(problems), "A worker was cut off."


@script(
    Plant(Watchdog._others_agree, "if stands_alone(", "if False and ("),
    "counts",
    hosts=2,
    resizes=True,
    shards=2,
)
async def two_hosts_go_on_as_one_once_the_dead_one_is_drained(stage):
    await served(stage)
    stage.faults.host_off("h1")
    await asyncio.sleep(5)
    await drain(stage, "h1")
    roster = lambda: set(map(host_of, stage.cluster.store.run.roster))  # noqa: E731
    await within(stage, 15, lambda: roster() == {"h0"}, "Its worker still counts.")
    await stage.health()
    await served(stage)


async def rot_far_back(stage, host):
    """In a place that the scrubber does not come to in time."""
    for each in stage.cluster.hosts:
        log_on(stage, each).scrub = partial(asyncio.sleep, 0)
    await some_calls(stage, 3)
    log, file = log_on(stage, host), stage.cluster.drives[host].files[0]
    await asyncio.sleep(10)
    while log.indexed <= log.first:
        await stage.requests.pad_logs(10)
        await asyncio.sleep(10)
    file.flips = {log.first: 1}
    return file


UNREAD = Plant(membership._with_fewer, "_is_read_back(tending) and ", "")


@script(UNREAD, "only copy is damaged", hosts=2, resizes=True, churns=True)
async def the_last_copy_is_mended_before_the_other_is_dropped(stage):
    file = await rot_far_back(stage, "h0")
    await drain(stage, "h1")
    await within(stage, 30, lambda: stage.cluster.store.placements[0].quorum == 1, "It still has two.")
    assert not file.flips, "The only copy is damaged."


@script(UNREAD, "was dropped", hosts=2, resizes=True, churns=True)
async def a_damaged_last_copy_waits_for_the_silent_host_that_can_mend_it(stage):
    file = await rot_far_back(stage, "h0")
    switch_on = stage.faults.host_off("h1")
    await drain(stage, "h1")
    await asyncio.sleep(20)
    assert stage.cluster.store.placements[0].quorum == 2, "The sound copy was dropped."
    switch_on()
    await within(stage, 30, lambda: stage.cluster.store.placements[0].quorum == 1, "It still has two.")
    assert not file.flips


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in (1, 2):
        assert perform(function, seed, **shape) is None, f"seed {seed}"
    assert any(symptom in str(perform(function, seed, undone, **shape)) for seed in (1, 2, 3))


def test_a_shard_that_goes_down_to_one_copy_unasked_is_caught():
    eager = Plant(membership._with_fewer, "if active == [own]", "if len(active) < 3")

    async def one_of_three_is_drained(stage):
        await served(stage)
        await drain(stage, "h2")
        await asyncio.sleep(10)

    assert perform(one_of_three_is_drained, 1, resizes=True) is None
    assert "nobody asked" in str(perform(one_of_three_is_drained, 1, eager, resizes=True))


def test_a_lone_host_of_an_earlier_release_still_confirms_alone_and_then_grows():
    async def upgrade(stage):
        store, key = stage.cluster.store, "live/shard/0"
        await stage.call("h0/w0")
        await asyncio.sleep(1)
        start_keeper = stage.faults.crash("h0/k")
        earlier = msgpack.decode(store._items[key].value) | {"format": 2}
        del earlier["quorum"]
        store._items[key] = store._items[key]._replace(value=msgpack.encode(earlier))
        for name in stage.cluster.processes:
            if name != "h0/k":
                stage.faults.crash(name)()
        await asyncio.sleep(0.1)
        with pytest.raises(
            ApiError, match="Try again"
        ):  # With two hosts, that record would demand two copies.
            await add(stage, "h1")
        start_keeper()
        await stage.until(lambda: stage.program("h0/w0").session)
        await served(stage)
        await add(stage, "h1")
        await within(stage, 20, lambda: store.placements[0].quorum == 2, "It has only one copy.")

    assert perform(upgrade, 1, **ONE_OF_THREE) is None
