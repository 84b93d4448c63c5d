"""Background work yields to calls on a keeper that is short of CPU, and still ends."""

import asyncio

import pytest

from rollbook.protocol import budget
from rollbook.protocol.budget import Budget
from rollbook.protocol.control import hosts
from rollbook.protocol.messages import Reopen
from rollbook.protocol.waiting import now
from rollbook.sim.plants import Plant
from tests.sim.loaded import offer, p99_s, perform_with_rows
from tests.sim.lookouts import in_virtual_time

MIB = 2**20
FREE_STEPS = 400
"""A save that no call holds up takes about 500 in 3 s."""
KEEPS_ITS_LEAD = {"quarantine_s": 0}
"""By default a late leader hands over its lead, and then has no work that could yield."""
UNDONE = Plant(Budget.book, "strain * size", "0 * size")


@pytest.mark.parametrize(("step_s", "least", "most"), [(0, 90, 101), (0.02, 6, 30), (0.1, 3.5, 5.5)])
@in_virtual_time
async def test_all_jobs_share_one_rate_that_falls_to_a_floor_as_the_loop_runs_late(step_s, least, most):
    shared, steps, loop = Budget(), [0, 0], asyncio.get_running_loop()

    async def job(number):
        while True:
            steps[number] += now() > 5
            await asyncio.sleep(max(0.02, shared.book(MIB)))

    async def other_work():
        while True:
            await asyncio.sleep(0.001)

    loop.step_s = step_s / 2
    tasks = [loop.create_task(each) for each in (job(0), job(1), other_work())]
    await asyncio.sleep(15)
    assert least < sum(steps) / 10 < most and abs(steps[0] - steps[1]) <= 2 and tasks


def saves_and_calls(with_calls, *, paused=False):
    """How many steps of 1 MiB three workers' saves take in 3 s, from a leader that runs late."""
    steps = []

    async def script(stage):
        async def save(worker):
            while True:
                await stage.program(worker).session.ledger.give_way(0, MIB)
                steps.append(stage.world.now)
                await asyncio.sleep(0.01)

        def caller():
            if prepared:  # As with `each`, whose rollouts go on one by one.
                prompt = first_prompt()
                stage.fleet.first_prompt = lambda: prompt
                reopen = Reopen(view.run, [prompt.rollout], admit=True)
                stage.start(stage.workers[0], stage.program(stage.workers[0]).handle(reopen))
            return stage.workers[0]

        await asyncio.sleep(3)
        first_prompt, view = stage.fleet.first_prompt, stage.program(stage.workers[0]).process.view
        prepared = paused and await stage.prepare(stage.workers[0], "c")
        mend = stage.faults.short_cpu(f"{stage.leader}/k", 0.002)
        for worker in stage.workers:
            stage.start(worker, save(worker))
        calls = await offer(stage, 30, 5, caller) if with_calls else []
        await (p99_s(calls) if calls else asyncio.sleep(5))
        steps[:] = [sum(stage.world.now - 3 < each for each in steps)]
        mend()
        if prepared:
            await stage.requests.commit("c", prepared.epoch)

    return script, steps


@pytest.mark.parametrize(("with_calls", "plant", "yields"), [(1, None, 1), (0, None, 0), (1, UNDONE, 0)])
def test_saves_yield_to_a_late_leaders_calls_only(with_calls, plant, yields):
    script, steps = saves_and_calls(with_calls)
    assert perform_with_rows(script, 0, plant=plant, **KEEPS_ITS_LEAD) is None
    # With no budget, the calls' round trips still slow a save.
    assert 10 < steps[0] < 25 if yields else steps[0] > (50 if plant else FREE_STEPS)


@pytest.mark.parametrize("with_calls", [True, False])
def test_saves_yield_to_the_calls_that_a_pause_has_let_go_on(with_calls):
    script, steps = saves_and_calls(with_calls, paused=True)
    assert perform_with_rows(script, 0) is None
    assert 10 < steps[0] < 25 if with_calls else steps[0] > FREE_STEPS


@pytest.mark.parametrize(
    ("late", "plant", "yields"),
    [("leader", None, 1), ("learner", None, 1), ("learner", UNDONE, 0), (None, None, 0)],
)
def test_a_new_copy_yields_at_either_end_and_is_not_outrun(late, plant, yields, monkeypatch):
    monkeypatch.setattr(budget, "LEAST_BYTES_PER_S", 20_000)
    took_s = []

    async def script(stage):
        placements, worker = stage.cluster.store.placements, f"{stage.leader}/w0"
        await p99_s([stage.send(worker) for _ in range(120)])  # Their number is what there is to copy.
        leaving, (spare,) = placements[0].voters[-1], set(stage.cluster.hosts) - set(placements[0].voters)
        host = {"leader": stage.leader, "learner": spare}.get(late)
        mend = stage.faults.short_cpu(f"{host}/k", 0.004) or bool
        await stage.call(worker)
        await stage.start(worker, hosts.drain(stage.program(worker).process.view, leaving))
        began = stage.world.now
        while leaving in placements[0].members:
            await p99_s(await offer(stage, 10, 0.5, lambda: worker))
        took_s.append(stage.world.now - began)
        mend()

    monkeypatch.setattr("rollbook.protocol.keepers.log.SENT_BYTES", 20_000)
    monkeypatch.setattr("rollbook.protocol.keepers.reading.CHUNK_BYTES", 20_000)
    # At this speed, the default's timers slow a learner enough to hide that it has no budget.
    shape = KEEPS_ITS_LEAD if late else {}
    assert perform_with_rows(script, 3000, plant=plant, hosts=4, **shape) is None
    assert 10 < took_s[0] < 60 if yields else took_s[0] < 6
