"""Which shard has a rollout, which hosts have a shard, and what the processes are called."""

import math
from functools import lru_cache
from hashlib import blake2b
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from rollbook.common.racks import Racks
from rollbook.core.cluster.run import Run

COPIES = 3
SHARDS_PER_HOST = 2
_LEAST_SHARDS = 24
"""Each of 64 hosts then gets a copy. More would cost a small cluster too much: see journal/many-shards.md."""
Unfitness = Literal["cramped", "silent", "dying"]


def keeper_name(host: str, index: int = 0) -> str:
    """Requests are addressed to the first. One with a `shard` is delivered to the keeper of that shard."""
    return f"{host}/k{index or ''}"


def worker_name(host: str, index: int) -> str:
    return f"{host}/w{index}"


def host_of(process: str) -> str:
    return process.partition("/")[0]


@lru_cache(1)  # A call needs it three times as it starts.
def rollout_digest(rollout: str) -> bytes:
    return blake2b(rollout.encode(), digest_size=8).digest()


def shard_of(rollout: str, shards: int) -> int:
    return shard_with(rollout_digest(rollout), shards)


def shard_with(digest: bytes, shards: int) -> int:
    return int.from_bytes(digest) % shards


class Share(NamedTuple):
    """Which of its host's copies a keeper has. Nothing stored and no other host depends on it.

    A host's keepers must agree on the last two fields, so those change only while none of them runs.
    """

    keeper: int = 0
    keepers: int = 1
    hosts: int = 1

    def keeper_of(self, shard: int) -> int:
        """Under `first_placement`, 2, 3 or 6 keepers get about equal shares, and none both leads."""
        lap, home = divmod(shard, self.hosts)
        return (SHARDS_PER_HOST * home + lap) % self.keepers

    def has(self, shard: int) -> bool:
        return self.keeper_of(shard) == self.keeper


def usual_shards(hosts: int) -> int:
    """For a new cluster: enough to spread over the hosts that it may grow to, and as many for each host."""
    return hosts * max(SHARDS_PER_HOST, math.ceil(_LEAST_SHARDS / hosts))


def usual_keepers(workers: int, hosts: int, cores: int) -> int:
    """Up to three for every four workers or cores, and a number among which a host's copies divide evenly."""
    copies, most = SHARDS_PER_HOST * min(COPIES, hosts), 3 * min(workers, cores) / 4
    return max((count for count in (2, 3, 6) if not copies % count and count <= most), default=1)


class Placement(Struct, frozen=True):
    """A shard's record in the control store."""

    voters: tuple[str, ...]
    """The hosts whose copies count. Every confirmed entry is on a `quorum` of them."""
    learner: str | None = None
    """A host whose copy counts again once it has caught up."""
    term: int = 0
    leader: str | None = None
    floor: int = 0
    """A log position that is known to be confirmed. It is 0 until the shard may answer."""
    serial: int = 0
    leaving: str | None = None
    """In a planned move, the voter that the learner will replace."""
    home: str | None = None
    format: Literal[1, 2, 3] = 1
    """Version 2 added `declined`, and version 3 `quorum`. `View.place` writes the latest."""
    compacting: bool = False
    """It has the turn to use what little room its hosts have."""
    unfit: dict[str, Unfitness] = {}
    """The hosts that its leader has found unable to take a copy, though they seem to run."""
    declined: str | None = None
    """A home that has had the time to take the lead, and has left it to others, as a starved keeper does."""
    quorum: int = 2
    """It is 1 only from the time that the cluster has one active host until a second has a copy."""

    @property
    def members(self) -> tuple[str, ...]:
        return (*self.voters, self.learner) if self.learner else self.voters

    @property
    def needed(self) -> tuple[str, ...]:
        """The copies that the shard is not whole without."""
        return self.voters if self.leaving else self.members

    @property
    def favourite(self) -> str:
        """The host that leads whenever it can."""
        return self.home if self.home and self.home in self.needed else self.leader or self.voters[0]

    @property
    def is_declined(self) -> bool:
        return self.declined == self.favourite != self.leader


class Reached(Struct, frozen=True):
    """How far a shard's copies had lately come. It has a key of its own, which nobody watches."""

    copies: dict[str, int] = {}
    """For each host, the most of the confirmed log that its disk is known to have had.
    Under no name, what a worker recalls as confirmed."""
    format: Literal[1] = 1


def first_placement(run: Run, shard: int) -> Placement:
    """Where a shard starts. No host or rack can change until every shard has a record of its own.

    Two shards with one home have different followers where possible, to spread a lost host's work.
    """
    racks = Racks(run.hosts, run.racks)
    ring = racks.ring()
    lap, home = divmod(shard, len(ring))
    order = (ring[(home + (-step if lap % 2 else step)) % len(ring)] for step in range(len(ring)))
    voters = tuple(racks.pick(order, COPIES))
    return Placement(voters, home=voters[0], quorum=first_quorum(run))


def first_quorum(run: Run) -> int:
    return min(2, len(run.hosts))


def upgraded(placement: Placement, run: Run) -> Placement:
    """Before version 3, no cluster grew from one host or shrank to one."""
    return placement if placement.format > 2 else replace(placement, quorum=first_quorum(run))
