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

## An earlier round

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

One more run, of 20,000 rollouts on 12 separate hosts, **failed its checks**: [Separate machines](separate-machines.md#two-violations-at-20000-rollouts) says how. It had 2,666 calls/s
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

## Every run of the last round

These are of `498cab7`, on [separate machines](separate-machines.md#the-published-runs), with 4 workers a host. Each ran once, and all passed their checks.

    rollbook drill scale today --processes 3 --audit 15
    rollbook drill scale today --processes 3 --hold 20 --restores 0
    rollbook drill scale tenfold --rollouts 16000 --warm 40 --checkpoints 5 --restores 0 --play 7
    rollbook drill scale tenfold --warm 70 --audit 35 --play 7
    rollbook drill scale tenfold --warm 70 --restores 0 --hold 20 --play 12
    rollbook drill scale reach --warm 80 --restores 0 --play 10 --checkpoints 5
    rollbook drill scale saturated --processes 2      # 4 with 8 hosts, and 8 with 16

Times are in ms. Checkpoints give the median and the worst, and added latency p50 and p99. The restore lasts until every first call is admitted.
"Starting" is the first half of `--warm`, when each rollout stores a whole history. The last seven rows are `saturated`.

| Hosts | Rollouts | Calls/s | Checkpoints, hold | Prepare + commit | Stall | Stall with the stub | Restore | Added, steady | Added, starting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 4,000 | 541 | 20 x 0 s | 135, 152 | 135, 152 | 135, 152 | 986 | 28, 54 | 39, 91 |
| 16 | 4,000 | 541 | 20 x 20 s | 209, 275 | 209, 275 | 227, 275 |  | 27, 52 | 36, 88 |
| 16 | 16,000 | 2,133 | 5 x 0 s | 243, 322 | 243, 322 | 261, 322 |  | 40, 92 | 68, 344 |
| 16 | 40,000 | 5,061 | 20 x 0 s | 2,027, 4,382 | 2,027, 4,382 | 3,084, 5,216 | 12,348 | 179, 679 | 554, 14,048 |
| 16 | 40,000 | 5,105 | 20 x 20 s | 2,293, 3,732 | 2,323, 5,028 | 3,408, 6,707 |  | 156, 712 | 521, 13,148 |
| 32 | 100,000 | 12,069 | 5 x 0 s | 3,129, 3,899 | 7,883, 9,294 | 8,100, 9,742 |  | 355, 1,574 | 785, 20,186 |
| 4 | 1,024 | 3,388 | 1 x 1 s | 1,100 | 1,100 | 1,100 |  | 225, 770 | 233, 917 |
| 4 | 1,024 | 3,189 | 1 x 1 s | 1,131 | 1,131 | 1,131 |  | 254, 775 | 231, 1,011 |
| 4 | 1,024 | 3,425 | 1 x 1 s | 790 | 790 | 905 |  | 242, 665 | 236, 900 |
| 4 | 1,024 | 3,589 | 1 x 1 s | 894 | 894 | 894 |  | 237, 620 | 241, 798 |
| 8 | 2,048 | 6,343 | 1 x 1 s | 962 | 962 | 1,120 |  | 259, 785 | 236, 1,065 |
| 8 | 2,048 | 6,405 | 1 x 1 s | 1,395 | 1,395 | 1,587 |  | 246, 796 | 253, 965 |
| 16 | 4,096 | 12,507 | 1 x 1 s | 1,445 | 1,445 | 1,688 |  | 263, 854 | 265, 967 |

| Hosts | Rollouts, hold | Replies | Errors | MB: worker, keeper | CPU a call: workers, keepers, stub | Busiest machine, keeper, generator | Generator lag, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 4,000, 0 s | 165,959 | 0 | 134, 157 | 9.3, 7.9, 7.1 | 18%, 35%, 8% | 26 |
| 16 | 4,000, 20 s | 174,644 | 0 | 125, 156 | 8.9, 7.0, 6.2 | 18%, 30%, 9% | 10 |
| 16 | 16,000, 0 s | 151,987 | 0 | 172, 205 | 8.1, 4.6, 5.8 | 52%, 72%, 15% | 19 |
| 16 | 40,000, 0 s | 1,157,187 | 389 | 355, 545 | 7.1, 2.5, 5.8 | 88%, 87%, 24% | 1,513 |
| 16 | 40,000, 20 s | 1,759,751 | 349 | 352, 533 | 6.9, 2.5, 5.5 | 88%, 89%, 24% | 75 |
| 32 | 100,000, 0 s | 1,371,477 | 6,338 | 511, 497 | 6.5, 2.1, 5.6 | 93%, 86%, 31% | 86 |
| 4 | 1,024, 1 s | 110,322 | 0 | 140, 160 | 3.0, 0.8, 2.9 | 96%, 67%, 27% | 57 |
| 4 | 1,024, 1 s | 105,408 | 0 | 135, 166 | 3.2, 0.8, 3.0 | 95%, 70%, 27% | 55 |
| 4 | 1,024, 1 s | 111,601 | 0 | 140, 156 | 3.0, 0.8, 2.8 | 95%, 69%, 27% | 71 |
| 4 | 1,024, 1 s | 116,676 | 0 | 137, 166 | 2.9, 0.7, 2.8 | 94%, 66%, 27% | 62 |
| 8 | 2,048, 1 s | 209,059 | 0 | 152, 171 | 3.3, 0.8, 2.9 | 95%, 68%, 26% | 40 |
| 8 | 2,048, 1 s | 207,857 | 0 | 144, 177 | 3.3, 0.8, 2.9 | 96%, 68%, 26% | 46 |
| 16 | 4,096, 1 s | 405,134 | 0 | 168, 194 | 3.4, 0.8, 2.9 | 94%, 68%, 27% | 32 |

The errors were `ledger_busy`, but for 12 connections that timed out and 4 that a worker closed, all in the tenfold run with the restore. That run also had
the only calls in doubt: 3, which the agents' machines settled. The saturated clusters of 4 and of 8 ran side by side, and shared the agents' machines.

### On one machine

`rollbook drill scale today`, 16 x 4, with 20 checkpoints. Times are in ms, as above. All passed their checks.

| Source, and what else ran | Hold | Prepare + commit | Stall with the stub | Restore | Added, steady | CPU a call: workers, keepers |
| --- | --- | --- | --- | --- | --- | --- |
| `2ec7ae1`, nothing | 0 s | 89, 130 | 94, 130 | 3,022 | 19, 43 | 9.2, 8.1 |
| `2ec7ae1`, nothing | 20 s | 288, 407 | 1,233, 1,532 | | 20, 44 | 9.6, 7.4 |
| `4f53d6e`, a soak and other checks | 0 s | 120, 261 | 125, 303 | 3,945 | 18, 61 | 9.8, 8.8 |
| `85cd057`, nothing, 5 checkpoints | 0 s | 122, 128 | 122, 128 | 2,122 | 19, 58 | 9.5, 6.4 |
| `6a90c53`, just after it, 5 checkpoints | 0 s | 87, 108 | 91, 108 | 2,322 | 18, 45 | 10.1, 7.0 |

The added latency is twice the earlier round's 9 ms. The last two rows suggest that this is the machine's hour and not the code, but they are one pair: two more pairs
were lost to an `--audit` that was too short.

**Calls during deletion and compaction have become slower.** `benchmarks/slowest.py --parts compaction`, in turn on an idle VM, in ms:

| | p50 | p99 | Max |
| --- | --- | --- | --- |
| `85cd057` | 40, 36, 39 | 255, 131, 231 | 374, 190, 423 |
| `7a575de` | 52, 47, 53 | 690, 1,166, 764 | 1,449, 1,553, 1,373 |

The cause is not known. Each run writes about 10 GB, so six side by side, to find the commit, filled the disk. Single runs, three at a time on another
machine, did not settle it: the maximum was 360 ms at `2c83681`, 342 at `c21d4d6` and 723 at `97a1a72`, and then 170 at `e80dcdb`, 255 at `1dc1be1` and 509 at `e45819a`.

A fourth run, with a hold, is left out. Its own records and old test directories filled the disk, which also ended a soak after 23 minutes.
Both clusters warned, and then refused calls with `disk_full`.

## Against `0f3e9b8`, on separate machines

Sixteen hosts of 4 workers, each an 8-core VM with its own stub, ran Python 3.11, etcd and TLS. Every call went to a random worker, and nothing followed the run.
The rows are in the order in which they ran, with times in ms. Checkpoints give the median and worst of six with a 20 s hold, and added latency p50 and p99.

    rollbook drill scale today --processes 3 --hold 20 --checkpoints 6 --warm 20 --play 7 --seed 7 --no-follow
    rollbook drill scale tenfold --warm 70 --restores 0 --hold 20 --play 12 --checkpoints 6 --seed 7 --no-follow

| Code | Rollouts | Calls/s | Stall | Added, steady | CPU a call: workers, keepers, stub | Busiest machine | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0f3e9b8` | 4,000 | 531 | 272, 287 | 33, 65 | 12.2, 11.4, 8.6 | 30% | Held |
| `0f3e9b8` | 40,000 | 4,899 | 2,923, 4,935 | 220, 2,346 | 7.3, 2.6, 6.2 | | **[Exact broke once](keyless-retries.md#the-reply-that-was-sent-after-it-was-called-off)** |
| `0bab5f3`, on the ledger of the two above | 40,000 | 4,888 | 2,844, 2,962 | 267, 1,349 | 6.8, 2.6, 6.4 | 90% | Held |
| `0a1fbc8`, on a loop device | 4,000 | 530 | 638, 891 | 52, 177 | 12.5, 10.2, 8.3 | 69% | Held |
| `0a1fbc8` | 4,000 | 530 | 359, 468 | 42, 199 | 12.6, 10.7, 8.4 | 71% | Held |
| `0f3e9b8`, straight after it | 4,000 | 530 | 354, 375 | 44, 94 | 13.6, 11.4, 8.3 | 39% | Held |
| `e78eb13` | 40,000 | 4,890 | 2,650, 3,151 | 241, 1,720 | 6.7, 2.7, 6.4 | 88% | Held |

- **At 40,000 the worst stall fell, and the median hardly did.** That fits [spreading the snapshots](sliced-snapshots.md), which removes the waves and nothing else. 1,340 and 3,210 requests got
  `ledger_busy`, against 1,720. The last run's slowest steady call took 16 s. The start is still the worst part, with a p99 of 14 s against 18.
- **At 4,000 nothing is faster.** Workers and keepers take 6 to 7% less CPU in the last pair, and the median stall is the same. The worst stall and the p99 are worse, and we do not know
  whether that is the code. The VMs lost up to 23% of their time to their neighbours, which counts as busy, and the old code's own stall rose by a third in 40 minutes.
  But both runs of the new code had a machine that was 70% busy, and neither of the old. A look at every host under a like load showed no process to account for it.
  These are single runs, where three pairs are needed.
- **Our script for emptying the hosts did not work at first.** It removed a directory that the configuration did not name. So the third row began with over 700,000 calls that the old release had
  written, which made it an upgrade at scale and an unfair pair. We noticed when a run of 4,000 rollouts committed 1.5 million rows, and then overran its audit. That run has no figures.

## With several keepers, batches and rolls

Two clusters of 16 hosts ran at once at `9efffb4`, on Python 3.11 with etcd and TLS, a stub on each host, and a round trip of 4 ms. The smaller load had two machines of agents, and the larger six.
The rows of each load are in the order in which they ran. Times are in ms, and the stall is the median and worst with a 20 s hold.

| Rollouts | Code | Checkpoints | Stall | Restore | Added, steady | First calls, p99 | CPU: workers, keepers, stub | The drill's checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | New | 20 | 456, 537 | | 36, 97 | 202 | 11.4, 13.0, 8.4 | Passed |
| 4,000 | `0f3e9b8` | 8 | 406, 503 | | 43, 154 | 158 | 13.2, 11.8, 9.0 | Passed |
| 4,000 | New, with one keeper a host | 8 | 594, 1,085 | | 39, 104 | 159 | 11.9, 10.2, 8.1 | Passed |
| 4,000 | New, with its steps timed | 4 | 867, 1,457 | | 47, 1,228 | 1,748 | 13.9, 14.0, 8.5 | Passed |
| 4,000 | A plain proxy | | | | 14 to 16, 49 to 53 | | | |
| 4,000 | New, by `base_url`, with a trainer | 3 | 762, 1,239 | 2,170 | 31, 110 | 160 | 12.3, 14.3, 8.1 | Passed |
| 4,000 | `0f3e9b8` | 1 | 460 | 2,921 | 38, 118 | 243 | 12.5, 10.2, 7.8 | Passed |
| 40,000 | New | 20 | 3,975, 7,687 | | 198, 1,472 | 13,490 | 6.7, 3.4, 6.2 | **Failed** |
| 40,000 | `0f3e9b8` | 6 | 3,720, 4,594 | | 293, 1,234 | 18,706 | 7.7, 2.7, 6.5 | **Failed**, for two replies [sent after they were called off](keyless-retries.md#the-reply-that-was-sent-after-it-was-called-off) |
| 40,000 | A plain proxy | | | | 19 to 124, 78 to 534 | | | |
| 40,000 | New, one roll, with a trainer | 1 | | | 234, 2,242 | 9,438 | 7.1, 3.4, 6.2 | **Failed**, and passed when checked again |
| 40,000 | New, by `base_url`, with a trainer | 3 | 3,074, 4,006 | 15,514 | 108, 694 | 6,485 | 6.4, 3.6, 6.2 | **Failed** |
| 40,000 | The same at `cbb0d23`, with the drill mended | 3 | 2,777, 3,018 | 15,356 | 94, 486 | 7,583 | 6.3, 3.5, 6.1 | Passed |

The plain proxy's ranges are over the agents' machines. The first run at 40,000 had 1,805 503s, and 1,906 connections that failed. The old release had 1,820 503s in its shorter run.
In the two later runs the drill's trainer read only 2% and 11% of the calls, so **it does not keep up at 40,000**, though `benchmarks/follow.py` reads twice that run's rate. We did not find which of its steps is slow.

### The three failures at 40,000

**Twenty checkpoints: 27 held replies were missing from one of them,** of 402,331 held rows in all. Each of the five that the report names reached its agent 0.4 s after the reopening, and all five agents were on one machine.
That machine's uploads then took 1.3 s at p90, against 0.02 to 0.1 s on the others, and its connections timed out at the next two reopenings. The commit took 4.0 s. So we infer that their acknowledgements waited behind those uploads for more than the 3 s that a worker allows.
The record does not have the ledger's causes, so this is not proved. Such a call is out of that checkpoint, as [the promises](../docs/promises.md#what-tcp-can-show) say, and the next call's quote delivers it in the next epoch.
No sample is wrong, since a snapshot from the pause lacks that reply too. One of these calls also counted as having waited through two pauses. **We changed neither the check nor the code.**

We weighed a longer wait when other acknowledgements are slow too. It needs a longer timeout in the kernel, which starts again whenever a part of the reply is acknowledged. A frozen worker's kernel could then outlast
[its lease](lost-workers-sockets.md), and send in a later pause. That would trade a harmless omission for a hole in the first promise.

**One roll: a reply was sent after it was called off.** A first try had been delivered to a socket that nobody read. The second was slow to reach the ledger, and the third had the first's reply replayed 0.4 s before it did. With no key and no child yet,
the second is a new call by the [rules for retries](keyless-retries.md), and the proven reply supersedes it in samples. The check allowed that only for a first try. It now allows it for any keyless one, under those conditions, and the same record passes.

**The restore: the same kind twice, and five replies that were never settled.** The restore's crowd lost their acknowledgements, and the checkpoints named them as unconfirmed, as they should. The drill's agents should then have acked them, but their client
had stayed in the first timeline, so every ack got 410. That was the drill's bug.
We also let the check of replays pass over such a late retry, and a review put it back as it was, so the two would still fail. The run with the mended drill had the looser check, and its record passes the strict one too.
It had one such retry, and 459 503s, and its trainer read 14% of the calls.
