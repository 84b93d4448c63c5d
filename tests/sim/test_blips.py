"""Trouble that the whole network had, and that is over, must not excuse one host's later fault."""

import asyncio
from itertools import product

import pytest

from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of
from rollbook.sim.network import Bottleneck
from tests.sim.stage import KnownBug, perform

RIDE_OUT_S = 5
NO_ROW_FITS = 150
SHAPE = {"shards": 3, "quarantine_s": quarantine.USUAL_S, "churns": False, "small_buffers": False}
SHAPE |= {"clock_skew": 0, "latency_s": 0.0005, "sync_s": 0.004, "lag_s": 0}


def seconds_to_stand_aside(blips):
    took_s = []

    async def story(stage):
        names, bottlenecks = stage.cluster.processes, stage.cluster.network.bottlenecks
        links = frozenset((a, b) for a, b in product(names, names) if host_of(a) != host_of(b))
        await asyncio.sleep(5)
        for _ in range(blips):
            await asyncio.sleep(3)
            bottlenecks.append(Bottleneck(links, NO_ROW_FITS))
            await asyncio.sleep(1.5)
            bottlenecks.clear()
        await asyncio.sleep(10)
        inside, began = stage.cluster.on("h2"), stage.world.now
        bottlenecks.append(
            Bottleneck(stage.faults._inward(inside) | stage.faults._outward(inside), NO_ROW_FITS)
        )
        await stage.until(lambda: stage.program("h2/w0").process.reach.problem)
        took_s.append(stage.world.now - began)
        bottlenecks.clear()
        await stage.health()

    assert perform(story, 1, **SHAPE) is None
    return took_s[0]


@pytest.mark.xfail(raises=KnownBug, strict=True, reason="Shared losses are forgotten by rounds, not by time.")
def test_a_host_that_is_cut_off_after_two_blips_stands_aside_in_time():
    assert seconds_to_stand_aside(blips=0) < RIDE_OUT_S
    if seconds_to_stand_aside(blips=2) > RIDE_OUT_S:
        raise KnownBug
