"""A host that is only partly cut off must be ridden out like a silent one, for as long as that lasts."""

import asyncio
from functools import partial
from itertools import count, product
from unittest.mock import patch

import pytest

from rollbook.core.cluster.placement import host_of, keeper_name, shard_of
from rollbook.protocol import timing
from rollbook.protocol.control.hosts import drain
from rollbook.protocol.control.status import cluster_status, health_problem
from rollbook.protocol.fanout import Fanout
from rollbook.protocol.keepers.election import Candidate
from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.keeper import Keeper
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.keepers.watchdog import Watchdog
from rollbook.protocol.messages import Ping
from rollbook.protocol.reach import Reach
from rollbook.protocol.routes import Routes
from rollbook.protocol.waiting import now
from rollbook.protocol.workers import shard_client as ledger
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim import faults
from rollbook.sim.history import NEVER
from rollbook.sim.network import Bottleneck, Firewall
from rollbook.sim.plants import Plant
from tests.sim.stage import perform

RIDE_OUT_S = 5
LASTS_S = 14
"""Longer than a detour lasts, and than it takes for a lead to go home."""
NO_ROW_FITS = 150
SHAPE = {"shards": 3, "clock_skew": 0, "churns": False, "small_buffers": False}
FAULTS = [
    *product(["undialable", "cannot_dial", "blocked_port", "large_in", "large_out"], ["k"]),
    ("blocked_port", "w0"),
]


def prompt_for(stage, leader):
    placements = stage.cluster.store.placements
    prompts = iter(stage.fleet.first_prompt, None)
    return next(
        each for each in prompts if placements[shard_of(each.rollout, len(placements))].leader == leader
    )


async def keep_calling(stage, worker, until):
    """Returns when the last call that had to wait was answered."""
    world, held_up = stage.world, 0
    while world.now < until:
        began = world.now
        connection = stage.send(worker)
        await connection.over
        assert connection.exchange.read, f"A call on a healthy host got {connection.exchange.error}."
        assert world.now < began + RIDE_OUT_S, "A call waited too long."
        held_up = world.now if world.now - began > 1.5 else held_up
        await asyncio.sleep(0.3)
    return held_up


async def commit_one(stage, worker):
    for attempt in count():
        prepared = await stage.prepare(worker, name := f"c{stage.world.now}-{attempt}")
        if (
            prepared.state == "prepared"
            and (await stage.requests.commit(name, prepared.epoch)).state == "committed"
        ):
            return
        await asyncio.sleep(0.05)


def standing(stage):
    """The roster, and the terms that the victim could have won. The others may share its leads out."""
    store = stage.cluster.store
    return dict(store.run.roster), list(stage.terms_won)


async def ride_out(fault, role, stage):
    world, cluster = stage.world, stage.cluster
    await asyncio.sleep(world.random.uniform(0.5, 1.5))
    victim = f"{world.random.choice(cluster.hosts)}/{role}"
    healthy = [worker for worker in stage.workers if host_of(worker) != host_of(victim)]
    cluster.pick_worker = partial(world.random.choice, healthy)
    if world.chance(0.5):  # Otherwise the workers have yet to connect to the leaders.
        for worker in 3 * stage.workers:
            await stage.call(worker)
        await asyncio.sleep(0.3)

    stage.terms_won, witness = [], cluster.store.on_placement

    def on_placement(shard, old, new):
        stage.terms_won += [new.term] * (new.term > old.term and new.leader == host_of(victim))
        witness(shard, old, new)

    cluster.store.on_placement = on_placement
    heal, began = getattr(stage.faults, fault)(victim), world.now
    callers = [world.spawn(keep_calling(stage, worker, began + LASTS_S)) for worker in healthy]
    await asyncio.sleep(world.random.uniform(0, 3))
    committed = world.spawn(commit_one(stage, cluster.pick_worker()))
    await asyncio.sleep(began + RIDE_OUT_S - world.now)
    assert committed.done(), "No checkpoint committed in time."
    settled = standing(stage)

    status = await stage.start(healthy[0], cluster_status(stage.program(healthy[0]), 1))
    named = {*map(host_of, status["cut_off"]), *status["silent_hosts"]}
    assert victim in status["cut_off"] or fault == "cannot_dial", f"The status has {status['cut_off']}."
    assert named == {host_of(victim)}, f"The status blames {named}."
    worker = f"{host_of(victim)}/w0"
    problem = str(await stage.start(worker, health_problem(stage.program(worker))))
    kept_out = stage.program(worker).process.view.run.keeps_out(worker)  # It may rejoin before it knows.
    said, code = ("quarantined", "worker_quarantined") if kept_out else ("cut off", "ledger_unavailable")
    assert said in problem or (fault, role) == ("blocked_port", "k"), "It says that it is healthy."
    if (fault, role) != ("blocked_port", "k"):
        exchange = stage.send(worker).exchange
        await asyncio.sleep(0.2)
        assert exchange.error == code, "It did not refuse at once."

    assert max([await caller for caller in callers]) < began + RIDE_OUT_S, "Calls waited too long."
    assert standing(stage) == settled, "It flaps."
    leaders = {placement.leader for placement in cluster.store.placements.values()}
    assert host_of(victim) not in leaders or role != "k", "It still leads."
    await commit_one(stage, cluster.pick_worker())
    heal()
    await stage.health()
    await stage.until(lambda: not stage.program(worker).process.reach.problem)
    await stage.call(worker)


