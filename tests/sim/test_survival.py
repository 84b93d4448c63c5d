"""What the status and /healthz say may be lost rests on fresh word from every copy."""

import asyncio
from itertools import product
from unittest.mock import AsyncMock

import pytest

from rollbook.core.cluster import hosts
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


def test_a_cut_link_between_two_followers_shows_at_once():
    async def script(stage):
        await some_calls(stage, 1)
        assert await survives(stage, at := f"{stage.leader}/w0") == "host"
        links = list(product(*map(stage.cluster.on, followers(stage))))
        heal = stage.faults._cut(links + [(b, a) for a, b in links])
        await asyncio.sleep(timing.PEER)
        assert await survives(stage, at) == "nothing"
        heal()
        await asyncio.sleep(timing.PEER)
        assert await survives(stage, at) == "host"

    assert perform(script, 1) is None


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only writes show a disk to be slow")
def test_a_slow_disk_that_is_idle_does_not_pass_for_sound():
    seen = []

    async def script(stage):
        await some_calls(stage, 1)
        drive = stage.cluster.drives[followers(stage)[0]]
        drive.slowness_s, stage.world.about = 6, float
        await some_calls(stage, 1)
        await asyncio.sleep(timing.PEER + 2 * timing.UNHURRIED)
        assert await survives(stage) == "nothing"
        await asyncio.sleep(60)
        seen.append(await survives(stage))
        drive.slowness_s = 0

    assert perform(script, 1) is None
    if seen != ["nothing"]:
        pytest.fail(f"The status says that the run survives: {seen}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only the status tests that link")
def test_a_follower_that_cannot_reach_the_other_is_unhealthy():
    seen = []

    async def script(stage):
        await some_calls(stage, 1)
        pair = followers(stage)
        links = list(product(*map(stage.cluster.on, pair)))
        heal = stage.faults._cut(links + [(b, a) for a, b in links])
        await asyncio.sleep(30)
        seen.extend([await unhealthy(stage, host) for host in pair])
        heal()

    assert perform(script, 1) is None
    if not any(seen):
        pytest.fail("Both hosts are healthy.")


def test_a_seat_counts_only_once_its_member_was_found_to_vote():
    async def script(stage):
        view = stage.program("h0/w0").process.view
        seated = view.update(lambda run, _: hosts.register(run, "h0", ("h0", 1), ("h0", "h1", "h2")))
        await stage.start("h0/w0", seated)
        test = stage.program("h2/k").links.test_member = AsyncMock(side_effect=lambda host: host != "h2")
        assert await survives(stage) == "nothing"
        test.side_effect = None
        assert await survives(stage) == "host"

    assert perform(script, 1) is None


def test_a_keeper_that_is_cut_off_does_not_count():
    async def script(stage):
        name = f"{followers(stage)[0]}/k"
        stage.program(name)._process.reach.cut_off = lambda: {name: "it is deaf"}
        assert await survives(stage) == "nothing"

    assert perform(script, 1) is None
