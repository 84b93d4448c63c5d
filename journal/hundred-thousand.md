# 100,000 rollouts on 32 hosts

**The question.** What breaks first at 100,000 rollouts, with racks, five etcd members, the new admission and eight ranks of readers? None of those has run on over 16 hosts.
The load is 12,500 calls and 3 GB a second, so it needs 32 hosts and 14 machines of agents.

Two runs at `763684a`, on 8-core VMs: 32 hosts of four workers in four racks, the trainer, and one machine of readers. Neither had a restore, a roll or saves.

```sh
rollbook drill scale reach --routing base-url --read-on READERS --warm 70 --ramp 30 --hold 20 --play 14 --checkpoints 3 --restores 0
```

## With no fault

All six promises held over 1,411,770 replies. The median VM's stolen time was 9% of the time that it ran, and the worst's 58%.

| | Now | At `498cab7` | Target |
| --- | --- | --- | --- |
| Calls a second | 13,104 | 12,069 | 12,500 |
| Stall, median and worst of three, s | 1.87, 1.97 | 9.3 at worst | 1 |
| Of that, prepare and commit, with 51,000 held replies | 1.48, 1.70 | | |
| Added latency at p50 and p99, ms | 52, 254 | 355, 1,600 | |
| p99 at a reopening, ms | 645 | | |
| 503s | 62 `overtaken` | 6,338 `ledger_busy` | None |
| CPU a call in workers and keepers, ms | 5.4 and 2.7 | | |
| From an ending until its rank had read it, at p50, p99 and worst, s | 0.7, 8.0, 12.0 | | 5 |

The earlier run sent calls to random workers and had a dearer stub, so not all of the gain is the system's. The busiest reader used 28% of a core, so the readers' tail is a wait. We did not trace it.

## With a host's power lost, and then its rack cut off for good

The same cluster, with 100 s before the first of two checkpoints. The rack held the first eight hosts of the file. **The drill failed, and never read the ledger, so it says nothing of durability.**

The 24 other hosts went on serving. Every shard had its third copy again within three minutes, and 6,232 requests got `ledger_busy`.

| What broke | Why | Since |
| --- | --- | --- |
| `rollbook status` timed out, cancels took 6 to 10 s, and readers were up to 55 s behind | The trainer's client waited 2.5 s for each silent host in turn. Racks of two or three hosts had hidden that. We did not trace the readers | It probes the next hosts together. That has not run at this size |
| 27 replies were sent after their rollout was called off | In the five that we read, the late cancel had not been answered yet. In the whole run, three replies came after an answer, by at most 25 ms, as one that is being sent may | The same |
| Both checkpoints were refused as `in_doubt` | The lost workers' sends were in doubt, and the drill settled none. It tries for only 3 s before a pause, which one silent host uses up | It watches for doubts throughout, and retries a refusal |
| 16,436 calls waited over 30 s | 16,173 clients timed out on the lost rack. The drill's agents are plain sockets, which a host that is cut off cannot tell. The others are not accounted for | They leave a worker after two failed probes, as our clients do |
| 363,940 connects timed out | Its agents keep trying the lost hosts | The same |
| The ledger was never read | The drill's listing asks one fixed worker, which was in that rack | It fails over, through the client's transport |

About 50 s after the rack came back, one status had 29 of 128 workers reporting and no shard sound. The next, 8 s later, had all that were running. There was no load, and we did not find the cause.

## A drill that outlasts faults

| Choice | Instead of | Why |
| --- | --- | --- |
| The trainer cues the other machines | A timetable that each follows alone | A refused checkpoint or a slow listing ended the run |
| The trainer probes the workers, and records each outage as a fault | The blanket `outside_faults` of other drills | That turns off the checks of timing for the whole run |
| Only the trainer polls the status for doubts | Each machine of agents, twice a second | A status asks every worker and shard |
| The agents share the clients' probe times, but not their code | `Route` | It is built on aiohttp, and these agents need raw sockets to know what their kernel took |
| The rewind comes between the first checkpoint and its restore | Anywhere | One snapshot serves both. So this drill checks no checkpoint of a second life |
| The judge keeps one copy of each id, and forks only as memory allows | Three forks | A record of 142,213 requests took 456 MB, and each fork copied up to 372 MB. At 4 million that is over 40 GB. They are now 292 and 223 MB |

