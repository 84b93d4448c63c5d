# Enough shards to spread

**Decision:** a new cluster has at least 24 shards, and two for each host. What a keeper has for one peer shares a connection and a heartbeat. Shards are not split.
**On three hosts that costs 9% more CPU a call than six shards did, and no time in a checkpoint.** With 96 shards it would be 40 to 60%.

## The problem

The number of shards is fixed at the founding, and was two for each host. So a cluster that began on one host had six copies to spread, however many hosts it gained.

## How many

A shard has three copies, so 24 give each of 72 hosts one. At 100,000 rollouts each would have 520 calls a second.
Each more shard costs twice: its own timers and heartbeats, and rounds and syncs that fewer calls share.

`benchmarks/beside.py --tls --shards 6 24 96` runs three hosts for each count, all at the same moment, on a machine that others kept at a load of 70. Each row is one run, in ms of CPU a call for workers and keepers together. Trust the ratios.

| | Calls a second | 6 shards | 24 | 96 |
| --- | --- | --- | --- | --- |
| One connection for each keeper | 75 | 6.43 | 8.06, +25% | 10.18, +58% |
| The same | 85 | 7.81 | 9.10, +17% | |
| The same | 160 | 5.28 | 6.02, +14% | 7.43, +41% |
| The same, saturated | 510 to 590 | 3.97 | 4.36, +10% | |
| **With pulses and unhurried entries,** beside the second row | 85 | 7.68 | **8.51, +9%** of 7.81 | |

The ruler, at 80 calls a second with pulses, counted 12% over its budget with 24 shards, and within its 5% with six.
It, most test clusters and the fault matrix keep two shards a host.

`benchmarks/barrier.py --hosts 3 --workers 4` has no calls. These are the medians of 15 checkpoints, in ms, from two runs each in turn, with pulses.

| | 6 shards | 24 | 96 |
| --- | --- | --- | --- |
| Prepare and commit | 82, 84 | 71, 77 | 160, 109 |
| Restore | 50, 53 | 45, 63 | 165, 77 |
| Idle keepers, in cores | 0.12, 0.13 | 0.17, 0.14 | 0.31, 0.26 |
| The cluster's start, s | 3.7, 4.0 | 4.8, 4.1 | 8.1, 7.5 |

## What is merged

| Change | What it saves |
| --- | --- |
| A keeper says which shards it has when a connection opens, and those then share it | A socket and a handshake for each worker and shard. What one turn has for a peer is one write |
| One pulse for all the quiet shards that two keepers share | Four appends in five to a quiet follower. The fifth says all that a pulse does not |
| The third copy is fed twice a second, or once it lacks 128 KiB. An entry that nobody waits for, such as an arrival, is synced as seldom | On a quiet shard, up to five of a call's nine syncs (counted, not measured) |
| A calm follower looks at its leader's silence on the keeper's tick | A wake-up of the process for each copy |

The last three were measured only together. Appends of over 256 KiB and a takeover's fetches keep a connection for each shard, so that a copy which is being filled holds up no other shard's rounds.

The price of the third: if two keepers lose their memory within half a second of an arrival, where it was a tenth, its row is refused and the model is asked again. No reply depends on it.

## What stands in the way

What is left at 24 shards is mostly each call's outcome. On a busy shard it rides with another call's round, and on a quiet one it needs its own within 0.1 s. Waiting longer would leave more calls in doubt when a host dies.
Sharing syncs between shards needs one log for each keeper, which [was built and lost](keeper-cost.md#one-log-for-each-shard-or-one-for-each-keeper), though with only six shards.

## Splitting

It was not built. It would cost nothing until it is used, and has no ceiling. But every kept checkpoint has a digest for each shard, every reader's cursor a position, and every archive's part a shard's number.
So it changes nearly every stored format, in about 2,000 lines by our estimate. That buys back 9% of a small cluster's CPU. A cluster that must pass 72 hosts can be founded with `--shards`, or moved through an archive.

## Wrong guesses

- That 64 to 96 shards would be cheap once heartbeats were merged. Idling is the smaller part under load: the rounds that are no longer shared are the larger.
