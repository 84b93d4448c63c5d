# Taking the barrier off the busy loops

## The problem

On 16 hosts with 40,000 rollouts, a pause that ended for each rollout still stalled for 526 ms: 159 to prepare and 344 to commit. It had five rounds to all hosts, one after another.
In each, the slowest host took three to eight times the median, and it was seldom the same one. The last round, for the witnesses, took 80 to 200 ms.

**We expected priority lanes to cure that. They gained a sixth at most. What counts is how many rounds wait for every host.**

## The least that exactness needs

| Step | Store requests | Rounds to all hosts | Before | Now |
| --- | --- | --- | --- | --- |
| Look ahead | A read, for the compare-and-set | None | Roll call and doubts | None with `name_sending`, and else the roll call. Both after trouble |
| Close | Two writes: the pause, and `prepared` | One | One, or two if a send overlapped | The same |
| Let the trainer go on | A write: the release | None | All of the next three | [A read and the write](going-on.md), if it does not wait |
| Permissions and votes | | One, with a sync | Two polls side by side | One, and another for the workers that are still sending |
| Seal, and decide | A write | One, with a sync | One | One |
| Witnesses | | None: most shards, and etcd's hosts | One, with two trips if a leader had not heard | Most shards, and etcd's hosts |

So a trainer waited for five such rounds, and now waits for three, or for one if it goes on. With round trips of 2.5 ms and syncs of 1.5, the floor is about 50 ms until it goes on, and 80 until the checkpoint is durable.

## Each change by itself

[Switches](patches/barrier-trials.patch), against `c3c3194f`, took turns in the same clusters. Each had four hosts on five cores, with one host on 0.6 of a core, and rollouts reopened as their snapshots ended.
In A, that host was past its limit and refused calls, and coordinated a quarter of the checkpoints. There were 32 to 37 for each row. In B it kept up and never coordinated, and there were 11.
Figures are medians of the stall, in ms. **Differences under 20% are within the noise.**

| Change | A | B | Kept |
| --- | --- | --- | --- |
| None | 426 | 348 | |
| Workers act on the barrier's messages as they read them, with no task | 351 | 326, with the next | Yes |
| Those messages leave at once, and not at the turn's end | 391 | | Yes |
| They have connections of their own | 530 | | No. Each must be kept warm, and a loop reads all sockets in one turn anyway |
| A leader asks both followers at once | 480 | 383, with the witness's two changes below | No. It already prefers the quicker one |
| No look ahead, and one poll in the commit | 411 | 349 | Yes, for the sake of many hosts |
| No look ahead but for an unanswered ping. The witness sends the record, and keeps its turns short | 410 | | The witness's part |
| All that were kept, with both followers | 469 | 276 | |
| **The trainer goes on at the release** | **317** | **198** | Yes |
| The same, and the release reuses the prepare's reading | 244 | 179, with all | No. In B its write took 45 ms for 25 and 16, since the store is probed before a write in any case |

A coordinator that serves no calls was run apart, with 40% of every core stolen and 39 checkpoints each: 623 against 635, and 672 against 774 in the mean. The first worker already gets a quarter of its share, so nothing was changed.

With four hosts, the first round pays for the queues whichever it is, so leaving out the look ahead shows nothing. On 16 it had taken 25 to 90 ms of a prepare's 80 to 195.
With one starved host there, a plain prepare's first doubts took 371 to 812 ms, beside roll calls of 159 to 213. **What that costs:** the first prepare that meets a stalled shard, or with `name_sending` a frozen worker, closes the gates for up to 8 s before it is refused. [A standing look](standing-watch.md) has since ended that.

## All together

`043ebffe` and `518bd19c` ran side by side on a quiet 32-core VM, with three hosts on five cores each and an 8 s hold. A pair is the median and the worst of ten stalls, in ms. The rig checks no promise.

| A worker's share of | 4,000 | 40,000 | 40,000, with 30% stolen |
| --- | --- | --- | --- |
| A plain pause, before | 168, 204 | 870, 1,017 | 1,232, 1,407 |
| Now | 184, 217 | 968, 1,151 | 1,412, 1,614 |
| Now, going on | **116, 148** | **588, 664** | **782, 1,039** |
| From that commit's request until it is durable | 140, 172 | 856, 1,113 | 1,392, 1,909 |
| With `each`, before | 140, 154 | 394, 443 | 620, 823 |
| Now | 150, 173 | 343, 668 | 716, 1,040 |
| Now, going on | **98, 111** | **204, 450** | **328, 511** |
| From that commit's request until it is durable | 112, 141 | 476, 716 | 722, 851 |

**A trainer that waits gained nothing here, and mostly lost a tenth.** Three hosts now have 24 shards and not six, each with its own seal and syncs.
In one run of 12 checkpoints each on a busy machine, at 4,000 with `each`, the stall was 263 before these changes and 216 after, both with six shards, and 263 with 24. Sixteen hosts have as many shards as before.

Going on also takes the acknowledgements' tail out of a plain pause's stall. The wave itself is as it was.

## Most shards as witnesses

[Witnesses](bugs/confirmed-commit-is-refused-after-a-restart.md) were all shards, because a keeper that starts trusts the control store on any one shard's word. But every shard has sealed before the decision.
So a keeper that meets a seal with no decision now needs most shards to vouch, and a commit needs only most to have heard. It was not measured by itself.

Asking every etcd member whether it has the write would need no round of ours. We could not show that a member has synced all that it has applied.

## Argued, and not built

| Idea | Why not |
| --- | --- |
| Seal beside the release, when every rollout has been reopened | A shard cannot tell a call that is still generating from one whose row is in line, and a seal cannot be undone |
| A thread for the barrier | The gate belongs to the loop, and each wake-up would wait for the interpreter's lock |
| Let a rollout that is born in a pause go on | It looks the same as a sandbox that has yet to make its first call, and will be snapshotted. Its trainer can reopen it |

## What stands in the way

**A starved coordinator.** In A, the slowest tenth of prepares took over 470 ms, against a median of 128. In another run, those of the starved host took 357 and 79 ms, and the others' 61 to 149. Clients do not yet choose a coordinator by its speed.
The close still waits for the slowest worker and the slowest leader, as it must.
