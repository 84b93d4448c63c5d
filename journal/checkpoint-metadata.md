# Where a checkpoint's metadata goes

## The problem

The trainer's guide keeps a snapshot id for each rollout in a checkpoint's metadata. That was part of the checkpoint's record in the
control store, and every shard's leader read all the records after each abort, deletion or takeover. With 576 checkpoints of 276 KB,
one abort cut a client's calls from 343 to about 200 in each 20 s, for minutes, and `keep_last`, the way out, got 503. The reads timed
out and were tried again for ever, with no line in any log.

A six-day run keeps 864 checkpoints. With 40,000 rollouts each has 3 MB, which was over the limit of 1 MiB, and 2.6 GB in all is over etcd's quota of 2 GiB.

## Options

| Where | For | Against |
| --- | --- | --- |
| Its own keys in etcd | The smallest change | 2.6 GB, and 21 GB with 100,000 long ids, where etcd advises at most 8 GiB. A request takes 1.5 MiB by default. Every piece would share a Raft log with elections and pauses. Not built |
| The archive | No load on the cluster | It is optional, and a commit would wait for S3. Not built |
| The ledger | It already stores on two hosts, mends, moves, verifies and frees | Two new facts. Reading it needs the shards. Chosen |

Up to 1 KiB stays in the record, so a small answer needs no shard. More is cut into pieces of 256 KiB, which are compressed and dealt
round the shards. Each is named by the attempt and the digest of the whole, and the record has that digest. So two commits of one attempt cannot mix,
and one rule frees what a loser, a failed attempt or a deleted checkpoint left: the epoch is decided, and no record names the piece.

## Small records were not enough

A record with attached metadata is still 547 bytes with 6 shards and 1,381 with 32, mostly its cuts. With 864 of them, 32 leaders would
have read 38 MB after each abort. So each write of a record also notes its name in one more key, which has the last 100 names. A process reads
all the records once, in pages, and from then on only those named. Leaders look after every epoch, so that they never fall 100 behind.

The list must be as of one moment, because the `archive` setting would pass over a checkpoint for good if it saw a later one first.
So the last read has the names and the records in one transaction.

## Figures

From `benchmarks/checkpoints.py`, with 3 hosts on etcd and 3.0 MB of metadata. The machine was at a load of 39 to 61 on 32 cores, so they are noisy.

| Median, in ms | 3 checkpoints | 864 |
| --- | --- | --- |
| A call, of which the stub takes 20, and its p99 | 24, 62 | 25, 68 |
| An abort | 22 | 24 |
| `keep_last` | 33 | 34 |
| A commit, with the metadata in its answer | 102 | 106 |
| The gate closed | 34 | 35 |
| The same with no metadata and no calls | 30 | 23 |

etcd's file was 4.3 MB, and one host's ledger 799 MB. The 576 checkpoints of the first paragraph left that client at 300 to 327 calls, against 311 before the abort.
A cluster with 576 such records of format 1 had moved them out 16 s after it started, and took a checkpoint meanwhile.

## What still lengthens a pause

The gate reopens before anything is stored, but only after the body has arrived and been checked. Reopening first would save that time, and
a trainer that got a 400 would then believe in a pause that was over. The check builds no values, and took 8 ms of CPU for 3 MB and 63 ms for 24 MB.
With 24 MB the gate was closed for 301 ms, against 48 with none, at a load of 48 to 58 and before the check of nesting got its short cut.

## What still grows

- A record's `doubted` has the rollouts that were in doubt at that attempt. Each process reads it once.
- The run's record names each checkpoint that the `archive` setting gave up on, until that is deleted.
- A shard's snapshot lists its pieces: 12 for each such checkpoint, over all shards.

## etcd's quota

At its quota etcd refuses every transaction that has a put, so a deletion of a checkpoint fails too, and the alarm never clears by itself.
The status finds that out with a write whose condition cannot hold, which needed nothing new of the other control stores.
A host whose etcd we run compacts, defragments and disarms, even for a member that has gone, since members get new ids when they rejoin.

## Wrong guesses

- The upgrade of old records began in whichever worker was first in the roster, and never asked again. While a cluster starts, several
  are first for a moment, and four did all the work at once. A worker now stops when it loses that place.
- A scripted verification that never ended looked like a fault of this change. It reads at the log's size each second, and the index's
  fixed cost then outlasts the script when a seed makes that log short. One seed in 79 did so before the change too.