Rehearsals had eight hosts in four racks of network namespaces. They showed that with the first rack cut off, every save took 5 s longer, since the client forgot which workers were silent. It now remembers.
With 400 rollouts of full size, the first save wrote 83 MB and later ones about 20 KB a call. So 100,000 need an archive of about 70 GB.

## The whole run

**The question.** Does every promise hold at this size with saves, a rewind, a restore, a roll, a lost host and a lost rack in one run? Rehearsals of 5,000 rollouts on one machine pass, and so did
smaller ones before the run above failed. It needs the same 48 machines.

It ran twice, and **failed the drill both times.** A host lost power during the roll, and was started 15 s later. Its data was not on the disk that drops unsynced writes, so this did not test fsync.
About a minute later, before the roll's commit, the first rack was cut off for good. Every checkpoint committed at its first try, and was saved.

| | `cb4c805` | `8f6adf8` |
| --- | --- | --- |
| Replies | 3,779,557 | 3,904,256 |
| Stalls of three pauses before the faults, while saves ran, s | 2.1, 2.2, 2.5 | 1.9, 2.7, 3.3 |
| Of two without the rack | 11.8, 15.2 | 15.7, 10.5 |
| From the cut until the roll had committed, s | 35 | 32 |
| Saves of 4 to 7 GB, s | 127 to 221 | 26 to 41 |
| Readers' worst lag before the roll, and after, s | 24, 147 | 3.1, 19 |
| `ledger_busy` before the faults | 18,537 | 0 |
| A rewind of 2,000 rollouts, s | 0.79 | 0.71 |
| Others' p99 before and during it, ms | 392, 444 | 405, 613 |
| Workers in the first status, of 128 | 1 | 128 |

Between them came [bounded reading in saves](what-a-save-reads.md), [a sliding window for readers](sliding-window.md), [a calmer hand-over](starved-hosts.md), and a status that waits while answers still come.
Those pages time each by itself. The readers also got a machine of their own, where they had shared the S3 gateway's, so their gain here is not all the window's.

The first run's violations were [mostly](bugs/drill-doubts-a-rolls-unconfirmed-calls.md) [the drill's](bugs/drill-adds-a-late-reply-to-the-wait-for-the-model.md). The second had two kinds, and we changed no check for either.

| Violation | What the record shows | What it does not |
| --- | --- | --- |
| One reply was read, and recorded as abandoned and unconfirmed | Its client sent the next request at once, and reset 30 ms later. The manual allows this when a reset overtakes the acknowledgement | That the two shared a connection, or that no acknowledgement arrived |
| 63 calls waited over 30 s | The five that were listed left one generator within 0.25 s, 4 s before the cut, for five sound hosts. Hundreds of connections failed in those seconds. Three reached the model after 31 to 35 s | When their last bytes reached the host, which starts the deadline. Rows have `arrived_at`, but the drill keeps it only for a sample. We did not read the other 58 |

Without the rack, 24 hosts carry the whole load, refill a quarter of the copies and save, so p99 stayed at 2 to 12 s against a target of 3. We did not trace the two long stalls.
In the second run the prepare grew from 0.4 to 1.8 s while saves ran, which is the next thing to trace.

## A third run

