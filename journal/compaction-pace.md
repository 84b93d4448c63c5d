# Compaction gives way to calls

**Decision:** a keeper writes one index at a time. After moving rows, compaction rests three times as long as the move took, unless the calls are filling the log
faster than it frees it or the disk is crowded.

## The problem

The slowest call during compaction had been 0.1 to 0.4 s at `85cd057`, and later 0.9 to 1.6 s. We ran the drill of `benchmarks/slowest.py`, and logged each keeper's CPU every half second
and the time of each write. All figures here are from a 32-core machine that others kept at a load of 15 to 90.

**The cause is six indexes being written at once.** After a large deletion each copy has about 1,300 keys to write. That runs in a thread, which gives up and takes back the
interpreter's lock for each row. Alone, it took 45 ms of CPU. With six such threads and the event loop passing the lock around, each took 210 to 360 ms of CPU and lasted 1.0 to 1.7 s.
The keeper burned 1.5 cores, its logs' writes fell from 80 to 53 MB/s, and the slowest calls all fell in that second.

The index's code had not changed. But since `2c83681` a deletion frees a rollout on the shelf at once, where it used to wait for its shard's own upkeep. We infer that this
put all the shards' compactions, snapshots and index writes in step. We did not run that commit by itself.

There is a second load, which both versions had. The limit of 20 MB/s was for each shard and a keeper has six copies, so moving rows took it from 35 to about 95 MB/s, and from
0.4 of a core to over 0.9. On a machine at a load of about 80, `85cd057` too had calls of 5.6 s.

## Options for the pace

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

In the whole drill at its defaults, at a load of 15 to 30, with added latency in ms. Only the first run of the new code went on to check its answers.

| | p99 | Max | Max before the deletions |
| --- | --- | --- | --- |
| `85cd057` | 99 | 170 | 153 |
| `0f3e9b8`; the last with logging | 349, 432, 256 | 817, 669, 453 | 174, 166, 196 |
| Now, with that day's other changes too | 143, 87, 81 | 214, 120, 128 | 267, 156, 86 |

## The floor

The slowest call cannot be faster during compaction than before it. In the last three drills that was 267, 156 and 86 ms, and during compaction it was 214, 120 and 128, so **what compaction adds is now within the noise**.
Its work has a floor too. When a third of a log is waste, freeing a byte means moving two, on each of three copies. A row of 150 KB [costs each copy 0.9 ms](keeper-wake-ups.md#each-change), so moving 20 MB/s takes 0.12 of a core for each
copy, and six copies take 0.7 (calculated). We saw a keeper rise by 0.5 of a core for 60 MB/s, where that rate predicts 0.36. The index is 45 ms of CPU for each copy. Pacing cannot remove this work, and only keeps it from coming all at once.

## Wrong guesses

- That there was no regression. Three runs with two workers on a host, or on a crowded machine, gave only 0.19 to 0.27 s, and we built the rest first. The convoy probably needs idle cores
  for its threads to fight on.
- That removing files on a disk mounted with `discard` held up the other syncs. Each removal took 5 to 55 ms.
- That collecting garbage did. We saw one pause of over 40 ms in a keeper, and it was not during compaction.
