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
These rollouts had few stored calls. With hundreds each it may yet win, but so would a branch that points to its base.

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

## Broken connections

Behind the uplink, about nine of 1,875 agents lose a connection in a restore, and none do with the proxy. Of 17 in one run, 12 had just read a reply on it, and all 17 retries were answered.
That fits the [rule](../docs/promises.md#what-tcp-can-show) that gives up on a client which acknowledges nothing for 3 s. No packets were traced.
