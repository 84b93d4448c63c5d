"""The balancer, with every move ending at once."""

from random import Random

import pytest
from msgspec.structs import replace

from rollbook.core.cluster import balance
from rollbook.core.cluster.placement import first_placement
from rollbook.core.cluster.run import Run
from tests.core.support import settle, spread, with_hosts


@pytest.mark.parametrize("size", [3, 4, 7, 16])
def test_adding_and_draining_move_little_and_end_even(size):
    random, hosts = Random(size), tuple(f"h{i}" for i in range(size))
    run = with_hosts(Run("c", (), 2 * size), hosts)
    placements = [first_placement(run, shard) for shard in range(run.shards)]
    placements = [replace(each, floor=1, leader=each.home) for each in placements]
    assert balance.settled(run, placements)
    for turn in range(6):
        hosts = (*hosts, f"new{turn}")
        moved = settle(with_hosts(run, hosts), placements, random)
        assert moved == sum(hosts[-1] in each.voters for each in placements)
        old = random.choice(hosts)
        held = sum(old in each.voters for each in placements)
        assert held <= settle(with_hosts(run, hosts, (old,)), placements, random) <= 2 * held
        hosts = tuple(host for host in hosts if host != old)
        assert spread([host for each in placements for host in set(each.voters)], hosts) == 0
        assert spread([each.leader for each in placements], hosts) == 0


def test_two_hosts_that_have_gained_a_third_are_not_settled_before_its_copies_begin():
    two = with_hosts(Run("c", (), 4), ("h0", "h1"))
    placements = [first_placement(two, shard) for shard in range(two.shards)]
    placements = [replace(each, floor=1, leader=each.home) for each in placements]
    assert balance.settled(two, placements)
    assert not balance.settled(with_hosts(two, ("h0", "h1", "h2")), placements)
