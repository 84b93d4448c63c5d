# A keeper's rounds in step

**Decision:** when a worker can wait, all the shards that a keeper leads start their rounds on one beat (`keepers/metronome.py`). Each still has its own log and sync.
**With 24 shards on three hosts, that takes 11 to 14% off the keepers' CPU at saturation, and 5% off a call's. The aim of 2.2 ms a call is missed.**

## The problem

A busy worker lets a shard's rounds be up to 50 ms apart, and each shard counted that from its own last round. A keeper leads eight, so it woke and wrote to its peers up to eight times as often as it had to.
The same calls cost the keepers 1.05 to 1.30 ms with 24 shards, and 0.54 with three.

The beat is 25 or 50 ms, whichever is nearer to what the worker allows. A gap under 18 ms is kept as it was, and a pause has none. It goes by the Unix clock, so it is also the beat of [hosts that are short of CPU](shared-beat.md).
No entry is answered for any sooner than before, so nothing changes in what is durable.

## What it gains

`benchmarks/beside.py saturated` on a virtual machine of 32 cores, with Python 3.13. Old and new ran at the same moment, and each row is one run. All are in ms.

| Callers a worker | Shards | Keepers, before and after | A call | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 128 | 24 | 1.30, 1.16 | 3.55, 3.37 | 308, 304 | 492, 498 |
| 128 | 24 | 1.08, 0.93 | 3.16, 2.99 | 270, 268 | 387, 402 |
| 128 | 24 | 1.05, 0.91 | 3.10, 2.95 | 265, 265 | 389, 376 |
| 16 | 24 | 1.97, 1.89 | 4.66, 4.48 | 49, 49 | 109, 111 |
| 128 | 3 | 0.54, 0.54 | 2.36, 2.39 | 226, 238 | 371, 362 |

So a large cluster, whose keepers lead a shard or two each, gains nothing.
In turn, `benchmarks/cost.py` with 256 callers gave the keepers 1.09, 1.35 and 1.30 ms before, and 1.71, 1.07 and 1.13 after. The machine lost much time in the first run of each, and the workers' unchanged code took 2.2 to 3.0 ms.

## The roofline

Before the change, at 1,100 calls a second, a call had 1.6 messages to a leader, as many entries, 0.6 appends, 0.9 synced writes and 9 KB of log.

| Part | Share of the keepers | The least that it could be |
| --- | --- | --- |
| Deciding, and folding twice | 37% | The same, in Python. It is 0.35 to 0.4 ms, and no function has 2% |
| The threads' synced writes | 23% | About half, with one log for each keeper |
| Messages, wake-ups and the hand-offs to those threads | About 30% | About a third of that, as with three shards |
| Ticks, upkeep and the scrub | About 10% | |

Three shards are the bound on sharing, since each keeper then has one round, message and sync for each peer. That is 0.54 ms, and this change closes about a quarter of the way to it.
A worker takes 2.0 ms there, so even keepers at that bound would leave a call at 2.5.

## What lost

| Idea | Result |
| --- | --- |
| [The worker keeps its commands for the beat too](patches/busy-workers-on-the-beat.patch.gz) | 1.41 messages a call against 1.65. The keepers took 0.42 to 0.49 of a worker's CPU, against 0.40 to 0.50 with leaders alone and 0.47 to 0.52 with neither. Three calls a round, from three workers, make no batches |
| A timer for each shard, all due at the same moment | That patch has it too. Appends rose to 0.72 a call, we think because a shard's two timers could fall a millisecond apart |
| One thread writes all of a beat's files, and then syncs each | [For 16 files](experiments/syncing_together.c), 3.0 to 3.3 ms of CPU against 2.3 to 2.9 with a thread each, and it took 10 to 31 ms against 3 to 5 |
| One synced file, and the shards' own unsynced | 1.0 to 3.0 ms there. At best that saves about 0.1 ms a call, for a second recovery path, so it was not built [again](keeper-cost.md#one-log-for-each-shard-or-one-for-each-keeper) |

We had guessed that the shards' separate syncs were most of what 24 of them cost. By the threads' time, they are about a quarter.
