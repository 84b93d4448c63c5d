"""A slow or flapping host must cost no more than a dead one, and a sound one is never taken for either."""

import asyncio
from collections import defaultdict
from functools import partial
from itertools import count, cycle

import pytest

from rollbook.core.cluster import balance
from rollbook.core.cluster.placement import host_of
from rollbook.protocol import timing
from rollbook.protocol.control import hosts
from rollbook.protocol.keepers import warden
from rollbook.protocol.keepers.examination import Chart, Findings
from rollbook.protocol.messages import Effort
from rollbook.protocol.workers.shedding import Shedding
from rollbook.sim.plants import Plant
from tests.sim.stage import perform

SHAPE = {"hosts": 5, "shards": 5, "clock_skew": 0, "churns": False}
SHAPE |= {"small_buffers": False, "latency_s": 0.0005, "sync_s": 0.004, "lag_s": 0}
FAULTS = {
    "starved": lambda faults: faults.slow_host("h1/k", 0.95),
    "stuttering": lambda faults: faults.slow_host("h1/k", 0.3),
    "far": lambda faults: faults.slow_link("h1/k", 0.15),
    "frozen": lambda faults: faults.flap("h1/k", 6, 12, "host_freeze"),
    "crashing": lambda faults: faults.flap("h1/k", 2, 8, "host_crash"),
}
_names = count()


def play(script, seed=0, plant=None, **shape):
    return perform(script, seed, plant, **SHAPE | shape)


def run_of(stage):
    return stage.cluster.store.run


def is_out(stage, host):
    leaders = (each.leader for each in stage.cluster.store.placements.values())
    return run_of(stage).keeps_out(f"{host}/w0") and host not in (
        *leaders,
        *map(host_of, run_of(stage).roster),
    )


async def checkpoint(stage, hold_s=0):
    """Returns how long it took beyond its hold."""
    stage.cluster.pick_worker, began = lambda: "h0/w0", stage.world.now
    prepared = await stage.prepare("h0/w0", name := f"c{next(_names)}")
    assert prepared.state == "prepared", prepared.detail
    await asyncio.sleep(hold_s)
    committed = await stage.requests.commit(name, prepared.epoch)
    assert committed.state == "committed", committed.detail
    return stage.world.now - began - hold_s


async def keep_calling(stage, worker, *, redirects=False):
    while True:
        (connection := stage.send(worker)).may_be_redirected = redirects
        await connection.over
        await asyncio.sleep(0.5)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("fault", FAULTS)
def test_a_bad_host_is_kept_out_while_it_is_bad_and_for_longer_the_next_time(fault, seed):
    async def script(stage):
        world = stage.world
        usual_s = max([await checkpoint(stage) for _ in range(3)])
        for steady_s in 30, 60:
            end, began = FAULTS[fault](stage.faults), world.now
            await stage.until(lambda: is_out(stage, "h1"))
            assert world.now - began < 30 and list(run_of(stage).quarantined) == ["h1/w0"]
            await asyncio.sleep(1)
            for _ in range(2):
                assert await checkpoint(stage, 20) < 2 * usual_s
            assert is_out(stage, "h1")
            end()
            began = world.now
            await stage.health()
            assert steady_s - 15 < world.now - began < steady_s + 10
            await stage.call("h1/w0")
            await asyncio.sleep(1)  # Or the next fault would leave that call in doubt.

    assert play(script, seed) is None


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("stopped_s", [0.07, 0.09, 0.18], ids=["30 ms", "40 ms", "80 ms"])
def test_a_host_that_answers_within_a_tenth_of_a_second_keeps_its_calls_and_costs_little(stopped_s, seed):
    async def succeed(stage, worker):
        while True:
            await stage.call(worker)

    async def script(stage):
        calling = [stage.world.spawn(succeed(stage, worker)) for worker in stage.workers]
        end = stage.faults.slow_host("h1/k", stopped_s)
        for _ in range(6):
            await asyncio.sleep(10)
            assert not run_of(stage).conduct and await checkpoint(stage, 1) < 1
        assert not any(each.done() for each in calling)
        for each in calling:
            each.cancel()
        end()
        await asyncio.sleep(5)

    assert play(script, seed, generate_s=0.5) is None