@pytest.mark.parametrize("hosts", [3, 5])
@pytest.mark.parametrize(("fault", "role"), FAULTS)
def test_it_is_ridden_out_in_time(fault, role, hosts):
    for seed in range(1, 7):
        assert perform(partial(ride_out, fault, role), seed, hosts=hosts, **SHAPE) is None, f"seed {seed}"


BLIND = Plant(Reach._note, "if agreed and", "if False and")
UNDONE = [
    *((fault, role, BLIND, "in time") for fault, role in FAULTS if fault not in ("cannot_dial", "large_out")),
    *((fault, "k", BLIND, "The status") for fault in ("cannot_dial", "large_out")),
    ("undialable", "k", Plant(Quorum._tick, "bool(self._process.reach.problem)", "False"), "in time"),
    ("cannot_dial", "k", Plant(Keeper._surveyed, "not self._process.reach.problem", "True"), "still leads"),
    ("cannot_dial", "k", Plant(Watchdog._watch, '"cut off" in signs', "False"), "in time"),
    ("large_out", "k", Plant(Keeper._surveyed, "bytes(FULL_PACKET_BYTES)", 'b""'), "in time"),
    ("blocked_port", "w0", Plant(Worker._may_join, " and self.process.reach.proven", ""), "It flaps"),
    ("undialable", "k", Plant(ledger.require_reach, "process.reach.problem", "None"), "refuse at once"),
    (
        "blocked_port",
        "k",
        Plant(
            Candidate.run,
            "if process.reach.problem",
            "if False",
            Plant(Candidate._should_stand, "if self._process.reach.problem", "if False"),
        ),
        "It flaps",
    ),
]


@pytest.mark.parametrize(("fault", "role", "undone", "symptom"), UNDONE)
def test_it_is_caught_with_a_part_of_the_fix_undone(fault, role, undone, symptom):
    # A quarantine is a second guard against a worker that flaps.
    shape = SHAPE | ({"quarantine_s": 0} if (role, symptom) == ("w0", "It flaps") else {})
    failures = (perform(partial(ride_out, fault, role), seed, undone, **shape) for seed in range(1, 41))
    assert any(failure and symptom in failure.message for failure in failures)


async def cut_from_some(fault, far, stage, most_bytes=NO_ROW_FITS):
    """Only the links between h0 and these hosts have the fault, so h0 may stay in use."""
    world, cluster, inward = stage.world, stage.cluster, stage.faults._inward
    stage.faults._inward = lambda inside: frozenset(
        link for link in inward(inside) if host_of(link[0]) in far
    )
    stage.faults._perhaps_with_control = lambda _, undo: undo
    healthy = stage.workers[1:]
    cluster.pick_worker = partial(world.random.choice, healthy)
    await asyncio.sleep(1)
    with patch.object(faults, "Bottleneck", lambda links, _: Bottleneck(links, most_bytes)):
        heal, began = getattr(stage.faults, fault)("h0/k"), world.now
    callers = [world.spawn(keep_calling(stage, worker, began + 2 * LASTS_S)) for worker in healthy]
    for worker in healthy:  # Left to chance, one might first meet the fault when it should be over.
        world.scheduler.after(RIDE_OUT_S - timing.PEER - 0.5, stage.send, worker, prompt_for(stage, "h0"))
    while not all(caller.done() for caller in callers):
        asked = world.now
        await commit_one(stage, cluster.pick_worker())
        assert world.now < asked + RIDE_OUT_S, "No checkpoint committed in time."
        assert world.counts["worker.fenced"] <= 1 and world.counts["shard.takeover"] <= 3, "It flaps."
        await asyncio.sleep(1)
    held_up = max(caller.result() for caller in callers)
    # If some rows fit, a worker may first meet the fault long after it began.
    assert held_up < began + RIDE_OUT_S or most_bytes > NO_ROW_FITS, "Calls waited too long."
    heal()
    await stage.health()


