"""A status blames nobody for its own worker's slowness, and does not wait long for the dead."""

import asyncio
import time

import pytest

from rollbook.protocol import timing
from rollbook.protocol.control.census import taking_census
from rollbook.protocol.control.status import cluster_status
from rollbook.protocol.ports import Unreachable
from tests.sim.stage import perform


class CostlyHandshakes:
    def __init__(self, times_out):
        self._times_out, self._connected = times_out, False

    def call(self, peer, request):
        answer = asyncio.get_running_loop().create_future()
        answer.get_loop().call_soon(self._shake, answer, peer)
        return answer

    def _shake(self, answer, peer):
        first, self._connected = not self._connected, True
        time.sleep(first * timing.KNOCK)
        if first and self._times_out:
            answer.set_exception(Unreachable("timed out"))
        else:
            answer.get_loop().call_later(0.001, answer.set_result, peer)


@pytest.mark.parametrize("times_out", [False, True])
async def test_a_busy_asker_hears_its_peer(times_out):
    with taking_census(CostlyHandshakes(times_out), timing.KNOCK / 2) as census:
        await asyncio.sleep(0)
        assert await census.ask("h1/w0", None) == "h1/w0"


def test_a_dead_host_costs_a_status_one_wait():
    async def script(stage):
        asker, dead, _ = stage.workers
        undo, began = stage.faults.host_freeze(dead), stage.world.now
        status = await stage.start(asker, cluster_status(stage.program(asker), 1))
        assert stage.world.now - began < 1.3 * timing.PING_REPLY
        assert [each["name"] for each in status["workers"] if each["state"] == "missing"] == [dead]
        undo()
        await asyncio.sleep(5)
        await stage.health()

    assert perform(script, 0, clock_skew=0) is None
