# What compaction moves, and what a disk holds

**Decision:** while a disk has room, a shard may keep as many dead bytes as its running rollouts have live ones, besides a third of its log.
**In a steady run that writes a third of the bytes, and the log may be up to twice as large.** A low disk is compacted as before.

## The problem

In a steady drill of 2,000 rollouts that were deleted as they ended, we sorted one shard's log by what its bytes were:

| Rows that compaction had moved | New rows | Snapshots | Facts and headers |
| --- | --- | --- | --- |
| 55% | 32% | 9% | 4% |

A running rollout is half-way through on average, so a log that reaches back one lifetime is nearly half waste. That is over the third that was allowed.
Compaction frees only the log's start, so it moved the oldest rollouts, at their full size, just before they ended. Each such byte crossed the network twice and three disks, ahead of calls.
Segments end by their bytes, so snapshots came three times as often too.

## How much to allow

[A model](experiments/compaction_model.py) of the log alone gave 1.65 bytes moved for each new one, where the drill had 1.7. A cell has that figure, and the log's size over that of the running rollouts.
Columns are how many times their bytes may be dead besides. Checkpoints come every ten minutes.

| Rollouts | Checkpoints kept | 0, as it was | 0.25 | 0.5 | **1** | 2 |
| --- | --- | --- | --- | --- | --- | --- |
| 33 turns | 0 | 1.65, 1.5 | 0.75, 1.9 | 0.73, 2.2 | 0.00, 2.5 | 0.00, 2.5 |
| 33 turns | 2 | 1.17, 5.4 | 1.00, 5.4 | 0.47, 6.3 | 0.47, 6.3 | 0.01, 8.4 |
| Uneven | 0 | 1.68, 1.5 | 0.87, 1.9 | 0.53, 2.2 | 0.25, 2.9 | 0.05, 4.3 |
| Uneven | 2 | 0.86, 4.8 | 0.83, 5.2 | 0.76, 5.6 | 0.21, 6.3 | 0.03, 7.6 |

The extra is bounded by what is running, so it does not grow with a run's age. [Keepers in a steady run](keepers-in-a-steady-run.md) has the real figures.

| Not built | Why |
| --- | --- |
| A larger share of the whole log | A run that keeps everything would pay for it on all its history |
| Never moving a running rollout | One that runs for days would pin the whole log |
| Freeing any segment, and not only the first | The rows of one segment die over a whole lifetime, so none is emptier than the first |

## What 10 GB on a host were

At 100,000 rollouts, a host had 10.5 GB after 380 s, although readers deleted what ended. By our count nearly all of it was live:

| | GB |
| --- | --- |
| The first rows, each with a whole history: the first save's 26 GB, in three copies on 32 hosts | 2.5 |
| 330 s of calls: 400 a second, at about 15 KB, in three copies | 5.9 |
| Snapshots and facts, at 17% of those | 1.4 |

The rate of 15 KB is an estimate, and the disks were not kept. A rollout lived for 260 s, a checkpoint came every 40 s, and the drill deletes none. So every rollout was in some checkpoint.

A checkpoint keeps a deleted rollout whole, with the rows that came after it. With checkpoints ten minutes apart, those are about 45% of what it keeps. Freeing them is not built:
a deletion changes only the index, and would have to read the record and work out what each checkpoint needs.
