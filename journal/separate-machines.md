# Faults on separate machines

Loopback cannot show a partition, a power cut that drops unsynced pages under etcd, or a peer whose kernel is gone. So
the drill also runs against 16 virtual machines, with 4 workers and a stub on each, etcd on the first three,
and the load on a seventeenth. The machines are joined by tunnels that use their own cores, with a 2 ms round trip.

    rollbook drill run full-size --config rollbook.toml --outside-faults --processes 6 \
        --checkpoints 12 --restores 1 --play 12 --drain 2 --hold 5 --seed 2

## The first run

The hosts had 4 cores each. This was the code just after `f244f1b`, before TLS between hosts and before most of the bugs in this journal were fixed.

With no fault (a 7 s prepare and a 20 s hold), two checkpoints held 1,646 and 1,639 calls at 512 calls/s. Each commit
took 0.22 s and a restore 87 ms.

Then a fault struck about every 30 s: five hosts were cut off from everything, one from the other hosts only, one in one
direction (twice), and three lost power. Five of these eleven hit an etcd member. The last came while the ledger was being read.

| | |
| --- | --- |
| Replies | 113,298, at 499 calls/s. All were found afterwards |
| Checkpoints | 12 committed. 7 were refused for a lost worker and 1 for a doubt, and a later try committed each time |
| Restores | 1, in 68 ms. All 1,318 held replies were replayed |
| Calls in doubt | 4, for 3.5 s at most |
| Promises | All five held |

- **The longest wait was 65 s**, for requests that were on a worker when it was cut off or lost power. No answer can
  reach such a client, so only its own timeout ends the wait. The promises page now says so.
- **The checker of the day left 9,965 absent calls unjudged** as near a fault. It has since been narrowed.
- **Reading the ledger back took longer than the run.** Listing replies moves whole rows, one shard after another: about
  1,000 rows/s here, against 19,000 or more without replies.

No machine was destroyed in this run.

## The second run

