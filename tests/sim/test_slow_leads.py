"""A slow keeper leaves its leads at a restore, before the first calls come."""

import asyncio

import pytest

from rollbook.protocol.keepers import starvation
from tests.sim.stage import perform

SHAPE = {"hosts": 3, "shards": 3, "keepers": 1, "quarantine_s": 10, "latency_s": 0.0005, "lag_s": 0}


@pytest.mark.parametrize(
    ("speeds", "many", "leaves"),
    [
        ({"h1": 0.3}, 1, True),
        ({"h1": 0.6}, 1, False),
        ({"h1": 0.3, "h2": 0.4}, 1, False),
        ({"h1": 0.3}, 99, False),
    ],
)
def test_it_leaves_them_if_both_other_voters_are_far_faster_and_many_will_call(
    monkeypatch, speeds, many, leaves
):
    async def script(stage):
        def leads():
            return "h1" in {each.leader for each in stage.cluster.store.placements.values()}

        for host, speed in speeds.items():
            stage.program(f"{host}/k")._process.speed = lambda speed=speed: speed
        await asyncio.sleep(15)
        for _ in range(30):
            await stage.call("h0/w0")
        prepared = await stage.prepare("h0/w0", "c")
        await stage.requests.commit("c", prepared.epoch)
        assert leads()
        await stage.requests.restore("c")
        await asyncio.sleep(3)
        assert leads() != leaves
        await stage.until(leads)

    monkeypatch.setattr(starvation, "_MANY_ROLLOUTS", many)
    assert perform(script, 0, **SHAPE) is None
