# Archives

## The problem

A preempted run restarts on other machines, in another number, with empty disks. A checkpoint copies nothing: it is a
predicate over the shards' logs. So something must carry it out, every ten minutes, at a cost that follows what is new.

## What to write

| Option | For | Against |
| --- | --- | --- |
| Ship each shard's log up to its seal | Incremental for free | Carries abandoned calls and discarded timelines, must be folded and split again for another number of shards, and can never be pruned |
| Every row, each time | Simple | 279 MB and 6.4 s at only 60,000 calls (measured), and a run makes 43 million a day |
| Rows stamped since the last save | Small | A stamp is not enough: an owed call is delivered again under a new one, and an old call gains acks and quotes |
| Packs of rows, and indexes of blocks of rollouts (chosen) | 29 MB after a turn of every rollout, 0.04 s with nothing new (measured) | An index is written whole when any of its 128 rollouts changes: about 10 of those 29 MB |

The first and third were only argued. A row never changes and its call's id is unique for ever, so the earlier index of
a block says which rows are there, whatever timeline they came from. Each rollout keeps the last epoch that changed it,
which lets a save pass over a block without reading it. That must be the fact's epoch and not the shard's: a finish
during a pause is logged before the seal, but belongs to the next checkpoint.

A successor has other blocks, so no earlier index fits. Each loaded call remembers its pack instead. The successor's first
save then wrote 11 MB of 297.

## How to load

The calls go through the shards' logs into a frozen timeline, so replication, recovery and `restore` needed nothing new.
The first plan allotted that timeline's number in the run's record. Deriving it from the checkpoint's first cluster and
epoch is simpler: every try, on any worker, lands in the same timeline with nothing to agree on or clean up. The number
is negative, so it is never the present one. The checkpoint's record is written last, once the sealed digests add up to
the manifest's. They are sums, so they do not depend on the number of shards.

A frozen timeline is dormant until it is restored. Otherwise its calls would count as discarded, and a load would turn
some unresolved links of a serving cluster into 410s.

## Live rollouts first

Loading everything took 2.0 to 2.3 s for 4,000 live rollouts and 64,000 calls, which cannot hold for days of ended ones.
The trouble with serving early is that a shard cannot tell a new rollout from an ended one that has yet to arrive.

| Option | Why not |
| --- | --- |
| Serve unknown rollouts, and sort out a clash when the import reaches them | A call to an ended rollout would be served, where it must get 410 |
| Make unknown rollouts wait | Every new episode would wait for the whole past |
| Leave ended rollouts in the archive, and read them on demand | The archive becomes part of the ledger, and can no longer be pruned or lost |
| Put each ended rollout's 8-byte digest in the manifest, and tell the shards first (chosen) | The manifest grows by 8 bytes a rollout |