@pytest.mark.parametrize(
    ("delays_s", "out"), [([0.13, 0.08, 0.12, 0.09, 0.11, 0.09, 0.05, 0.06], False), ([0.12], True)]
)
def test_a_few_unlucky_examinations_quarantine_nobody_and_a_lasting_delay_does(delays_s, out, monkeypatch):
    found = defaultdict(lambda: cycle(delays_s))

    async def examine(process, suspects):
        await asyncio.sleep(timing.EXAMINATION)
        delay_s = next(found[process.name])
        chart = Chart([0, delay_s, 2 * delay_s], [Effort(0, 0, 0)] * 3)
        return Findings(dict.fromkeys(suspects, chart), usual_s=0.001, load=0)

    async def script(stage):
        end = stage.faults.slow_host("h1/k", 0.18)
        await asyncio.sleep(28)
        assert bool(run_of(stage).keeps_out("h1/w0")) == out
        end()
        await asyncio.sleep(5)

    monkeypatch.setattr(warden, "examine", examine)
    assert play(script) is None


def test_a_slow_worker_is_quarantined_though_it_serves_a_listing():
    async def script(stage):
        with stage.program("h1/w0").being_read():
            end = FAULTS["starved"](stage.faults)
            await asyncio.sleep(35)
            assert is_out(stage, "h1")
        end()
        await stage.health()

    assert play(script) is None


@pytest.mark.parametrize("seed", range(4))
def test_calls_on_a_slow_worker_leave_no_doubt_as_it_goes(seed):
    async def script(stage):
        calling = [stage.world.spawn(keep_calling(stage, "h1/w0")) for _ in range(6)]
        end = stage.faults.slow_host("h1/k", 0.6)
        await stage.until(lambda: is_out(stage, "h1"))
        await checkpoint(stage)
        await (late := stage.send("h1/w0")).over
        assert late.exchange.error == "worker_quarantined"
        for each in calling:
            each.cancel()
        end()
        await stage.health()

    assert play(script, seed, generate_s=0.5) is None


@pytest.mark.parametrize("stopped_s", [0.6, 0.95])
def test_a_host_that_keeps_stopping_is_quarantined_though_its_clients_follow_redirects(stopped_s):
    async def script(stage):
        world = stage.world
        usual_s = max([await checkpoint(stage) for _ in range(3)])
        calling = [world.spawn(keep_calling(stage, "h1/w0", redirects=True)) for _ in range(6)]
        end, began = stage.faults.slow_host("h1/k", stopped_s), world.now
        await stage.until(lambda: is_out(stage, "h1") or world.now > began + 30)
        assert world.counts["call.shed"]
        assert is_out(stage, "h1"), "It was spared."
        await asyncio.sleep(1)
        assert await checkpoint(stage) < 2 * usual_s
        for each in calling:
            each.cancel()
        end()
        await stage.health()

    for seed in range(2):
        assert play(script, seed, generate_s=0.5) is None
    if stopped_s == 0.6:  # With longer stops it keeps too few calls to be spared.
        undone = Plant(Shedding.run, "moment - began - step_s", "0")
        assert "spared" in str(play(script, 0, undone, generate_s=0.5))


def test_an_operators_quarantine_lets_the_open_pause_commit_with_its_held_reply():
    async def script(stage):
        view = stage.program("h0/w0").process.view
        held = stage.send("h1/w0")
        await asyncio.sleep(0.05)
        prepared = await stage.prepare("h0/w0", "c")
        await stage.start("h0/w0", hosts.quarantine_host(view, "h1", 0))
        await stage.until(lambda: stage.program("h1/w0").session.gate.report(prepared.epoch).held)
        await asyncio.sleep(6)
        assert (await stage.requests.commit("c", prepared.epoch)).counts.held == 1
        await held.over
        await stage.until(lambda: is_out(stage, "h1"))
        await asyncio.sleep(100)
        assert held.exchange.read and is_out(stage, "h1")
        await stage.start("h0/w0", hosts.release_host(view, "h1"))
        await stage.health()

    assert play(script, generate_s=3) is None


