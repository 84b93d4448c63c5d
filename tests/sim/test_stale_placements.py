"""A keeper that cannot read the control store goes by an old placement."""

from copy import copy
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollbook.core.cluster.placement import keeper_name
from tests.sim.stage import perform


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Two whole voters are reason enough.")
def test_a_copy_that_its_leader_still_feeds_is_not_removed():
    kept = []

    async def script(stage):
        await stage.call("h0/w0")
        placement = stage.cluster.store.placements[0]
        host, other = (each for each in placement.voters if each != stage.leader)
        [spare] = set(stage.cluster.hosts) - set(placement.voters)
        keeper = stage.program(keeper_name(host))
        view = SimpleNamespace(placements=[replace(placement, voters=(stage.leader, other, spare))])
        misled = copy(keeper)
        misled._process = SimpleNamespace(**vars(keeper._process) | {"view": view, "host": host})
        await stage.start(keeper_name(host), misled._match_placements())
        kept.append(0 in keeper.replicas)
        await stage.health()

    if failure := perform(script, 0, hosts=4, shards=1):
        raise RuntimeError(failure)
    assert kept == [True]
