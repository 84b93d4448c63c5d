"""A shard stores nearly all that it could, however slow its rounds and however many workers send to it."""

import pytest

from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.sim.plants import Plant
from tests.sim.congested import share_of_capacity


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