@pytest.mark.parametrize(
    ("fault", "far", "undone", "symptom"),
    [
        (
            "undialable",
            "h1 h2 h4",
            Plant(Watchdog._others_agree, "in witnesses)", "in witnesses[:1])"),
            "It flaps",
        ),
        (
            "undialable",
            "h1 h2 h4",
            Plant(Routes._check, "not answer.obstacle", "False"),
            "waited too long",
        ),
        (
            "large_in",
            "h3",
            Plant(Routes._prolong, "not await self._network.knock(peer)", "True"),
            "waited too long",
        ),
        ("large_out", "h1 h2", Plant(Candidate._survey, "bytes(FULL_PACKET_BYTES)", 'b""'), "It flaps"),
    ],
)
def test_a_cut_from_only_some_hosts_is_ridden_out(fault, far, undone, symptom):
    run = partial(perform, partial(cut_from_some, fault, far.split()), hosts=5, **SHAPE)
    for seed in range(1, 4):
        assert run(seed) is None, f"seed {seed}"
    assert any(symptom in str(run(seed, undone)) for seed in range(1, 21))


@pytest.mark.parametrize("most_bytes", [400, 1400])
@pytest.mark.parametrize(("fault", "far"), [("large_in", "h3"), ("large_out", "h1 h2")])
def test_a_cut_that_lets_some_rows_through_holds_up_no_call_for_long(fault, far, most_bytes):
    script = partial(cut_from_some, fault, far.split(), most_bytes=most_bytes)
    for seed in range(1, 4):
        assert perform(script, seed, hosts=5, **SHAPE) is None, f"seed {seed}"


async def a_coordinator_that_has_a_detour_closes_the_gates(stage):
    """Its pings are small, so they reach every worker directly. A close is not."""
    worker, links = "h3/w0", frozenset(product(stage.cluster.on("h3"), stage.cluster.on("h0")))
    stage.cluster.pick_worker = lambda: worker
    await commit_one(stage, worker)
    stage.cluster.network.bottlenecks.append(Bottleneck(links, NO_ROW_FITS))
    await stage.send(worker, prompt_for(stage, "h0")).over
    for number in range(10):
        await asyncio.sleep(2)
        prepared = await stage.prepare(worker, f"d{number}")
        assert prepared.stall.prepare_s < timing.PING_REPLY / 2, "The close went the direct way."
        await stage.requests.commit(prepared.name, prepared.epoch)
    stage.cluster.network.bottlenecks.clear()
    await stage.health()


def test_dropped_large_packets_delay_no_close_once_there_is_a_detour():
    run = partial(perform, a_coordinator_that_has_a_detour_closes_the_gates, hosts=5, **SHAPE)
    for seed in range(1, 4):
        assert run(seed) is None, f"seed {seed}"
    undone = Plant(Fanout._gather, " and not self._routes.is_detoured(workers[0])", "")
    assert "the direct way" in str(run(1, undone))


async def a_request_takes_a_detour_before_it_is_checked(stage):
    routes, peer = stage.program("h4/w0").process.routes, "h0/w0"
    routes.third_keepers = lambda _: ["h1/k", "h3/k"]
    stage.cluster.network.cuts.update([("h4/w0", peer), ("h1/k", peer)])

    async def ask():
        routes._reroute(peer, now(), silent=True)
        assert not await routes.ask(peer, Ping(), timing.PEER)
        assert await routes.ask(peer, Ping(), timing.PEER), "The good detour was dropped."

    await stage.start("h4/w0", ask())


def test_a_failure_on_the_first_guess_leaves_the_checked_detour():
    run = partial(perform, a_request_takes_a_detour_before_it_is_checked, hosts=5, **SHAPE)
    assert not any(map(run, range(1, 6)))
    undone = Plant(Routes._check, "since := now()", "since := route.since")
    assert any("dropped" in str(run(seed, undone)) for seed in range(1, 6))


async def a_host_is_isolated_in_a_pause(stage):
    worker, inside = stage.workers[2], stage.cluster.on("h2")
    (slow := stage.send(worker)).generate_s = 3
    held = slow.exchange
    await stage.until(lambda: held.call)
    await stage.prepare(stage.workers[0], "c")
    queued = stage.send(worker).exchange
    await stage.until(lambda: held.ready_at < NEVER)
    await asyncio.sleep(0.5)
    links = stage.faults._inward(inside) | stage.faults._outward(inside)
    stage.cluster.network.firewalls.append(Firewall(links, "all", rejects=False))
    stage.cluster.store.cut_off.update(inside)
    await asyncio.sleep(RIDE_OUT_S)
    assert [held.error, queued.error] == ["ledger_unavailable"] * 2, "They wait for the timer."
    stage.cluster.network.firewalls.clear()
    stage.cluster.store.cut_off.clear()
    await stage.health()


