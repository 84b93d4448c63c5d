# A shared beat, while a host is short of CPU

**Decision:** a worker that waits long for a core sends its calls' commands every 25 ms by the Unix clock, and leaders start their rounds 6 ms after each beat.
**It saves 22 to 34% of the keepers' CPU, and 5 to 14% of a call's. It adds 10 to 44 ms at p50, and we saw no gain at p99.**

[The keepers' cost follows the number of rounds](keeper-rounds.md). A worker already let rounds be spaced when it was itself 70% busy or ran late.
But on four cores that were about 90% used, each worker was 38% busy, and calls still took 25 context switches.

## How to share rounds

`benchmarks/beside.py rate`, with each design forced on, beside the same commit without it. One run each.

| Design | Keepers' ms | A call's ms | Switches | p50, ms |
| --- | --- | --- | --- | --- |
| [25 ms after the last round](patches/gap-between-rounds.patch) | 2.32 to 1.71 | 7.40 to 6.69 | 26 to 16 | 20 to 47 |
| [A beat for leaders alone](patches/beat-of-leaders-alone.patch) | 2.41 to 1.93 | 8.12 to 7.55 | 21 to 15 | 51 to 77 |
| **A beat for workers and leaders** | 2.28 to 1.46 | 7.40 to 6.47 | 25 to 14 | 21 to 62 |

The prototype had saved 23% of a call, with a cheaper worker. Here the worker itself gained 5% at most.
A leader goes by its own clock, and not by the first command to come, so that late workers and wrong clocks cannot add rounds.

## When it is on

The kernel says how long a thread has waited for a core. That was 0.10 to 0.15 of a worker's running time with four cores 67% used, and 0.86 to 1.17 with them 95% used.
The beat starts above 0.6 and ends below 0.3. Unlike the machine's load, this also sees a worker that is confined to a few cores.

- It needs 20 calls that arrived in the last second and are still open. A few callers in a loop would only be slowed, and share nothing.
- It is off in a pause or a roll, and for 10 s after one or after a restore. What waits for a beat leaves as soon as the worker hears of the checkpoint.

| With the switch, against no beat | Keepers' ms | A call's ms | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Both on four cores, 80 calls/s a worker | 2.31 to 1.52 | 7.60 to 6.52 | 28 to 72 | 359 to 652 |
| Again | 2.29 to 1.53 | 7.36 to 6.49 | 27 to 70 | 215 to 531 |
| Each on two cores of its own, 75 calls/s | 2.16 to 1.51 | 7.03 to 6.38 | 21 to 58 | 127 to 109 |
| 90 calls/s | 2.00 to 1.56 | 7.37 to 6.73 | 74 to 85 | 284 to 308 |
| 105 calls/s | 1.58 to 1.20 | 5.98 to 5.66 | 56 to 75 | 417 to 508 |

These agents wait for each reply, so the saved CPU served no more calls. With only two cores the beat started at about 80% use, which is early.
All runs had two busy shards and one clock. Many quiet shards have less to share.
