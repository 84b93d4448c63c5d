# Overload

A run starts with all of its rollouts at once, and each first call stores a whole history, about 330 KB. On
[separate machines](separate-machines.md#what-breaks-first-a-crowd-of-first-calls) such a crowd cost live shards their leaders, and the cluster did not recover.

**Figures are single runs on a 32-core virtual machine that others kept at a load of 40 to 130,** unless they say otherwise.

## Two collapses

Both come from `rollbook drill scale today --hosts 3 --workers 2 --rollouts 3000 --restores 0 --checkpoints 3 --play 12`, with some processes
pinned beside busy loops. The load is about 390 calls/s once it is steady.

| Starved | Code | Replies | 503s | Checkpoints | Takeovers | Evictions |
| --- | --- | --- | --- | --- | --- | --- |
| 3 keepers and 12 loops on one core, first calls in 4 s | `85cd057` | 5,533 | 2,366 | 1 of 3 | 8 | 0 |
| | `448e8fb` | 14,105 | 0 | 3 of 3 | 0 | 0 |
| The same with 25 loops, all at once, for 68 s | after `e80dcdb` | 23,449 | 0 | 3 of 3 | 0 | 0 |
| 6 workers and 6 loops on two cores, all at once | `c21d4d6` | 524 | 14,594 | 0 of 3 | 0 | 24 |
| | `8405cd0` | 8,779 | 152 | 3 of 3 | 0 | 0 |

In the first, replies stopped altogether for two spans of 4 s. In the second they never passed 42 a second.

**Keepers.** Nothing was slow by itself. Each delay made more work:

- A row that had no answer in 2 s was sent again, whole, and through a third keeper, which then carried that worker's rows for 10 s.
  On separate machines one host sent 7.5 GB to store 2.5 GB.
- A leader that had heard no follower for 2 s answered `NotLeader`, after which each row is sent again every 50 ms.
- An `Append` held all that the follower lacked, so the follower heard nothing until its end, and nor did the other shards on that connection.
- A follower over 1 MiB behind was fed from the file, so being behind made a shard slower.
- A permission that took 2 s was stale, so once every answer took that long no reply could leave.

**Workers.** An event loop runs all that is ready before it reads again, so 500 requests made one turn last for seconds. A ping's answer
was thrown away after 1 s, so the worker was evicted, all its calls failed, and they came back as a new crowd.

## What held it

The workers' part has since been [rebuilt](flow-control.md).

| Where | Rule |
| --- | --- |
| `workers/line.py` | A worker has its share of 1 MiB under way to a shard, and at least one row. The rest wait there. Rows over 32 KiB have their own line |
| | Once rows wait 2 s, calls that would join them wait before generating, and start as rows leave. After 12 s they get 503 `ledger_busy` |
| `keepers/dock.py` | A row above a worker's share is offered first, and again before it is sent again. The leader calls in 512 KiB, plus what it stored in the last 0.6 s, up to 4 MiB |
| `keepers/log.py` | An `Append` has about 2 MiB at most, and a leader keeps up to 16 MiB in memory for a follower |
| `keepers/replica.py` | A follower waits longer for a leader that has lately been late, up to 2 s. So a failover under such load is that much slower |
| `routes.py` | No detour around a keeper that answers other requests |
| `adapters/turns.py` | After 30 ms of one turn, parsing waits for later turns: engines' replies first, then retries, then new requests |
| `keepers/watchdog.py` | A late answer to a ping counts |

## Options

These ran in the simulator, under `tests/sim/test_overload.py`'s slow keepers.

| Choice | Options | Result |
| --- | --- | --- |
| A reply that is in line during a pause | Carry it, so that no commit waits for the line (`1f866e5`) | The drill's checker and seed 271 both failed it: a reply that is ready is held |
| | **Hold it.** The prepare does not wait for it, and the commit does | A commit in the crowd took 12 to 16 s with its prepare, so its limit rose from 15 to 30 s |
| When a delayed call starts | At a random moment when the line is short (`866a0fa`) | At three times capacity they came in waves, and rows were refused after generating |
| | **As rows leave** | Of 6,750 calls, 4,379 were refused before generating and 27 after. Replies held at 31 to 42 a second |
| One large row from each of many workers | Send it (`c21d4d6`) | On separate machines 64 rows were 21 MB, or 2 s of a shard, and were sent again |
| | Rest after a slow row (`8405cd0`) | Better at 63 workers, but the first wave has no bound. It ran only under the first, wrong, model of the network |
| | **The leader calls them in** | With 192 workers and 20 MB/s: 2,000 rows in 11.3 s, where 10 is the least. Small commands waited 0.9 s at most |
| How many it calls in | Always 4 MiB | At 5 MB/s the first wave could outlast the timeouts |
| | A quarter of that while any row is slow | On separate machines, with 100,000 rollouts, 5 of 64 shards stayed at 4 MB/s, and never caught up |
| | **What it stored in the last 0.6 s** | No error and no takeover at 10 MB/s, with 180 workers, in 8 seeds. With 0.25 s that held at 5 MB/s too, but busy hosts could be held back as above |

A second connection for small messages was not built. A checkpoint's entries are confirmed in the log behind the rows, so only a bound on those shortens its wait.

## What is still wrong

- A commit waits for the held replies that are in line, up to 26 s. A hold as long as the line hides that.
- A crowd that takes over 22 s to store has its last rows refused after they were generated. It is admitted before any row shows the jam.
- A keeper that stops for about 0.9 s, with no lateness before, is deposed. Nothing tells that from death.
- At the tenfold load on separate machines, prepare and commit still took 0.9 to 5.0 s, the slow ones about every 28 s. A snapshot stops a keeper for 0.1 s, and
  shards may take theirs together. That is a guess.
- A burst is refused late if half of its work is replies. Take 300 requests of 50 ms each, with replies after 3 s. If those cost nothing it is 15 s of work, and must be served. If they cost as much again, it is 30 s.
  The two are the same until the first reply, so no rule refuses the second within 2 s.
- The third copy can fall 100 MB behind in a crowd, since nothing waits for it.

## A keeper's capacity

`benchmarks/keepers.py`, with rows of 9 KB. Each figure is for one call, over three keepers, in two runs.

| Calls/s | CPU | Syncs | Wait, p50 | One keeper's share of a core |
| --- | --- | --- | --- | --- |
| 100 | 5.5, 6.2 ms | 4.0 | 6.1, 5.4 ms | 20% |
| 900, the tenfold load | 2.2, 2.4 ms | 1.8 | 12, 10 ms | 70% |
| 3,000 | 0.89, 0.92 ms | 0.55 | 40, 44 ms | 90% |

So a keeper at 70% of a core is at under a third of its capacity: rounds grow as it gets busier. Its price is latency. **The cost of a call was not cut.**
The kernel has 44% of it (synced writes 17), and no line of Python has over 3% but the socket's write. Rows of 120 KB add about 1 ms.

| Tried | Result |
| --- | --- |
| Ask the third copy after three usual syncs, and not after 10 ms. **Kept** | About 5% fewer syncs in one pair of runs, and nothing in another. It is for hosts where every round takes over 10 ms |
| Wider gaps when the keeper's own loop is late | Nothing |
| Switching threads every 0.2 ms | Nothing |
| A smaller young generation for the collector. **Kept** | With 7,000 rollouts its pauses were 6 to 12 ms, and 90 ms for the middle one. They now cover a fifth and a tenth as many objects |
| Writing over zeros, so that a sync changes no metadata | Alone, a synced 10 KB write falls from 0.9 to 0.2 ms, and its CPU from 0.24 to 0.06 ms. Not built: a segment's size would no longer be its end |

The last is the largest saving in sight, about 15%. The rest is the floor of this design: each round wakes two loops and two threads, and a call has two rounds.
A follower has one `Append` in flight, so on a busy shard an arrival also waits for the sync ahead of it.

## Wrong guesses

- That only keepers could collapse. The workers' collapse was worse.
- That the takeovers in two late runs came from the load. They were shards going home, before it began.
- That a keeper at 89% of a core was full.
- Twice, that the simulator had found a collapse when the test's model of the network had made it. The second look did lead to the rows that can come every 50 ms.

## A smaller floor for the dock

With 180 workers and keepers that store 50 rows a second, a small command should wait under 3 s. The test of that ran one seed, and a change to the
simulator dealt it afresh. It had passed by luck: at `0f3e9b8`, three of the first six seeds fail it. The floor of 1 MiB is ten such rows, or 0.6 s of a
shard's work, on top of the 0.6 s that the dock aims at. After a burst the wait then reaches the 2 s at which a worker sends its command again.
With a floor of 512 KiB, two of 24 seeds still failed, so it is [now 128 KiB](bugs/a-crowd-of-rows-delays-small-commands.md). We measured this only in the simulator.

## Calls that come in clumps

The standing jam's test failed after a change to the rules of proof had dealt its seeds afresh. Its calls come once a second, and one sample of the queue got 88 of them and the next 2.
A sample counts only up to twice the pace, so the two cancelled out, and refusals began after 8 s in place of 5.
Now the first sample's surplus makes up the second's dip, but only if the third is a flood again. Carrying it over always would count a burst of 4 s as one of 5.

## The rules in detail

**A burst is served.** Every rollout's first call, a restore or a reopening may make calls wait, but the queue stops growing once every agent is in it.

**A lasting overload is refused at the door.** That is when new calls have come at twice a queue's pace for 5 s, or less fast for longer, and it holds 12 s of work.
What it holds is still served. Other calls get a 503 at once, before they generate, until new calls have slowed down for 2 s.

| Short of | What waits | Code of the 503 |
| --- | --- | --- |
| A worker's CPU | New requests, for up to 20 s | `worker_busy` |
| A shard's disk, network or CPU | Replies, for as long as its leader answers | `ledger_busy` |

`Retry-After` says when there will be room, from 1 to 18 s, and the official SDKs wait that long. If refusals last, send fewer calls at once, or add what is short.

A crowd of new rollouts does not shut out the running ones. `prepare` does not wait for the replies that are in line, but `commit` does, and is refused after 30 s.

## A wave is no overload

At 100,000 rollouts, 443,803 requests got `worker_busy`, from a few seconds after each pause. A worker has about 780 rollouts, which are 12 s of work for one at half speed.
Its agents come back over more than five seconds, so their wave passed for a standing queue. It was cut to half a second, and the rest uploaded again and again: the drill's agents retry within 2 s, whatever `Retry-After` says.
A refusal sheds no load there, since the same agents are still waiting. That this is what those workers did is an inference from the run's chronicle and the rule. The next run, with the same rule, had no such refusal until it lost a rack.

A queue now counts the replies that no new call has followed yet, and calls that only make up for those outrun nothing. `core/test_backlog.py` has a wave of 16 s of work, which is refused without that.
A crowd that cannot be served within 18 to 20 s still loses its excess. The long stalls themselves ended with [a slow host](shedding.md).

## Seen once, and not again

| Seen | Since |
| --- | --- |
| At 40,000 and 100,000 rollouts, four replies that clients had read were no rows. [Lost acknowledgements](lost-packets.md) are the likely cause | Those are now waited for. Five later drills on separate machines found none in 6.9 million replies |
| On an overloaded machine, `rollbook status` exited with 1 while a lead was handed back | We ran it 122 times, and its request 8,673 times, on one core while leads moved 48 times. It exited only with 0 or 5, and no request failed. We found no cause |
| With 4,000 rollouts and eight hosts on four cores, a stall took 31.7 s | The same size on four cores, with pauses of 7 s and no rack's loss, stalled for 1.4 to 3.9 s and kept all six promises. The machine was 99% busy, and served 332 of the 500 calls a second. A stall counts until the last queued call's reply, less its generation, so it includes that queue. We did not cut a rack off again |

## What refusals cost

`benchmarks/overload.py --stubs 1`, with everything on three cores of a busy machine. Its clients retry twice after a second, whatever `Retry-After` says, so there were 6 to 13 refusals for each reply.

| Offered | Runs | A refusal, and a call, in ms | Goodput | Back to normal |
| --- | --- | --- | --- | --- |
| Three times a capacity of 430 to 550 | 2 | 0.05 to 0.06, 1.8 to 2.3 | 65 to 68% | 3.6, 5.4 s |
| Twice a capacity of 510 | 1 | 0.12, 2.0 | 60% | 3.8 s |
| Twice a capacity of 710 to 750 | 2 | 0.17 to 0.18, 1.3 to 1.4 | 31 to 32% | 11.5, 12.3 s |

So retries that come early do feed an overload. In the last row they took more of the worker's CPU than the calls did. What it had admitted at its earlier pace then ran into the limit of 20 s, and the recovery was as slow as had been seen twice before.
At three times a capacity of 700 the benchmark ran out of its own 20,000 sockets, at 21e999ba too. We did not make a refusal cheaper.
