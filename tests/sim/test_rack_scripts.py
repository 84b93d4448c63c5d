"""Scripts in which several hosts are lost. Each must fail once its fix is undone."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.core.cluster import balance
from rollbook.core.cluster.placement import host_of, shard_of
from rollbook.protocol import timing
from rollbook.protocol.control import hosts
from rollbook.protocol.control.status import health_problem, inspect, serving_problem
from rollbook.protocol.keepers import flow_control, membership
from rollbook.protocol.keepers.watchdog import Watchdog
from rollbook.protocol.routes import Routes
from rollbook.sim.operator import Operator
from rollbook.sim.plants import Plant
from rollbook.sim.rack_loss import WAIT_S
from tests.sim.retrying import Client
from tests.sim.stage import KnownBug, Scripts, perform
from tests.sim.support import SEEDS, play

script = Scripts()
PATIENT = {"rebuild_after_s": 120}
WAITS_FOR_THE_TIMER = Plant(membership._lost, "if stalled and", "if False and")


def placement(stage, shard=0):
    return stage.cluster.store.placements[shard]


def destroy(stage, *hosts):
    for host in hosts:
        stage.faults.host_off(host)
        stage.cluster.drives[host].swap_for({})


def survivor(stage):
    return next(name for name in stage.workers if host_of(name) not in stage.cluster.network.dark)


async def within(stage, seconds, holds, complaint):
    deadline = stage.world.now + seconds
    await stage.until(lambda: holds() or stage.world.now > deadline)
    assert holds(), complaint


async def served(stage, seconds):
    connection = stage.send(survivor(stage))
    await within(stage, seconds, lambda: connection.exchange.read, "The call still waits.")


async def lose_two(stage, second):
    await stage.call(survivor(stage))
    destroy(stage, placement(stage).voters[-1])
    await stage.until(lambda: len(placement(stage).voters) == 2)
    await stage.call(survivor(stage))
    await asyncio.sleep(1)
    destroy(stage, second())
    await served(stage, 5)


@script(WAITS_FOR_THE_TIMER, "still waits", hosts=5, **PATIENT)
async def a_leader_that_is_left_alone_takes_a_spare_at_once(stage):
    await lose_two(stage, lambda: next(host for host in placement(stage).voters if host != stage.leader))


@script(WAITS_FOR_THE_TIMER, "still waits", hosts=5, **PATIENT)
async def a_follower_that_is_left_alone_leads_and_takes_a_spare_at_once(stage):
    await lose_two(stage, lambda: stage.leader)


@script(
    Plant(membership._ailing, "min(silent, key", "max(silent, key"),
    "still waits",
    hosts=5,
    **PATIENT,
)
async def a_leader_that_loses_both_followers_together_goes_on(stage):
    stage.cluster.drives[placement(stage).voters[-1]].slowness_s = 2
    await stage.call(survivor(stage))
    destroy(stage, *(host for host in placement(stage).voters if host != stage.leader))
    await served(stage, 8)


@script(
    Plant(membership._with_fewer, "if _fits(tending, learner, old.voters):", "if True:"),
    "share a rack",
    hosts=5,
    racks="aabbc",
    **PATIENT,
)
async def a_spare_in_the_silent_voters_rack_takes_its_place(stage):
    destroy(stage, "h4")
    await stage.until(lambda: len(placement(stage).voters) == 2)
    (follower,) = set(placement(stage).voters) - {stage.leader}
    wake = stage.faults.host_freeze(follower)
    await served(stage, 5)
    wake()
    await asyncio.sleep(10)
    assert sorted(stage.world.shape.rack_names[host] for host in placement(stage).voters) == ["a", "b"]


@script(
    Plant(
        membership._spare,
        " if racks.fits(host, heard, COPIES)",
        "",
        Plant(membership._fits, "return ", "return True or "),
    ),
    "share a rack",
    hosts=6,
    racks="aabbcc",
    rebuild_after_s=1,
)
async def a_dead_racks_copies_are_rebuilt_in_the_others_only_once_it_is_drained(stage):
    destroy(stage, "h4", "h5")
    await asyncio.sleep(15)
    await served(stage, 1)
    assert len(placement(stage).voters) == 2
    stage.cluster.written_off = ["h4", "h5"]
    for host in stage.cluster.written_off:
        Operator(stage.world, stage.cluster).ask("drain", host)
    await within(stage, 10, lambda: len(placement(stage).voters) == 3, "It still lacks a copy.")


@script(
    Plant(
        balance._target,
        " and racks.fits(host, staying, COPIES)",
        "",
        Plant(membership._fits, "return ", "return True or "),
    ),
    "share a rack",
    hosts=6,
    racks="aabbcc",
    shards=4,
    move_bytes_per_s=5e3,
)
async def a_rack_is_lost_while_a_copy_moves_within_another(stage):
    for _ in range(12):
        await stage.call("h5/w0")
    Operator(stage.world, stage.cluster).ask("drain", "h0")
    await stage.until(lambda: not any("h0" in placement(stage, shard).voters for shard in range(4)))
    Operator(stage.world, stage.cluster).ask("add", "h0")
    await stage.until(lambda: any(placement(stage, shard).leaving for shard in range(4)))
    destroy(stage, "h2", "h3")
    for _ in range(12):
        await served(stage, 3)


@script(
    Plant(Watchdog._neighbours, "max(_NEIGHBOURS, len(list(alike)))", "_NEIGHBOURS"),
    "still counts",
    hosts=14,
    racks="a" * 12 + "bc",
)
async def a_large_racks_workers_are_all_fenced_together(stage):
    destroy(stage, *stage.cluster.rack_with("h0"))
    await within(stage, 6, lambda: len(stage.cluster.store.run.roster) == 2, "A dead worker still counts.")
    await served(stage, 1)


@script(
    Plant(flow_control.Credits.offer, "self._look_for_the_dead()", "pass"),
    "still waits",
    hosts=6,
    racks="aabbcc",
)
async def rows_that_a_lost_rack_had_offered_do_not_shut_the_window(stage):
    def offer(host):
        ledger = stage.program(f"{host}/w0").session.ledger
        return stage.start(f"{host}/w0", ledger.offer(0, host, 4 * flow_control.LEAST_BYTES))

    lost = stage.cluster.rack_with(next(host for host in placement(stage).voters if host != stage.leader))
    await offer(lost[0])
    offer(lost[1])
    await asyncio.sleep(0.1)
    destroy(stage, *lost)
    await within(stage, 2.5, offer(stage.leader).done, "The row still waits.")


@script(
    Plant(membership._has_room, "tending.ungauged.add(host)", "pass"),
    "is no room",
    hosts=6,
    racks="aabbcc",
    shards=4,
)
async def a_dead_host_is_not_said_to_be_full(stage):
    view = stage.program("h2/w0").process.view
    destroy(stage, "h1")
    await stage.start("h2/w0", hosts.drain(view, "h0"))
    await asyncio.sleep(8)
    for shard in range(4):
        leader = placement(stage, shard).leader
        state = await stage.start("h2/w0", inspect(stage.program("h2/w0").process, leader, 1))
        assert "no room" not in repr(state), "It says that there is no room."


def test_a_worker_that_changes_watchers_and_back_is_watched_once():
    async def story(stage):
        view = stage.program("h0/w0").process.view
        for host, rack in (("h1", "a"), ("h2", "a"), ("h1", ""), ("h2", "")) * 3:
            await stage.start("h0/w0", hosts.add(view, host, None, 1, rack=rack))
        stage.faults.crash(*stage.workers[1:])
        await within(
            stage, 3, lambda: len(stage.cluster.store.run.roster) == 1, "A dead worker still counts."
        )

    for seed in SEEDS[:3]:
        assert perform(story, seed, hosts=6, **PATIENT) is None, f"seed {seed}"


def test_a_dead_shard_stops_only_its_own_rollouts():
    async def story(stage):
        lost = {stage.leader, next(host for host in placement(stage).voters if host != stage.leader)}
        sound = [shard for shard in range(6) if not lost <= set(placement(stage, shard).voters)]
        (witness,) = (f"{host}/w0" for host in set(placement(stage).voters) - lost)
        undos = [stage.faults.host_off(host) for host in lost]
        await asyncio.sleep(8)
        assert await stage.start(witness, health_problem(stage.program(witness)))
        assert not serving_problem(stage.program(witness))
        stuck = []
        for _ in range(80):
            connection = stage.send(witness)
            if shard_of(connection.exchange.prompt.rollout, 6) in sound:
                await within(
                    stage, 1, lambda sent=connection: sent.exchange.read, "A sound shard's call waits."
                )
            elif shard_of(connection.exchange.prompt.rollout, 6) == 0:
                stuck.append(connection)
        assert stuck
        assert not any(each.exchange.read for each in stuck)
        for undo in undos:
            undo()
        await stage.health()
        await asyncio.gather(*(each.over for each in stuck))

    for seed in SEEDS[:3]:
        assert perform(story, seed, hosts=6, shards=6, **PATIENT) is None, f"seed {seed}"


@script(
    Plant(
        Watchdog._watch,
        "misses = min(misses, 1)",
        "pass",
        Plant(Watchdog._others_agree, "process.reach.is_witness", "bool"),
    ),
    "was evicted",
    hosts=6,
    racks="aabbcc",
    **PATIENT,
)
async def a_rack_that_comes_back_evicts_nobody(stage):
    """Its knocks and its writes get through at once. Its connections to the others' workers take 2 s more."""
    cluster = stage.cluster
    inside = [*cluster.on("h0"), *cluster.on("h1")]
    outside = [name for name in cluster.processes if name not in inside]
    sound = {name: number for name, number in cluster.store.run.roster.items() if name in outside}
    links = [(a, b) for a in inside for b in outside]
    mend = stage.faults._cut(links + [(b, a) for a, b in links])
    await asyncio.sleep(8)
    mend_the_rest = stage.faults._cut([(a, b) for a, b in links if b in sound])
    with patch.object(
        Routes, "third_keepers", lambda routes, _: ["h1/k" if routes._host == "h0" else "h0/k"]
    ):
        mend()
        await asyncio.sleep(2)
    mend_the_rest()
    await stage.health()
    assert sound.items() <= cluster.store.run.roster.items(), "A sound worker was evicted."