def all_starved(stage):
    return [stage.faults.slow_host(f"{host}/k", 0.3) for host in stage.cluster.hosts]


def all_far(stage):
    return [stage.faults.slow_link(f"{host}/k", 0.06) for host in stage.cluster.hosts]


def work(stage, worker, share):
    stage.program(worker).process.cpu_s = lambda: share * stage.world.now


def busy_itself(stage):
    work(stage, "h1/w0", 0.5)
    return [stage.faults.slow_host("h1/k", 0.3)]


def rest_nearly_full(stage):
    for worker in set(stage.workers) - {"h1/w0"}:
        work(stage, worker, 0.7)
    return [stage.faults.slow_host("h1/k", 0.6)]


def in_another_region(stage):
    return [stage.faults.slow_link("h1/k", 0.03)]


def one_stall(stage):
    stage.world.scheduler.after(2.5, stage.faults.host_freeze("h1/k"))
    return []


@pytest.mark.parametrize(
    "trouble", [all_starved, all_far, busy_itself, rest_nearly_full, in_another_region, one_stall]
)
def test_nobody_is_quarantined(trouble):
    async def script(stage):
        ends = trouble(stage)
        await asyncio.sleep(60)
        assert not run_of(stage).conduct
        for end in ends:
            end()
        await stage.health()

    assert play(script) is None


@pytest.mark.parametrize("need", ["load", "losses"])
def test_a_slow_worker_comes_back_when_the_rest_need_it(need):
    async def script(stage):
        ends = [stage.faults.slow_host("h1/k", 0.3)]
        await stage.until(lambda: is_out(stage, "h1"))
        if need == "losses":
            ends.append(stage.faults.crash("h3/w0", "h4/w0"))
        for worker in stage.workers if need == "load" else ():
            work(stage, worker, 1)
        began = stage.world.now
        await stage.until(lambda: "h1/w0" in run_of(stage).roster)
        assert stage.world.now - began < 20
        await asyncio.sleep(40)
        assert not run_of(stage).quarantined
        for end in ends:
            end()
        await stage.health()

    assert play(script) is None


def leaders(stage):
    return {each.leader for each in stage.cluster.store.placements.values()}


def terms(stage):
    return [each.term for each in stage.cluster.store.placements.values()]


def starve(stage, *hosts):
    """Only their keepers, so that no worker is quarantined."""
    return [stage.faults._pulse(partial(stage.faults.freeze, f"{host}/k"), 0.17, 0.013) for host in hosts]


@pytest.mark.parametrize("seed", range(3))
def test_a_starved_keeper_gives_up_its_leads_and_for_longer_the_next_time(seed):
    async def script(stage):
        for rest_s in 40, 80:
            await stage.until(lambda: "h1" in leaders(stage))
            (end,), began = starve(stage, "h1"), stage.world.now
            while "h1" in leaders(stage):
                await stage.call("h0/w0")
                assert stage.world.now - began < 10
            await checkpoint(stage)
            end()
            await asyncio.sleep(rest_s - 5)
            assert "h1" not in leaders(stage)
            await asyncio.sleep(15)
            assert "h1" in leaders(stage) and not run_of(stage).conduct

    assert play(script, seed, keepers=1, quarantine_s=10) is None


@pytest.mark.parametrize("why", ["all are starved", "it is busy"])
def test_a_late_keeper_keeps_its_leads_if_another_would_do_no_better(why):
    async def script(stage):
        await asyncio.sleep(15)
        before = terms(stage)
        if why == "it is busy":
            stage.program("h1/k")._process.all_cpu_s = lambda: 0.9 * stage.world.now
        ends = starve(stage, *(["h1"] if why == "it is busy" else stage.cluster.hosts))
        await asyncio.sleep(20)
        assert terms(stage) == before
        for end in ends:
            end()

    assert play(script, keepers=1) is None


@pytest.mark.parametrize("other", ["dead", "starved"])
def test_a_starved_keeper_keeps_the_lead_of_a_shard_that_needs_its_copy(other):
    async def script(stage):
        await asyncio.sleep(15)
        ends = [stage.faults.crash("h2/k")] if other == "dead" else starve(stage, "h2")
        await asyncio.sleep(10)
        before = terms(stage)
        ends += starve(stage, "h1")
        await asyncio.sleep(20)
        assert "h1" in leaders(stage) and terms(stage) == before
        for end in ends:
            end()

    assert play(script, hosts=3, keepers=1) is None


