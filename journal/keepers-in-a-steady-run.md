# Keepers in a steady run

Earlier work timed keepers for a few seconds, with few rollouts, and found [a flat profile](keeper-rounds.md). At 100,000 rollouts a shard has 1,600 in memory, and its upkeep never rests.
`benchmarks/steady_keepers.py` gives two shards that load, with TLS, and deletes what ends.

**The aim was a third less CPU a call. It is 30% less where rounds are shared, and 16% less on a quiet machine. In a run that deletes nothing, it is 5%.**

| Change | What it removes |
| --- | --- |
| The janitor dates a rollout by its position in the log, and weighs only those that changed | Three passes over every rollout twice a second, which were 6% of a keeper's profile at 100,000 |
| [Running rollouts are not moved](what-compaction-moves.md) | Two thirds of the log's bytes, and of its snapshots |
| On a busy shard, an outcome waits up to 25 ms in its worker for another command to leave with | A wake-up of the leader, and often an entry |

The price of the third: a worker that dies alone leaves up to 25 ms more of its sends in doubt. Its host's death already left 50. Outcomes never wait in a pause or a roll.

## Each change by itself

On a quiet machine, three runs each in turn. Each row adds to the one before. In the first run of the first two rows, compaction had not begun.

| | Keepers' ms a call | Log a call, KB | A call's wait at p99, ms | The same in `beside.py rate --tls`: keepers' ms, median of 12 |
| --- | --- | --- | --- | --- |
| Before | 2.50, 2.82, 2.82 | 15, 51, 44 | 32, 24, 27 | 2.76 |
| The janitor | 2.19, 2.67, 2.84 | 14, 45, 52 | 20, 20, 25 | |
| Compaction | 2.21, 2.37, 2.50 | 15, 16, 15 | 17, 16, 17 | 2.72 |
| Outcomes | 2.22, 2.34, 2.42 | 15, 15, 15 | 17, 17, 17 | 2.64, and 2% less in the worker |

The janitor's gain is within the noise there. Outcomes gained in all 12 of the last column's runs, which have all three at the same moment.

On four cores of a busy machine with a slow disk, calls share their rounds, as they do at scale. Old and new ran at the same moment, without the third change. Each figure is of 40 s.

| | Before | After |
| --- | --- | --- |
| Keepers' ms a call | 1.56, 1.37, 1.53 | 1.14, 0.98, 1.01 |
| Log a call, KB | 46, 41, 47 | 15, 15, 15 |
| On each disk, MB | 1,344, 1,366, 1,288 | 1,351, 1,598, 1,834 |
| [Filling an empty host](filling-a-copy.md) under that load | 1,323 MB in 20.2 s | 1,881 MB in 18.0 s |

A busy keeper now also keeps its free memory in huge pages, as a worker does, until it has grown by half. Beside the code without that, it spent 1.90, 1.49 and 1.18 ms a call against 1.97, 1.62 and 1.28, in three spans of one run.

## Readers

Each of eight ranks asked each shard for endings ten times a second. Under the heavy load, a shard had 65 calls a second, and those questions were about a seventh of its keeper's time in Python.
A rank that has caught up now asks every 0.04 s for each rank, within 0.1 and 0.5 s. So with eight, an ending is read 0.1 s later on average. A rank that is behind does not wait.
[On an idle cluster](experiments/waiting_ranks.py) of 24 shards, eight waiting ranks added 0.10 of a core to the keepers and 0.12 to the workers, and now add 0.04 and 0.05. That is one run, with both at once.

## What stands in the way

A call that shares nothing takes 26,900 bytecodes in the three keepers, and no function has 5% of them. The followers' folds are about a sixth.

| Not built | Why |
| --- | --- |
| One write and sync for all of a keeper's shards | At scale a keeper has two copies, with different leaders, so there is nothing to share. For a small cluster it [was built, and lost](keeper-cost.md#one-log-for-each-shard-or-one-for-each-keeper) |
| One message for a barrier's step to each keeper | What one turn has for a keeper is already one write. Each shard's seal would still need its own sync |
| Readers that wait at the leader, in place of polling | A shard's six endings a second would wake eight ranks 48 times, and each new request asks every shard anyway |
