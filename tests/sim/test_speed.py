"""A process's speed follows from what the kernel says of its waits for a core, and of stolen time."""

import asyncio

import pytest

from rollbook.adapters.run_queue import cores_s
from rollbook.protocol.speed import Speed
from rollbook.protocol.waiting import now
from tests.sim.lookouts import in_virtual_time


@pytest.mark.parametrize(
    ("rates", "expected"),
    [
        pytest.param((0.3, 0, 4, 0), 1, id="calm"),
        pytest.param((0.1, 0.2, 4, 0), 1 / 3, id="it waits for a core"),
        pytest.param((0.1, 0, 1, 2), 1 / 3, id="its machine's time is stolen"),
        pytest.param((0, 0, 0, 0), 1, id="the kernel says nothing"),
        pytest.param((0.1, -0.2, 4, -1), 1, id="counters go back"),
    ],
)
@in_virtual_time
async def test_it_is_the_share_of_the_time_that_it_wants_which_it_gets(rates, expected):
    speed = Speed(lambda: [rate * now() for rate in rates])
    await asyncio.sleep(2)
    assert speed() == pytest.approx(expected)


@in_virtual_time
async def test_a_spell_of_two_seconds_counts_for_little_and_one_of_twenty_for_all():
    def totals_s():
        slow_s = max(0, now() - 30)
        return 0.5 * (now() - slow_s) + slow_s / 3, 2 * slow_s / 3, 0, 0

    speed, seen = Speed(totals_s), []
    for _ in range(50):
        await asyncio.sleep(1.001)
        seen.append(speed())
    assert seen[31] > 2 / 3 and seen[-1] < 0.4


def test_the_machines_cores_have_run():
    ran_s, stolen_s = cores_s()
    assert ran_s > 0 and stolen_s >= 0
