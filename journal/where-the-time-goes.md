# Where the time goes at full size

**The question.** At 4,000 and 40,000 rollouts on 16 separate hosts, how far is each phase of a checkpoint and a restore from the hardware's limit? Are the hosts busy, waiting, or held up by the last of them?
And does the drill pass at 40,000, with pauses that end for each rollout? One machine cannot say: the load needs about 100 cores, and a phase ends with the slowest of 16 unequal hosts.

**The answer.** With `each`, the stall is coordination: six rounds in series, each as slow as the slowest of 16 hosts. A plain pause's wave and a restore are bound by the workers' CPU a call, and then by one slow host.
Neither the network nor the disks were the limit in any phase. The drill passed.

## Method

16 VMs of 8 cores had four workers and three keepers each, with etcd and TLS. Twelve more, of 4 cores, played the agents. The round trip was 2.5 ms, through tunnels that use the VMs' own cores, and clocks were set to within about 1 ms.
The code was `1e6e22ab`. Each row is one run of `benchmarks/reopening.py` with `--routing base-url --hold 12`, and three or four pauses. `each` adds `--early 10 --admit 1 --sending new` and `name_sending`.

`reopening.py where` made the tables. Every 20 ms it reads each loop's running and waiting time from the kernel, with the cores', links' and disks' counters. *Sending* is a loop's time in the kernel, which is nearly all sockets, since syncs are on other threads.
A host is done when its last held reply has arrived, its last queued call has reached the model, and its workers have reported.

The neighbours of these VMs came and went. **One host ran at 0.28 to 0.35 of the median's speed** through both plain runs at 40,000, and lost 40 to 65% of its time in the commits of `each` at 4,000. So rows cannot be compared with each other.

## The limits

