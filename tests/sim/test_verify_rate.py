"""The rate of `rollbook verify` is a host's, however many keepers it has."""

import asyncio

from rollbook.core.cluster.placement import Share
from rollbook.protocol.keepers import verify_copy as examination
from rollbook.sim.plants import Plant
from tests.sim.stage import perform
from tests.sim.support import verify


async def three_keepers_read_for_six_seconds(stage):
    await stage.requests.pad_logs(300)
    await asyncio.sleep(1)
    keepers = [stage.program(name) for name in stage.cluster.processes if name.startswith("h0/k")]
    size = sum(each.log.end for keeper in keepers for each in keeper.replicas.values())
    began = stage.world.now
    assert await verify(stage, size / 6) == []
    assert stage.world.now - began > 5.5, "It was too fast."


def test_a_hosts_keepers_share_its_rate(monkeypatch):
    monkeypatch.setattr(examination, "CALL_BYTES", 0)
    monkeypatch.setattr(Share, "keeper_of", lambda _, shard: shard)
    shape = {"churns": False, "shards": 3, "keepers": 3, "clock_skew": 0}
    assert not perform(three_keepers_read_for_six_seconds, 1, **shape)
    undone = Plant(examination.CopyVerifier.spend, " * self._slowness()", "")
    assert "too fast" in str(perform(three_keepers_read_for_six_seconds, 1, undone, **shape))
