"""One bad host must not stop every checkpoint, and no sound one is blamed. The quarantine is the default."""

import asyncio
from itertools import count, product

import pytest
from msgspec.structs import replace

from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of
from rollbook.protocol.control import hosts
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.witnesses import leave_evidence
from rollbook.protocol.keepers.starvation import Starvation
from rollbook.protocol.keepers.warden import Warden
from rollbook.protocol.keepers.watchdog import Watchdog
from rollbook.protocol.reach import Reach
from rollbook.protocol.workers.session import Session
from rollbook.sim.network import Bottleneck, Firewall
from rollbook.sim.plants import Plant
from tests.sim.stage import KnownBug, Scripts, perform

SHAPE = {"shards": 3, "quarantine_s": quarantine.USUAL_S, "churns": False, "small_buffers": False}
SHAPE |= {"clock_skew": 0, "latency_s": 0.0005, "sync_s": 0.004, "lag_s": 0}
OUT_WITHIN_S = 30
script, _names = Scripts(), count()


def run_of(stage):
    return stage.cluster.store.run


async def checkpoint(stage, during=lambda: asyncio.sleep(0)):
    """Returns how it ended."""
    stage.cluster.pick_worker = lambda: "h0/w0"
    attempt = await stage.prepare("h0/w0", name := f"c{next(_names)}")
    if attempt.state == "prepared":
        await during()
        attempt = await stage.requests.commit(name, attempt.epoch)
    return attempt.state


def uses(stage, host):
    leaders = (each.leader for each in stage.cluster.store.placements.values())
    return host in (*leaders, *map(host_of, run_of(stage).roster))


async def a_cable_is_bad(stage, links):
    await asyncio.sleep(10)
    stage.cluster.network.bottlenecks.append(Bottleneck(links(stage.cluster.on("h2")), 150, share=0.35))
    began = stage.world.now
    while uses(stage, "h2"):
        assert stage.world.now < began + OUT_WITHIN_S - 5, "The bad host is still in use."
        await asyncio.sleep(0.1)
    await asyncio.sleep(2)
    for _ in range(6):
        assert await checkpoint(stage) == "committed"
        for _ in range(10):
            await stage.call("h0/w0")
            await asyncio.sleep(1)
            assert not uses(stage, "h2"), "It came back while its cable was bad."
    stage.cluster.network.bottlenecks.clear()
    await stage.health()
    await stage.call("h2/w0")


DEAF_TO_LOSSES = Plant(Reach._is_sound, 'lost="resent" in both', "lost=False")


@script(DEAF_TO_LOSSES, "still in use")
async def a_host_loses_a_third_of_the_large_packets_to_it(stage):
    await a_cable_is_bad(stage, stage.faults._inward)


@script(DEAF_TO_LOSSES, "still in use", hosts=5, shards=5)
async def a_host_loses_a_third_of_the_large_packets_from_it(stage):
    await a_cable_is_bad(stage, stage.faults._outward)


@script(Plant(Reach.call_back, "self._lossy", "False"), "stood aside")
async def every_link_loses_packets(stage):
    names = stage.cluster.processes
    links = frozenset((a, b) for a, b in product(names, names) if host_of(a) != host_of(b))
    stage.cluster.network.bottlenecks.append(Bottleneck(links, 10**6, share=0.2))
    for _ in range(600):
        await asyncio.sleep(0.1)
        assert not any(stage.program(each).process.reach.problem for each in stage.workers), (
            "One stood aside."
        )
    stage.cluster.network.bottlenecks.clear()


@script(Plant(Watchdog._watch, "target.number > self._first_serial", "False"), "not quarantined")
async def a_worker_stalls_whenever_it_has_joined(stage):
    thaw = stage.faults.freeze("h2/w0")
    await stage.until(lambda: "h2/w0" not in run_of(stage).roster)
    thaws = []

    def stall(run):
        if "h2/w0" in run.roster and not thaws:
            thaws.append(stage.faults.freeze("h2/w0"))

    stage.cluster.store.on_run = stall
    thaw()
    await stage.until(lambda: thaws)
    await stage.until(lambda: "h2/w0" not in run_of(stage).roster)
    assert run_of(stage).keeps_out("h2/w0"), "It was lost twice, and is not quarantined."
    thaws[0]()
    assert await checkpoint(stage, lambda: asyncio.sleep(15)) == "committed"
    await stage.health()