| | How it is counted | Limit |
| --- | --- | --- |
| A prepare | The request (2.5 ms), a write to the control store (7, the least seen), a round to the workers (2.5), and their last rows' replication (6) | 18 ms |
| A commit's rounds | The request, a round to the workers, a replicated permission, the reply and its acknowledgement, a replicated seal, and the decision's write | 27 ms |
| A plain pause's wave at 40,000 | Each host passes 930 requests of 250 KB to its model: 15 ms on 8 cores at 2 GB/s a core. It overlaps the rounds. At today's 0.62 ms a call, 8 cores would need 170 ms | 15 ms |
| A restore with whole requests | Each host takes in 2,500 requests at 40,000, or 625 MB, at the [550 MB/s](the-wave.md#the-roofline) that such a VM has moved | 1.1 s, and 0.11 at 4,000 |
| A restore with pieces | The same bytes pass only to the model: 40 ms. Add the request, a write to the store, and a replicated arrival. At today's 4.9 ms a first call, 8 cores would need 1.5 s | 60 ms, and 20 at 4,000 |
| A call | What [a proxy that stores nothing](separate-machines.md#where-33-ms-of-added-latency-goes) added on such VMs | 12 ms |

## The first table

Times are medians in ms, from the phase's start. The shares are of the workers' loops, until each host was done or 90% were.

| Phase | Took | Limit | Hosts done: half, 90%, last | Calls: p50, p99 | Computing, sending, waiting for a core, asleep | Disk busy | The last host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **4,000, plain.** Stall | 304 | 45 | | | | | |
| Prepare | 100 | 18 | 58, 61, 61 | | 6, 1, 0, 93% | 16% | No tail. They wait for the rounds before and after the close |
| Commit | 191 | 27 | 59, 84, 91 | 24, 68 | 37, 11, 4, 48% | 30% | 44% stolen, in two of three. The answer came 100 ms after it |
| Restore, whole | 1,381 | 110 | 379, 409, 1,278 | 254, 1,120 | 46, 8, 9, 36% | 43% | 59% stolen |
| A steady call | | 12 | | 22, 187 | 6, 1, 0, 93% | 18% | |
| **4,000, `each`.** Stall | 513 | 45 | | | | | |
| Commit | 298 | 27 | 25, 39, 90 | 20, 89 | 23, 3, 1, 73% | 30% | 38 to 66% stolen, and the same host each time. The answer came 200 ms after it |
| Restore, pieces | 976 | 20 | 264, 294, 796 | 229, 700 | 56, 6, 3, 35% | 29% | The same host |
| **40,000, plain.** Stall | 3,059 | 45 | | | | | |
| Prepare | 1,987 | 18 | 604, 609, 1,280 | | 21, 5, 4, 70% | 19% | The host at 0.28. The rest waited for its two shards, three times in series |
| Commit | 2,091 | 27 | 414, 452, 1,304 | 146, 618 | 66, 17, 11, 6% | 27% | The same, with no more work than the others |
| Restore, whole | 7,913 | 1,100 | 3,234, 3,987, 7,717 | 1,831, 5,599 | 65, 11, 15, 9% | 33% | The same |
| A steady call | | 12 | | 51, 3,710 | 41, 7, 9, 43% | 58% | The same. 16,522 requests got `ledger_busy` in the run |
| **40,000, `each`.** Stall | 526 | 45 | | | | | |
| Commit | 344 | 27 | 70, 103, 165 | 50, 192 | 56, 9, 10, 25% | 59% | Three different hosts in four, with 10 to 39% stolen. The answer came 180 ms after it |
| Restore, pieces | 3,446 | 60 | 2,500, 2,965, 3,309 | 1,811, 3,151 | 69, 14, 7, 9% | 26% | Speed 0.88. There is hardly a tail |
| A steady call | | 12 | | 49, 350 | 40, 7, 8, 45% | 66% | |

Keepers' loops ran for 26% of the time in a steady run at 40,000, and for 53% in a restore. A host took in at most 254 MB/s, and the agents' loops were asleep for at least 69% of every phase.
The runs with `each` have no row for the hosts' prepare, since their workers answered without the step that the probe times. It took 128 and 159 ms.

`55e4f30f` ran between those, with three plain pauses: 405 ms at 4,000, and 2,727 at 40,000, where it met the same slow host.

## What that asks for

1. **Fewer rounds in series.** After the hosts are done, a commit still seals (60 to 80 ms at 40,000), writes its decision (20 to 40), and asks every host to witness it (80 to 200, and up to 900 with the slow host).
   A prepare has four steps. In every round the slowest host took 2 to 8 times as long as the median one, and it was a different host from one pause to the next.
2. **Load must leave a slow host within seconds.** Its keeper kept both of its leads for two minutes, and each round of doubts waited 200 to 800 ms for them.
3. **Less CPU a call.** It is 8.9 ms with pieces and 9.3 with whole requests, so the bytes are not its cause. It sets a plain pause's wave and a restore, and keeps the loops so busy that the rounds wait.

## The drill at 40,000

```sh
rollbook drill scale tenfold --routing base-url --warm 60 --ramp 30 --hold 20 --play 10 --checkpoints 6 --audit 30 --each
```

On the same machines, **all six promises held** over 1,106,751 replies, with four ranks reading and deleting. No call got `ledger_busy`, and 355 got 503 `overtaken`.
The stall was 826 ms at the median and 1,720 at worst. Steady calls added 92 ms at the median and 1,077 at p99. The last first call after the restore took 12.4 s, while the drill's own generators ran up to 7.1 s late.

That is slower than the rig's, since the drill's stub takes 2.2 ms a call of the hosts' cores, and its readers more. And 3,400 calls were still queued at each commit, against 540.
We take those to be of rollouts that began in the pause, which the drill names in no reopening. Reading the ledger's 656,455 rows back took 104 s.

## At 100,000, and on 64 hosts

The same on 32 hosts, with 28 machines of agents, at about `dc95dcee`. By then a prepare with `each` had lost a round, the commit's witness was a majority, and leads moved by load, too readily. Hosts' speeds were 0.53 to 1.29 of the median.

| Phase | Took | Limit | Hosts done: half, 90%, last | Calls: p50, p99 | Computing, sending, waiting for a core, asleep | Disk busy | The last host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Plain.** Stall | 2,870 | 45 | | | | | |
| Commit | 2,192 | 27 | 525, 810, 1,270 | 160, 664 | 56, 13, 14, 17% | 15% | Another each time, with 35 to 55% stolen |
| A steady call | | 12 | | 66, 1,599 | 44, 7, 14, 35% | 24% | 25,171 requests got `ledger_busy`, most in the cold start |
| **`each`.** Stall | 641 | 45 | | | | | |
| Commit | 432 | 27 | 96, 143, 318 | 65, 166 | 62, 9, 10, 19% | 23% | 24 to 45% stolen, and up to twice the work, since its calls had queued |
| Restore into new workers, pieces | 17,612 | 70 | 9,132, 12,235, 17,040 | 4,009, 11,588 | 54, 10, 15, 21% | 23% | 43% stolen. 41% of the first calls had to send pieces again, and 8,687 got `ledger_busy` |
| A steady call | | 12 | | 37, 364 | 42, 6, 6, 45% | 24% | |

`55e4f30f` ran between them, and its plain pause was **better**: 1,909 ms, with 1,188 `ledger_busy` and none in its cold start. That is one run each, but the leads' thrashing is a likely cause.
These runs also showed that [the workers' collector](collector.md) stopped one of them 19 times a second.

An idle checkpoint on 64 hosts of 16 workers took 551 ms at the median of 20, and 4,549 at worst, against a target of 200. Half of those VMs had 4 cores or fewer, and the one that we looked at had 17% of its time stolen.
In the two that we read, the median host answered a round in 14 to 71 ms, and the slowest in 42 to 130.

## After the changes

**The question.** What do fewer rounds, a commit that the trainer need not wait for, leads that follow load and the collector's change gain on the same 16 hosts, beside `55e4f30f`? And does the drill pass on the commit whose figures are published?

**The answer.** At 40,000 a plain pause gained about a quarter, and at 4,000 nothing. With `each` and a commit that the trainer does not wait for, the stall is a third of the earlier release's at 40,000, and half at 4,000.
That is 11 and 4 times the limit. The new code was `71272905`, on other VMs, of which the average lost 6 to 17% of its time. The runs took turns, with six pauses each.

| Phase | Took | Limit | Hosts done: half, 90%, last | Calls: p50, p99 | Computing, sending, waiting for a core, asleep | Disk busy | The last host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **4,000, `55e4f30f`.** Stall | 385 | 45 | | | | | |
| **4,000, plain.** Stall | 413 | 45 | | | | | |
| Prepare | 124 | 18 | 59, 65, 80 | | 6, 2, 1, 92% | 10% | Up to 48% stolen |
| Commit | 285 | 27 | 156, 163, 187 | 40, 122 | 20, 6, 4, 71% | 10% | 22 to 60% stolen. **The median host took 156 ms, against 59 in the first table.** [Its last report came later](standing-watch.md#wrong-guesses) |
| **4,000, `each`, not waiting.** Stall | 188 | 45 | | | | | The prepare took 113, and the commit was durable after 216 |
| Commit | 44 | 10 | 40, 51, 82 | 29, 80 | 16, 2, 1, 80% | 15% | One host in four of six, with 32 to 58% stolen |
| A steady call | | 12 | | 24, 112 | 6, 1, 0, 92% | 7% | |
| **40,000, `55e4f30f`.** Stall | 1,711 and 1,567 | 45 | | | | | Two runs, of six and three pauses |
| **40,000, plain.** Stall | 1,248 | 45 | | | | | |
| Prepare | 299 | 18 | 172, 179, 196 | | 24, 6, 6, 63% | 14% | 38 to 48% stolen, in four of six |
| Commit | 931 | 27 | 453, 524, 699 | 141, 472 | 61, 16, 12, 12% | 12% | Another each time, with 6 to 43% stolen |
| A steady call | | 12 | | 79, 1,353 | 42, 8, 12, 39% | 27% | The earlier release had 78, 982 and 55, 349 |
| **40,000, `each`, not waiting.** Stall | 499 | 45 | | | | | The prepare took 156, and the commit was durable after 420 |
| Commit | 100 | 10 | 115, 154, 250 | 51, 248 | 52, 9, 11, 29% | 27% | Another each time, with 13 to 39% stolen |
| A steady call | | 12 | | 46, 262 | 40, 7, 6, 47% | 27% | |
| Restore into new workers, pieces | 6,005 | 60 | 4,057, 4,753, 5,440 | 3,046, 5,060 | 62, 18, 11, 9% | 13% | Little tail. 22,436 requests lacked pieces, and a host took in 129 MB/s |

A run with `each` just before those, at `76dab72a` with 25% stolen in its commits, stalled for 745 ms, and 643 requests got `ledger_busy` in its start. The later ones had none.
Workers now stopped for their collector 3 or 4 times each in a run, against 13 in a shorter one. That is about what the growth of their memory calls for, but we did not check when those fell.

**What stands in the way.** At 40,000 the workers' loops are 47% busy in a steady run and 61 to 80% in a wave, and a call still costs 9.1 ms. A host that loses a third of its time then queues, and each phase ends with it.
At 4,000 the loops are asleep for 70 to 90% of a checkpoint, so that is the rounds, each with the slowest of 16 VMs.

### The drill after the changes

The same command with `--checkpoints 4 --audit 25 --go-on` **failed** at `71272905`. Three replies were sent 2 to 5 s after their clients had retried, which breaks promise 1. The other five held over 795,388 replies.
Its stalls were 9 to 30 s, 34,400 requests got `worker_busy`, and a steady call added 207 ms at the median. [Workers were redirecting](load-goes-where-there-is-room.md#on-sixteen-machines-shedding-ran-away) nearly half of all calls.

With that turned off and nothing else changed, it **passed** ten minutes later on the same VMs, which lost 6 to 50% of their time. All six promises held over 851,330 replies, and none got `worker_busy`.
The four stalls were 1,639, 894, 711 and 954 ms. A steady call added 148 ms at the median and 1,469 at p99, and the restore's last first call took 14.9 s. That is no better than the first drill, on other VMs.
The replies after a retry came only under overload, here and at 100,000. They were [traced later](bugs/replies-after-a-retry.md).

## With a prepare of one round

**The question.** What do [a standing look ahead](standing-watch.md), [shedding](shedding.md) and [cheaper calls](one-worker-at-scale.md) gain together, beside `55e4f30f`?

**The answer.** With `each`, the median stall meets its target at 4,000 and at 40,000, and is under a third of the earlier release's. That is 2 and 5.5 times the limit. A plain pause gained a third at 40,000, and little at 4,000.
The new code was `77b93b8e`. Each size had 16 VMs of its own, and its runs took turns, with eight pauses each. These VMs lost less time than the last ones: `55e4f30f` took 967 ms at 40,000, against 1,711 there.
The runs with `each` add `--gap 0.02`, which is the client's pace of reopenings.

| Phase | Took: median, worst | Limit | Hosts done: half, 90%, last | Calls: p50, p99 | Computing, sending, waiting for a core, asleep | The last host |
| --- | --- | --- | --- | --- | --- | --- |
| **4,000, `55e4f30f`.** Stall | 295, 508 | 45 | | | | |
| **4,000, plain.** Stall | 260, 1,169 | 45 | | | | Three workers of one VM were quarantined in this run, for answering in 30 to 60 ms |
| Prepare | 66, 247 | 18 | 29, 36, 46 | | 6, 2, 1, 91% | |
| Commit | 199, 1,103 | 27 | 98, 107, 115 | 30, 120 | 18, 4, 2, 76% | No tail. The answer came 84 ms after it |
| **4,000, `each`, not waiting.** Stall | 91, 148 | 45 | | | | The prepare took 37, and the commit was durable after 111 |
| Commit | 33, 48 | 10 | 16, 27, 45 | 13, 52 | 23, 2, 1, 73% | Over half stolen, in the three that we read |
| **40,000, `55e4f30f`.** Stall | 967, 1,064 | 45 | | | | |
| **40,000, plain.** Stall | 671, 1,465 | 45 | | | | |
| Prepare | 104, 193 | 18 | 35, 51, 63 | | 24, 5, 8, 63% | 26 to 49% stolen, in four of eight |
| Commit | 524, 1,368 | 27 | 321, 384, 437 | 106, 380 | 61, 16, 13, 11% | 43% stolen in both of the worst two |
| **40,000, `each`, not waiting.** Stall | 247, 655 | 45 | | | | The prepare took 48, and the commit was durable after 237 |
| Commit | 53, 71 | 10 | 55, 89, 174 | 39, 147 | 56, 8, 11, 24% | 52% stolen in the worst, with four times the work |
| A steady call | | 12 | | 31, 193 | 36, 5, 5, 54% | The earlier release had 46, 344 |

A call took 8.3 to 8.5 ms of CPU at 40,000, against 8.9 for `55e4f30f`. Disks were at most 27% busy.

| A restore into new workers, with pieces | Last first call, ms | First calls that lacked pieces |
| --- | --- | --- |
| 40,000, if sandboxes take 8 s to start | 2,808 | 615 |
| If they take 2 s, as in the earlier tables | 5,140 | 15,739 |
| 4,000, with 8 s | 2,432, and **16 were never answered** | 65 |

In that last run two workers of the same VM were quarantined again. The rig's agents with pieces get a 503 there, and do not move as our clients do. Its request alone took 1.0 s, which we did not trace.

**A fault of the rig.** From a rollout's own reopening, p99 at 40,000 was 80, 48, 79 and 183 ms in the first four pauses, and 3.3 to 7.6 s in the last four. The rig named only each slot's first three rollouts, so ever more were never reopened.
That also added to each commit's wave, and probably explains the 5,547 ms of the runs before. It now names more. At 4,000, where it named enough, that p99 was 44 ms.

**What stands in the way.** With `each`, the rounds are down to 100 ms, and the rest is the queue of whichever VM loses half of its time. A plain pause at 40,000 is the workers' wave, in which their loops are asleep for a ninth of the time.
At 4,000 it is the commit's rounds: permissions, votes, the seal, the decision and its witnesses.

### At 100,000

The same code on all 32 hosts, with eight pauses each. **`55e4f30f` could not commit there:** one VM was losing two thirds of its time, and its first commit was refused. So there is no ratio. That VM ran at 0.30 of the median in the run with `each`.

| Phase | Took: median, worst | Hosts done: half, 90%, last | Calls: p50, p99 | Computing, sending, waiting for a core, asleep | The last host |
| --- | --- | --- | --- | --- | --- |
| **Plain.** Stall | 1,440, 1,839 | | | | |
| Prepare | 234, 347 | 103, 146, 188 | | 32, 6, 11, 51% | One host in five of eight, which was not slow or busy. Not traced |
| Commit | 1,184, 1,688 | 462, 548, 1,001 | 138, 459 | 59, 15, 13, 13% | 11 to 37% stolen, and five different hosts |
| **`each`, not waiting.** Stall | 874, 4,441 | | | | The prepare took 175. The rig's fault above added to these too |
| Commit | 109, 195 | 159, 368, 717 | 69, 626 | 51, 8, 12, 29% | The slow VM in five of eight, with 59 to 70% stolen |
| A steady call | | | 45, 491 | 42, 6, 10, 42% | 854 requests got `ledger_busy` in that run's cold start, and none in the plain one's |

A restore into new workers, with 8 s for sandboxes, admitted its last first call in 6.9 s. But **101 rollouts had no answer** when the run ended 16 s later, with no error and no quarantine. We did not trace them.
Each worker's full collections still stop it for 140 ms, about once in 45 s.

### On the commit that is published

**The question.** Does the drill pass at 40,000 on `07dccae7`, which adds some fixes to that code? And with the rig mended, do the stalls hold over 20 pauses?

**The answer.** The drill passed. `each` meets its median at both sizes, and its worst at 4,000. **A plain pause at 40,000 was no better than `55e4f30f` had been half an hour before,** on the same VMs, which now lost more time.

| At `07dccae7` | Pauses | Stall: median, worst | Prepare | Hosts done: half, 90%, last | The last host |
| --- | --- | --- | --- | --- | --- |
| 4,000, `each` | 20 | 79, 146 | 34 | | Its agents started before the cluster was up, by our mistake |
| 4,000, plain | 8 | 236, 312 | 76 | | |
| 40,000, `each` | 20 | 231, 722 | 51 | 67, 111, 170 | 29% stolen or more in ten of 20. We copied files to the VMs during this run |
| 40,000, plain | 20 | 1,031, 2,329 | 188 | 346, 475, 689 | 28% stolen or more in 19 of 20 |
| 40,000, a restore with 8 s for sandboxes | 1 | 5,331 | | 3,112, 3,160, 5,009 | 44% stolen |

From a rollout's own reopening, p99 at 40,000 was 72 ms at the median and 345 at worst, so the rig's fault was the cause of those seconds.
The plain run had 13,603 redirects between its pauses, or 680 for each, against 150 in the run that took 671 ms. We did not find out whether they are a cause of its stall, or only share one with it.
With pieces, about 8,800 calls lacked some in each cycle of 21 s, against 335 in six steady seconds. That is not traced.

In the drill, with the command of the last one, all six promises held over 919,354 replies. Its four stalls were 403, 280, 429 and 485 ms, against 711 to 1,639. A steady call added 52 ms at the median and 355 at p99.
Its cold start drew no `ledger_busy`, with a p99 of 352 ms. The restore's last first call, with whole requests, took 10.5 s. Its client kept to one coordinator throughout.
On one machine, `rollbook drill run full-size` passed at the same commit.

## One commit at every size

**The question.** What are the stalls at 4,000, 40,000 and 100,000 on one commit, with [sealing by shard](sealing-by-shard.md) and workers that hardly collect, beside `55e4f30f`? Does the drill pass on it at each size?
The three sizes take 16, 16 and 32 hosts. They run at once, which costs the same as in turn.

**The answer.** These were the noisiest machines yet, and no target for the stall was met. At 40,000 a plain pause took 0.44 of `55e4f30f`'s time, and at 4,000 just as long. The drill passed at both sizes, and [failed at 100,000](hundred-thousand.md#a-ninth-run), so the rig did not run there.
The code was `fe2b1c2e`. [Performance](../docs/performance.md#checkpoints-under-load) has the stalls.

| Medians, in ms | Prepare | Commit | Hosts done: half, 90%, last | Steady p99 | CPU a call |
| --- | --- | --- | --- | --- | --- |
| 4,000, `55e4f30f` | 158 | 253 | | 286 | 22.0 |
| 4,000, plain | 101 | 295 | 108, 137, 209 | 245 | 20.1 |
| 4,000, `each`, not waiting | 53 | 25 | 22, 42, 79 | 178 | 20.6 |
| 40,000, `55e4f30f` | 1,502 | 2,638 | | 3,370 | 10.2 |
| 40,000, plain | 261 | 1,452 | 591, 747, 1,057 | 1,679 | 8.1 |
| 40,000, `each`, not waiting | 84 | 63 | 143, 258, 594 | 368 | 8.4 |
| 40,000, a restore | | | 2,723, 5,150, 8,205 | | |

- **The model's gain for a plain pause did not show.** It had promised a fifth. At 4,000 the prepare is quicker than the earlier release's, and the commit is slower. The eighth run's code took 414 ms on other machines.
- No worker stopped for a collection of over 5 ms, in 20 pauses or in the restore. Keepers' young collections still took up to 0.3 s.
- At 40,000 the last host had lost 40% of its time or more in 13 of 20 commits. Each cold start that we could read in the rig drew 1,800 to 9,600 `ledger_busy`, and `55e4f30f`'s drew 2,700. The drill's drew none.
- The first run with `each` at 40,000 shared the farm with the run at 100,000. Its first commit was refused for a host that lost over half of its time, and the rig stops there. We ran it again at the end, and it took 0.16 of the earlier release's plain pause.
