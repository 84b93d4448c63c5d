"""A keeper that cannot read the control store goes by an old placement."""

import asyncio

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol.control import hosts
from tests.sim.stage import perform


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("role", ["members", "voters"])
def test_a_copy_that_its_leader_still_feeds_is_not_removed(role, seed):
    """It leaves and is placed again, and its keeper hears only of the first."""

    async def script(stage):
        await stage.call("h0/w0")
        store, asked = stage.cluster.store, f"{stage.leader}/w0"
        view = stage.program(asked).process.view
        host = next(each for each in store.placements[0].voters if each != stage.leader)
        [spare] = set(stage.cluster.hosts) - set(store.placements[0].voters)
        keeper, surveys = stage.program(keeper_name(host)), asyncio.Event()
        replica, remaining = keeper.replicas[0], keeper._remaining_copies

        async def late(replica):
            while not surveys.is_set():
                await asyncio.sleep(0.01)
            return await remaining(replica)

        keeper._remaining_copies = late
        await stage.start(asked, hosts.drain(view, host))
        await stage.until(lambda: host not in keeper._process.view.placements[0].members)
        heal = stage.faults._cut_from_control([keeper_name(host)])
        await stage.start(asked, hosts.add(view, host, None, 0))
        await stage.start(asked, hosts.drain(view, spare))
        await stage.until(lambda: host in getattr(store.placements[0], role))
        await stage.until(lambda: stage.program(keeper_name(stage.leader)).replicas[0].leader.durable(host))
        assert host not in keeper._process.view.placements[0].members
        surveys.set()
        await asyncio.sleep(5)
        assert keeper.replicas.get(0) is replica, "The copy was removed."
        assert host in store.placements[0].voters
        heal()
        await stage.until(lambda: not stage.cluster.drives[spare].files)
        await stage.health()

    assert perform(script, seed, hosts=4, shards=1) is None