**The question.** The drill now has [each socket's evidence of loss](lost-packets.md), a commit waits longer for acknowledgements, and [slower hosts get less load](where-the-stall-goes.md). Does the same run pass now?
At 40,000 it does, but the violations came only at this size. The agents get 28 machines of 4 cores, in place of 14 of 8, since their links were the limit and not their cores.

That run, at `1c363e1`, was given up with no verdict. Its S3 store failed reads, so no rollout could be deleted. Its roll reached its limit, since 17 machines timed out listing the uncut rollouts, which is now fixed.
Its three pauses took 2.8 to 3.1 s to prepare and commit. We also profiled four hosts while the roll was stuck.

A fourth, at `9acd8e9`, went back to 14 machines of agents. [Performance](../docs/performance.md) has its figures. The power loss again did not test fsync.

| | Second run | Fourth |
| --- | --- | --- |
| Stalls before the faults, s | 1.9, 2.7, 3.3 | 4.1, 6.0, 3.4 |
| Without the rack | 15.7, 10.5 | 7.3, 3.7 |
| From the cut until the roll had committed, s | 32 | 38 |
| Restore, until every first call is admitted, s | 12 | 58 |
| Saves of 2 to 7 GB under load, s | 26 to 41 | 53 to 79 |

**The clean stalls got worse.** In the one prepare that we read, 2.7 of 3.0 s went to closing, where the median worker took 0.5 s. A close waits for replies under way to be acknowledged,
so congested links to the agents would explain it, and the restore's tail too. That is not proved, and the runs were on different VMs.

**It failed the drill,** on promise 1. The roll named two calls as unconfirmed whose clients had not reset or gone silent, by their record. We did not trace them, and changed no check.
The other five promises held. Five waits of over 30 s were excused by their own sockets' lost packets.

## A rack's loss on four cores

We tried to reproduce the long waits on one machine: eight hosts of two workers in four racks of network namespaces, with etcd, the stub and the agents, all on four cores that other work shared.
The drill had one restore and six pauses of 7 s, and the first rack was cut off for good after the second. Each column is one run.

| Rollouts | 1,000 | 4,000 |
| --- | --- | --- |
| Replies | 16,568 | 50,029 |
| Prepare and commit before the cut, s | 0.8, 1.9 | 7.3, 9.2 |
| After it | 0.7 to 3.3 | 9.2, 14.0, 14.1, 31.7 |
| Restore, until every first call is admitted, s | 2.4 | 10.3 |
| Waits that the drill found within 30 s | 18,893 | 60,999 |

All six promises held in both, so no wait over 30 s was reproduced. In the second, one checkpoint was refused as `in_doubt` just after the cut. Its own generator was up to 4 s late, and we did not trace its stalls.

## What 250,000 on 64 hosts would need

These are estimates from the second run, and from the barrier alone. We did not run the simulator at that size.

| Limit | At 250,000 | Remedy |
| --- | --- | --- |
| CPU | 490 calls/s a host, against 410 here and 540 without the rack, where 8 cores shared with the stub were too few | 16 cores and eight workers a host, so that a rack can be lost |
| The barrier | 256 workers. With no calls, 1,024 took [191 ms](earlier-figures.md) | None |
| The commit | 130,000 held replies, and it waits for the slowest acknowledgement. At 40,000, three already seem to have been 3 s late | Rolls |
| The coordinator | It serves its own wave, and a slow one gave the worst stall at 40,000 | A worker that takes no calls |
| Readers | 2.5 times a third of a core, for each of eight | 16 ranks |
| Saves | A first one of 66 GB, and about 0.6 GB a second after that | A store that is faster than one gateway |
| Listing the whole ledger | 8,000 to 21,000 rows a second through one worker | List by shard |

## A fifth run

**The question.** With a congestion control, leads that follow load, and pauses that end for each rollout, does the whole run pass at 100,000? This time the host that loses power has its ledger on a disk that drops unsynced writes.
And where does a checkpoint's time go at that size, and on 64 idle hosts? The load needs 32 hosts and about 110 cores of agents, and the same machines make the 64 hosts.

**It failed,** at `94020463`, on 32 VMs of 8 cores with 28 of 4 cores for the agents. Three faults were the rig's own:

- The S3 store ran out of volumes in the first save, which was over 11 GB. So the run had no saves.
- The drill sent its 39 reopenings one after another. Each answer took 0.7 s or more, so six pauses outlasted their limit, and the run never reached its roll. They now overlap, as the client's do.
- The disk that can lose power has 8 GiB, and a host needed 11. It filled, and its shards went on with two voters.

```sh
rollbook drill scale reach --routing base-url --read-on READERS --warm 70 --ramp 30 --hold 20 --play 14 --checkpoints 5 --audit 80 --rewind 2000 --roll 60 --outside-faults --save-to s3://runs/reach --each
```

Promises 2, 3, 4 and 6 held over 3,771,365 replies, through a rewind, a restore, a power loss that dropped unsynced writes, and a rack's loss 35 s later. The other two did not.

| Violation | What the record shows |
| --- | --- |
| Five calls were not in a checkpoint, though the model had finished them 2.1 to 2.5 s before their reopening | All were on one worker, just after a pause that outlasted its limit. Their clients got them only after their own reopening, as calls of the next epoch. No snapshot had them, so nothing was lost: [the check was wrong](bugs/unread-replies-taken-for-held.md) |
| Two replies were sent 2.2 and 2.8 s after a retry or a cancel | [Traced later](bugs/replies-after-a-retry.md) |
| 282 calls waited over 30 s | The five that were listed came in a pause, and were then held up for a shard. One shard had lost a voter to the full disk and another with the rack, and stalled for 50 s. We did not read the rest. [Since traced](bugs/replies-wait-in-turn-for-a-stalled-shard.md) |

| What else it showed | Since |
| --- | --- |
| Leads moved 337 times in nine minutes, back and forth among keepers that were all 60 to 70% busy | A lead moves only from a keeper that is late, to one that is far prompter |
| That stalled shard's new copy had been filling for 105 s, giving way to calls | A shard that lacks a copy [refills faster](filling-a-copy.md) |
| A sixth of a keeper's loop went to finding new endings among all its rollouts | It looks only at those that have changed |
| A worker's profile had one very long collection of garbage | [The collector](collector.md) |
| With no fault, p99 was 2.9 s, the first plain pause stalled for 12.5 s, and the restore's last call took 27 s. The busiest worker ran at 80% and the busiest machine at 83%, of which the VM's own networking took over a core. 443,803 requests got `worker_busy` in all | Open. These hosts have too little slack for a wave at this CPU a call |
| Reading 1.9 million rows back took 240 s | Open |

## A sixth run

**The question.** The fifth run never saved or rolled. With its rig mended, does every promise hold at this size through saves, a roll, a power loss and a rack's loss, and what is slowest in each?
One machine has a tenth of the cores that this needs. It takes the same machines, and five more for the store.

**It failed again,** at `21e999ba`, but it reached its end. The store was five SeaweedFS machines, each with a gateway. The host that lost power was moved to a larger disk before it started again.

```sh
rollbook drill scale reach --routing base-url --read-on READERS --warm 70 --ramp 30 --hold 20 --play 14 --checkpoints 5 --audit 60 --rewind 2000 --roll 60 --outside-faults --save-to s3://runs/reach --each --go-on
```

| Step | Seconds | What the record shows |
| --- | --- | --- |
| A steady call, at p50 and p99 | 0.12, 0.7 | Workers took 4.4 ms a call, and keepers 2.0. The busiest machine ran at 85% |
| The first pause, a plain one | 1.8 | It had been 12.5 in the fifth run. Nothing got `worker_busy` before the rack's loss |
| A restore, until its last first call | 25 | For 15 s the fleet served half its usual calls |
| Three pauses with `each` | 9.4, 10.8, 2.5 | The median queued call took 0.1 s. **The last was always on one of two hosts.** The second began 5 s after the power loss, and its prepare took 6.0 |
| A roll, with the rack cut off as it commits | 9.3 to commit | A hold and its release took 1.3 s at p99 |
| Two pauses without the rack | 30.4, 21.7 | The same slow host, which had also been given two leads and three copies. One more outlasted its limit |
| Seven saves | 53 to 143 | 26 GB for the first, and 4 to 16 for each other |

So at this size **the stall is the queue of one slow host**, which nothing took load from.

The second timeline's ledger was never read, so the run says nothing of its durability. A worker that served a listing on the idle cluster answered a ping in 30 ms, where others took 4. It was quarantined for that, and the listing broke off.
One more reply was sent 3.5 s after its retry, on a slow host. Six calls without the rack seemed to wait for 30 to 38 s. With no rows, the drill could not tell their wait for admission from that of their replies.

The 24 remaining hosts ended with 20 GB each, all of it live: the drill deletes no checkpoint, and so frees no row.

## A seventh run

**The question.** Does [the new shedding](shedding.md) take load from a slow host here, without running away as the last did on real machines? Does every promise hold, with the whole ledger read?
And on the same machines, in two halves and then whole: what do a prepare of one round, cheaper calls and the changes to a restore gain beside `55e4f30f`?

**It passed,** at `92b3862b`, with the same command and faults as the sixth. All six promises held over 4,351,097 replies and seven checkpoints, each of them saved.
The drill at first loaded its own record wrongly, and added the ledger's rows to later checkpoints. We ended that check, mended the loader (`e0a16a2c`) and checked the same record again.
Since the sixth run, [three of the drill's rules](reviewing-the-checks.md#three-looser-rules-of-the-drill) had also been loosened, and the pass may rest on two of them.

| Seconds | Sixth run | Seventh |
| --- | --- | --- |
| A steady call, at p50 and p99 | 0.12, 0.7 | 0.10, 0.6 |
| Its p99 in the roll, while a save runs | 1.7 to 3.5 | 0.8 to 2.0 |
| The first pause, a plain one | 1.8 | **3.8.** Its coordinator had no connections yet, and its prepare took 2.6 |
| Three pauses with `each` | 9.4, 10.8, 2.5 | 2.7, 1.6, 1.7. Two tries before the second were refused, as a host had just lost power |
| Two without the rack | 30.4, 21.7 | 4.0, 7.9 |
| The last queued call after those five commits | 2 to 29 | 0.8 to 3.1 |
| Other racks' p99 in the half minute after the rack's loss | 4.4 to 10.8 | 3.0 to 5.9 |
| A restore with whole requests, until its last first call | 25 | 25 |
| Requests that got `worker_busy` or `ledger_busy` | 4,317 | None |
| Listing the ledger's first 950,000 rows | 48 | 17 |

These are single runs on different VMs, and many changes lie between them. Shedding is the likely cause of the shorter stalls, since the same hosts no longer come last. We did not count its redirects.

**What stands in the way.** Without the rack, 24 hosts serve 11,500 calls a second at 0.6 s each, so they have no slack. A restore's wave is bound by the workers' CPU, a third of it for reading histories that they have not seen.
The drill's stalls are longer than [the rig's](where-the-time-goes.md#with-a-prepare-of-one-round). Its hosts also save, serve readers and run a dearer stub.
**And each of its prepares went to another worker,** which had not been [looking ahead](standing-watch.md), and so took 0.4 s or more. The client leaves a worker that says that it is behind, which is the likely cause. The rig keeps to one.

## An eighth run

**The question.** Does the run still pass once the drill's two looser rules are strict again? Why did 101 rollouts get no answer after a restore in the rig, and does a client now keep to one coordinator?
All three showed only at 100,000 rollouts, which need 32 hosts. The same machines then make 64 idle hosts, whose barrier has not been timed since it lost its rounds.

**It failed,** at `69f3de80`, with the same command and faults. Five promises held over 5,454,801 replies. Six calls of 5.9 million waited 30.2 to 34.1 s, and the five that were listed all came after the rack's loss.
So the seventh run's pass did not carry over. These VMs also lost more time, and we cannot say how much of the failure is theirs and how much the stricter rules'.

| What it showed | Since |
| --- | --- |
| Prepares took 0.17 to 0.27 s, and the run's first 0.52, against 0.4 or more and 2.6. The client kept to one coordinator | |
| Six keepers stopped with "Bad file descriptor" while they filled new copies | A thread used a segment's descriptor after it was closed. Fixed in `7b7589c0` |
| Without the rack, four pauses outlasted their limit and one prepare was refused. The two that committed stalled for 11 s | One reopening in four went to the lost rack, and the wait for quiet rollouts never ended beside a slow worker. Both were found by reading, and fixed in `e0441347` |
| Two calls reached the model 29.3 s after their worker read them, and were sent 0.8 and 1.5 s before that | Open. One machine's clock was then off by up to 5.9 s, through a fault of the drill that is mended (`5beff884`), so those two are uncertain |
| Two retries got their replies after 40 s, across two pauses in a row. Neither waited for the model | The drill now counts such retries as not judged (`72f4c6aa`). This run failed by the rule that it had |
| 67,409 requests got `ledger_busy`. About 45 of 64 shards had two voters, and each burst matches one surviving host that fell 5 s behind | Open. The survivors were 80% busy, and one had 41% of its time stolen |
| The refused pauses made the run three minutes longer, so the hosts' disks filled, and 85,727 requests got `disk_full` | The drill deletes no checkpoint |

**The 101 rollouts were late, not lost.** The rig now waits longer, and names what each late rollout waits for. In a restore of 100,000 none went unanswered. But 647 had no reply after 19 s.
In each that we read, the model had ended the reply 16 to 18 s in, as the rig ends all generations, and the reply came 1 to 5 s later from one of a few slow hosts. The last first call took 14 s, and the median host's 2.9.

An idle checkpoint on 64 hosts of 16 workers took 440 ms at the median of 12, and 190 for a trainer that does not wait for the commit.

**Our own waste.** A search through the record hung for ten minutes, in which all 67 machines stood idle.

## A ninth run

**The question.** Does it pass with those fixes? It ran at `fe2b1c2e`, with the same command, while 58 more of our machines timed [the smaller sizes](where-the-time-goes.md#one-commit-at-every-size).

**It failed, and never reached its roll.** The hosts had far less CPU than the load needs: the median one lost a third as much time as it ran, and three lost more than they ran. In the first run those figures were 9% and 58%.
The p99 was 8 s before any pause or fault. The first checkpoint stalled for 27 s, and all ten tries at the next were refused.

| Promise | Over 2,526,762 replies |
| --- | --- |
| Durable, continuous, never wrong, seen | Held, through a rewind, a restore and a power loss |
| Exact | **Broken five times.** A reply was sent 2 to 12 s after its client's retry or cancel. In the four retries both tries got the same call. Each was read by its client, and four were on the two hosts that lost most time. The one checkpoint had no wrong row |
| No wait over 30 s | **Broken 461 times.** The five that were listed were on the host that lost most. They reached the model within 1.1 s, and their finished replies then waited 34 to 40 s |

No keeper crashed. Neither violation is traced, and neither has a test.

**We cannot say that the new code had no part in it.** At 40,000, on machines as bad, it stalled for less than half as long as `55e4f30f`. But we did not run the eighth run's code beside it.
Starting both groups of machines at once was a mistake: they may have taken time from each other, and no time was left for a run alone.

## A tenth run

**The question.** A worker's load on a shard is now [bounded](bounded-load.md), a late answer counts, and [one rule](unfit-hosts.md) says which host is unfit. Does the whole run now keep the first and fifth promises, which the last two broke?
If not, what does each violation come from? On one machine both kinds of failure have stopped showing, but it has a tenth of the cores that this load needs. The run takes the machines of the sixth, with two more for the store, and the same command.

**It failed the drill,** at `a319268f`, over plain HTTP, but no row was wrong and no reply was lost. It reached its end: a rewind, a restore, a power loss that dropped unsynced writes, a roll with the rack cut off, and seven checkpoints, each of them saved.
Two hosts lost 59% and 80% as much time as they ran, and the median survivor 7%. We judged the record twice, since the drill [got stricter](checks-on-real-clusters.md) that day.

| Over 4,770,094 replies | By the rules that it ran with | By the stricter ones |
| --- | --- | --- |
| Exact | Held, with 1,236 late replies not judged | **Five replies were sent after a retry.** 106 were not judged |
| Durable | **Three samples were "no longest run"** | Not judged again |
| Continuous, never wrong, seen | Held | Not judged again |
| No wait over 30 s | Held, with 38 excused by their rows | **Broken 39 times** |
| The readers catch up | **Seven of eight did not** | The same |

| Violation | What the record shows | Cause |
| --- | --- | --- |
| 39 waits of 30 to 45 s | Each was queued by a pause for 12 to 25 s. 38 were then still waiting, with no answer, when the run ended, and one got its reply at 30.4 s | The way to the model and the finished reply each had 29.5 s. [A call now has 30 s in all](bounded-load.md) |
| Five replies 1.2 to 19 s after a retry | None had a key. Four retries went to a slow worker or shard, and then got the very same call. The fifth call's three retries were refused with `ledger_busy` by another worker, and its reply went to the socket that it had left | A retry calls off a try only once it reaches the shard. That is the [known issue](../docs/known-issues.md) of a bare SDK |
| Three samples | Both rollouts had `ambiguous` links, whose only candidate the record lacks | A timed run dropped that field. The drill now keeps it, but this record cannot show that it was the cause |
| Readers up to 95 s behind | Their one machine was 87 to 93% busy from the roll on, though the eight ranks used only 2.5 to 3.9 of its 8 cores. They read no faster once the calls had stopped | Probably that machine's own networking. The next run gives them four machines |

| What else it showed | Cause |
| --- | --- |
| After the rack's loss, one commit was refused after 23 s, and another took 10 s. Most `ledger_busy` refusals, and all but 8 of the 268 `ledger_unavailable`, came from two hosts | Those two were the remaining voters of two shards, and one of them was the host that lost 80%. With two voters, every write waits for the slower. Its copies were not rebuilt for `rebuild_after_s`, and filled about 200 to 250 s after the loss. That is probably the eighth run's `ledger_busy` too |
| Other racks' p99 was 2.4 to 4.2 s for 25 s after the loss, where the promise is 3 | The survivors were about 90% busy. The promise needs room for the whole load |
| Leads moved about 170 times, mostly to and fro | A keeper that has handed a lead over takes it home about 30 s later |
| 74,000 requests got `disk_full`, and one queued call took 12 s | The disk that can lose power has only 8 GiB |
| Stalls were 2.1 s for the plain pause, and 12.4, 7.2, 0.7, 5.9 and 22 s with `each` | The only one with no fault or full disk near was 0.7 |
| After the restore, the p99 was up to 5 s for 30 s | The wave is bound by the workers' CPU. The hosts that came last in each round were the two that lost most time, which would explain an earlier run's slow host too |

It used 138 core-hours. The record, of 5.9 GB, went with its machine once each violation's tries and rows had been copied out.