def test_a_worker_that_is_cut_off_keeps_no_call_at_its_gate():
    for seed in range(1, 4):
        assert perform(a_host_is_isolated_in_a_pause, seed, generate_s=3) is None, f"seed {seed}"
    undone = Plant(Session.observe, "if self._process.reach.problem", "if False")
    assert "wait for the timer" in str(perform(a_host_is_isolated_in_a_pause, 1, undone, generate_s=3))


async def a_copy_is_removed_while_it_syncs(stage):
    """Moves follow the loss of a host, and a needless takeover is slow while one copy is cut off."""
    store, leader = stage.cluster.store, stage.leader
    leaving, worker = next(host for host in store.placements[0].voters if host != leader), f"{leader}/w0"
    term, stage.cluster.drives[leaving].slowness_s = store.placements[0].term, 0.4
    await stage.start(worker, drain(stage.program(worker).process.view, leaving))
    while leaving in store.placements[0].members:
        await stage.call(worker)
    await asyncio.sleep(2)
    assert store.placements[0].term == term, "It deposed the leader."


def test_a_copy_that_is_removed_does_not_depose_its_leader():
    run = partial(perform, a_copy_is_removed_while_it_syncs, hosts=4)
    for seed in range(1, 6):
        assert run(seed) is None, f"seed {seed}"
    undone = Plant(Quorum.heed, " and stays:", ":", Plant(Feed.stop, "if self._expected:", "if False:"))
    assert any("deposed" in str(run(seed, undone)) for seed in range(1, 21))


async def nobody_stands_aside(stage, seconds, names=None):
    reaches = [
        stage.program(name)._process if "/k" in name else stage.program(name).process for name in names
    ]
    for _ in range(int(seconds / 0.05)):
        await asyncio.sleep(0.05)
        assert not any(process.reach.problem for process in reaches), "A healthy process stood aside."


async def the_other_hosts_are_frozen(stage):
    thaw = stage.faults.freeze(*stage.cluster.on("h1"), *stage.cluster.on("h2"))
    await nobody_stands_aside(stage, 8, stage.cluster.on("h0"))
    thaw()
    await nobody_stands_aside(stage, 3, stage.cluster.processes)


async def the_leader_loses_power(stage):
    host = stage.leader
    stage.faults.host_off(keeper_name(host))
    await nobody_stands_aside(stage, 8, [name for name in stage.cluster.processes if host_of(name) != host])


async def both_witnesses_lose_power(stage):
    witnesses = stage.program("h0/w0").process.reach._witnesses[:2]
    restarts = [stage.faults.host_off(name) for name in witnesses]
    await nobody_stands_aside(stage, 8, stage.cluster.on("h0"))
    for restart in restarts:
        restart()


async def no_host_can_dial_afresh(stage):
    await asyncio.sleep(2)
    for worker in stage.workers:
        await stage.call(worker)
    links = product(stage.cluster.processes, repeat=2)
    stage.cluster.network.firewalls.append(Firewall(frozenset(links), "new", rejects=False))
    await nobody_stands_aside(stage, 8, stage.cluster.processes)
    for worker in stage.workers:
        await stage.call(worker)


async def both_followers_are_down_for_a_while(stage):
    """The third host takes itself to be cut off, and must still be there when they return."""
    await stage.call(stage.workers[0])
    others, roster = (
        [host for host in stage.cluster.hosts if host != stage.leader],
        stage.cluster.store.run.roster,
    )
    restart = stage.faults.crash(*map(keeper_name, others))
    await asyncio.sleep(2 * timing.WORKER_SILENCE)
    assert stage.cluster.store.run.roster == roster, "It evicted its own workers."
    restart()
    await stage.health()


CALM = [
    (
        the_other_hosts_are_frozen,
        3,
        Plant(
            Reach._round,
            "del self._streaks[witness]\n        self._w",
            "self._note(self._inward, failures, witness, 'silent')\n        self._w",
        ),
        "stood aside",
    ),
    (the_leader_loses_power, 3, None, ""),
    (both_witnesses_lose_power, 5, Plant(Reach.run, "min(_WITNESSES, len(others))", "0"), "stood aside"),
    (no_host_can_dial_afresh, 3, Plant(Reach.call_back, "self.lonely", "False"), "stood aside"),
    (
        both_followers_are_down_for_a_while,
        3,
        Plant(Watchdog._watch, " and not self._process.reach.lonely", ""),
        "its own",
    ),
]


@pytest.mark.parametrize(("script", "hosts", "undone", "symptom"), CALM)
def test_the_fault_of_others_is_not_taken_for_a_cut(script, hosts, undone, symptom):
    for seed in range(1, 6):
        assert perform(script, seed, hosts=hosts) is None, f"seed {seed}"
    failures = (perform(script, seed, undone, hosts=hosts) for seed in range(1, 21))
    assert not undone or any(failure and symptom in failure.message for failure in failures)