@script(Plant(Watchdog._evict_all, "target not in self._answered and", ""), "was evicted")
async def a_worker_that_answers_before_its_eviction_is_written_stays(stage):
    cluster, before = stage.cluster, stage.cluster.store.run.roster
    judges = [stage.program(f"{host}/k")._watchdog for host in cluster.hosts]
    for judge in judges:
        await judge._writing.acquire()  # As behind a write that the control store is slow to take.
    thaw = stage.faults.freeze("h0/w0")
    await stage.until(lambda: any(judge._lost for judge in judges))
    thaw()
    await asyncio.sleep(0.5)
    for judge in judges:
        judge._writing.release()
    await asyncio.sleep(2)
    assert cluster.store.run.roster == before, "A sound worker was evicted."


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in SEEDS[:3]:
        assert perform(function, seed, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, **shape) for seed in SEEDS)
    assert any(failure and symptom in failure.message for failure in failures)


def test_a_call_on_a_detour_through_a_lost_rack_waits_no_longer_than_others():
    async def lose_the_relay(stage):
        leader, (own, relay) = stage.leader, (host for host in stage.cluster.hosts if host != stage.leader)
        heal = stage.faults._cut([(worker := f"{own}/w0", f"{leader}/k")])
        await stage.call(worker)
        heal()
        call = stage.send(worker)
        call.generate_s = timing.DETOUR - 1  # Its reply goes to the relay just before the detour ends.
        await asyncio.sleep(0.5)
        destroy(stage, relay)
        await call.over
        assert call.exchange.read
        if (waited_s := call.exchange.written_at - call.exchange.generated_at) > WAIT_S:
            stage.world.fail("racks", f"It waited {waited_s:.2f} s.")

    play(lose_the_relay, "racks", racks="abc")


