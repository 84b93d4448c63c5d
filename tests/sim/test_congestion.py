"""A shard stores nearly all that it could, however slow its rounds and however many workers send to it."""

import dataclasses

import pytest

from rollbook.protocol import timing
from rollbook.protocol.congestion import Congestion
from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.sim.plants import Plant
from tests.sim.congested import ROWS_PER_S, crowded, share_of_capacity
from tests.sim.loaded import offer, p99_s, perform_with_rows


@pytest.mark.parametrize(
    ("round_s", "senders", "row_bytes"),
    [(0.001, 4, 20_000), (0.3, 4, 20_000), (0.3, 4, 100_000), (0.3, 64, 20_000), (0.11, 512, 100_000)],
)
def test_a_crowd_fills_the_shard_and_does_not_flood_it(round_s, senders, row_bytes):
    share, most_under_way = crowded(round_s, senders, row_bytes)
    assert share > 0.9
    assert most_under_way <= most_rows(round_s, senders)


def most_rows(round_s, senders):
    """All windows together: about a second's work, room for the rounds, and each worker's first row."""
    return ROWS_PER_S * (1.25 + 4 * round_s) + senders


def test_windows_that_ignore_how_long_rows_take_flood_it():
    undone = Plant(Congestion.learn, "under_way * target_s", "100 * under_way * target_s")
    assert crowded(0.001, 4, 20_000, undone)[1] > most_rows(0.001, 4)


@pytest.mark.parametrize(
    "undone",
    [
        Plant(Quorum._aim, "_ROUNDS * min", "0 * min"),
        Plant(Feed._appended, "self._trip_s + reply.waited_s", "0"),
    ],
    ids=["no room for rounds", "rounds pass for queues"],
)
def test_slow_rounds_starve_it_without(undone, monkeypatch):
    for limit in "IN_LINE", "ADMISSION":  # Or its rows would give up before the share is known.
        monkeypatch.setattr(timing, limit, 100)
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
