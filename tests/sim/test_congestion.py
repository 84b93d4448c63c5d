"""A shard stores nearly all that it could, however slow its rounds and however many workers send to it."""

import dataclasses

import pytest

from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.sim.plants import Plant
from tests.sim.congested import share_of_capacity
from tests.sim.loaded import offer, p99_s, perform_with_rows


@pytest.mark.parametrize(
    ("round_s", "senders", "row_bytes"),
    [(0.001, 4, 20_000), (0.3, 4, 20_000), (0.3, 4, 100_000), (0.3, 64, 20_000), (0.11, 512, 100_000)],
)
def test_a_crowd_fills_the_shard(round_s, senders, row_bytes):
    assert share_of_capacity(round_s, senders, row_bytes) > 0.9


@pytest.mark.parametrize(
    "undone",
    [
        Plant(Quorum._tick, "_ROUNDS * min", "0 * min"),
        Plant(Feed._appended, "self._trip_s + reply.waited_s", "0"),
    ],
    ids=["no room for rounds", "rounds pass for queues"],
)
def test_slow_rounds_starve_it_without(undone):
    assert share_of_capacity(0.3, 4, 100_000, undone) < 0.9


def test_strays_slow_down_neither_themselves_nor_a_shards_own_workers():
    """One call in five goes to any of 66 workers, as after a failover. Syncs take 30 ms."""

    async def script(stage):
        world, home = stage.world, stage.workers[:4]
        world.shape = dataclasses.replace(world.shape, sync_s=0.03)
        at_home = await offer(stage, 200, 2, lambda: world.random.choice(home))
        scattered = await offer(
            stage, 200, 5, lambda: world.random.choice(stage.workers if world.chance(0.2) else home)
        )

        assert await p99_s(scattered) < min(0.5, 1.5 * await p99_s(at_home))

    assert perform_with_rows(script, 20_000, workers=22) is None
