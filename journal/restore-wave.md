# The wave after a restore

After a restore, every agent sends its whole history at once. The targets, until every first call is admitted, are 1 s at 4,000 rollouts, and 1.3 times a plain proxy's time at 40,000.
**At a worker's share of those, the first is met and the second is not.** These are from `benchmarks/reopening.py`, with three hosts on five cores. Pairs are the median and the worst, in seconds. No call got a 503.

| A worker's share of | Runs | The request | The median first call | The last | A plain proxy's median call | Its last |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000, on `1b8c8a4` | 3 | 0.10, 0.13 | 0.38, 0.57 | 0.42, 0.62 | | |
| 4,000 | 3 | 0.07, 0.07 | 0.26, 0.32 | 0.35, 0.37 | | |
| 40,000, with no limit on the link | 2 | 0.09, 0.10 | 1.4, 1.7 | 2.8, 3.4 | 0.58, 0.61 | 1.2, 1.3 |
| 40,000, behind a limited uplink | 3 | 0.08, 0.10 | 4.2, 4.6 | 19.9, 20.0 | 3.6, 3.9 | 11.6, 21.0 |

On 16 separate hosts with 40,000 rollouts, one restore took 1.9 s for the median call and 5.3 s for the last.

**With no limit on the link, the floor is the cost of an ordinary call:** 11 ms of CPU on this machine, against the proxy's 2.4.
Behind the uplink the last calls probably wait for their own kernels, which double the pause after each lost packet. In the proxy's worst run, 94 were still unanswered when the run ended.

## What a restore costs beyond its calls

A profile of the wave found nothing large in the workers but ordinary calls, and these elsewhere:

| Cost | Size | What we did |
| --- | --- | --- |
| The request read the run twice, and told workers and shards one after the other | With the [ready connection to etcd](checkpoint-rounds.md), 102 ms fell to 70 | It reads once, and tells both together |
| Twice a second, upkeep walked all calls of each idle rollout, to see whether the restore had kept any | 7% of the keepers' time | It stops at the first. Not timed by itself |
| Each copy of a shard copies a rollout's calls from the checkpoint at its first use | 19% of the keepers' time | Nothing |

**Copying them while the sandboxes start lost** ([patch](patches/branch-before-the-wave.patch)). The last call went from 2.8 to 2.6 s and the median from 1.4 to 1.5, both within the noise, and the request from 93 to 129 ms.
These rollouts had few stored calls. [With real histories](#real-histories-and-old-checkpoints) it takes more.

## Replies that pass first calls

With whole requests, the last first call took 25 s at 100,000 rollouts, and workers spent about as long on replies as on requests meanwhile. Replies go first, so a slow worker's last request waited for most of the others' whole calls.
For 20 s from the first queue after a restore, a worker now takes replies and requests in the order in which they came. That crowd is bounded, so it needs no such brake, and the engines are fed sooner.

One worker with 625 rollouts and whole requests, on three cores of a quiet VM. The last first call, in seconds, in six runs side by side:

| | Replies first | In order |
| --- | --- | --- |
| 65% of each core stolen | 6.3, 5.6, 6.9, 5.4, 4.0, 4.3 | 5.5, 4.9, 5.9, 5.1, 3.7, 3.5 |
| None stolen, so that few replies come in the wave | 2.0, 1.6, 2.1, 1.9, 1.2, 1.3 | 1.9, 1.8, 2.0, 1.9, 1.2, 1.3 |

It gains 13% on the slow worker, and should gain more the longer a wave is. Early replies wait longer by as much. When the run ended, 21 first calls had no reply yet in those six runs, against 6.

The fleet's rate of calls in the wave stays below its steady rate. That is no hidden limit: each agent has one call, so a wait can only lower the rate.

## The rollouts that had no answer

After one restore of 100,000, 101 had no answer 16 s later. After one of 4,000, 16 had none. **Both were the rig's.**

| | Cause | Now |
| --- | --- | --- |
| The 101 | The rig learns of an admission only from its reply. It ended every generation within 2 s, which is a wave of its own, and stopped a second later | Agents wait 8 s more, and `show` says what each late one waited for. In the next run of 100,000, 647 were late and none unanswered. 626 of them were at four hosts |
| The 16 | After a restart its agents named workers by address, and not as the cluster's file did. So a quarantined worker gave them 503 in place of a redirect, and they never moved | They keep the name, and with pieces they leave a worker as our clients do. `--sending ours` adds receipts and probes |

## Real histories and old checkpoints

The rig made up each history, so a rollout had about four calls in the ledger, where a real one has 17. And it restored a checkpoint of seconds ago. After minutes, most of a checkpoint's rollouts have ended and left memory.
`--real 1` and `--offload 1` do away with both. Each first call then read its rollout's record and sent it to the other copies, and every copy decoded it and derived its branch.

In [a patch](patches/ready-before-the-wave.patch.gz), the leader brings those rollouts back after a restore, and every copy derives the branches, while the sandboxes start. It leaves out those that were idle before the checkpoint, long ones, and any past 4,000 a shard.

| CPU for a rollout, on all three keepers, by a sampling profile, ms | Before, in two runs | After, in one |
| --- | --- | --- |
| Deriving branches in the wave | 0.72, 0.84 | Under 0.2 |
| All of the keepers' work in the wave | 2.7, 5.1 | 1.3 |

**Those runs were on an overloaded machine, and both earlier ones were disturbed,** by a keeper's restart and by a fenced worker. So only the first row is firm, and the gain in the wave's time was not measured.
The work is moved, not saved: 1.2 ms a rollout now comes before the wave. With sandboxes that start at once there can be no gain.
It passed the simulator's seeds and its scripts for storage, and was not run against the tests of real clusters. **It is not merged** until a quiet machine shows a gain: on 32 VMs, with short histories, the keepers slept through half of the wave.

A worker then spends 3.4 ms on a first call, of which 1.5 is reading the history afresh. [Working that out ahead](histories-from-the-ledger.md#why-first-calls-still-missed) is still the largest step left on an ordinary host.

## Slow hosts

At 100,000 rollouts on 32 VMs, half of the hosts were done in 2.9 s, nine in ten in 4.6, and the last in 13.4. That one had a third of its time stolen. Why it took three times as long as its speed explains was not traced. 3,870 restored histories missed in that run.
A worker that is far later than the others redirects SDKs, and asks our own clients to move by a header on a reply. But in this wave they are all waiting for their first reply.

**Turning them away lost** ([patch](patches/turn-first-calls-away.patch.gz)). For 20 s from the first queue after a restore, such a worker answered our clients' first tries with 503 `worker_busy`, so that they went to another. It did so only if its requests waited over 0.5 s, and four times as long as the others'.

With 600 rollouts on three hosts of a busy machine, and one worker left 12% of a core (`--starve worker --stolen 0.88`), its last first call took 9.2 and 11.6 s, against 5.7 and 7.7. Those two runs had the other patch too.
Only 37 and 18 calls were turned away, and the slow worker still served nearly all of its 200 first calls. Neither that nor the slowdown was traced. The next step is to find where those calls wait, since `send_away` did not reach them.

[Later rules](a-restores-tail.md) move those calls before the other hosts have finished, and the slow keeper's leads too.

## Broken connections

Behind the uplink, about nine of 1,875 agents lose a connection in a restore, and none do with the proxy. Of 17 in one run, 12 had just read a reply on it, and all 17 retries were answered.
That fits the [rule](../docs/promises.md#what-tcp-can-show) that gives up on a client which acknowledges nothing for 3 s. No packets were traced.
