# Changing hosts

## The problem

The hosts were fixed at creation. The `host-gone` drill had to pick its two victims so that at most one ran etcd, since a
lost member was never rebuilt. A host that returned after its copies had been rebuilt stayed empty for good.

## Moving a copy

| Option | Good copies during the move | Verdict |
| --- | --- | --- |
| Drop the old voter, and let the repair path rebuild it | 2, for as long as the copy takes | One more failure stalls the shard. Not built |
| Four voters for a while | 4 | Two of four do not intersect, so confirming and taking over would both need new rules. Not built |
| A learner beside three voters, then one swap | 3 or 4 | Chosen |

Every takeover relies on this: each confirmed entry is on two of the voters that the control store names. The swap from
{A, B, C} to {B, C, D} keeps it:

1. The leader checks that two of B, C and D have everything confirmed, and in the same step stops counting A.
2. From then until it learns the outcome, it counts only B and C. What both have is on two voters of either record, so
   the write may land at any time, or never. The leader repeats that same write.
3. A new leader wins its term by compare-and-set on the same record, so it has the swap or has cancelled it.

The leader never drops itself. The write that starts a move also gives the shard another home, which takes the lead by the
ordinary takeover. The third new voter must have what was confirmed at the leader's last look, 0.2 s before. Demanding
all three at one instant could wait for ever under load, since the third copy is by definition behind the second.

Random seeds did not catch a leader that goes on counting A: 1,081 seeds with host changes and 2,516 swaps passed with
that bug planted. It needs a late write and two cut links at once, so it is a script in `tests/sim/test_scripts.py`.

## Who plans

A planner would need an election, and its plan a place. In the run's record, a plan for 128 shards would travel with every
message of the barrier. Instead each leader asks `core/cluster/balance.py` about its own shard, and starts the move with a
compare-and-set on every shard's record. That makes the limit on moves exact. With the guard on its own record only, the
simulator finds too many moves at once in 3 of the first 60 seeds.

A lead can only go to a voter, so a greedy step can get stuck at 3, 2, 1. The balancer takes the last link of the shortest
chain to a host with two fewer.

## The rate

A plain limit never ends if the shard's log grows faster than it. So bytes that the log gains during the move are free,
and the gap closes at the set rate under any load. The first version capped its saved credit after adding those bytes. In
the script, with 9 KB/s of load and a limit of 1.5 KB/s, the gap then stayed near 10 KB for 14 s. Capping only the credit
for time closes it at 1.5 KB/s.

With 600 MiB in six shards, adding a host took 19.0 s at 16 MiB/s, 8.8 s at 64 and 8.0 s with no limit, and p99 latency
rose by 5 to 13 ms at every rate ([the table](../docs/performance.md)). So one machine with its logs in the page cache
shows no harm from an unlimited move. The default of 64 is not tuned by that: it keeps two moves near a tenth of a 10 Gbit
link. It has not been measured between separate machines.

## One host

One host confirms on one copy. Growing it would change the quorum of every shard in the middle of a term, and a takeover
among two voters trusts either one. That needs a state of its own in each placement, for a cluster with two shards that
should be saved and loaded into a larger one anyway. It was refused, as was shrinking below three, [until later](from-one-host.md).

## etcd

The keepers could choose the next member's host, but they cannot know which hosts have the program. So a host with no
seat volunteers, by compare-and-set, and the existing rejoin as a learner does the rest. A live old member is removed
last and a dead one first: four voters with one dead would stop if the newcomer failed. One that is
[stuck on a running host](bugs/etcd-member-on-a-hung-disk-keeps-its-seat.md) goes between the newcomer's catching up and its promotion.

## Found by the drill

`add-host` failed three calls with `worker_stopping`. The drill sent the drained node SIGTERM, and `rollbook host remove
--dir` made `up` send another, which means "stop at once". `up` now sends SIGUSR1, and SIGTERM only once the workers have gone.

## The releases of etcd that were tried

etcd 3.4.16 and 3.4.23 are tested with TLS, and 3.5.30 only without it. Versions 3.6 and 3.7 were checked against their source, and not run.
