# Sealing shard by shard

## The problem

On 16 VMs at 4,000 rollouts a plain pause stalled for 236 ms, with the loops asleep for three quarters of it. A commit waited for the slowest worker's permissions, and only then asked for the votes and the seals, and waited for the slowest of those.
A prepare did the same whenever a send overlapped the close: it asked every shard again. Each such wait is for another host.

## What was built

**No call joins an epoch once the gates are closed.** So each worker's report of the close names the shards of its open calls, and the coordinator remembers them. A shard is asked to seal once those workers have their permissions. With no call open, that is at once.
A commit on any other worker, or after a worker has joined, waits for all as before. The votes are asked for beside the permissions, and the decision still needs every one. The rollouts in `without` are still noted in all shards before any seals, or two commits that differ could each block the other.

A report also says in which shards a send overlapped the close, and only those are asked again.

**A leader asks both followers at once** for a checkpoint's own entries and for held replies' permissions. It otherwise waits 10 ms for its usual one. [Two](serial-rounds.md#each-change-by-itself) [trials](standing-watch.md#each-change-by-itself) had found that within the noise, with 30 checkpoints or so.

## Each change by itself

`benchmarks/rounds.py`, with 16 hosts, 30 seeds and three checkpoints each. Every variant met the same bursts. These are means in ms, and the last column has those of each ten seeds. It is a model, with no HTTP.

| A plain pause | Prepare | Commit | Stall | |
| --- | --- | --- | --- | --- |
| Before | 99 | 137 | 236 | 233, 242, 233 |
| Asking again only where a send overlapped, which changes the prepare. Sealing by shard, which changes the commit | 87 | 121 | 208 | 199, 214, 211 |
| Those, and both followers | 82 | 109 | **190** | 181, 190, 200 |

With `each` and going on, the stall was 117, 114 and 112. Its rounds are not these.

Real processes then ran side by side on a 32-core VM, with a worker's share of 40,000 rollouts on three hosts and a tenth of each core stolen. Three hosts cannot show a gain that comes from many, so this only looks for a cost. The rig checks no promise.

| Medians in ms | Checkpoints | Commit | From the decision to its answer | Last held reply | Last queued call | p99 in the next 3 s |
| --- | --- | --- | --- | --- | --- | --- |
| Before. One of its three runs failed as it started | 8 | 381 | 95 | 165 | 186 | 289 |
| Sealing by shard, in the same two runs | 8 | 352 | 79 | 186 | 188 | 275 |
| The same, in all three | 12 | 410 | 88 | 196 | 204 | 338 |
| That, and both followers | 12 | 399 | 69 | 198 | 214 | 318 |
| Sealing by shard, and short turns | 12 | 386 | 73 | 156 | 249 | 364 |

All differences but those of the last row's two waits are within the noise. The new code also gathers the witnesses' answers with callbacks and not tasks, which saves about four turns of the coordinator's loop. It was not measured by itself.

## Short turns

While held replies are unwritten, or a checkpoint's step waits, a worker starts 4 queued calls a turn and not 24. The last held reply came 40 ms sooner, at the median, and the last queued call 45 ms later.

**We first dropped that,** in the belief that it only moved the wait. Then the 16 VMs' figures came, from the code before these changes. At 40,000 the last queued call took 278 ms, the last held reply 526 and the commit 724. At 4,000 they were 137, 180 and 275.
So the queue has time to spare, and the commit has none. The median worker there needed 45 to 65 ms for its permissions at 4,000, where a round of its shard takes 7 to 20. It has not been measured on those VMs.

## The wave at 40,000

We sampled workers from the release until their vote, with about 230 held replies and 250 queued calls each, on an overloaded machine. Of 265 ms of CPU, starting the queued calls took about 100, of which 43 was the kernel's copy of their bodies.
Writing held replies and watching their sockets took 50, and the rest was mostly the agents' next requests.
Replies are already rendered in the hold, and requests parsed. What is left of a start depends on its moment: the weights' version, and which server is well.

## On 64 hosts

Before these changes, an idle checkpoint on 64 VMs with 1,024 workers took 440 ms at the median, and 190 when the trainer went on. In two commits that we read, the slowest host's permissions took 135 and 102 ms, and the seals then 74 and 72.
The median host took under 20 for each. With no call open those two rounds now run side by side. That was not measured, and would still leave a plain checkpoint well above its 200 ms.

## Argued, and not built

| Idea | Why not |
| --- | --- |
| Send a queued request to the engine in the hold, but for its last byte | It would move most of those 100 ms. But an engine, or a proxy in front of it, would see the call inside the pause, and the trainer may restart its engines then |
| Seal at the release, and again if a permission comes late | A seal could then change, and evidence between the two would be stamped wrongly |
| Let each shard find out by itself when it has all permissions | It cannot tell a call that is still generating from one whose row is on its way. Every shard has some that are generating |
| Ask for the votes at once when the trainer goes on, too | Twice the messages would come before its early answer |

## What stands in the way

The target is 150 ms. In the model, 130 of the 190 are the close and the last permission, each at whichever host is stopped longest, with its shard's round behind it.
[Going on](going-on.md) leaves out the rest. From a rollout's own snapshot to its reply there are seven wake-ups in a row, on hosts that stop for 12 ms at a time, so that p99 hardly moved.
