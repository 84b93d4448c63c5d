# Keepers in a steady run

Earlier work timed keepers for a few seconds, with few rollouts, and found [a flat profile](keeper-rounds.md). At 100,000 rollouts a shard has 1,600 in memory, and its upkeep is as old as the run.
`benchmarks/steady_keepers.py` gives two shards that load, with TLS, and deletes what ends.

| Change | What it removes |
| --- | --- |
| [Running rollouts are not moved](what-compaction-moves.md) | Two thirds of the log's bytes, and of its snapshots |
| The janitor dates a rollout by its position in the log, and weighs only those that changed | Three passes over every rollout twice a second, which were 6% of a keeper's profile at 100,000 |

Old and new ran at the same moment, on four cores of a busy machine whose disk was slow. Each figure is of 40 s.

| | Before | After |
| --- | --- | --- |
| Keepers' CPU a call, ms | 1.56, 1.37, 1.53 | 1.14, 0.98, 1.01 |
| Log a call, KB | 46, 41, 47 | 15, 15, 15 |
| On each disk, MB | 1,344, 1,366, 1,288 | 1,351, 1,598, 1,834 |
| [Filling an empty host](filling-a-copy.md) under that load | 1,323 MB in 20.2 s | 1,881 MB in 18.0 s |