def test_a_rested_keeper_takes_back_no_lead_until_its_shard_has_three_copies():
    async def script(stage):
        await asyncio.sleep(15)
        (end,) = starve(stage, "h1")
        await stage.until(lambda: "h1" not in leaders(stage))
        await asyncio.sleep(2)
        end()
        end = stage.faults.crash("h2/k")
        await asyncio.sleep(60)
        assert leaders(stage) == {"h0"}
        await stage.call("h0/w0")
        end()
        await stage.until(lambda: "h1" in leaders(stage))

    assert play(script, hosts=3, keepers=1, quarantine_s=10) is None


@pytest.mark.parametrize("keeper", ["resting", "still starved"])
def test_a_host_that_took_a_starved_keepers_lead_can_be_drained(keeper):
    async def script(stage):
        await asyncio.sleep(15)
        placements = stage.cluster.store.placements
        shard = next(shard for shard, each in placements.items() if each.leader == "h1")
        ends = starve(stage, "h1")
        await stage.until(lambda: "h1" not in leaders(stage))
        await asyncio.sleep(2)
        if keeper == "resting":
            ends.pop()()
        successor = placements[shard].leader
        await stage.start("h0/w0", hosts.drain(stage.program("h0/w0").process.view, successor))
        await asyncio.sleep(60)
        assert not any(successor in each.members for each in placements.values())
        for end in ends:
            assert "h1" not in leaders(stage)
            end()
        await stage.health()

    assert play(script, keepers=1, move_bytes_per_s=1e9) is None


@pytest.mark.parametrize("seed", range(2))
def test_a_new_host_gets_leads_while_a_keeper_rests(seed):
    async def script(stage):
        await asyncio.sleep(15)
        store, view = stage.cluster.store, stage.program("h0/w0").process.view
        (end,) = starve(stage, "h1")
        await stage.until(lambda: "h1" not in leaders(stage))
        await asyncio.sleep(2)
        end()
        await stage.start("h0/w0", hosts.add(view, "h4", ("h4", 1), 1))
        await asyncio.sleep(60)
        assert leaders(stage) == {"h0", "h2", "h3", "h4"}
        assert balance.settled(store.run, [each for _, each in sorted(store.placements.items())])
        await asyncio.sleep(100)
        assert sorted(each.leader for each in store.placements.values()) == sorted(2 * stage.cluster.hosts)
        assert not any(each.is_declined for each in store.placements.values())

    assert play(script, seed, keepers=1, spares=1, shards=10) is None


@pytest.mark.parametrize("held_s", [3, 4, 5, 8])
def test_a_pause_commits_through_a_starved_keepers_hand_over(held_s):
    async def script(stage):
        await asyncio.sleep(15)
        sent = [stage.send("h0/w0") for _ in range(10)]
        for each in sent:
            each.generate_s = 1  # One that outlasted the pause would be carried, and not held.
        await asyncio.sleep(0.05)
        prepared = await stage.prepare("h0/w0", "c")
        assert "h1" in leaders(stage)
        (end,) = starve(stage, "h1")
        await asyncio.sleep(held_s)
        held = [each for each in sent if not each.exchange.read]
        counts = (await stage.requests.commit("c", prepared.epoch)).counts
        assert held and (counts.held, counts.delivered) == (len(held), len(sent) - len(held))
        await stage.until(lambda: all(each.exchange.read for each in held) and "h1" not in leaders(stage))
        end()

    assert play(script, keepers=1, generate_s=1) is None


@pytest.mark.parametrize(("round_trip_s", "late"), [(0.006, True), (0.04, False)])
def test_halting_counts_only_if_it_outlasts_a_usual_answer(round_trip_s, late):
    chart = Chart([round_trip_s + extra_s for extra_s in (0, 0.02, 0.04)])
    assert Findings({"w": chart}, round_trip_s, 0, round_trip_s).is_late("w") == late
