# Timed runs

The targets for 40,000 and 100,000 rollouts need more load than one machine makes. And at 4,000 rollouts on one machine,
some calls waited 2 to 5 s with no fault, and we could not say whose fault that was.

## The slow calls were mostly the stub's

The stub now says in each reply how late it was, and each generator process records its own lag. These are single runs
of `rollbook drill scale today --restores 0 --checkpoints 2 --hold 20 --warm 24`, 16 x 4 on a 32-core machine that other
work kept busy. Rollbook itself got faster between them, so only the large changes mean anything.

| stub | machine busy | stub late, p99 | added besides, p99 and max | generator lag, max |
| --- | --- | --- | --- | --- |
| 5 processes | 83% | 592 ms | 0.90 s, 1.35 s | 107 ms |
| 12, accepting all waiting connections | 99% | 3,117 ms | 3.88 s, 5.29 s | 78 ms |
| 12, each in its own session | 100% | 25 ms | 0.57 s, 1.18 s | 52 ms |

- **Linux shares a busy machine between sessions** (`sched_autogroup_enabled`). Each host and each generator process had
  its own. All of the stub's processes had one between them, which gave it less than the 2 to 3 cores that it needed.
  The first guess, too few processes, was wrong: with 12, none used a third of a core, and the waits were longer.
- **uvloop accepts one connection in each turn of the loop**: 201 turns for 200 waiting connections, where asyncio takes 4.
  The stub and the workers now accept all that wait. By itself that did not cure the waits.
- The stub's lateness is a lower bound, so "added besides" rose and fell with it. In the first two runs, 98% of the
  slowest calls' added time came before the stub had finished.

What is left in the third run is from a machine with no idle core. We did not take it apart further.

## A timetable

The drill's trainer gives its generators orders over pipes. Across machines, that would need a service on each that does
what it is told. Instead every machine works out the same timetable from the same options, and only the time and the
finished records cross the network. The price is fixed windows: the agents snapshot 4 s after a prepare is due and go on
3 s after the restore is due, and a run that misses either says so and fails. The trainer also cannot ask an agent about
a call in doubt, so each machine settles its own before each pause, and these runs have no faults.

The checks compare a reply's arrival with the trainer's requests, and machines' clocks may differ by tens of
milliseconds. Widening every margin by that would hide a reply that leaks at the edge of a pause. So each machine asks
the trainer for the time 20 times a second, and moves its record by the quickest exchange of each 5 s. The error is at
most half a round trip, and every pair of events that a check orders is at least two hops apart.

## Reading back

| what | before | now |
| --- | --- | --- |
| the ledger | With every reply: about 1,000 rows/s on separate machines | Without: 29,000 to 50,000 rows/s here. Replies for a sample of rollouts |
| checkpoints | Each twice, during the run, stored whole | Once the agents stop, 24 at a time. A line is parsed once, and a listing is stored as changes |

Twenty checkpoints of a run of 76,000 calls list 715,000 rows. On a busy machine, listing them cost the keepers 28 µs a
row and the reader 5 µs, and the checks took 14 s of CPU. We thought of checking each machine's rollouts apart, but the
count of carried calls can only be judged over all of them. So the five checkers run side by side on the whole record.

## Fair to the peers

`benchmarks/cost.py` gives every gateway the same conversations and stub. NeMo Gym refuses the field that steers the
stub, so for the other gateways the stub is set by options to the same reply length. One short, noisy sweep on the code
before any tuning, in ms of CPU a call at 128 KB and 4 KB:

| callers | Agent Lightning | NeMo Gym | | callers a worker | rollbook |
| --- | --- | --- | --- | --- | --- |
| 1 (not saturated) | 15.4, 5.3 | 22.9, 10.9 | | 16 | 10.1, 5.3 |
| **4** | 13.1, 4.9 | 30.2, 15.0 | | **64** | 9.5, 4.1 |
| 16 | 18.6, 5.9 | 47.0, 17.2 | | 256 | 9.8, 4.7 |

The bold rows are the defaults: the cheapest at which each was saturated. Agent Lightning checks no key, and keeps its
records in memory. Rollbook's hosts are on loopback, where they do not encrypt, and none of the others has a peer to talk to.

## Every run of the last round

All of these passed their checks. "Busy" is how many of the one machine's 32 cores were in use just before. Times are in ms. Runs with 64
rollouts a worker are `saturated`. Where the stub is late or the machine is full, the added latency is not rollbook's alone.

