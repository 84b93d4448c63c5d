# A week with no operator

## The problem

By default a run did one of two things. A trainer that deleted nothing filled the disks, at about 1.3 TB a day over three copies. `Runner` deleted every transcript as soon as it was trained on, so nothing was left to read, and its archive still grew with every save.
The one remedy for the archive was `prune --keep`. That counted `Runner`'s timed saves, and so could delete the checkpoint that a folder named.

## Released rollouts

Only the last of these was built.

| Option | Against |
| --- | --- |
| Leave them in the ledger, and delete them later | Every checkpoint then holds a day of them. A resume loads a checkpoint whole: at today's size about 430 GB, where the live rollouts are under 1 GB. A folder that is kept holds its day for good. `Runner` lists all endings at each save |
| Delete them, and have the shards keep their records for a while | Three copies, which compaction moves. Saves, listings and the sweep after a restore would each need a way to pass over them. A low disk gets its room back only after a sweep and a compaction |
| Keep released checkpoints for a while | A rollout that ends and is released between two checkpoints is in none. It needs an archive, and a reader must go through each checkpoint |
| `Runner` writes Parquet beside its folders | It takes the room that the trainer's next weights need, and serves no other trainer |
| A worker writes each to a file on one host, and then deletes it from the ledger (chosen) | It goes with that host, or with the cluster. The status page and `explain` do not read it |

The file has the shard's two answers about the rollout, its outline and its rows. So the same code makes samples, rows and transcripts of it, and no shard had to change.
An id picks its host and worker, so the disks fill evenly and a second release after a restore replaces the first. If keeping them takes over 20 s, or no host has room, the rollouts are deleted all the same: a full ledger stops the run, and these were released.

On three hosts that shared three cores, with rollouts of 33 calls and 0.5 MB, one run gave these. Today's run releases 15 a second.

| | Deleted, or in the ledger | Released |
| --- | --- | --- |
| Removing one | 9 ms | 24 ms |
| Removing a batch | 39 ms for 64 | 625 ms for 128 |
| Reading a transcript | 26 ms | 20 ms |
| Reading all samples, for each rollout | 7 ms | 9 ms |

"Sooner if a disk is low" cannot mean the host's `low` level. Every long run would sit at that level, with its warnings and its short segments. They take at most half of the room above it instead, which also leaves a trainer on the same disk as much again.

## Checkpoints

| Option | Against |
| --- | --- |
| Keep the last few by default | It deletes what a trainer never released, and after an upgrade what users had stored |
| Take a deletion from the cluster for a release | The manual has said that the archive keeps those |
| The trainer lists the names that it needs, before each checkpoint | The list must be in the run's record in case the archive is down, and a trainer may keep a thousand folders. A kill between a commit and the next list leaves a gap |
| The trainer pins its prefix once, and releases by name afterwards (chosen) | A job that is gone for good leaves its last checkpoints pinned, until `--drop` |

A checkpoint is thus safe from its first save on, and a release that is lost only costs room. A release names the latest epoch that the trainer has seen, so a late copy spares what came since.
The newest three stay even if they are released, in case a listing of the folders was wrong for a moment. `[retention] checkpoints` is the operator's word that all older ones are released.

An operator's prune reads back every checkpoint that stays. On one worker after every save, with a hundred folders, that would be most of its work. The cluster's own reads only what a resume would take, on all workers, and nothing where the trainer has released.
It leaves a note only for a checkpoint that the cluster still has, or notes would be the one thing that grows.

## Rollouts that a restore discarded

An old report said that these keep a disk full, and it was true. They stayed, so that `explain` could show them, until every checkpoint from before the restore was deleted. But `keep_last` spares the restored one, and a deletion of such a rollout does nothing.
On a quota of 40 MiB, the disks were still full a minute after the restore. A shard that is short of space now frees them, and keeps only what turns their agents away.
The discarded calls of a rollout that the checkpoint *has* still stay for as long as that rollout does.

## The soak

`benchmarks/week.py` runs `Runner` on three hosts with a quota of 400 MiB and an archive. Each step ends in a save, and stands for ten minutes. Transcripts were kept for 100 s, in place of a day. The job resumed after every 144 steps, and in a new cluster after 576.
The machine was busy, and each run ended at a time limit, short of the week's 1,008 steps. Sizes are in MB, of the fullest host.

| Step | Archive before | Its checkpoints | Archive now | Its checkpoints | Ledger | Transcripts | A save, in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 72 | 44 | 144 | 3.0 | 5 | 47 | 14 | 0.28 |
| 144 | 89 | 288 | 3.2 | 5 | 94 | 20 | 0.31 |
| 288 | | | 3.5 | 7 | 77 | 15 | 0.44 |
| 576 | | | 3.3 | 5 | 63 | 13 | 0.51 |
| 864 | | | 5.6 | 5 | 92 | 12 | 0.64 |