A checkpoint's digest covers the ended rollouts, and their share of it in each new shard is not known until they are read.
So no checkpoint can be taken until they are in, which [took 303 s for 10 million calls](age.md#loading). A damaged pack among them is found only after the restore, which is why a
small archive is still loaded whole or not at all.

## What failed

- The first `new-cluster` drill broke its rule that a client which goes on from a discarded call gets 410. No design
  meets that in a new cluster: those calls came after the last save and died with the disks, and refusing every unknown
  history would refuse harnesses that rewrite theirs. For such a restore, the drill now requires an `unresolved` link.
  It also had to stop expecting these clients to be linked to their discarded parents.
- A prune at first refused to do anything while a save's marker was there. A test that kills the saving worker showed
  that this blocks it for two minutes. A save needs only data files, so manifests now go at once and only the sweep waits.

obstore serves S3. Directories are written directly, to control the fsyncs and the files' modes. obstore's messages can
quote a server's answer, so only the S3 error code is passed on.

## Found later

- **`rollbook archive prune` sometimes exited with SIGABRT after its work was done.** A script that made two of obstore's
  async calls and exited aborted 27 times in 240 on a busy machine, and never when it skipped the interpreter's shutdown.
  We now run its blocking calls in our own threads.
- **A stale client spoiled a restored client's link.** Once, in `rollbook drill run new-cluster --control etcd`, a restored
  agent's call was `unresolved`, and had been generated before its parent. A stale agent of the lost cluster had sent the
  same request and been served unresolved. The stub then gave the restored agent the lost parent's reply again, so its next
  request was equal too. Some agents derive their `Idempotency-Key` from the turn, which made it a marked retry, and it got
  a replay. A stale call that was cut off or in doubt does the same to an unmarked request. `tests/core/test_races.py` has
  all four transcripts. We first wrote that only stopping the old agents prevents this, which was wrong: a request whose
  parent is verified now is no repeat of a call that matched nothing, or matched another parent. Refusing every replay whose
  link differs would be too much, since a true retry turns `ambiguous` when its parent gets a twin, and may be owed.
- **The drill's rule for those stale clients was looser than it had to be.** It took any `unresolved` link, where only
  `no_match` is right, and it saw the replay above only when that was a first continuation. It now checks both.
  With every agent stale instead of three, one run had 12 broken links and 38 such replays before the fix. After it, that run
  showed three more things. A restored request whose parent was `ambiguous` still got the replay, and no longer does. The
  drill wanted a stale client's committed call replayed to a restored agent, which was the bug itself. And a rollout's
  second stale client could quote exactly what its first was given, which is rightly `verified`, so each has one at most.

## Saving, loading and pruning in detail

A save answers once a second host has seen its manifest, so a host that lacks the mount saves nothing to its own disk. The other hosts do the
work of one that cannot use the archive, and a request gets 424 only if none can. A load that would take a host's disk to its `full` mark gets 507 `disk_full` before it copies anything.

With the `archive` setting, loaded checkpoints are saved too, and so are all kept ones when the setting changes.
A kept one that could not be saved, or has gone from the archive other than by a prune, is tried again after each commit.

`load` answers early if more than 50,000 calls are in files that hold only ended rollouts. Until the rest is in:

- A call to a rollout that is still to come gets 410, as it will later.
- A run that was restored from it can take and restore checkpoints. Their calls, samples and saving wait for the load too, and this one cannot be deleted meanwhile.
- If an earlier release saved it, `load` first reads all of its indexes, unless this cluster's number of shards divides that of the one that saved it.
  If one of those is damaged, new checkpoints are refused as `still_loading` until the load has ended.

Checkpoints are ordered by when they were committed, whenever they were saved or repaired. Whatever the hosts' clocks say, each is newer than
the earlier ones of its cluster and than the one that its run was restored from. Those of releases that noted no such time go by epoch within a cluster, and by first save between clusters.

## The finer rules of saves, loads and prunes

All are safe to repeat on any worker, and need no pause. A repeat of a failed load uses what that had copied.
A load that meets a rollout which no copy has [gives up all such rollouts](../docs/operations/failures.md#bytes-that-no-copy-has), so first put back any segment that you can.

A resume starts a timeline, ends any pause or roll, and answers `{"source", "timeline", "checkpoint"}`. The first row that applies decides.

| Case | `source` |
| --- | --- |
| The archive's newest is later than the cluster's last commit and last restore | `archive`: it is loaded whole, and restored |
| The cluster has this timeline's latest checkpoint, or else the one that it was restored from | `cluster`: that is restored |
| Neither has a committed checkpoint of any name | `fresh`: the ledger is empty, and `checkpoint` is null |
| Otherwise | 409 `no_resume_point` |

It never falls back: a missing directory or bucket gets 424, and a damaged manifest or chosen checkpoint gets 422. `"fresh": true` starts an empty ledger whatever checkpoints there are.

A `commit` with `wait_saved` reopens the gate as usual, and answers with `"saved": true` once the archive has the checkpoint. If the save fails, the answer is 424, with the
**committed** checkpoint, `"saved": false` and `error`. Keep the snapshots, and repeat it. Without the setting it gets 400, and changes nothing.

`prepare` and `open` refuse a name that the archive has, as `name_taken`. They go ahead if it does not answer within 2 s.

Agents can resume without the ended rollouts. If those have more than about 50,000 calls, `load` answers as soon as the live ones are in, and loads the rest in the background.
You can restore it, serve calls and take checkpoints meanwhile.
`"whole": true` (`--whole`) always waits for everything, and `false` (`--live-first`) never does. Until the checkpoint's
`loading` is null:

- `loading` gives the `parts`, how many are `loaded`, and any damaged file as its `problem`. Repair that, or load from another archive.
- The feed of endings gives those rollouts as they arrive, so it is not complete even when it has caught up.
- A request whose answer would be incomplete gets 503 `still_loading`, such as listing or saving this checkpoint or a later one.
- Do not prune the checkpoint from the archive.

A load takes about five minutes with 10 million small calls on three hosts, so [delete](../docs/reference/retention.md) the rollouts that you have learned from.

A load changes nothing that agents see until the `restore`, which then gives what it would in the first cluster. The timeline jumps to a number of 16 digits, which no
other cluster has used, so use the one that `restore` answers.

| What differs in a new cluster | What to do |
| --- | --- |
| It never saw the calls made after the checkpoint. An agent that goes on from one is served with an `unresolved` link, in place of 410 `discarded_history` | Stop the old agents, or give the new cluster another token |
| An earlier cursor of the [feed of ended rollouts](../docs/reference/samples.md) gets 400 `invalid_cursor`, even in the first cluster | Once restored, give it to [`repartition`](../docs/ranks.md#restore-with-any-number-of-ranks). Or follow from the start, and skip the rollouts already trained on |
| The `request_id`s that the first cluster obeyed are forgotten | Do not resend its requests |

- `list` and `verify` exit with 1 if they name a damaged file. To repair it, save the checkpoint again from a cluster that has it. Or `--drop` that checkpoint.
- With no options, `prune` removes only what unfinished saves left. It works on a full disk, and is safe while a cluster saves.
- `--keep` removes nothing if a checkpoint that it would keep is damaged.
- Checkpoints are ordered by when they were committed. Whatever the clocks say, each is newer than the one that its run was restored from.

## The files

| File | Holds | Checked by |
| --- | --- | --- |
| `checkpoints/NAME.manifest` | The checkpoint's record and the list of its files. It is written last, so a save that is cut short is invisible | SHA-256 |
| `data/DIGEST.index` | Up to 128 rollouts: their endings, and each call's link, state and place in a pack. Or about 10,000 deleted or discarded rollouts' ids | SHA-256 |
| `data/DIGEST.pack` | About 8 MiB of rows, or less | A CRC-32 for each row |
| `data/DIGEST.metadata` | A checkpoint's metadata, if it is over 1 KiB. Otherwise the manifest has it | SHA-256 |
| `pruned/NAME.note` | The record of a checkpoint that a prune dropped, so that its cluster does not save it again | SHA-256 |
| `checkpoints/*.restored`, `*.adopted`, `*.prefix`, `*.loaded`, `*.pinned`, `*.released`, `journal/*` | Empty marks of restores, resumes' prefixes, loads, pins and clusters' order | |
| `damaged/*`, `busy/*`, `dropping/*` | Marks for damaged files, and for saves and prunes under way | |
| `doomed/*.list`, `checkpoints/*.doomed`, `*.deleting` | The files that a prune may delete. A killed prune leaves its list, which you may delete once that process is gone for certain | SHA-256 |