| Machines | Size | Rollouts | Calls/s | Checkpoints, hold | Prepare + commit: median, worst | Worst stall | Restore | Added: p50, p99, p99.9 | Stub late, p99 | CPU: workers, keepers | Busiest machine | Errors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One, `598d44a`, 24 busy | 3 x 1 | 192 | 1,625 | 1 x 1 s | 532, 532 | 532 |  | 109, 207, 266 | 7 | 1.5, 0.7 | 82% | 0 |
| One, `726b925`, 11 busy | 16 x 4 | 8,000 | 1,078 | 5 x 0 s | 203, 268 | 268 |  | 81, 617, 747 | 492 | 8.2, 4.1 | 96% | 0 |
| One, `726b925`, 14 busy | 16 x 4 | 2,000 | 294 | 5 x 0 s | 76, 84 | 84 |  | 11, 32, 43 | 6 | 8.0, 7.1 | 60% | 0 |
| One, `726b925`, 4 busy | 3 x 1 | 192 | 2,489 | 1 x 1 s | 255, 255 | 255 |  | 67, 214, 265 | 7 | 1.2, 0.7 | 47% | 0 |
| One, `726b925`, 2 busy | 4 x 1 | 256 | 2,626 | 1 x 1 s | 544, 544 | 544 |  | 70, 371, 632 | 6 | 1.5, 0.9 | 50% | 0 |
| One, `726b925`, 2 busy | 6 x 1 | 384 | 2,977 | 1 x 1 s | 978, 978 | 978 |  | 55, 766, 1,090 | 5 | 1.9, 1.3 | 62% | 0 |
| One, `726b925`, 2 busy | 16 x 4 | 4,000 | 575 | 5 x 0 s | 61, 91 | 91 |  | 12, 39, 54 | 8 | 8.2, 5.9 | 44% | 0 |
| One, `788e8bc`, 3 busy | 16 x 4 | 4,000 | 559 | 20 x 0 s | 56, 74 | 74 | 1,877 | 9, 26, 47 | 7 | 6.5, 5.5 | 39% | 0 |
| One, `788e8bc`, 2 busy | 16 x 4 | 4,000 | 578 | 3 x 20 s | 209, 226 | 685 |  | 12, 37, 53 | 10 | 7.7, 5.8 | 39% | 0 |
| Separate | 16 x 4 | 4,000 | 573 | 20 x 0 s | 180, 230 | 230 | 4,524 | 29, 103, 772 | 16 | 12.2, 11.0 | 32% | 1 |
| Separate | 16 x 4 | 4,000 | 569 | 6 x 20 s | 859, 994 | 994 |  | 34, 107, 167 | 9 | 13.0, 9.3 | 28% | 0 |
| Separate | 4 x 4 | 1,024 | 3,311 | 1 x 1 s | 1,364, 1,364 | 1,364 |  | 173, 1,442, 1,921 | 141 | 3.0, 0.9 | 95% | 0 |
| Separate | 8 x 4 | 2,048 | 6,120 | 1 x 1 s | 1,921, 1,921 | 1,921 |  | 154, 2,028, 3,170 | 402 | 3.3, 0.9 | 95% | 0 |
| Separate | 12 x 4 | 3,072 | 8,447 | 1 x 1 s | 3,262, 3,262 | 3,262 |  | 168, 2,534, 3,529 | 369 | 3.6, 1.0 | 95% | 0 |
| Separate | 12 x 4 | 30,000 | 3,763 | 8 x 0 s | 2,174, 2,630 | 2,630 |  | 159, 6,618, 14,240 | 62 | 7.0, 2.7 | 86% | 387 |
| Separate | 12 x 5 | 4,000 | 576 | 2 x 20 s | 255, 255 | 279 | 1,183 | 31, 156, 287 | 8 | 13.2, 8.7 | 31% | 0 |

One more run, of 20,000 rollouts on 12 separate hosts, **failed its checks**: [Performance](../docs/performance.md#tenfold) says how. It had 2,666 calls/s
and three holds of 20 s. Its worst prepare and commit took 1.37 s, its worst stall 1.48 s and its restore 7.0 s, and it added 50 and 243 ms.

A rehearsal at a load of 57 had a worst checkpoint of 190 ms, a restore of 2.9 s, and added 32 and 122 ms. On one machine, throughput hardly
grows with hosts: the workers stay saturated while each call costs more, and we did not find out how much of that is the shared cores.

`benchmarks/cost.py` used to run rollbook on an unoptimised Python 3.11 and the peers on an optimised 3.13. All now share the second. The three
rounds, in ms a call, with every gateway's busiest process at 96% of a core or more:

| | 128 KB | 4 KB |
| --- | --- | --- |
| rollbook | 1.80, 2.49, 2.31 | 1.51, 1.65, 1.60 |
| agent-lightning | 9.58, 9.56, 9.64 | 2.73, 2.07, 2.18 |
| nemo-gym | 18.72, 18.29, 18.58 | 7.86, 9.04, 8.71 |
| pass-through | 0.41, 0.42, 0.44 | 0.30, 0.19, 0.19 |

Rollbook's first round at 128 KB is its only one above 5 times the faster peer. Single runs of rollbook alone with 64, 128 and 256 callers a worker
took 2.27, 2.03 and 1.61 ms, and 1.61, 1.21 and 1.07 ms at 4 KB. We kept 64, which was chosen earlier and already saturates the workers.

## The slowest calls in each event

We logged every collection and every long turn of the loop by thread CPU time, at 1,500 rollouts on a busy machine.

- **Each write to a log left a cycle of ten objects**, since its watchdog was a closure that named itself. Keepers collected 10,000 to 20,000 objects at
  a time, for up to 41 ms. After `0675c8c`, no keeper's collection took over 8 ms in a shorter run without the compaction, and workers' took 16 ms at most.
- No turn of a loop took over 41 ms of CPU. The longest packed several rows, built samples or scanned the index.
- So no single step explains the slowest calls, which follow a reopening. They arrive among thousands of released replies and queued calls. We did not
  try to put them ahead.

An earlier run of `benchmarks/slowest.py`, at `726b925` with 13 or 14 cores busy beforehand:

| During | Lasting | Calls | p50 | p99 | p99.9 | Max | Errors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 10 s | 2,977 | 11 | 27 | 41 | 44 | 0 |
| A reopening | 5 s | 1,757 | 12 | 441 | 497 | 497 | 0 |
| A save | 1 s | 831 | 27 | 106 | 154 | 154 | 0 |
| A host's death | 5 s | 1,348 | 13 | 94 | 260 | 261 | 0 |
| A rebuild | 2 s | 131 | 15 | 27 | 32 | 32 | 0 |
| Nothing, with short rollouts | 20 s | 3,674 | 15 | 55 | 74 | 136 | 0 |
| Deletion and compaction | 13 s | 1,948 | 22 | 86 | 123 | 133 | 0 |

In token-in mode, the drill's 4 MB requests were answered with 400. They probably exceed the stub's context of 2 million tokens, which we did not confirm.
