"""What the tests of this folder share."""

from msgspec.structs import replace

from rollbook.core.cluster import balance


def with_hosts(run, hosts, draining=()):
    return replace(run, hosts=hosts, draining=draining, roster={f"{host}/w0": 1 for host in hosts})


def settle(run, placements, random):
    """Returns how many copies moved."""
    moved = 0
    while not balance.settled(run, placements):
        shard = random.randrange(run.shards)
        if new := balance.next_move(run, placements, shard, 1):
            moved += bool(new.leaving)
            voters = tuple(host for host in new.members if host != new.leaving)
            placements[shard] = replace(new, voters=voters, learner=None, leaving=None, leader=new.home)
    return moved


def spread(places, hosts):
    counts = [places.count(host) for host in hosts]
    assert sum(counts) == len(places)
    return max(counts) - min(counts)


class Unscanned(dict):
    def values(self):
        raise AssertionError("It looks at every call.")
