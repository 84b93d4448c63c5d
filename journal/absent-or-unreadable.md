# Errors that looked like absence, and fencing a prune

## Absent or unreadable

With one injected `ESTALE`, a prune on Python 3.14 deleted 12 of 12 data files and exited 0. From 3.14, `Path.exists` answers False
for any error, and from 3.13 `Path.glob` lists nothing. The same calls decided whether a ledger, an etcd disk or a folder of
certificates was blank. We could have capped the version of Python, but older ones hide some errors too, such as `ELOOP`. So all such
questions go through `system/paths.py`, and a test reads the source for the calls that hide errors. Ruff can ban a function, but not a method.

Reading every handler of `OSError` found more of the kind:

| Where | What was assumed | Now |
| --- | --- | --- |
| A log's `pread` | A short read is the file's end. It can also stop before a bad block | It reads on, and meets the error |
| A host's note of etcd's seats | An unreadable file is a missing one | The start fails, and says why |
| A repeated save | A manifest that can be seen is durable, though its directory's sync may have failed | It syncs before answering |
| A new directory | The same | It is removed if its name cannot be synced |
| S3's 409 | The object exists. obstore raises one error for 409 and 412 | It looks, and writes again for 20 s |
| S3's 404 | The object is absent, though the bucket may be | Only `NoSuchKey`, or no code, means absent |

Six retries were spent in 1 to 1.5 s, so the time is now the only limit. The price is that a wrong endpoint takes 20 s to fail.
A prune also reads the manifests twice, and deletes only what neither reading needs, since a file system can wrongly say `ENOENT`.

## Which checkpoint is newest

A repair rewrote `saved_at`, so `--keep 1` kept the checkpoint that was repaired last. Keeping the first time is not enough, because a
repair may delete the manifest, and old checkpoints may first be saved after new ones. Epochs alone are not enough either, since a
successor that goes on from an earlier checkpoint has lower epochs than those that it left behind. Nor do they order one cluster's, whose directories may be put back from a copy. So checkpoints are
[ordered by their commits](bugs/prune-drops-the-newest.md). Only those of earlier releases go by epoch within a cluster, and by first save between clusters.

## Fencing a prune

A prune's marker lapsed after 120 s. A prune that was suspended for longer woke and deleted files that a save had reused meanwhile.

| Option | Verdict |
| --- | --- |
| Check the marker before each deletion (argued) | A suspension between the check and the deletion still loses a file |
| Markers that never lapse (argued) | A killed prune stops every save until an operator comes |
| A conditional deletion (argued) | A directory has none, and a file that is written again has the same content and so the same tag |
| The prune first lists what it may delete, and saves avoid those names (chosen) | Needs no clock. A dead prune's list stays |

The save checks after it has written its manifest, which also covers a save that is itself suspended. That costs each save one more
listing of the data files. A file's name is its digest, so a copy needs another: a pack takes the digest of its digest, and an index is padded.

## What a prune and a save promise each other

With no checkpoint named, `verify` also names any damaged file in `doomed/` or `pruned/`, says when to delete it, and exits with 1.

With no options, `prune` removes only what unfinished saves left. It works on a full disk, if that still takes an empty file. It may run while a cluster saves, and then leaves the
unused files to the next prune. `--keep` reads the checkpoints that it would keep, and removes nothing if one is damaged. Any error
from the disk or the bucket stops a prune, so a file that could not be read is never taken to be absent.

A save never uses a file that is on a list in `doomed/`, and writes a copy under another name. So a prune that is
suspended for any length of time cannot delete a file of a checkpoint that was saved meanwhile. The list of a prune that
failed or was killed stays, since nothing shows that its process will not wake. So does one of files whose deletion took several tries. You may delete it once you know that.
If a list is damaged, the next save reuses no file that is there, so it needs room for a whole checkpoint.

A [repeated save](what-a-save-reads.md) reads every file that it reuses, and writes a damaged or unreadable one again. So to repair one that `verify` names, save the affected checkpoints again
from a cluster that has them.

## Deleting rollouts that no copy has

A deletion or a load gives up a record only once every host has answered that it lacks it. So first start any that is down, on an empty disk if its own is lost.

Lost rollouts that an earlier release stored must be deleted in one request for each shard, and the refusal names them. Repeat it while it gets 503 `recounting`.
A request takes 1,000, and the Python client sends 500 at a time. A load gets past any number.
