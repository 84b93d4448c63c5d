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

## The floor

A call must be on two disks before its reply leaves, and on a third soon after. At 100 calls/s nothing can be shared, and the three keepers made about 4 synced writes for each call. Alone, a synced write of 10 KB
[takes 0.24 ms of CPU](overload.md#a-keepers-capacity), so those are 1.0 ms, and the three that the copies need are 0.7. Deciding a call and folding it twice take 0.06 ms in a tight loop. That is a floor of
about **0.8 ms and the messages, against 5.2 to 5.7**. Three idle keepers [spend 63 ms a second](keeper-cost.md), which is another 0.6 ms a call at this rate. The hand-offs to threads are 0.5 ms, by the row above. The remaining
3 ms or so, by subtraction, is the interpreter and the sockets, woken cold 39 times a call. The same code takes 0.9 ms at 3,000 calls/s, where a call has 0.55 syncs and the floor is 0.2 ms.
So only fewer rounds, or native code for a whole round, can close the gap.

A host now runs [several keepers](several-keepers.md).
