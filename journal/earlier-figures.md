# The figures up to release 0.3.0

[The manual](../docs/performance.md) had grown into a diary of twenty commits, in which a reader could not find the present figure. It now gives each figure once, and describes the hardware.
This is the longer record, with the comparisons and finer tables that it leaves out. It is not kept up to date.

Runs that serve the drill's agents passed its checks, except where the text says otherwise. A figure that names no commit was measured at or before `8dc032c`, or at the commit that the manual gives for it.

## Checkpoints under load

16 separate hosts of 4 workers serve requests of about 250 KB. The *stall* lasts from the prepare request until the checkpoint is durable, the last held reply
has arrived and the last queued call has reached the model, less the trainer's 20 s hold. **Bold figures miss their targets.**

These are from [`benchmarks/reopening.py`](../docs/contributing/rigs.md#checkpoints-and-a-restore), which checks no promise, on Linux 7.3. At 40,000 rollouts they cover three runs of three checkpoints at `5254bde`,
and at 4,000 one such run at `85beeb5`. Commit `1b8c8a4` ran between them, on the same VMs. A pair is the median and the worst.

| | 4,000: target | `1b8c8a4` | `85beeb5` | 40,000: target | `1b8c8a4` | `5254bde` | A plain proxy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Stall, s | 0.2 | 0.40, 0.46 | **0.24, 0.43** | 0.7 | 2.1, 2.4 | **1.5, 1.9** | 0.55, 0.69 |
| Until all agents are released, s | 0.15 | 0.30, 0.32 | **0.18, 0.34** | 0.5 | 1.5, 1.9 | **1.5, 1.7** | 0.55, 0.69 |
| CPU a call, idling included, ms | Half | 18.2 | **15.8** | Half | 8.8 | **7.7** | 1.9 |
| Added latency at p50, ms | | 28 | 22 | 9 | 49 | **40** | 6 |
| At p99 | | 102 | 71 | 60 | 280 | **281** | 30 |
| p99 of waits in the 3 s after a reopening, s | 0.15 | 0.11, 0.12 | 0.11, **0.18** | 0.5 | 1.1, 1.2 | **1.1, 1.2** | 0.26, 0.29 |
| Restore, until every first call is admitted, s | 1 | 0.99 | 0.91 | 7.7 | 7.8, 9.7 | **8.1, 8.5** | 5.9 |
| 503s, all while the load began | None | None | None | None | 1 | **27** | |

Since then, held replies [are paced](the-wave.md), at `e2be643`. It ran in turn with the commit before, on VMs that often waited for their cores as long as they ran.
Three hosts had the load that each has at 40,000.

| Before, and now | 3 hosts, 6,667 rollouts | 16 hosts, 4,000 | 16 hosts, 40,000 |
| --- | --- | --- | --- |
| Checkpoints of each | 6 | 3 | 6 |
| Stall before, s | 1.2, 1.9 | 0.42, 0.45 | 2.9, 4.8 |
| Now | **0.83, 0.98** | **0.41, 0.58** | **4.2, 35** |
| p99 of waits after a reopening before, s | 1.1, 1.3 | 0.15, 0.16 | 1.4, 1.9 |
| Now | 0.39, 0.45 | 0.13, 0.13 | **1.2, 1.8** |
| Hosts' TCP timeouts in a reopening, before and now | 13,700 and 25 | 2 and 0 | 64,000 and 500 |

**One host that is starved of CPU can hold a checkpoint for seconds,** and its shards then refuse calls: one of those runs had 20,033 503s. So no gain at 40,000 has been shown.
The journal has [every earlier run](sixteen-hosts.md) and [every later one](the-wave.md#on-16-hosts).

```sh
rollbook drill scale tenfold --warm 70 --hold 20 --play 12 --checkpoints 5 --audit 50 --no-follow
```

That ran once on the same hosts, at `0555168`. All six promises held over 961,459 replies and a restore. The stall was 1.8 s, and 2.5 at worst. 311 requests got 503 `overtaken`, and 88 connections failed.
A worker had at most 381 MB, and a keeper 316.

100,000 rollouts last ran at commit `498cab7`, on 32 hosts at 12,069 calls/s, with no promise broken. Of five checkpoints, the worst stall was 9.3 s.
Added latency was 355 ms, and 1.6 s at p99. The busiest host was 93% busy, and 6,338 requests got `ledger_busy`. No restore was tried.

**The barrier alone meets its target of 1 s at 1,024 workers.** With 64 on each of 16 separate hosts and no calls, `python benchmarks/barrier.py`
prepared and committed in 191 ms at the median of 20, and 761 ms at worst.

## Rolling checkpoints

One roll of three minutes on 16 separate hosts at commit `9efffb4`, with snapshots of 2 s. Time in which a rollout's call is generating is not lost.

```sh
rollbook drill scale today --rolling 180 --checkpoints 1 --restores 0 --warm 60 --play 45
```

| | Target | 4,000 rollouts | Target | 40,000 rollouts |
| --- | --- | --- | --- | --- |
| A rollout's lost time, as a share of ten minutes | 0.3% | 0.16% | 0.3% | 0.18% |
| The engines' calls/s, as a share of their usual rate | 97% | 99.9% | 97% | 99.0% |
| A hold and its release, p50 and p99 | 50 ms at p99 | 34, **113 ms** | 150 ms at p99 | 264, **980 ms** |
| Opening, and committing | | 0.24, 0.42 s | | 0.65, 1.28 s |

The larger run has `tenfold --warm 100`. Its record has two late tries that were served, and that [are now turned away](../docs/reference/api.md#repeated-requests).

## Rewinds

`python benchmarks/rewind.py` rewinds 2,000 rollouts of 30 calls on three hosts. Eighteen rewinds took 1.4 to 3.1 s, with a median of 1.7 s. Meanwhile another rollout's slowest call
took 160 to 450 ms, where 30 ms was usual. That was at `ed58cb5`, on one 32-core Xeon that other work kept at a load average of 30 to 60.

## Snapshots that drop connections

`python -m tests.cluster.measure_adoption` drops the connections of 80 SDK clients at each checkpoint, at an interval of ten times the median reply.
With [adoption](../docs/reference/api.md#adoption), no engine time was wasted and no reply was drawn again, in pauses or in rolls. Without it, at commit
`0f3e9b8`, 21% of the engine's time was wasted and replies were 24% shorter. [The journal](adoption.md) has the runs.

## Generations that an engine aborts

A reply that is continued after an abort wastes 0.03% of the engine's time, and is as long as any other. Starting it again wasted 19 to 20%, and made replies 21% shorter.
[The journal](after-an-abort.md) has the method and the runs, on the stub.

## Generations that a restore or a kill interrupts

`python journal/experiments/lost_generations.py` restores the run or kills a worker at an interval of three times the median reply. With [tokens saved](../docs/reference/saved-tokens.md) at a twelfth
of that interval, mean reply length was within 1.7% of an undisturbed run's in six runs, and 5 to 6% of the engine's time was wasted. With saving off replies were 40% shorter, and 34% was wasted.
[The journal](saved-tokens.md) has the runs, on the stub.

## Cost of a call

[The rigs](../docs/contributing/rigs.md) give these. CPU is in ms a call, as the median and range of three runs, in turn with `1b8c8a4` on an idle 32-core VM.

| | `1b8c8a4` | Now |
| --- | --- | --- |
| Chat at a real rate, 250 KB, with TLS | 7.9 (7.5 to 8.8) | 6.6 (5.9 to 7.4) |
| At three quarters of that rate, without TLS | 8.6 (7.7 to 9.2) | 7.7 (7.5 to 8.0) |
| The same in token-in mode | It cannot keep up | 10.5 (9.9 to 10.7) |
| Chat, saturated, 128 KB | 4.2 (3.7 to 4.3) | 3.2 (2.5 to 3.4) |
| The same with tool calls and pins, at `25cfbfc` | 5.1 (4.3 to 5.3) | 3.2 (2.9 to 3.2) |
| The same in token-in mode, at `25cfbfc` | 15.5 (14.6 to 15.5) | 6.1 (5.1 to 7.8) |
| Millions of instructions: chat, tools, token-in | 17.3, 20.4, not run | 12.0, 12.6, 17.7 |

The target of half is met only in token-in mode, which misses its other target of 1.3 times a chat call. [The journal](least-of-a-call.md) says what is left.
Python 3.13 took 5% less than 3.11, in one run.

### Beside other gateways

CPU in ms a call, from `uv run --python 3.13 benchmarks/cost.py --against agent-lightning --callers 4 256` on an idle VM, at commit `13a646c`.
The gateways run in turn on the same Python, with the same conversations, and with 4 and 256 callers for each of their workers. These are medians of three rounds, with ranges.

| At each one's best number of callers in each round | 128 KB requests | 4 KB requests |
| --- | --- | --- |
| Rollbook, at 256: every process, and three synced copies | 2.28 (2.12 to 2.61) | 1.57 (1.52 to 1.73) |
| Agent Lightning 1.0.2: in memory | 11.38 (10.56 to 12.14) | 2.84 (2.70 to 3.08) |
| Its cost over rollbook's, in the same round | 5.0 (4.4 to 5.3) | 1.8 |
| Target | 1.6 ms and 8 times: **both missed** | 2 times: **missed** |

Agent Lightning is the cheaper peer. In a run at `6a90c53`, where it took 11.6 and 3.0 ms, NeMo Gym on one disk took 24.2 and 10.5, and an aiohttp pass-through 0.71 and 0.36.

Cost falls as more calls share each step. With 4 callers a worker, which does not saturate rollbook, a call takes 3.8 to 4.7 ms.
Half of a call's time is the interpreter's, and [no function has 2% of it](batches.md#the-floor).

## Throughput

`rollbook drill scale saturated` on separate machines at commit `498cab7`, with 4 workers a host and 130 KB requests. So that slow VMs count equally, every row uses the same 16 machines.

| Clusters | Calls/s, summed | Share of linear | The stall of one checkpoint |
| --- | --- | --- | --- |
| Four of 4 hosts | 13,591 | | 0.8 to 1.1 s |
| Two of 8 | 12,748 | 94% | 1.0 to 1.4 s |
| One of 16 | 12,507 | 92%, against a target of 85% | 1.4 s |

![Throughput against hosts](throughput.svg)

The limit was the hosts' cores, of which the stub took about 40%.

## The slowest calls

Added latency in ms during each event, from `python benchmarks/slowest.py` on the one machine, at commit `2ec7ae1`, with nothing else running. It has
4,000 rollouts on 16 hosts, about a minute into their run.

| During | Lasting | Calls | p50 | p99 | p99.9 | Max | Errors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 10 s | 3,045 | 20 | 54 | 74 | 85 | 0 |
| A reopening | 5 s | 1,960 | 20 | 54 | 82 | 93 | 0 |
| A save | 1 s | 781 | 32 | 81 | 97 | 97 | 0 |
| A host's death | 5 s | 2,131 | 17 | 46 | 217 | 263 | 0 |
| A rebuild | 2 s | 734 | 20 | 39 | 70 | 70 | 0 |

Calls that met a pause or went to the dead host are left out, and so is the stub's own lateness. The reopening follows a 20 s hold. With fewer than 1,000 calls,
p99.9 is the maximum.
A first call of 4 MB holds up its worker's other calls for 34 ms, and 52 at worst (`benchmarks/worker.py`, commit `53745a0`).

During deletion and compaction, with 1,500 short rollouts on 3 hosts, p99 was 81 to 143 ms and the slowest call took 120 to 214 ms. Before the deletions
it took 86 to 267 ms. Those are [three runs](compaction-pace.md) of `--parts compaction`, at a load of 15 to 30.

## Overload

`python benchmarks/overload.py --retries 0` offers one worker three times what a whole core serves, in requests of 128 KB. In one run on a busy machine, it refused calls
within 1.7 s, served 77% of the usual calls for each second of CPU, and was back to normal 0.3 s later. A burst of 10 s of work got no 503.
On links of 12 Mbit/s, three times their capacity cost no goodput and no leader ([the runs](admission.md)).

## Failover

From `rollbook drill run peak-reset --phase open` and `peak-silent`, which strike one of 16 hosts at 500 calls/s on the one machine, at the older commit
`805354d`. Each row covers one run with each control store. No call on another host failed.

| The host is | Worst wait on other hosts | Target | A checkpoint commits again after | Target |
| --- | --- | --- | --- | --- |
| Killed | 0.64 s | 1 s | 1.2 s | 10 s |
| Frozen | 1.07 s | 3 s | 5.6 s | 10 s |

With other work keeping the load near 50, two waits of eight missed: 1.85 s for a killed host, and 4.99 s for a frozen one.

On 16 separate hosts at 533 calls/s, `rollbook drill run full-size --outside-faults` at commit `e78eb13` met three power cuts, two of them with the disk erased, and a one-way
partition. All six promises held over 51,352 replies, with 4 checkpoints committed and 1 refused. A request on a worker that was cut off waited up to 47 s, since no
answer could reach it. Commits took 3.2 s, with the gate open, since the drill has clients that go silent at each reopening. [The journal](separate-machines.md#faults) has longer runs.

### Agents on a lost host

`python -m tests.network.measure_agents FAULT plain` or `client`, with one run for each row. It starts 60 agent processes on the two Python SDKs, against three hosts in network
namespaces, with etcd, TLS and a [`dns_name`](../docs/failover.md). A third or more of the agents are on the host that is lost. Each generation takes 1 s, and the slowest call before the
fault took 1.1 s. Other work kept the 32-core machine's load at 48 to 112.

| The host | The agents | Died | Still waiting after 25 s | Slowest call | A checkpoint after 15 s |
| --- | --- | --- | --- | --- | --- |
| Is killed | Unmodified | 0 | 0 | 2.6 s | Committed |
| Is killed | With the client | 0 | 0 | 2.6 s | Committed |
| Loses power | Unmodified | 0 | 20 | | Refused, for 2 doubts |
| Loses power | With the client | 0 | 0 | 9.4 s | Committed |
| Loses power, and leaves agents' last replies in doubt | With the client | 0 | 0 | 9.3 s | Committed. The 2 doubts were gone after 8.3 s |
| Freezes | With the client | 0 | 0 | 9.4 s | Committed |

A generation on the lost host starts again, so a longer one also loses the time that it had run. [The journal](agents-outlive-a-host.md#cost) has the client's cost.

### Partial cuts

`python -m tests.network.measure 3 leader`, and likewise `3 member`, `5 leader` and `5 none`, at commit `25c4e49`. They put a firewall rule on
one of 3 or 5 hosts for 14 s: the host with etcd's leader, with another member, or with none. Each host has two workers in a network namespace, with etcd and TLS.
The traffic is light, at 20 to 40 calls/s and two checkpoints a second. Other work kept the 32-core machine's load at 34 to 60, so the figures are noisy.

The first two figures run from the fault to the end of the last call or checkpoint that failed or took over 1 s. Each is the worst of the four runs, or of
eight where the rule both dropped and rejected. The target is 5 s. None of the 19,427 calls on other hosts failed.

| The host | Calls on other hosts are back after | Checkpoints are back after | Its worker refuses calls after |
| --- | --- | --- | --- |
| Cannot be dialled | 2.8 s | 4.0 s | 2.0 s |
| Cannot be dialled afresh | 2.3 s | 3.0 s | 1.9 s |
| Cannot dial | 2.5 s | 3.4 s | 1.9 s |
| Cannot dial afresh | Never held up | 3.0 s | 2.0 s |
| Has its keeper's port blocked | 2.8 s | 2.8 s | It goes on serving |
| Has a worker's peer port blocked | Never held up | 3.3 s | 2.0 s |
| Receives no packet over 600 bytes | 2.1 s | 3.9 s | 2.1 s |
| Sends no packet over 600 bytes | 3.1 s | 4.2 s | 2.0 s |
| Hears nothing from the others | 1.3 s | 4.7 s | 1.8 s |

These checkpoints use `on_doubt="keep"`. As for any lost worker, one that had a send under way adds up to 4.9 s, and with the default leaves a doubt that refuses checkpoints until it is settled.

## Each interface

`python benchmarks/width.py --seconds 4 --tokenizer HuggingFaceTB/SmolLM2-135M-Instruct` on the one machine, with 3 hosts of one worker, at
commit `2ec7ae1`, beside a soak. First, the median added latency in ms for a lone caller. A range covers plain and streamed calls.

| | 4 KB | 256 KB | 4 MB |
| --- | --- | --- | --- |
| Chat Completions | 9 to 10 | 13 to 16 | 93 to 117 |
| Responses | 9 | 14 | 108 to 117 |
| Messages | 9 | 14 to 15 | 72 to 132 |

| One try each | 100 calls of 4 KB | 30,000 of 4 KB | 4,000 of 250 KB |
| --- | --- | --- | --- |
| List the calls | 19 ms | 881 ms | 156 ms |
| List them with replies | 29 ms | 2.1 s | 832 ms |
| List a checkpoint's calls | 22 ms | 836 ms | 103 ms |
| One rollout's samples | 9 ms | 12 ms | 58 ms |
| All samples | 46 ms | 4.2 s | 4.3 s |
| `rollbook export`, to Parquet | 1.3 s | 6.5 s | 7.7 s |
| Save | 56 ms | 1.5 s | 519 ms |
| Load | 48 ms | 1.1 s | 666 ms |
| An empty host catches up | 1.4 s | 3.4 s | 1.9 s |
| Stop, and start from the disks | 3.6 s | 4.5 s | 3.7 s |
| `rollbook status` | 521 ms | 690 ms | 492 ms |

A new cluster starts in 2.3 s, and `rollbook --version` takes 0.2 s.

One trainer process follows ended rollouts at about 11,000 calls/s, or 2,000 as JSON, and at 5,100 to 6,400 from workers that calls saturate. It deletes 1,850 rollouts/s. Those are
[runs](keeping-up.md) of `python benchmarks/follow.py`, on samples of 61,000 tokens. A run of 100,000 rollouts makes 1,563 calls/s for each of eight [ranks](../docs/ranks.md).

The [trainers' adapters](../docs/adapters.md) take about 3 ms of the trainer's CPU for each rollout, and 0.1 microseconds for each token. A batch that ends all at once is handed over in 46 to 160 ms for 8 rollouts, and in 16 to 22 s for 4,096,
whose save takes 0.4 to 2.2 s beyond the snapshots. Those are [runs](trainer-adapters.md#the-cost-of-the-hand-over) of `benchmarks/handover.py` at a load of 67 to 89.

## An old ledger

`python benchmarks/age.py --dir DIR` feeds 10 million calls with tiny rows to 6 hosts, and compares that ledger with one that is under a
minute old. Both have 4,000 live rollouts. These are medians of three alternating rounds at commit `553c7cd`, on the one machine at a load of 24 to 55.
The target is a ratio of 1.5. [journal/age.md](age.md) has an earlier run of five rounds, in which the p99 missed it, at 1.9.

| | New | Old | Ratio |
| --- | --- | --- | --- |
| Call, p50 and p99 | 10, 21 ms | 10, 22 ms | 1.00, 1.03 |
| Prepare and commit | 36 ms | 45 ms | 1.24 |
| Restore, and a call to each shard | 70 ms | 70 ms | 1.01 |
| Takeover of a killed host's shards | 275 ms | 250 ms | 0.91 |
| Restart of a host, and of the cluster | 1.8, 2.0 s | 2.2, 2.2 s | 1.20, 1.08 |
| A keeper's memory | 107 MB | 113 MB | 1.05 |
| Listing the rollouts to resume | 81 ms | 89 ms | 1.10 |

The old ledger's checkpoint loaded into an empty cluster of 3 hosts and was ready to serve in 2.8 s. All 4,000 rollouts had a reply 3.0 s later. The ended rollouts
were in after 303 s, and only then could a checkpoint be taken.

Deleting half of it took 103 s, and raised the disk from 24.5 to 24.8 GB. That fell to 13.3 GB within 155 s of deleting the checkpoints,
while calls took up to 612 ms.

`python benchmarks/stored.py` measures one copy's files under the drill's traffic, which adds 8.4 KB a turn. A call takes 15.2 KB in rollouts
of 33 turns, and 14.3 KB at 330. Each rollout stores its own first prompt, and a group's repeats of it are 11 to 12% of the bytes at 33 turns.

## Many checkpoints

`python benchmarks/checkpoints.py` keeps 3 and then 864 checkpoints on 3 hosts with etcd. Each has 3.0 MB of metadata, a snapshot id for each of
40,000 rollouts. These are medians of 20 rounds on the one machine, at a load of 39 to 61, so they are noisy.

| | 3 | 864 |
| --- | --- | --- |
| Call, p50 and p99, of which the stub takes 20 ms | 24, 62 ms | 25, 68 ms |
| Abort | 22 ms | 24 ms |
| `keep_last` | 33 ms | 34 ms |
| Commit, and the time that the gate was closed | 102, 34 ms | 106, 35 ms |
| etcd's file, and one host's ledger, at the end | 0.4, 21 MB | 4.3, 799 MB |

## A long run

`rollbook drill soak --duration 3600 --control etcd` passed at commit `a7d17cf`, on the one machine under heavy load. Every promise held over 497,930 replies,
81 checkpoints and 34,334 deleted rollouts. Memory still rose by up to 4 MiB a quarter, and a soak fails at two rises of over 4. One at `2e73d37` [failed so](bugs/a-keepers-memory-creeps.md).
Other work stretched the second quarter's rounds, so its disk figure is high.

| Mean in each quarter, where it grew most | 2nd | 3rd | 4th |
| --- | --- | --- | --- |
| A host's disk without tombstones, MiB | 325 | 310 | 312 |
| A keeper's memory, MiB | 113 | 117 | 117 |
| A worker's memory, MiB | 101 | 103 | 104 |
| A worker's descriptors | 125 | 126 | 125 |

## Other figures

These are from earlier commits, on the one machine under heavy load.

| What | Figure | Command |
| --- | --- | --- |
| TLS between hosts | 9% more CPU a call, and 65% more for TLS clients that connect for each call | `python -m tests.security.measure` |
| Adding a fourth host to three that hold 600 MiB | 8.8 s, with no failed call and p99 up from 34 to 39 ms | `python -m tests.host.measure_moves` |
| Saving 4,000 live rollouts, 279 MB | 6.4 to 7.1 s, and 1.2 to 1.4 s after one more turn of each | `python -m tests.archives.measure` |
| Token-in mode with vLLM, 8 turns | 1 sample a rollout, against 2.75 in chat mode | `python -m tests.engines.measure` |

## The simulator

`rollbook simulate` ran 64,000 fresh seeds at commit `634d0bb`, at about 0.5 CPU seconds each. [Three failed](bugs-simulator.md#sweeps-with-rolls-and-adoption), one by a fault of the oracle. None trained on a reply that its agent lacked.
The last sweep of a million seeds was at `2ec7ae1`, before the simulator built samples, and broke no promise.

## While 0.3.0 was made

### Pauses

16 separate hosts of 4 workers serve requests of about 250 KB. The *stall* lasts from the prepare request until the checkpoint is durable, the last held reply
has arrived and the last queued call has reached the model, less the trainer's 20 s hold.

These are from [`benchmarks/reopening.py`](../docs/contributing/rigs.md#checkpoints-and-a-restore), which checks no promise. They cover three checkpoints at 4,000 rollouts, and nine at 40,000. A pair is the median and the worst.
The targets for CPU are half of what `1b8c8a4` took on the same VMs.

| | 4,000: target | At `85beeb5` | 40,000: target | At `5254bde` | A plain proxy |
| --- | --- | --- | --- | --- | --- |
| Stall, s | 0.2 | **0.24, 0.43** | 0.7 | **1.5, 1.9** | 0.55, 0.69 |
| CPU a call, idling included, ms | 9.1 | **15.8** | 4.4 | **7.7** | 1.9 |
| Added latency at p50, ms | | 22 | 9 | **40** | 6 |
| At p99 | | 71 | 60 | **281** | 30 |
| p99 of waits in the 3 s after a reopening, s | 0.15 | 0.11, **0.18** | 0.5 | **1.1, 1.2** | 0.26, 0.29 |
| Restore, until every first call is admitted, s | 1 | 0.91 | 7.7 | **8.1, 8.5** | 5.9 |
| 503s, all while the load began | None | None | None | **27** | |

One more run, just before `5254bde`, stalled for up to 7.6 s. Today's code also [paces held replies](the-wave.md). That was timed at `e2be643`, beside the commit before it,
on VMs that often waited for their cores as long as they ran:

| | 3 hosts, 6,667 rollouts | 16 hosts, 4,000 | 16 hosts, 40,000 |
| --- | --- | --- | --- |
| Checkpoints | 6 | 3 | 6 |
| Stall, s | **0.83, 0.98** | **0.41, 0.58** | **4.2, 35** |
| The same without pacing | 1.2, 1.9 | 0.42, 0.45 | 2.9, 4.8 |
| p99 of waits after a reopening, s | 0.39, 0.45 | 0.13, 0.13 | **1.2, 1.8** |

**One host that is starved of CPU can hold a checkpoint for seconds,** and its shards then refuse calls: one of those runs had 20,033 503s. So no gain at 40,000 has been shown.

```sh
rollbook drill scale tenfold --warm 70 --hold 20 --play 12 --checkpoints 5 --audit 50 --no-follow
```

That ran once on 16 hosts, at `0555168`. All six promises held over 961,459 replies and a restore. The stall was 1.8 s, and 2.5 at worst. 311 requests got 503 `overtaken`, and 88 connections failed.
A worker had at most 381 MB, and a keeper 316.

```sh
rollbook drill scale reach --routing base-url --read-on r --warm 70 --ramp 30 --hold 20 --play 14 --checkpoints 3 --restores 0
```

That ran once with 100,000 rollouts on 32 hosts, at `763684a` and 13,104 calls/s. All six promises held over 1,411,770 replies. The stall was **1.9 s, and 2.0 at worst,** against a target of 1.
62 requests got 503 `overtaken`. Eight ranks had read an ended rollout after 0.7 s at p50, and **8 s** at p99. [A run with a rack cut off](hundred-thousand.md) has not passed.

### Agents on a lost host

`python -m tests.network.measure_agents FAULT plain` or `client`, recorded at `017617a`, with one run for each row on a busy machine. 60 agents call three hosts by [one name](../docs/failover.md), and each generation takes 1 s. No agent died.

| The host | The agents | Still waiting after 25 s | Slowest call | A checkpoint after 15 s |
| --- | --- | --- | --- | --- |
| Is killed | Unmodified, or with the client | 0 | 2.6 s | Committed |
| Loses power | Unmodified | 20 | | Refused, for 2 doubts |
| Loses power, or freezes | With the client | 0 | 9.4 s | Committed |

### Partial cuts

`python -m tests.network.measure 3 leader` and its variants, at `25c4e49`, put nine kinds of firewall rule on one of 3 or 5 hosts, under light traffic. At worst, calls on other hosts were back to normal after 3.1 s, and checkpoints after 4.7 s.
The target is 5 s. None of the 19,427 calls on other hosts failed. A send that was under way adds up to 4.9 s.

### CPU a call

[The rigs](../docs/contributing/rigs.md) give these, recorded at `e7612ee`. CPU is in ms a call, as the median and range of three runs on an idle 32-core VM. The target was half of what `1b8c8a4` takes, which ran in turn with each.

| | CPU | `1b8c8a4` |
| --- | --- | --- |
| Chat at a real rate, 250 KB, with TLS | **6.6** (5.9 to 7.4) | 7.9 |
| At three quarters of that rate, without TLS | **7.7** (7.5 to 8.0) | 8.6 |
| The same in token-in mode | 10.5 (9.9 to 10.7) | It cannot keep up |
| Chat, saturated, 128 KB | **3.2** (2.5 to 3.4) | 4.2 |
| The same with tool calls and pins, at `25cfbfc` | **3.2** (2.9 to 3.2) | 5.1 |
| The same in token-in mode, at `25cfbfc` | 6.1 (5.1 to 7.8) | 15.5 |

Token-in mode misses its other target, of 1.3 times a chat call. [The journal](least-of-a-call.md) says what is left.

### Single features

These are from one machine, which other work often kept busy. Scripts are in `benchmarks/`.

| What | Figure | Command | Commit |
| --- | --- | --- | --- |
| Added latency at 4,000 rollouts | 20 ms, and 54 at p99. The slowest call during a host's death took 263 ms | `slowest.py` | `2ec7ae1` |
| A lone caller's added latency | 9 to 10 ms at 4 KB, 13 to 16 at 256 KB, and 72 to 132 at 4 MB | `width.py` | `2ec7ae1` |
| 4,000 calls of 250 KB | All samples in 4.3 s, a save in 0.5 s, and a load in 0.7 s | `width.py` | `2ec7ae1` |
| One trainer process that follows the run | About 11,000 calls/s, or 5,100 to 6,400 from saturated workers | `follow.py` | Recorded at `9748516` |
| Rewinding 2,000 rollouts of 30 calls | 1.7 s, and 3.1 at worst | `rewind.py` | `ed58cb5` |
| One worker, offered three times its capacity | It serves 77% of its usual calls, and refuses the rest within 1.7 s | `overload.py --retries 0` | Recorded at `a029cda` |
| A step of 80 rollouts on four stubs, one of them mostly full | 8.6 s, against 16.6 s [by hashing](placement.md) | `placement.py` | `abbc5e2` |
| Engine time wasted by snapshots that drop connections | None | `python -m tests.cluster.measure_adoption` | Recorded at `0dea2bc` |
| By aborts | 0.03% | `aborts.py` | Recorded at `01213fb` |
| By a restore or a kill every three median replies | 5 to 6%, with tokens saved twelve times in between. 34% with saving off | `lost_generations.py` | Recorded at `d9d0542` |
| A ledger of 10 million calls, against a new one | Calls take as long, and a checkpoint 1.24 times as long | `age.py` | `553c7cd` |
| One copy's disk, for turns that add 8.4 KB | 14 to 15 KB a call | `stored.py` | `8dc032c` or earlier |

### The drill, before shares by load

| Rollouts | 4,000 | 40,000 | 100,000 |
| --- | --- | --- | --- |
| Commit, and hosts | `96ce2f2`, 16 | `96ce2f2`, 16 | `8f6adf8`, 32 |
| The median host's stolen time, as a share of its running time | 60% | 25% | 9% |
| Calls a second | 544 | 5,140 | 13,013 |
| Pauses with no injected fault | 20 | 20 | 3 |
| Their stall, s | **0.76, 1.4** (0.2) | **1.9, 5.8** (0.7) | **2.7, 3.3** (1) |
| CPU a call, idling included, ms | 18.6 | 9.6 | 6.0 |
| Added latency at p50 and p99, ms | 24, 109 | 92, 1,241 | 124, 2,815 |
| p99 after a reopening, s | **0.65** (0.15) | **1.1** (0.5) | 3.5 |
| Restore, until every first call is admitted, s | **3.7** (1) | 17 | 12 |
| From an ending until it is read, at p99, s | 0.4 | 5.0 | **8.2** (5) |
| 503s (none) | **31** | **221,942** | **3,542** |
| Replies | 192,988 | 1,747,487 | 3,904,256 |
| The drill's verdict | Passed | **Failed** | **Failed** |

## The stall on one machine

[The rig](../docs/contributing/rigs.md#checkpoints-and-a-restore) gives three hosts five cores, limited links and one worker each, with the load that a worker has in a run of that size. It checks no promise.
With `each`, snapshots end evenly over the last 10 s of a 12 s hold. `b498c144` and 0.3.0 ran in turn, three times, on a 32-core VM.

```sh
python benchmarks/variants.py --all "--routing base-url --checkpoints 3 --restore 0" plain=. each=". --early 10 --admit 1 --prepare '{\"name_sending\":true}'"
```

| Median and worst of 9 or 18, in ms | 4,000 (`--rollouts 188 --uplink 4`) | 40,000 | 40,000 with `--steal 0.3` |
| --- | --- | --- | --- |
| 0.3.0 | 185, 218 | 796, 1,073 | 1,460, 2,030 |
| A plain pause | **198, 449** | **808**, 1,178 | **1,158, 1,616** |
| With `each` | **151, 387** | **298, 633** | **534, 887** |
| From a rollout's own snapshot to its reply, p99 | 25, **4,349** | 52, **4,374** | 96, **4,663** |

The targets are 150 and 700 ms for a plain pause, and 100 and 250 with `each`. The floors are about 130 and 370, and 100. The three waits of over 4 s came in one checkpoint, in three clusters at once.

## The drill before the congestion control

Separate hosts of 4 workers serve requests of about 230 KB. The *stall* lasts from the prepare request until the checkpoint is durable, the last held reply
has arrived and the last queued call has reached the model, less the trainer's 20 s hold.

```sh
rollbook drill scale today --routing base-url --warm 60 --ramp 30 --hold 20 --play 10 --checkpoints 20 --audit 30
rollbook drill scale tenfold --routing base-url --warm 60 --ramp 30 --hold 20 --play 10 --checkpoints 20 --audit 30
rollbook drill scale reach --routing base-url --read-on r --warm 70 --ramp 30 --hold 20 --play 14 --checkpoints 5 --audit 80 --rewind 2000 --roll 60 --outside-faults --save-to s3://runs/reach
```

Each ran once. A pair is the median and the worst, and targets are in brackets.

| Rollouts | 4,000 | 40,000 | 100,000 |
| --- | --- | --- | --- |
| Commit, and hosts | `96ce2f2`, 16 | `96ce2f2`, 16 | `8f6adf8`, 32 |
| The median host's stolen time, as a share of its running time | 60% | 25% | 9% |
| Calls a second | 544 | 5,140 | 13,013 |
| Pauses with no injected fault | 20 | 20 | 3 |
| Their stall, s | **0.76, 1.4** (0.2) | **1.9, 5.8** (0.7) | **2.7, 3.3** (1) |
| CPU a call, idling included, ms | 18.6 | 9.6 | 6.0 |
| Added latency at p50 and p99, ms | 24, 109 | 92, 1,241 | 124, 2,815 |
| p99 after a reopening, s | **0.65** (0.15) | **1.1** (0.5) | 3.5 |
| Restore, until every first call is admitted, s | **3.7** (1) | 17 | 12 |
| From an ending until it is read, at p99, s | 0.4 | 5.0 | **8.2** (5) |
| 503s (none) | **31** | **221,942** | **3,542** |
| Replies | 192,988 | 1,747,487 | 3,904,256 |
| The drill's verdict | Passed | **Failed** | **Failed** |

![Stall against rollouts](stall.svg)

At 40,000, [one checkpoint lacked three held replies](bugs/a-timed-run-lacks-three-held-replies.md) that their clients had read. A slow host was quarantined,
and the drill's agents, which keep their URL, got 98% of the 503s from it.

At 100,000, a host lost power during the roll, and then one of four racks was cut off for good. The plot, the latencies and the 503s include that time.
Every checkpoint committed at its first try and was saved, in 26 to 100 s. The two pauses without the rack stalled for 16 and 10 s. Before the faults, readers were at most 3.1 s behind,
and a rewind of 2,000 rollouts took 0.7 s. [The drill failed](hundred-thousand.md#the-whole-run) for one reply that was read and recorded as unconfirmed, and for 63 waits of over 30 s.

## While 0.4.0 was made

[Where the time goes](where-the-time-goes.md) has the stalls, and [Second sight](second-sight.md) the other gateways.

### CPU beside an earlier release

[`benchmarks/beside.py`](../docs/contributing/rigs.md) with `--warm 8 --seconds 12`, in turn with `1b8c8a4` on an idle 32-core VM. CPU is in ms a call, as the median and range of three runs. The target was half.

| Chat calls | `595eed4` | `1b8c8a4` |
| --- | --- | --- |
| `rate --tls`, 250 KB | **7.1** (6.7 to 7.5) | 7.9 (7.4 to 8.8) |
| `saturated`, 128 KB | **2.8** (2.8 to 2.9) | 3.4 (3.3 to 3.9) |

[Earlier runs](earlier-figures.md#cpu-a-call) put a token-in call at **1.4 to 1.9** times a chat call, against a target of 1.3, and timed single features.

### Long runs

`rollbook drill soak --duration 3600 --control etcd` passed at `72cd73b`, over 528,216 replies and 90 checkpoints. Memory rose by at most 3.4 MiB a process in the last quarter.

The simulator ran 50,000 fresh seeds on the commits up to `71b3fa6`. [Eight still fail](simulator.md): two train on an unread reply under a listed [assumption](../docs/assumptions.md),
three leave out a proven reply, one gets a needless 503, and two are gaps of the oracle.
