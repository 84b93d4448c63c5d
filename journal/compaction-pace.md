# Compaction gives way to calls

**Decision:** after moving rows, compaction rests three times as long as the move took, unless the calls are filling the log faster than it frees it or the disk
is crowded. A keeper writes one index at a time.

## The problem

The slowest call during compaction had been published as 0.1 s at `85cd057`, and later runs gave 0.9 to 1.6 s. We took that for a regression, and looked for the commit.

**We found no such commit.** All figures here are from a 32-core machine that others kept at a load of 20 to 90. In the drill of `benchmarks/slowest.py`, with two workers on
a host, we logged each keeper's CPU every half second.

| | Before the deletions | While rows moved | Slowest call |
| --- | --- | --- | --- |
| `85cd057` | 0.3 to 0.5 of a core | 0.8 to 0.95 | 5.6 s, at a load of about 80. Its deletions took over two minutes |
| `0f3e9b8` | 0.3 to 0.55 | 0.8 to 0.96 | 0.27 s, at a load of about 55 |

Both take a keeper to all of the one core that its interpreter can use. A large deletion starts every shard's compaction at once, the limit of 20 MB/s was for each shard, and a keeper has
six copies: it went from 35 to about 95 MB/s. On a slightly slower machine calls then queue for as long as the moves last. That would explain why the figure varied
tenfold, and the slow runs' median had doubled before any deletion. It is an inference, since we could not repeat the runs of 1.4 to 1.6 s.

The second load is the index. After a deletion each copy writes about 1,400 keys in a thread, which takes the interpreter's lock for each row. One write took 45 ms of CPU, and with
several at once each lasted up to 0.66 s.

## Options

| Option | Verdict |
| --- | --- |
| A lower limit in bytes, or one for the keeper | Not built. Any fixed figure is too high for some machine, and too low to keep up on another |
| Rest in proportion to the step's own time | Chosen. That time includes the followers and the disks, so it grows when any of them is short |
| Rest without exception | Not built. Under steady overload the disk would fill. The rest ends once calls have appended what the step will free |

## What each gave

`benchmarks/upkeep.py --parts compaction --rate 330`, with rows of 150 KB, which keeps a keeper 70 to 80% busy before the deletions. The three ran in turn, three times.
Figures are a call's wait for the ledger, in ms.

| | p99 | Max |
| --- | --- | --- |
| No rest | 251, 156, 201 | 336, 209, 322 |
| Rest | 161, 109, 99 | 230, 168, 139 |
| Rest, and one index at a time | 134, 96, 94 | 177, 125, 157 |

At 180 calls/s, where the keepers have time to spare, the maxima were 94, 127 and 204 without the rest and 75, 98 and 195 with it, which is within the noise.
The first segments went as soon in all of them.

## Wrong guesses

- That removing files on a disk mounted with `discard` held up the other syncs. Each removal took 5 to 55 ms.
- That collecting garbage did. We saw one pause of over 40 ms in a keeper, and it was not during compaction.