@script(Plant(quarantine.evict, " and not change.decided", ""), "not quarantined")
async def a_worker_dies_in_every_pause(stage):
    async def die():
        restart = stage.faults.crash("h2/w0")
        await stage.until(lambda: "h2/w0" not in run_of(stage).roster)
        restart()

    for _ in range(2):
        await stage.health()
        assert await checkpoint(stage, die) == "refused"
    assert run_of(stage).keeps_out("h2/w0"), "It has refused two checkpoints, and is not quarantined."
    assert await checkpoint(stage) == "committed"
    await stage.health()


@script(Plant(Watchdog._watch, " or not in_contact", ""), "sound worker", hosts=5)
async def a_split_heals_whose_smaller_side_had_no_control_store(stage):
    cluster = stage.cluster
    small = [*cluster.on("h3"), *cluster.on("h4")]
    large = [name for name in cluster.processes if name not in small]
    sound = {worker: number for worker, number in run_of(stage).roster.items() if worker in large}
    for lasts_s in 4, 9, 13:
        mend_links = stage.faults._cut([*product(small, large), *product(large, small)])
        mend_store = stage.faults._cut_from_control(small)
        await asyncio.sleep(lasts_s + stage.world.random.random())
        mend_store()
        await asyncio.sleep(1)  # The pings wait on dead connections for longer.
        mend_links()
        await asyncio.sleep(6)
        assert sound.items() <= run_of(stage).roster.items(), "A sound worker was evicted."
        for host in "h3", "h4":
            await stage.start("h0/w0", hosts.release_host(stage.program("h0/w0").process.view, host))
        await stage.health()


@script(Plant(Coordinator.prepare, "await self._let_quarantined_leave()", "pass"), "took part")
async def pauses_follow_each_other_at_once_beside_a_slow_worker(stage):
    end, pauses_in_quarantine = stage.faults.slow_host("h2/k", 0.6), 0

    async def snapshots():
        nonlocal pauses_in_quarantine
        await asyncio.sleep(4)
        if run_of(stage).keeps_out("h2/w0"):
            pauses_in_quarantine += 1
            assert pauses_in_quarantine == 1 or "h2/w0" not in run_of(stage).roster, (
                "It took part in another."
            )

    while pauses_in_quarantine < 3:
        assert await checkpoint(stage, snapshots) == "committed"
    end()
    await stage.health()


@script(Plant(Session.admits_any, " or any(self._snapshotted.values())", ""), "passes for silent")
async def a_pause_admits_calls_once_it_has_reopened_for_a_rollout(stage):
    worker = stage.program("h0/w0")

    async def reopen():
        for admit in False, True:
            assert not worker.session.admits_any()
            attempt, coordinator = run_of(stage).attempt, Coordinator(worker.process, worker.session)
            await stage.start(
                "h0/w0", coordinator.reopen_for(attempt.name, attempt.epoch, ["r"], admit=admit)
            )
        assert all(stage.program(each).session.admits_any() for each in stage.workers), (
            "It passes for silent."
        )

    assert await checkpoint(stage, reopen) == "committed"


@script(Plant(Reach._note, "if self._losses.are_shared", "if False"), "stood aside")
async def a_queue_is_full_for_seconds_while_every_link_loses_packets(stage):
    names, network = stage.cluster.processes, stage.cluster.network
    links = frozenset((a, b) for a, b in product(names, names) if host_of(a) != host_of(b))
    network.bottlenecks.append(Bottleneck(links, 10**6, share=0.2))
    await asyncio.sleep(20)
    network.firewalls.append(Firewall(stage.faults._outward(stage.cluster.on("h0")), "new", rejects=False))
    reach = stage.program("h0/w0").process.reach
    for _ in range(100):
        await asyncio.sleep(0.1)
        assert not reach.problem, "It stood aside."
    await stage.until(lambda: reach.problem)  # A cut that lasts is still found.
    network.firewalls.clear()
    network.bottlenecks.clear()
    await stage.health()


@script(Plant(Starvation._note_reach, "self._process.reach.may_be_overloaded", "False"), "leads again")
async def a_link_loses_packets_only_while_its_host_leads(stage):
    network, placements = stage.cluster.network, stage.cluster.store.placements
    await asyncio.sleep(10)
    network.bottlenecks.append(Bottleneck(stage.faults._outward(stage.cluster.on("h2")), 150, share=0.35))
    await stage.until(lambda: not uses(stage, "h2"))
    network.bottlenecks.clear()
    for _ in range(90):
        await asyncio.sleep(1)
        assert all(each.leader != "h2" for each in placements.values()), "It leads again."
    await stage.until(lambda: any(each.leader == "h2" for each in placements.values()))
    await stage.health()


