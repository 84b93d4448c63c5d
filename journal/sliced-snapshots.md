# Snapshots in slices

**Decision:** a segment starts with the summary alone. Each rollout in memory follows as a `Carried` fact, either in a slice that the leader
sends in the background or just before the first fact that would touch it. Segments end up to 30% early, at random.

## The problem

With 1,250 rollouts in a shard, a snapshot has 7 to 10 MiB. Packing it stopped the leader for 35 ms, and then every copy had to receive, check and
sync it before the next call's entry. Shards fill alike, so their snapshots [came in waves](separate-machines.md#snapshots-and-the-slow-checkpoints).

## Options

Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Each copy writes its own file, outside the log | No bytes on the network | Each copy packs, where now only the leader does. A new file format, its repair, and a way to send one to an empty copy. Copies are no longer the same bytes |
| Fork, and pack in the child | Simple | The fork alone took 25 ms, and the bytes still go ahead of calls |
| Slices first, then a last entry with whatever changed meanwhile | The fold is as before | A reopening changes most rollouts, so the last entry has no bound |
| The summary first, and each rollout before its first change (chosen) | No entry is large. A fold still reads forward once. What is left to carry is part of the book, so a new leader carries on | The first call of each rollout during a snapshot brings about 6 KB more. A copy that starts at a snapshot can do nothing but fold until it is complete |

A copy that has the rollout already does not decode it. `Book.needed_by` lists what each fact looks at, and the one surprise was `Restored`, which counts the
sends that are under way. The index is marked, and the log before it may be trimmed, only once the last slice is confirmed. If a restart finds the marked snapshot
cut short, it folds from an earlier one, as it does when the first frame is damaged.

## What it gave

`benchmarks/upkeep.py --parts snapshots --rate 300`: 7,500 rollouts of 16 calls in six shards, until every shard has taken a snapshot. The two versions ran alternately,
on a 32-core machine that others kept at a load of 30 to 80. Figures are a call's wait for the ledger, in ms.

| | p99 | Max | Busiest keeper, over 0.5 s |
| --- | --- | --- | --- |
| Whole | 253, 385, 365 | 556, 565, 453 | 86, 104, 102% |
| Sliced and staggered | 40, 51, 79 | 140, 89, 142 | 84, 70, 72% |

The third run of the old code lasted 3 s and the others about 20, so compare the maxima. Staggering was not measured by itself, and neither was a checkpoint
that meets a snapshot. Segments grew from 12 to 14 snapshots' length, so that ending early leaves the share of snapshots in the log as it was.

## The floor

At best a snapshot delays a call by one slice. A slice has about 400 calls, which is 25 of these rollouts, or a fiftieth of a shard of 1,250. Packing all of them took 35 ms for 7.2 MiB, so a slice stops the leader for 0.7 ms and
puts 150 KB ahead of a call. [Such a row](keeper-wake-ups.md#each-change) costs each copy 0.9 ms. The floor is therefore about 2 ms above a call's usual wait (calculated), and the whole snapshot cannot cost a leader less than those 35 ms.
The p99 of 40 to 79 ms is far above that, but so is a wait with no snapshot on that machine: [41 ms at p99](several-keepers.md#what-a-first-call-costs) with rows of a slice's size. We did not measure the same run without snapshots, so we cannot say how much of the rest is theirs.

## What went wrong

- After the last slice, the leader waited for a confirmation that had already come. With followers, the next heartbeat ended that wait. On one host only the next
  entry did, so upkeep stood still. The test that plants an endless compaction found it, because that compaction ended.
- Comparing a resumed book with a folded one showed that they disagreed on when a rollout of an old log had begun. An arrival now says so if no fact has.
- Staggering in both directions let a segment outlast its stated size, which a test relied on. It now only shortens.
