# A restore's tail

**The problem.** On 16 calm hosts at 40,000 rollouts, half of the hosts had passed all their first calls to the model after 1.9 s, and the last after 4.9. With one host at a third of its speed, the last took 17.5 s.
The aims are 4 s, half of `2024f252`'s time, and at most 1.5 times a calm cluster's time with that slow host.

**Decision:** while the sandboxes start, a worker reads ahead from all of its host's shards at once, and takes from the kernel the memory that the first calls will need.
A slow worker keeps only the first calls that fit its speed, any worker sends away what it would end long after the others, and a slow keeper leaves its leads.
**On 16 hosts with one at a third of its speed, a restore took 3.4 s, against 13.1 for `2024f252`. The ratio of 1.5 is missed: on one machine it is 1.7.**

## Where the time went

Seconds until the last first call, on a quiet 32-core VM. Four hosts of one worker had 625 rollouts each, and eight cores in all. The slow one had half of one core. Each cell has three runs, in turn.

```sh
python benchmarks/reopening.py here CHECKOUT --hosts 4 --rollouts 2500 --uplink 0 --routing base-url --checkpoints 1 --warm 18 --hold 4 --play 1 \
  --restart 10 --sandboxes 8 --restore 9 --steps none   # --sending new for pieces, and --starve host --stolen 0.5
```

| | `2024f252` | `443d34af` |
| --- | --- | --- |
| Calm, pieces | 3.1, 2.6, 2.9 | 2.3, 2.2, 2.2 |
| Calm, whole requests | 3.0, 2.4, 3.0 | 2.2, 2.0, 2.7 |
| A slow host, pieces | 10.5, 8.9, 13.6 | 10.9, 8.9, 8.3 |
| A slow host, whole requests | 5.9, 5.3, 6.0 | 5.3, 5.0, 5.0 |