@script(Plant(leave_evidence, "spared.issuperset(notes)", "not notes"), "was awaited")
async def a_change_waits_for_a_quarantined_seat_only_if_it_is_needed(stage):
    worker = stage.program("h0/w0")
    view = worker.process.view

    async def took_s(*seats):
        began, usual = stage.world.now, view.run
        view.run = replace(usual, seats=seats)
        await stage.start("h0/w0", leave_evidence(worker.process, worker.session.ledger))
        view.run = usual
        return stage.world.now - began

    await stage.start("h0/w0", hosts.quarantine_host(view, "h2", 0.0))
    await stage.until(lambda: not uses(stage, "h2") and run_of(stage).keeps_out("h2/w0"))
    await asyncio.sleep(3)
    thaw = stage.faults.freeze("h2/k")
    assert await took_s("h0", "h1", "h2") < 0.5, "It was awaited."
    assert await took_s("h0", "lost", "h2") > 0.5
    thaw()
    await stage.start("h0/w0", hosts.release_host(view, "h2"))
    await stage.health()


@script(Plant(Warden._try, " if heard else suspects", ""), "began afresh")
async def a_slow_host_falls_silent_for_a_while(stage):
    await asyncio.sleep(2)
    thaw, end = stage.faults.freeze("h2/w0"), stage.faults.slow_host("h2/k", 0.6)
    await asyncio.sleep(14)
    assert "h2/w0" not in run_of(stage).roster and not run_of(stage).keeps_out("h2/w0")
    thaw()
    await asyncio.sleep(9)
    assert run_of(stage).keeps_out("h2/w0"), "Its trial began afresh."
    end()
    await stage.health()


@script(Plant(Warden._try, "heard >= _HEARD_ROUNDS", "heard"), "one freeze")
async def a_sound_worker_is_frozen_once(stage):
    await asyncio.sleep(2)
    thaw = stage.faults.freeze("h2/w0")
    await asyncio.sleep(14 + 6 * stage.world.random.random())
    thaw()
    await asyncio.sleep(15)
    assert not run_of(stage).quarantined, "It is quarantined for one freeze."
    await stage.health()


async def one_is_quarantined_and_dies(stage):
    end = stage.faults.slow_host("h1/k", 0.6)
    await stage.until(lambda: not uses(stage, "h1"))
    end()
    return stage.faults.crash("h1/w0")


@script(Plant(Warden._try, "await self._gone()", "{}"), "not quarantined", hosts=5)
async def a_host_is_slow_after_a_quarantined_one_has_died(stage):
    ends = [await one_is_quarantined_and_dies(stage), stage.faults.slow_host("h2/k", 0.6)]
    await asyncio.sleep(2 * OUT_WITHIN_S)
    assert run_of(stage).keeps_out("h2/w0"), "It is not quarantined."
    for end in ends:
        end()
    await stage.health()


@script.each()
@pytest.mark.parametrize("seed", range(1, 5))
def test_it_is_ridden_out(function, undone, symptom, shape, seed):
    assert perform(function, seed, **SHAPE | shape) is None


@script.each()
def test_it_is_caught_with_the_fix_undone(function, undone, symptom, shape):
    failures = (perform(function, seed, undone, **SHAPE | shape) for seed in range(1, 11))
    assert any(failure and symptom in failure.message for failure in failures)


@pytest.mark.xfail(raises=KnownBug, strict=True, reason="The dead one keeps its part of the third.")
def test_a_flapping_worker_is_quarantined_after_a_quarantined_one_has_died():
    out = []

    async def story(stage):
        restart = await one_is_quarantined_and_dies(stage)
        for _ in range(2):
            await stage.until(lambda: "h2/w0" in run_of(stage).roster)
            thaw = stage.faults.freeze("h2/w0")
            await stage.until(lambda: "h2/w0" not in run_of(stage).roster)
            thaw()
        out.append(run_of(stage).keeps_out("h2/w0"))
        restart()
        await stage.health()

    assert perform(story, 1, **SHAPE | {"hosts": 5}) is None
    if not out[0]:
        raise KnownBug
