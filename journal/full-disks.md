# Full disks and deletion

## The problem

A run writes 43 million calls a day and nothing could be deleted. When a disk filled, a write failed and the keeper
stopped. The copies of a shard hold the same bytes, so equal disks fill together: the shard loses its quorum, and with it
the means to record the deletion that would free space.

## What to refuse, and when

These options were reasoned about, and only the chosen one was built.

| Option | For and against |
| --- | --- |
| Wait for `ENOSPC` | No new code, but it is the deadlock above. |
| The leader refuses an arrival | No control store needed. But followers must tell it their levels, and every refused request still costs a round trip. |
| Workers refuse all calls while any host is full | Simplest. With 16 hosts, one host has copies of 6 of the 32 shards, so it would stop five times as many rollouts as it must. And a host that died while full would stop the run for good, since only it clears its entry. |
| Workers refuse calls whose shard has a full voter | Chosen. A dead host stops being a voter in 5 s. A refusal touches no keeper, and with no crowded host the check is one `if`. |
| Drop the full voter and go on with two copies | Chosen too, but only if the other two are not even `low`. Otherwise it gives up a copy just when they are about to fill. |

`/healthz` stays 200 at `full`. On three hosts all fill at once, and a load balancer would then drop the deletions too.

## The marks

A share of the disk is the wrong unit: 5% of 4 TB refuses calls with 200 GB free, and the room needed does not grow with
the disk. It is the open calls' rows, a file or two for each shard's compaction, and etcd's log. So the marks are 1 GiB
and 10 GiB, and shrink only for small disks. A level ends a quarter above its mark, since each change is a write to the
run's record that every process reads.

## Getting out of full

`rollbook drill run disk-quota` fills a quota of 64 MiB on each of three hosts, then deletes nine tenths of the calls.
Both of these were built and run once, on a shared machine:

| Segments on a crowded host | Result |
| --- | --- |
| 16 MB, as on any other (the parent of the commit "Roll small segments on a crowded host") | Still full after 60 s. Each of six shards had one unfinished segment, and a shard may waste a whole one. |
| 512 KB, or twelve snapshots if that is more. Chosen | From 58 MiB to 22 MiB, and taking calls 0.9 s after the last deletion. |

Wrong guess: that a lower share of allowed waste was all that "more eagerly" needed. In that run the warning came 8 s
before the refusals, and the 103 replies that came after `full` were all recorded.

Compaction, rebuilds and drains [ask for room before they start](bugs/own-work-fills-the-disks.md).

## Deleting a checkpoint that the archive lacks

| Option | For and against |
| --- | --- |
| Delete it, and log that | Loses a checkpoint that the user asked to have saved. |
| Mark it, and delete after the save | "Deleted" would then free nothing and leave the name taken, for as long as the archive is down. |
| Keep it and say so, unless forced | Chosen. `keep_last` is called after every commit, so the next call takes it. |

Wrong guess: that `epoch <= autosaved` means saved. That counter also passes a checkpoint that can never be saved, as when
its name is taken in the archive, and reusing a deleted name causes exactly that. The run's record now lists those.

"The last N" had a similar hole. After a restore to an older checkpoint, the newest ones belong to the abandoned timeline,
and `keep_last` would have deleted the only one that the run could go on from. It now spares that one.

A load was the third. A deletion of any checkpoint made the shards free a load that was under way, and a checkpoint that
was loaded, deleted and loaded again landed in the timeline that they had freed. A load now enters its timeline in the
run's record first, and that timeline depends on the count of deletions.

## What the soak found

All on a shared machine, with a load average between 25 and 110.

- With deletion of rollouts turned off, the disk grew in a straight line and the soak called it flat: a margin of 32 MiB
  hid it in a one-minute run. The margin is now 4 MiB.
- Keepers rose from 101 MiB at 160 s to about 130 MiB at 610 s. Their `smaps` showed 22 to 27 malloc arenas holding 35 to
  43 MiB, one for each disk thread. With one arena they held 86 to 99 MiB at 610 s.
- Workers grew by 1.5 KB a call. Wrong guess: the drill's listings, but 43 rounds of them left a worker at 72 MiB. The
  growth stops after about ten minutes, at about the size of the workers' 16 MiB cache of bookmarks.

## The rules as built

A host's first keeper measures its free space twice a second, against [two marks](../docs/reference/configuration.md).

| Level | What happens |
| --- | --- |
| `low` | The keeper logs a warning and compacts more eagerly. The host is in `crowded` in `/v1/status`, and its `/healthz` has `"disk": "low"`. |
| `full` | If a shard's other two hosts have plenty of room, this copy stands aside until it fits again or is rebuilt elsewhere, and calls go on. Once the others have freed deleted rollouts, it is emptied and filled afresh. Otherwise the shard's new calls get 503 `disk_full`, with `Retry-After` and the host's name. `rollbook status` exits 5. |

The room that is left is for open calls, finishes, deletions, checkpoints and compaction, which all go on, even past a quota. `/healthz`
stays 200 unless a copy has stood aside, so that those requests get through a load balancer. A level ends by itself once there is a quarter more room
than its mark. A host that dies while full stops counting within seconds.

Work that rollbook begins leaves the room that deleting needs. If it has to wait, the status says what room it lacks.

| Work | Starts only if |
| --- | --- |
| A new copy, for a rebuild, a drain or a balance | All of it fits above the `full` mark. It stops if that room goes |
| Compaction of a segment | The rollouts that it must copy fit in three quarters of each copy's free space. Where room is short, shards take turns |

The reserve is 32 MiB, or 2.5% of a smaller disk. rollbook stores about 1 KB in etcd for each checkpoint, so a full etcd usually means history that nothing compacts, or another program's keys.

## Levels, and the reserve

That frees the rollouts which the trainer had deleted by then. For more, have the trainer [delete those that it has learned from](../docs/trainer.md#give-the-disk-back)
and take a checkpoint, and then run it again. Do neither for it: it would wait for ever for an ending that you deleted unread, and it cannot resume from a
checkpoint that lacks its metadata.

The level cannot change while the control store is down. So each host holds back up to 32 MiB in the file `reserve`, and gives that up to record deletions.
If another program takes that room too, the keepers stop until there is more.