That was with 6 shards and 16 rollouts a step. It showed two things that grew. Saves slowed, which led to [the deleted ids](tombstones.md#what-each-save-spent-on-them). And the archive had bumps, since a prune left its files while any save was under way, and here one nearly always was. It now frees those of the checkpoints that it has dropped.

After both changes, with 12 rollouts a step and the 24 shards that had become the default:

| Step | Archive | Its files | Its checkpoints | Ledger | Transcripts | A save, in s |
| --- | --- | --- | --- | --- | --- | --- |
| 72 | 2.5 | 334 | 5 | 40 | 10 | 0.46 |
| 288 | 3.1 | 504 | 5 | 155 | 8 | 0.67 |
| 504 | 4.1 | 742 | 5 | 272 | 0.2 | 0.93 |
| 576 | 4.3 | 794 | 5 | 90 | 4 | 0.97 |
| 648 | 4.6 | 871 | 5 | 40 | 6 | 0.95 |

Neither is quite flat. Each shard may keep 16 MiB of waste, so 24 of them filled so small a quota to its low mark before compaction cleared it. The transcripts gave way as they should, and no call was refused.
The archive gains a file for each shard every 64 epochs, for the deleted ids. At this size each is mostly an empty block, and reading them back is probably why saves still slow down.

## The soak with retired ids

```sh
python benchmarks/week.py --steps 1008 --day 144 --days-a-cluster 7 --rollouts 32 --shards 3 --keep-released 60
```

That is a whole week's saves and 32,256 rollouts in one cluster, on three hosts with etcd that shared two cores. Each column is one run. Sizes are in MB, of the fullest host or the largest process.

| | Before [ids were retired](tombstones.md#retired-ranges): step 72, 288, 576 | Now: step 72, 288, 576, 1,008 |
| --- | --- | --- |
| Ledger, which compaction takes up and down | 41, 48, 53 | 25, 25, 25, 21 |
| A shard's index | 0.16, 0.60, 1.22 | 0.00, 0.02, 0.02, 0.02 |
| Transcripts | 18, 12, 12 | 24, 16, 20, 21 |
| Archive | 4.6, 3.7, 4.0 | 3.3, 4.5, 4.5, 4.6 |
| Its files | 95, 113, 155 | 43, 69, 82, 104 |
| A save, in s | 0.38, 0.54, 0.61 | 0.26, 0.39, 0.34, 0.32 |
| A keeper's memory | 89, 120, 156 | 86, 88, 90, 96 |
| A worker's | 85, 97, 107 | 86, 101, 103, 105 |
| The trainer's | 64, 74, 71 | 65, 74, 81, 73 |
| etcd's | 77, 112, 118 | 74, 107, 120, 148 |
| etcd's disk | 133, 150, 160 | 133, 150, 168, 243 |

The keepers' growth was not the ids. It went on once they were retired, and we suspected the decoder, since that had made the objects. They were garbage in cycles: with a pause every second, [the collector's threshold](collector.md) never came down. It now does within a minute.

That left two things growing: etcd's disk, and a keeper by 10 MB.

## Three weeks

We traced both in a shorter run, by listing etcd's keys and files, and by weighing each minute all that a keeper's objects refer to.

| What grew | Why | Now |
| --- | --- | --- |
| etcd's log | It gains a file of 64 MB every 700 saves or so, and kept five and a spare. That is a bound, of 384 MB | It keeps two and a spare. A third stays until etcd's next snapshot |
| etcd's database | Its keys take about 12 KB. The rest is up to ten minutes of their history, which here is 500 saves and in a real run one | The same |
| A shard's tallies | **A leak.** Each epoch left its own, and each restore copied them all to the new timeline. So they grew with epochs times restores, in every snapshot too | Those between two kept checkpoints become one: `core/test_summary.py` |
| A keeper's heap | Holes, which rose from 5 MB to 17 and stayed there | The same |

```sh
python benchmarks/week.py --steps 3024 --day 144 --days-a-cluster 21 --rollouts 6 --shards 3 --keep-released 60
```

One run, on two cores of a busy machine. It has fewer rollouts than the last, so that it could have three times the saves.

| Step | 72 | 504 | 1,008 | 1,512 | 2,016 | 2,520 | 3,024 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ledger | 18 | 13 | 15 | 19 | 18 | 12 | 16 |
| Archive | 0.7 | 0.8 | 1.2 | 1.1 | 1.2 | 1.6 | 1.5 |
| Its files | 36 | 77 | 118 | 140 | 167 | 220 | 255 |
| etcd's disk | 133 | 162 | 238 | 246 | 258 | 258 | 259 |
| etcd's memory | 77 | 124 | 150 | 151 | 178 | 168 | 183 |
| A keeper's | 78 | 87 | 90 | 91 | 92 | 94 | 96 |
| A worker's | 91 | 137 | 135 | 138 | 141 | 145 | 146 |
| A save, in s | 0.49 | 0.49 | 0.38 | 0.36 | 0.56 | 0.47 | 0.47 |

etcd's disk took its one step near save 750, and was 64 MB larger for a moment at two later looks. From save 1,872 on it otherwise gained 3 MB.

What still grows:

- The run's record, by about 300 bytes for each restore. etcd's history has it thousands of times over, which is most of the rise from 238 to 259 MB.
- A shard's set of deleted checkpoints' epochs, which tells a deleted one from a lost one. That is 1 MB of this keeper after three weeks, and would be 8 with 24 shards. To store it as ranges would change the snapshot's format.
- A keeper's memory in all, by about 3 MB a week after the first, and a worker's by 5. We did not trace the rest of the one, or the other.
- Each host's `node.log`, by 2.5 MB a week here.
- The archive's small files, by about 70 a week.
