"""Where copies and etcd's members go when hosts name their racks, and what that is said to survive."""

from collections import Counter
from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from rollbook.common.racks import Racks
from rollbook.core.cluster import balance, hosts, quarantine
from rollbook.core.cluster.placement import first_placement
from rollbook.core.cluster.run import Run
from rollbook.core.cluster.survival import Cuts, survival
from tests.core.support import settle, spread, with_hosts

LAYOUTS = ["abc", "aabbcc", "abcabc", "aabc", "aabbc", "aaabbbccd", "aaaaabc", "a" * 6 + "b" * 5 + "c" * 5]


def cluster(layout, **changes):
    names = tuple(f"h{index}" for index in range(len(layout)))
    racks = {host: rack for host, rack in zip(names, layout, strict=True) if rack != "-"}
    return replace(with_hosts(Run("c", (), 2 * len(names), racks=racks), names), **changes)


def founded(run):
    placements = [first_placement(run, shard) for shard in range(run.shards)]
    return [replace(each, floor=1, leader=each.home) for each in placements]


def first_seats(run):
    racks = Racks(run.hosts, run.racks)
    return tuple(racks.seats(racks.ring()))


def reseat(run, random, away=()):
    """As the nodes would, in any order, with every move ending at once."""
    for _ in range(40 * len(run.hosts)):
        host = random.choice(sorted(hosts.running(run)))
        change = hosts.shed_seats(run) if host in run.seats else hosts.take_seat(run, host, away)
        run = change.run if change else run
        run = replace(run, unseated=()) if random.random() < 0.3 else run
    return replace(run, unseated=())


def survives(run, placements):
    return survival(run, [each.voters for each in placements], ())


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_new_cluster_survives_a_rack_from_its_first_moment(layout):
    run = cluster(layout)
    run = replace(run, seats=first_seats(run))
    assert survives(run, founded(run)) == ("rack", None)
    assert not hosts.seats_due(run)
    assert len(run.seats) == (3 if layout in ("abc", "aabc", "aaaaabc") else 5)


@pytest.mark.parametrize("layout", ["aabbcc", "aaaabbbbccccdddd", "-" * 7])
def test_equal_racks_need_no_move(layout):
    run = cluster(layout)
    assert balance.settled(run, founded(run))


@pytest.mark.parametrize(("layout", "seed"), list(product(LAYOUTS, range(3))))
def test_a_cluster_that_names_its_racks_later_comes_to_survive_one(layout, seed):
    random, placements = Random(seed), founded(cluster("-" * len(layout)))
    run = reseat(cluster(layout, seats=("h0", "h1", "h2")), random)
    settle(run, placements, random)
    assert survives(run, placements) == ("rack", None)
    assert len(run.seats) == len(first_seats(run))
    assert not hosts.seats_due(run)
    copies = [host for each in placements for host in each.voters]
    for members in hosts.racks(run).groups.values():
        assert spread([host for host in copies if host in members], members) <= 1
    assert spread([each.leader for each in placements], run.hosts) <= 1


def test_a_drained_hosts_copies_stay_in_its_rack_when_there_are_three():
    run = cluster("aabbcc")
    placements = founded(run)
    settle(replace(run, draining=("h0",)), placements, Random(0))
    assert all("h1" in each.voters and "h0" not in each.voters for each in placements)


def test_two_racks_each_get_a_copy_and_promise_only_a_host():
    run, placements = cluster("aaabbb"), founded(cluster("------"))
    settle(run, placements, Random(0))
    assert all({run.racks[host] for host in each.voters} == {"a", "b"} for each in placements)
    assert survives(run, placements) == ("host", "that takes 3 racks, and there are only 2")


def test_a_dead_racks_seats_move_only_as_far_as_no_rack_gets_a_majority():
    run = cluster("aabbbccc", seats=("h0", "h1", "h2", "h3", "h5"))
    run = replace(run, roster={f"{host}/w0": 1 for host in run.hosts[2:]})
    after = reseat(run, Random(0), away=("h0", "h1"))
    assert Counter(run.racks[host] for host in after.seats) == {"a": 1, "b": 2, "c": 2}
    assert not hosts.seats_due(after)


@pytest.mark.parametrize(("layout", "drained"), [("aabbc", "h0"), ("aabbcc", "h1 h3"), ("-----", "h4")])
def test_five_members_become_three_when_too_few_hosts_are_left(layout, drained):
    run = cluster(layout, draining=tuple(drained.split()))
    run = reseat(replace(run, seats=first_seats(run)), Random(0))
    assert len({hosts.racks(run).of(host) for host in run.seats}) == len(run.seats) == 3
    assert set(run.seats).isdisjoint(run.draining)


def test_members_are_added_only_if_two_more_hosts_run():
    run = cluster("-----", seats=("h0", "h1", "h2"))
    assert len(reseat(run, Random(0)).seats) == 5
    del run.roster["h4/w0"]
    assert reseat(run, Random(0)).seats == run.seats


@pytest.mark.parametrize(("lacking", "due"), [(("h3", "h4"), False), (("h4",), False), ((), True)])
def test_no_member_is_awaited_on_hosts_without_etcd(lacking, due):
    run = cluster("-----", seats=("h0", "h1", "h2"), without_etcd=lacking)
    assert hosts.seats_due(run) == due
    assert len(reseat(run, Random(0)).seats) == (5 if due else 3)


def test_what_is_survived_names_the_weak_point():
    run = cluster("aabbcc", seats=("h0", "h1", "h2", "h3", "h4"))
    copies = [each.voters for each in founded(run)]
    assert survival(run, copies, ["h4"]) == ("host", "without rack a, etcd would have no majority")
    assert survival(run, [("h0", "h1", "h2")], ()) == ("host", "without rack a, shard 0 would have one copy")
    assert survival(run, [("h0", "h2")], ()) == ("nothing", "without host h0, shard 0 would have one copy")
    assert survival(cluster("aabbc-"), copies, ()) == ("host", "host h5 names no rack")


def test_copies_and_members_that_cannot_reach_each_other_do_not_outlive_a_third():
    run, copies, cut = cluster("---", seats=("h0", "h1", "h2")), [("h0", "h1", "h2")], {("h2", "h1")}
    assert survival(run, copies, ()).survives == "host"
    why = "without host h0, shard 0 would be left to h1 and h2, which cannot reach each other"
    assert survival(run, copies, (), Cuts(keepers=cut)) == ("nothing", why)
    why = "without host h0, etcd would be left to h1 and h2, which cannot all reach one another"
    assert survival(run, copies, (), Cuts(members=cut)) == ("nothing", why)


def test_a_rack_that_has_every_serving_worker_cannot_be_lost():
    run = cluster("aaaabc")
    copies = [each.voters for each in founded(run)]
    run = quarantine.by_hand(run, "h4", 0).run
    assert survival(run, copies, ()) == ("rack", None)
    run = quarantine.by_hand(run, "h5", 0).run
    assert survival(run, copies, ()) == ("host", "without rack a, every other host would be quarantined")


def test_a_host_keeps_its_rack_until_it_is_given_another():
    run = cluster("aabbcc")
    assert hosts.add(run, "h0", None, 1) is None
    assert hosts.add(run, "h0", None, 1, "b").run.racks["h0"] == "b"
    assert "h0" not in hosts.add(run, "h0", None, 1, "").run.racks
    assert hosts.add(run, "h6", ("h6", 1), 1, "d").run.racks["h6"] == "d"
