# Load goes where there is room

## The problem

Rollouts and leads were shared out by count, and background work ran as fast as it could.

| Strain | What happened |
| --- | --- |
| One host of six fell to a third of its speed | Its agents' URLs name it, so it jammed until it was quarantined: a p99 of 10 s and about 250 503s |
| A rack was lost | Its leads went to whoever noticed first, often the slowest host. No lead moved while a shard had two copies. The p99 was 6 to 12 s |
| One of 16 separate hosts fell to 0.28 of its speed | Its keeper was busy, so it did not count as starved. It kept its leads for two minutes, and each round of a checkpoint waited 0.2 to 0.8 s for them |
| A first save | It took hosts from 70% to over 90% busy, and the p99 from 0.3 to 3.6 s |

## The choice

Three rules, each decided by the process that feels the load. None adds to the control store's records.

**A worker that is behind sheds rollouts** (`workers/shedding.py`). It judges its requests' mean wait every 0.2 s. Above 40 ms twice in a row, it asks eight workers of other hosts whether they have room.
If any has, the share of rollouts that it keeps falls by 30% a step, or by half above 160 ms, and otherwise grows by 5% a second. The others get the redirect that a quarantined worker gives, or `Rollbook-Behind`.
This replaced the rule for the end of a quarantine, which is now the same rule started at 5%.

**A loaded keeper hands over leads** (`keepers/levelling.py`). Its load is the share of the time for which its loop runs or waits for a core, or what its timers' lateness implies.
Above 60%, it asks each voter what its load would be with the shard, and invites the one that leaves the worse of the two lowest, if that is 15 points below its own. The taker counts each accepted lead at once, so several givers cannot swamp it.

**Background work has one budget in each process** (`protocol/budget.py`). Saves, compaction and new copies book their bytes, and the time for a byte grows with the lateness of the process's timers: nothing at 3 ms, and 4 MiB a second from 30 ms.
A save books at its worker and at the shard's leader, and a new copy at both ends. What only keeps up with the log is free, so no job is outrun. With no calls, or in a pause, nothing is booked.

| Not chosen. None was built | Why |
| --- | --- |
| Each keeper's load in the control store, and a planner | A write a second from each of 192 keepers, and no decision while the store is away |
| Moving a shard's home | The rule that evens out homes by count would move it back, and uneven homes turn off `base_url`'s routing for the whole cluster |
| Choosing the least loaded voter at a failover | If that one cannot stand, the outage grows. A hand-over a second later costs less |
| A budget by CPU use | A keeper that is 15% busy on a host that is 95% busy looks idle. Its timers do not |
| Making a save's reads wait at the leader | 64 workers' reads would queue there for longer than a request may take |