[Another page](earlier-figures.md#failover) has its figures. One host was destroyed, its
neighbour lost power 92 s later, and an etcd member came back from a power cut with an empty disk.

**At first the cluster never started.** By now etcd needed TLS, and the supervisor that stands in for a member closed each
connection. Eighty processes retrying every 50 ms kept it too busy to hear the other two say that they had no data: one
host had 2,359 sockets on that port. Every test on one machine had passed, since none has 16 hosts and etcd on two cores.
A process now leaves a waiting member alone for a second or two, and the cluster was whole in about 20 s.

Added latency was 65 ms at the median and 0.87 s at p99, on these small machines and with the faults included.

## Faults after the storage rewrite

    rollbook drill run full-size --config rollbook.toml --outside-faults --processes 3 --rollouts 1200 \
        --checkpoints 20 --restores 3 --play 12 --drain 1 --hold 3 --latency 3 --think 4.5 --seed 4

Commit `726b925`, on five machines of 2 cores with etcd and TLS, at 138 calls/s. There were 26 faults in 500 s: 12 power cuts, after 6 of
which the host's ledger was erased, 10 partitions (5 of them one-way) and 4 freezes. Some fell while a restore was being checked. All 46,441
replies were found again, 20 checkpoints committed and 8 were refused, and 2 calls were in doubt, for 0.8 s.

**The drill first failed it,** for two waits of 30.4 and 51.1 s. Both requests were on a machine at the moment that it lost power, so nothing
could have answered them. The checker knew such requests by a worker's silence, and missed these. One was a stream, which already had its
status. For the other, a checkpoint that committed without that worker was taken as a sign of its life. The checker now also accepts a refused
connection as proof that the worker died, if it came before the wait was too long. The same record was checked again, and the run was not repeated.
A review then dated the death from the refusal's arrival, up to 3 s later than its request. The record passes under that rule too.

## The timed runs

These are of `598d44a`, on VMs with 8 cores. One core's speed differs 2.7-fold between them, and the round trip is 1.6 to 2 ms.
Each host also ran four stub processes. We had 18 VMs, so a run had either 16 hosts and one machine of agents, or up to 12 hosts
and five. Each was run once, with `rollbook drill scale`, and passed its checks, except the one with 20,000 rollouts.

| Load | Hosts, agents' machines | Checkpoints, hold | Worst prepare + commit | Worst stall | Restore until admitted | Added p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 rollouts, 573 calls/s | 16, 1 | 20, 0 s | 230 ms | 230 ms | 4.5 s | 29, 103 ms |
| 4,000, 569 calls/s | 16, 1 | 6, 20 s | 994 ms | 994 ms | | 34, 107 ms |
| 4,000, 576 calls/s | 12 of 5 workers, 5 | 2, 20 s | 255 ms | 279 ms | 1.2 s | 31, 156 ms |
| 20,000, 2,666 calls/s | 12, 5 | 3, 20 s | 1.4 s | 1.5 s | 7.0 s | 50, 243 ms |
| 30,000, 3,763 calls/s | 12, 5 | 8, 0 s | 2.6 s | 2.6 s | | 159 ms, 6.6 s |

**One machine of agents was too few.** It took 4.0 s to send the calls after the restore, and five took 0.3 s (and 6.9 s for 20,000). A commit waits for
the held replies to be acknowledged, and with all 2,100 going to one machine it took 0.4 to 0.9 s. The prepare took about 0.1 s.

**Added latency misses its target sixfold on machines that are at most a third busy.** The median was 21 to 41 ms on each host.
It includes the upload and every round trip through the tunnels. We did not measure how it divides.

**At 30,000 rollouts the hosts were the limit.** That is the tenfold load for each host. Keepers used 62 to 89% of a core, and the busiest
machine 87% of its cores, of which the stubs took about 1.8 and the tunnels 0.9. No generator process passed 22%. The p99 is the
start's: in each 10 s after it, it was 0.6 to 1.1 s. We ran neither 40,000 nor 100,000.

**Throughput** at saturation, with 130 KB requests, was 3,311 calls/s on 4 hosts, 6,120 on 8 and 8,447 on 12, which is 92% and 85%
of linear. The busiest machine was 95% busy each time, and the stubs took 40% of the CPU that a call cost on a host. The larger
clusters had a larger share of slow machines (1 of 4, 3 of 8, 5 of 12), so the slope does not isolate rollbook.

### Two violations at 20,000 rollouts

Among 386,303 replies the checkers found two, both in the crowd after the restore, when generator processes ran up to 2.4 s late.
In each, a client gave up on a request, left its socket open, and retried on another worker. Times are in seconds, and those at the model
are worked back from when the stub finished.

| Violation | First request | Retry |
| --- | --- | --- |
| `sent after it was called off` | Sent at 107.1, at the model at 109.86, answered at 120.3 | Sent at 109.0, at the model at 109.68, answered at 120.1 |
| `not replayed` | Sent at 107.1, at the model at 110.29, answered with a new reply at 112.5 | Sent at 108.6, and given the held reply at 109.1 |

Each retry seems to have overtaken its first request, and both agents acted on the right reply. [Reproduced locally](overtaking.md), the first
is a checker's mistake, and the second left a needless row, which is fixed. The run has not been repeated, and counts as failed.

### What breaks first: a crowd of first calls

The generator starts each rollout in mid-life, so its first call stores a whole history of about 250 KB and its token ids, three times.
At first all 30,000 came within 8 s, or 300 a second for each host. Megabytes waited unread on the keepers' sockets, and
followers on every host stopped hearing leaders that were alive. Over a third of one generator machine's requests got 503 `ledger_unavailable`,
the prepare was refused, and shards were still changing leader 70 s in. That run could not be checked.

We think that heartbeats wait behind entries, and that nothing slows arrivals when a keeper is behind. It is not profiled and not fixed.
The later runs spread first calls over half of `--warm`, which `--ramp` now asks for. At 62 a second for each host, 384 requests were still refused and the slowest took 20 s.

### A first start with 1,024 workers

With 64 workers on each of 16 hosts, all started at once, etcd was not founded in 85 s. It is the second run's failure again. Each
supervisor that stood in for a member used a whole core and 1.5 GB on about 1,100 connections, and the members' questions to one another went unanswered.
A process rests only after it has been told to wait, and here most were told nothing.
Starting the three members' hosts 25 s before the others did not help: 192 workers were enough. It has since been [fixed](first-start.md).

## Sixteen hosts with enough agents

These runs had 16 hosts, a trainer and six machines of agents, or 32 hosts and 12 or 13, all with 8 cores. They were for finding where the time goes, so
most were short, and most had timers in the workers and keepers. From `6223cdc` on they used an optimised Python 3.13, and the stub ran at `nice` 10.
All but the first two at tenfold and the first at today's load used TCP cubic, where the VMs default to BBR. We saw no clear difference.

### Where 33 ms of added latency goes

Medians in ms at 4,000 rollouts, at `7b7180a`. No worker's loop was late by more than 0.3 ms at the median, so none of it is queueing.

| Step | ms |
| --- | --- |
| Connecting, the request's head and the reply's way back (what the rest leave) | about 8 |
| The body, after its head | 3.8 |
| Parsing, and packing the row | 2.4 |
| The arrival: worker to leader to follower, and back | 6.3 |
| The hop to the stub and reading its answer, less the stub's own 3.3 | 2.9 |
| The row: the same two round trips, and a sync of 1.5 | 8.5 |

A bare round trip took 2.2 to 2.8 ms. With the same traffic, but none of it streamed, `benchmarks/pass_through.py` added **12 ms at the median and 27 at p99**,
once it dropped the token ids from its answer as rollbook does, and 22 and 59 if it did not. So this network cannot show the target of 5 and 20.
Rollbook's 17 to 21 ms above that floor are mostly its four round trips.

### The runs

| Load | Source | Calls/s | Checkpoints, hold | Prepare + commit: median, worst | Restore until admitted | Added p50, p99 | Checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | `7b7180a` | 541 | 6, 0 s | 279, 296 ms | | 33, 93 ms | Passed |
| 4,000 | With [fewer rounds](stall.md) | 555 | 8, 0 s | 141, 153 ms | 1.2 s | 29, 54 ms | Passed |
| 40,000, over 28 s | `7b7180a` | | | Refused | | | None: it collapsed |
| 40,000, over 28 s | `70a532e` | | | The prepare took over 3.5 s | | | None |
| 40,000, over 28 s | `e1da9f1` | 4,970 | 3, 0 s | 2.3, 2.5 s | | | Passed |
| 40,000 | `6223cdc` | 5,117 | 3, 0 s | Refused for two doubts | 14.1 s | | **Failed** |
| 40,000 | With fewer rounds | 5,113 | 20, 0 s | 2.7, 5.0 s | 10.4 s | 131, 600 ms | Passed |
| 40,000 | With the wider window | 5,113 | 2, 20 s | Worst 2.8 s | | 164, 486 ms | **Failed** |
| 100,000, 32 hosts | With fewer rounds | 11,526 | 1, 0 s | 24.8 s | | 280 ms, 2.4 s | **Failed** |
| 100,000, 32 hosts | With the wider window | 11,940 | 2, 0 s | Worst 3.8 s | | 364 ms, 2.1 s | Passed |

The barrier alone, with 64 workers on each of 16 hosts at `452ee8e`, took 230 ms at the median of 20 and 281 ms at worst. The cluster was up in 16 s.
A short fault run at `1d9dc77`, with a power cut, a partition and a freeze, passed.

Two more runs are left out. A probe of ours raised inside the keepers and crashed them, which we first took for rollbook's doing.

**At tenfold the hosts are 60 to 90% busy,** and a call costs 6.9 ms in workers, 2.4 in keepers and 5.4 in the stub. The tunnels take about another core.
An echo between hosts took 4 ms, and 15 at p99, while an append took 100 to 170 ms at p99, so that tail is ours. Nearly half of one keeper's long turns were
snapshots, of about 100 ms each. Slow checkpoints came about 28 s apart, and every round in them was slow. We guessed that all shards snapshot at once: see [below](#snapshots-and-the-slow-checkpoints).

**At 100,000, five shards of 64 never recovered from the start.** Their leaders called in only 1 MiB of large rows while rows were slow, which on a busy host
they always were. Refused first calls kept coming back, and a commit waited 23 s for those lines. A [wider window](overload.md) cured it.

### The failed runs

- **Two calls in doubt.** In the crowd after the restore, two agents took their replies but no acknowledgement came back in 3 s. Each reply had an equal twin, so the
  next request settled nothing. That is the trainer's duty, which timed runs left out. Each machine now does it for its own agents.
- **Three replies after a cancel,** at 100,000. Each came 1.0 to 1.3 s after its agent gave up, and 10 to 30 ms before the agent's next rollout began. The check now
  times a cancel from its answer. That record was not checked again.
- **One reply after a retry,** with 20 s holds. It was sent during a reopening, given up 30 ms later, and answered after 3.2 s. We lost the record before reading
  the retry or the ledger, so **this is unexplained**.

### A fair slope

The VMs differ twofold in speed, so each size now uses all 16 once: four clusters of 4 run side by side, and are summed. They made 3,003, 3,084, 3,661 and
4,230 calls/s, or 13,978, and one cluster of 16 made 11,943, which is **85%**. Agents pick workers at random, so a cluster goes at its slowest host's pace, and
11,943 is 99% of four times the slowest. We did not scale by a measured speed, since a machine's speed changes with its neighbours' load.

### The stub and the generator

The stub is no cheaper. Its profile is flat: escaping is 12%, copying 8%, writing ids 11% and decoding 7%. Escaping the raw JSON and writing ids with numpy were
both slower. Sampling while the prompt is in cache and spelling each token once made no difference that we could measure. A cache of prompts would seldom hit, since
a rollout meets a given process once in 64 calls.

Six machines sent 99% of 40,000 first calls within 2 s of a restore. The rest first had to end a rollout, or to connect again, which is not the generator's delay.
`restore_sending_ms` had counted them.

## The published runs

These are of `498cab7`, on two sets of 16 hosts, each with a trainer and six machines of agents. The run of 100,000 rollouts had both sets. All were 8-core VMs with
Python 3.13, etcd, TLS and TCP cubic, and each host ran its stub at `nice` 10. Every run was made once, and passed.
[Timed runs](timed-runs.md#every-run-of-the-last-round) has the commands and figures.

- **At 4,000 rollouts,** prepare and commit took 135 ms at the median and 152 at worst, which just misses 150. After a 20 s hold they took 209 and 275.
- **At 16,000** they took 243 and 322 ms, with the busiest machine half busy. **At 40,000** it was 88% busy, and they took 2.0 and 4.4 s.
- **At 100,000** they took 3.1 and 3.9 s, but the stall was 7.9 and 9.3 s. We did not find which calls came so late.
- **The start is the worst part.** While first calls arrived, p99 was 13 to 14 s at 40,000 and 20 s at 100,000.
- **The unexplained reply after a retry did not come again** in 20 holds of 20 s at 40,000, with 25,822 calls kept out by a retry. It was [reproduced later](keyless-retries.md#the-reply-that-was-sent-after-it-was-called-off).
- **Saturation.** Four clusters of 4 made 13,591 calls/s, two of 8 made 12,748, and one of 16 made 12,507, on the same machines. That is 94% and **92%** of linear,
  and 12,507 is 98% of four times the slowest cluster of 4.
- **The barrier alone,** with 64 workers on each of 16 hosts, took 191 ms at the median of 20 and 761 at worst, and a restore 119 ms. The cluster was up in 14 s.

### Snapshots and the slow checkpoints

A keeper logs each snapshot that a shard waits over 0.25 s for. The tenfold run with no hold had 562 such lines, 291 of them in its first 35 s. During the timed
checkpoints there were 179, from all 32 shards, for snapshots of 7.4 to 9.8 MiB. They took 0.9 s at the median and 2.0 s at worst, and came in waves about 25 s apart.

| Hold | Slow snapshots during the prepare or commit | Checkpoints | Prepare + commit |
| --- | --- | --- | --- |
| 0 s | None or one | 12 | 1.1 to 2.4 s |
| 0 s | 3 to 16 | 8 | 2.6 to 4.4 s |
| 20 s | None or one | 13 | 1.8 to 2.4 s |
| 20 s | 2 to 14 | 7 | 2.7 to 3.7 s |

So the shards do snapshot together, and the slow checkpoints are those that meet a wave. A long checkpoint overlaps more of anything, but the waves are not its
doing: 123 of the 179 touched no checkpoint. We did not run with the snapshots spread out. That alone could not meet the target of 0.5 s, since the checkpoints that
met none took over 1.1 s.

### Faults

The command is the one at the top of this page. A fault struck one host every 15 to 25 s, and lasted 5 to 8 s. The second run, with `--seed 3` and other faults,
followed the fixes that the simulator's long sweep led to.

| | `498cab7` | `2ec7ae1` |
| --- | --- | --- |
| Power cuts, and those after which the host's directory was erased | 9, 5 | 8, 5 |
| Partitions, and those in one direction | 8, 4 | 7, 4 |
| Freezes | 4 | 3 |
| Faults on an etcd member, and members erased | 8, 2 | 7, 2 |
| Faults under traffic. The rest fell while the ledger was read before the restore | 13 of 21 | All 18 |
| Replies, all found again | 109,558, at 485 calls/s | 120,258, at 489 |
| Checkpoints committed, and refused | 12, 5 | 12, 7 |
| Held replies replayed after the restore | 1,629 | 1,774 |
| Calls in doubt | 19, for 3.6 s at most | 29, for 2.6 s |
| Longest wait, on a worker that was cut off | 62 s | 55 s |
| Promises | All five held | All five held |

With the sixth promise, and agents that vanish or leave replies unread, two shorter runs followed. All six promises held in both.

| | `70082d7` | `e78eb13` |
| --- | --- | --- |
| Faults | Two one-way partitions, two hosts killed, and a freeze | Three power cuts, two of them on etcd members and two with the directory erased, and a one-way partition |
| Replies | 84,190 | 51,352 |
| Checkpoints committed and refused, and restores | 6, 4, 1 | 4, 1, none |
| Calls in doubt | 33, for 3.6 s at most | 30, for 2.6 s |

The first run was meant to have power cuts and an erased disk too. Its hosts' data seems to have been on another disk than the one that lost its unsynced writes and was erased, as it was in
[the timed runs](timed-runs.md#against-0f3e9b8-on-separate-machines) of that day, so we count those faults as kills. The second run checked that each erasure removed a ledger.
