"""What the status and /healthz say may be lost rests on fresh word from every copy."""

import asyncio

import pytest

from rollbook.protocol import timing
from rollbook.protocol.control.status import cluster_status, health_problem
from tests.sim.stage import perform
from tests.sim.storage_steps import followers, some_calls


async def survives(stage, at="h0/w0"):
    return (await stage.start(at, cluster_status(stage.program(at), 1)))["layout"]["survives"]


async def unhealthy(stage, host):
    return await stage.start(at := f"{host}/w0", health_problem(stage.program(at)))


@pytest.mark.parametrize("sync_s", [6, 30])
def test_a_disk_is_named_slow_from_its_first_slow_write_until_it_has_healed(sync_s):
    async def script(stage):
        await some_calls(stage, 1)
        await asyncio.sleep(1)
        assert await survives(stage) == "host"
        drive = stage.cluster.drives[slow := followers(stage)[0]]
        drive.slowness_s, stage.world.about = sync_s, float  # Each write then takes just that long.
        await some_calls(stage, 1)
        await asyncio.sleep(timing.PEER + 2 * timing.UNHURRIED)
        assert await survives(stage) == "nothing"
        assert "its disk is slow" in await unhealthy(stage, slow)
        drive.slowness_s = 0
        await asyncio.sleep(2 * sync_s + timing.LATELY)
        assert (await survives(stage), await unhealthy(stage, slow)) == ("host", None)

    assert perform(script, 1) is None