The limit is [60 ms with pieces and 1.1 s with whole requests](where-the-time-goes.md#the-limits). The samples of the 16 hosts, at `443d34af`, showed three causes that one machine had hidden:

| What they showed | Why |
| --- | --- |
| Every host that took over 2.1 s was still reading ahead when its agents called, 8 s after the restore. Its workers had been only 33% busy | Rollouts were listed shard by shard, so all four workers waited for one keeper, and then for the other |
| Workers spent 28% of the wave in the kernel, against 5% in a steady run. Its largest part was clearing pages | Each first call keeps one or two copies of its history, so a worker's heap grew by 160 to 270 MB in a second |
| The slow host served all 2,511 of its first calls | Our own clients are asked to move only by a reply |

Writing 256 KB took 0.08 to 0.10 ms on new pages, and 0.5 to 0.8 ms on pages that the VM had given back to its host.

No recent fix had made a restore slower. A profile of a calm worker with real histories had 30% in reading the history afresh, 7% in copying it, 7% in page faults, and 6% in connecting and sending to the model. Nothing else had 3%.

## What was changed

| Change | The rule |
| --- | --- |
| Reading ahead mixes the shards | By a checksum of the rollout's id |
| A reserve of memory (`server/http/reserve.py`) | Once it has read, a worker writes to twice its histories' size, and frees that as requests come. Twice, since pinned settings make a second copy |
| A share by speed (`workers/first_calls.py`) | With 100 rollouts or more, a worker asks eight others for their [speed](the-slowest-hosts-share.md). Under 0.75 of the middle one's, it keeps that ratio to the power of 1.5, and reads ahead only for those. An SDK is redirected, and our own clients get a 503 and go to another worker |
| A share by the work that is left | In the crowd it compares forecasts of the queues. It keeps 1.25 times the middle one's, plus 0.3 s, and the newest requests leave. This catches a host whose slowness the kernel does not show |
| A moved call is uploaded | Its rows are at the slow host's keeper |
| A slow keeper leaves its leads (`keepers/starvation.py`) | In the 3 s after a restore, if it leads 200 rollouts or more and has under half of both other voters' speed. It then rests as a starved one does |

A call is moved before its shard has heard of it, and the next worker reads its whole history. So no link rests on anything new.

## What it gained

On 16 separate hosts at 40,000 rollouts, with pieces, restarted hosts and 8 s for the sandboxes. Each row is one run, on VMs of which one or two lost 20 to 55% of their time by themselves. Times are in seconds, and only the last column has the restore's request.

| | Hosts done: half, 90%, last | The last first call |
| --- | --- | --- |
| `2024f252`, calm | 1.9, 3.4, 4.7 | 4.9 |
| `443d34af`, calm | 1.9, 4.0, 4.9 | 5.1 |
| With the mixed shards and the reserve. One host lost 53% | 1.5, 1.7, 18.0 | 18.4 |
| `2024f252`, one host at a third | 2.1, 3.6, 12.9 | 13.1 |
| `443d34af`, the same | 2.7, 4.8, 17.5 and 1.8, 3.9, 14.5 | 17.8 and 14.8 |
| With the mixed shards and the reserve | 1.5, 1.7, 8.0 | 8.2 |
| **With all of the changes** | 2.6, 2.6, 3.0 | **3.4** |

The kernel's part of the wave fell from 28% to 13%. The first two changes were not timed apart.
In the last run four hosts moved calls, a fifth of all: the slowed one, one that lost 46%, and two that lost little. One of those two spent 43% of the wave in the kernel.

On the quiet VM, with the first table's command:

| | `2024f252` | `04b8122c` |
| --- | --- | --- |
| Calm, pieces | 3.4, 2.3, 1.9 | 2.3, 2.2, 2.0 |
| Calm, whole requests | 3.1, 2.5, 2.2 | 2.3, 2.3, 2.3 |
| A slow host, pieces | 9.1, 7.3, 9.1 | **3.7, 4.6, 3.6** |
| A slow host, whole requests | 13.3, 5.0, 4.1 | **4.0, 4.0, 3.9** |

**A calm cluster gains nothing there.** Its memory is never given back, and a host has one keeper. With a slow host, three must do nearly the work of four, which alone is 1.3 times as long.

The rules for the tail, one after another. These are single runs with pieces, of three hosts on five cores of a busy machine, without the request. A calm run took 1.5 s.

| The slow host has | | The last first call, s |
| --- | --- | --- |
| Half of a core | None of them | 5.8 |
| 60% | By the work that is left, with rows read for moved calls | 2.7 |
| | The same with uploads. The other hosts then ended at 2.2 and 2.4, against 2.7 | 2.7 |
| | And by speed | 2.2 |
| 40% | The same | 4.1, 3.5, 2.9 |
| | And its keeper leaves its leads | 2.4 |

Behind the limited uplink, with that host at 60%, in one run each:

| | `443d34af` | `04b8122c` |
| --- | --- | --- |
| Real histories with tools, and receipts | 6.9 | 3.5 |
| The host slows down 0.5 s before the restore, and sandboxes take 0.7 s | 8.1 | **8.5** |

A drill of 480 rollouts, with one host that was made to report a third of the speed, passed with 876 redirected tries.

## The drill at 40,000 was no better

It passed on 16 hosts, with HTTPS, whole requests and no wait for sandboxes. But **its last first call took 26 s,** against 16 for 0.4.0 on other VMs over HTTP. One host had 28% of its speed, and the generators ran up to 9 s late.
Its record was not kept, so this is not traced. No request can bounce, since one that has been moved stays.
Reading the rule again showed one flaw: in the crowd, takers were chosen by their queues alone, and a slow worker's is short because it sends its calls away. A taker must now not be slow either. The drill has not run at that size since.

With that mended, the rig had the same case without HTTPS: 1,500 rollouts on three hosts, of which one was slow throughout. These are two runs each, in turn.

| | `443d34af` | `6f9766e1` |
| --- | --- | --- |
| The last first call, without the request, s | 2.2, 2.2 | 1.4, 1.7 |
| p99 of calls' waits from 3 to 7 s, s | 0.16, 0.08 | 0.04, 0.04 |
| Redirects in 15 s | 203, 278 | 1,299, 1,354 |

The share by speed lasts for 20 s from the crowd's start, and shedding takes its own part of what is left. So an SDK's later calls are redirected too, and with HTTPS each costs it a handshake.

## What lost

| Design | |
| --- | --- |
| [Making shedding ready at a restore](patches/shed-at-a-restore.patch), in place of a rule of its own | 3.4 and 4.0 s, against 2.2. Sound workers moved calls too, and some of those went to the slow one. They probably went by a bar from before the wave |
| Turning away the rollouts that a worker had not read when most others had finished | It was built, and no run was slow enough to set it off. The share by speed acts sooner, and replaced it |
| Reading no rows at all in the crowd | With 0.5 s for sandboxes and no limit on the link, 2.0 s against 2.2 in one run each. Behind a limited link it would upload every history |
| Huge pages for the new memory | They came from the pages that the VM had given back, and took seven times as long |

[The earlier attempt to turn first calls away](restore-wave.md#slow-hosts) reached few of them, because a request with an `Idempotency-Key` waits among the retries, and it looked only at the others.

## What it costs

- The reserve takes about 2 s of each worker's idle CPU on those VMs, and 310 MB until its agents call. With no pinned settings, half of it is not needed.
- A moved call is uploaded whole, and misses again when its client returns. The slow host's rollouts are about 4% of the histories on 16 hosts.
- A calm cluster may move calls for nothing: 198, 4 and none of 2,500 in the three runs above.

## What stands in the way

- On the 16 hosts, the workers that took calls were asleep for a fifth of the wave, and all ended within 0.1 s of each other. So they probably waited for one host's shards. Its keepers were 56% busy against 36% elsewhere, and the kernel did not call them slow.
- If agents call before a host has read ahead, and it has only just slowed down, nothing is gained. Its requests wait for rows or uploads, outside the queue that the forecast counts. It moved none for 2 s, and a third in all.
- The restore's request waits for the slow host: 0.34 s against 0.15.
- A calm worker is 80% busy, at about 2 ms a first call. [Hashing histories ahead](histories-from-the-ledger.md#why-first-calls-still-missed) would save a seventh of that.
- A client of ours picks its next worker at random, which may be another slow one. Agents behind a name or a proxy are not moved.