def test_a_call_whose_leader_and_detour_are_in_the_lost_rack_waits_no_longer_than_others():
    async def lose_both(stage):
        racks, leader = stage.world.shape.rack_names, stage.leader
        lost = [host for host in stage.cluster.hosts if racks[host] == racks[leader]]
        own = next(host for host in stage.cluster.hosts if host not in (*lost, *placement(stage).voters))
        await stage.call(worker := f"{own}/w0")
        routes = stage.program(worker).process.routes
        routes.third_keepers = lambda _: [f"{leader}/k"]
        for voter in set(placement(stage).voters) - {leader}:
            await stage.start(worker, routes.missed(f"{voter}/k", stage.cluster.lives[worker].loop.time()))
        del routes.third_keepers
        destroy(stage, *lost)
        began, call = stage.world.now, stage.send(worker)
        call.generate_s = 0
        await call.over
        assert call.exchange.read
        if (waited_s := call.exchange.written_at - began) > WAIT_S:
            stage.world.fail("racks", f"It waited {waited_s:.2f} s.")

    play(lose_both, "racks", racks="aabbcc", hosts=6)


@pytest.mark.xfail(
    strict=True, raises=KnownBug, reason="A replay waits until the first try's worker is given up."
)
def test_a_retry_of_a_call_that_the_lost_rack_was_sending_waits_no_longer_than_others():
    async def lose_the_sender(stage):
        client = Client(stage)
        first = client.send()
        first.at_step["written"] = lambda: stage.faults.freeze(first.exchange.worker)
        await first.over
        await (retry := client.send()).over
        assert retry.exchange.read
        if (waited_s := retry.exchange.written_at - retry.exchange.sent_at) > WAIT_S:
            stage.world.fail("racks", f"It waited {waited_s:.2f} s.")

    play(lose_the_sender, "racks", racks="abc")
