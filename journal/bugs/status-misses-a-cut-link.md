# The status said that any host could go, across a cut link or beside a member with no vote

**Found by** an outside tester, a model, on real hosts.

**How it showed.** Of four hosts, h1 and h2 could not reach each other. After the rebuild the status showed nothing, but they were still the two followers of h0's shards and two of etcd's members. Stopping h0 stopped the run.
So it was with a quarantined host whose etcd member could not join, and once with a host that had just taken a seat.

**Cause.** The status counted whatever nobody had complained of. Two followers exchange nothing, only workers in the roster told of a joining member, and a keeper that was cut off still counted.

**Fix.** For the status, each keeper knocks at the hosts with which it shares a shard or etcd, asks the other members' peer ports, and has its own member prove that it votes. Only what passed in the last 2 s counts.
What is left after a loss must reach each other.

**Cost.** While someone asks for the status, one knock a second on each such link. Beside a silent host, a keeper's answer takes 0.5 s longer.

**Test.** `tests/sim/test_survival.py`; `tests/core/test_racks.py`, `test_copies_and_members_that_cannot_reach_each_other_do_not_outlive_a_third`.
