# A keeper's tasks, timers and threads

**Decision:** appends, heartbeats and writes get no task or timer of their own, periodic chores share wake-ups, and the log's tail is not copied into one buffer.
**Together they save about 5% of the keepers' CPU, where we had hoped for a quarter.** The cost follows the number of rounds, [as it did before](keeper-cost.md).

All figures are from `benchmarks/keepers.py`, over three keepers, on a 32-core machine that others kept at a load of 20 to 40. The versions in a column ran at the same moment.

## Where it goes

At 500 calls/s, by perf: the interpreter and its modules 59%, synced writes 17%, futexes 10%, sockets and polling about 10%. No Python function has more than a few percent.

## Each change

CPU for a call in ms, at 100 calls/s with four workers on each host. Each row adds to the one before.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 5.83 | 5.58 | 5.81 |
| One timer watches all of a log's writes (`196d939`) | 5.69 | 5.67 | 5.99 |
| A follower answers appends from callbacks (`6b47867`) | 5.52 | 5.85 | 5.95 |
| One timer for a leader's heartbeats and deadlines (`d37f706`) | 5.41 | 5.66 | 6.07 |
| Pings, the scrub and the check on copies fall on common ticks (`10e480d`) | 5.19 | 5.56 | 5.71 |

Only the last step gained in every run. The first three are within the noise. At 500 calls/s all four took 2.97, 3.09 and 3.24 ms to 2.90, 3.09 and 3.07.

The tail was a `bytearray` that grew at one end and was cut at the other, so it was moved again and again. As a list of pieces, with frames joined once, a call with a row of 150 KB
went from 2.86, 2.82 and 2.85 ms to 2.64, 2.70 and 2.70.

## Tried, and left out

These were one-line changes, against 5.63, 5.42 and 5.23 ms.

| | CPU, ms | Why not |
| --- | --- | --- |
| Write on the event loop, as a bound on any cheaper hand-off to the disk | 5.15, 5.00, 4.69 | Context switches fell from 39 to 23 a call, and CPU by only 9%. The wait rose from 3.9 to 5.4 ms, and a slow disk would stop heartbeats. A native thread could win only part of that |
| Scrub a quarter as fast | 5.59, 5.14, 5.08 | 3% at light load, and less above it, for finding damage four times later |

We guessed that the hand-offs to threads were a quarter of the cost, because they are 40% of the context switches. The checks of [reachability](partial-cuts.md) are as they were:
failover times rest on them, and their system calls were under 0.3% of the profile.

## One keeper for each host

It is still one. A row of 150 KB costs each copy 0.9 ms when rounds are shared, so a keeper can store about 1,100 a second. With 2,500 rollouts for each host, a crowd of such first calls
is 7,500 copies, or about 7 s (calculated). That is near the p99 of 7.1 s that 16 separate hosts showed, and which two keepers on each machine cut to 2.6 s. Of that CPU, moving bytes is about a sixth, the kernel's writes
a seventh and checksums a twelfth, so no single pass would remove the limit.

The design, which is not built:

- A host runs K keepers, and shard S lives in keeper S mod K of each of its hosts. Files are already one set for each shard, so K can change at a restart and no format changes.
- `keeper_name(host)` takes the shard for `Ask`, `Offer` and the replication requests. Each keeper needs a peer port, and K must be in the host's site record so that the others can find it.
- Keeper 0 alone enrols and watches workers, passes on news, polls and relays, and measures the disk. The others listen to it for news, as workers do, but keep their own access to the control store for takeovers.
  Each needs its own boot record and its own reachability check, and `Inspect` must gather from all.
- A host leads two shards and follows four, so K should be 2 or 3. It cost a third more keeper CPU at a steady load, since fewer messages share a write.
