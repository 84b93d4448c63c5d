# Where the stall goes on separate machines

The commits that were measured here were not kept. The same changes were made again for 0.4.0.

**The question.** Which round of a prepare and of a commit takes the time at 4,000 and 40,000 rollouts, and does it wait for the coordinator, the control store, one slow host or the agents' links?
One machine has no round trip, no stolen cores and no links that are limited in packets, and has twice promised too much. The stall is that of the slowest of 64 workers, so this needs all 16 hosts.

**A second question.** One slower host set every round. Do shares by load and the shorter rounds cure that, where hosts differ by themselves and not by a rig's setting? That needs the same 16 hosts at 40,000 rollouts.

**The answer.** At 40,000, one slower host set every round, and the coordinator's own calls came next. The control store took 5 to 14 ms a write unless its coordinator was busy.
A round costs turns of busy loops, and not round trips.

## The first trace

Every prepare and commit now [logs its rounds](../docs/operations/monitoring.md#logs). These are from `a8c55c3` on 16 hosts, in ms. At 40,000, saves ran.

| | 4,000 rollouts, three pauses | 40,000, four: the median | 40,000: the slowest |
| --- | --- | --- | --- |
| Roll call | 10 to 19 | 21 to 28 | 114 to 353 |
| Close | 13 to 30 | 12 to 72 | 150 to 479 |
| Doubts again | Not needed | 12 to 37 | 39 to 161 |
| Release | 91 to 148 | 368 to 412 | 728 to 1,148 |
| Seal | 24 to 38 | 21 to 73 | 117 to 315 |
| Calls still waiting after the commit | None | | 0 to 680 |
| **Stall** | 218 to 318 | | 1,859 to 3,005 |

The slowest was nearly always the same host. It was never quarantined, and its keepers gave up no lead.

**The prepare that grew while saves ran** has a cliff in it. Calls stood aside for 0.25 s after each step. Once the slow host's roll call took longer, all began again, and every later round met a full load:
the median close went from 12 to 72 ms, and a write from 11 to 149. Saves also added to each round: on one machine they took a quarter of the keepers' CPU in a prepare.

## Each change

Unless it says otherwise, a row is from `benchmarks/reopening.py here --hosts 4 --workers 2 --keepers 1 --rollouts 6000 --routing base-url --steal 0.45 --saving 1 --uplink 0` on 14 cores, with etcd and a round trip of 3 ms.
[Variants](patches/where-the-stall-goes-variants.patch) took turns in one cluster. Figures are medians of four or five, in ms, and differences under 15% are within the noise.

| Change | What it shortens | Without | With |
| --- | --- | --- | --- |
| A held reply leaves in the turn that sees an acknowledgement, and not two turns later | The release | 413 | 287 |
| Saves, listings, upkeep and the filling of copies wait for the rounds | The close and its doubts | 59 | 26 |
| Those two together | The stall | 725 | 552 |
| Shards seal beside the votes | From the last vote to the decision | 58 | 38 |
| | The commit | 407 | 356 |
| The coordinator gets a quarter of its rollouts. With `--steal 0.6` and one starved keeper | The stall | 1,058 | 816 |
| A busier worker gets fewer new rollouts. One drill each, of three pauses, with one host of four on 0.6 of a core | The stall | 920 | 435 |
| | Steady p99 | 4,041 | 862 |
| Occasional senders take no equal share of a shard's credit. One drill each, with eight more senders imitated in the divisor | Steady p50 and p99 | 109, 359 | 43, 149 |
| A worker keeps its credit through a pause. Simulated | 40 queued calls, until the last reply | 2,566 | 1,175 |

The credit's drill ran a purely proportional share. Equal senders then got unequal shares, so the rule is now equal shares among the regular ones. Only a test compares that.

The kept credit comes back only with a row's quick answer. At first it held from the reopening, and flooded links that had narrowed in the pause, simulated from 1,000 rows a second to 15.
In three seeds, 140 to 156 of 200 queued calls failed, and the three shards went through 84 to 105 terms. Now none fails and no term ends. The 40 calls above take 1,350 ms.
Three more were **not measured by themselves**: calls stand aside for 0.75 s, a keeper passes a poll on with no task, and a prepare keeps its turns short until its answer has left.

**Sealing beside the votes needs no new rule.** A shard already refused to seal while a permitted send lacked its outcome. So once every worker has all its permissions, each shard waits for its own outcomes.
The decision still waits for every vote. On separate machines the last seal then came at most 10 ms after the last vote, in five pauses of six.

**Shares act only on new rollouts,** since an SDK keeps its URL. A fleet that starts all at once on a cold cluster is not balanced until its rollouts turn over.

The first three, with the keeper's poll, ran in turn with the commit before. With a limited uplink the stall went from 903 to 794 over six pauses, and with a worker's share of 4,000 rollouts from 192 to 173 over five.
Other work reached these cores meanwhile: the old code's worst were 6,353 and 1,673, and one run of the new had 1,934 `ledger_busy` before any checkpoint.

## What lost

| Idea | Result |
| --- | --- |
| A leader answers the look ahead's doubts with no quorum | The look ahead fell from 66 to 38 and the close rose from 59 to 71. The trainer saw 201 for 211. The first round drains the queues, whichever it is |
| No look ahead | Argued only. By the row above it would save little, and a worker that had just frozen would close every gate for 3 s |
| New calls wait unless the window is truly stalled | The release took 336, against 287 |
| New calls wait until every held reply is written | 310, against 287 |
| The coordinator's calls stand aside after the votes | That step took 29 for 38, and 146 for 220. The stall did not change |

So a prepare has as many rounds as before.

## The second trace

At `0754aa9`, on other VMs, with all of the above but the credit. All six promises held.

| 40,000 rollouts, s | Prepares | Commits | Stalls |
| --- | --- | --- | --- |
| The first trace | 0.42, 0.48, 1.28, 0.82 | 1.17, 1.33, 1.04, 1.57 | 1.86, 2.41, 3.01, 2.39 |
| The second | 0.24, 0.10, 0.09 | 0.71, 0.72, 0.91 | 1.76, 1.67, 2.01 |
| The first, without a rack | 1.26, 1.04 | 1.21, 1.17 | 2.84, 2.75 |
| The second, without a rack | 0.30, 0.66, 0.44 | 1.22, 1.76, 0.98 | 1.69, 3.60, 2.65 |

Half of the stall now came after the commit. **We guessed that rows waited for credit,** and mending that moved the last call on one machine only from 1,082 to 1,031 ms.
A profile showed another cause, in new code. One long reply that could not be saved had every later call parsed whole and shown to the server, until 16 had ended. None ends in a pause,
so the whole queue paid: 40% of the workers' CPU in a reopening. With that mended, the last call came at 664 ms, before the commit's end. The cheap load's runs were of the code before it.

**After a rack's loss, no round waits for a lost host.** With one host of five cut off and `--lose`, the stall was 805 ms, and 1,014 at worst. On VMs every round was slower, with a third more load and a coordinator that is not spared.
We did not reproduce the 10 to 16 s at 100,000. There, calls already took 8 s at p99, and a lost rack multiplies each shard's senders, so the credit may have had a part.

## The floor

At 40,000, a worker needs about 100 ms of CPU on this machine for its 350 held replies and 225 queued calls, and about twice that on the slower VMs. Those agents' machines need
[about 0.35 s](the-wave.md#the-roofline) for the acknowledgements. With 50 ms for the permissions, 20 for the decision and a prepare of 60, the floor is about 0.5 s. The second trace's prepares and commits took 0.8 to 1.0.
Most of the gap is the release on the slowest host.

## Twenty checkpoints, and the earlier release beside them

**The question.** What is the worst of 20 checkpoints now, at 4,000 and 40,000 rollouts, and how does `1b8c8a4` do on the same machines? VMs differ so much from hour to hour that only runs in turn can be compared.

**The answer, for the first half.** At `60fd3b2` the median and worst stalls were 0.25 and 0.41 s at 4,000, and 1.2 and 2.0 s at 40,000. Both runs passed the drill. [Performance](../docs/performance.md) has the table.
The [figures before](earlier-figures.md#the-drill-before-shares-by-load) came from VMs with nearly three times the stolen time, and 40,000 then had six machines of agents and not ten. So not all of the gain is the code's:
at 4,000, the code before these changes stalled for 0.22 to 0.32 s on other quiet VMs. **`1b8c8a4` was not run beside them.**

At 100,000 the median and worst stalls were 4.1 and 6.0 s, against 2.7 and 3.3 before.
