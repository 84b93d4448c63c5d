# Store where a run stands

## The problem

[An archive worked out](which-checkpoint-is-newest.md) where its run stood from the places of its commits, the marks of restores, and which cluster seemed to have begun when. A job's checkpoints were whatever had its prefix, and its prefix was its path.
Three rounds of testing each found new losses there, and each fix added a case. The last round found these, among others:

| Story | What was inferred |
| --- | --- |
| An operator copies another run's checkpoint in | Its cluster had begun there, and so had replaced the job |
| An evaluation saves its result | The same |
| A replaced job saves late, and the successor's checkpoint is dropped | The late one lay between, so it was an ancestor |
| Two containers mount their folders at one path | They were one job, so each released the other's checkpoints |
| A folder is renamed as the others are read | Nothing named its checkpoint |

## The rules

1. Only a resume or a restore moves a run, and the archive stores where it stands.
2. A restore and a pin are in the cluster's archive before they are answered.
3. A checkpoint goes only if its owner has released it, or a count covers it and no pin does. What cannot be read is kept.
4. A job writes to no folder that it has failed to restore.

## Where a run stands

Every checkpoint stores its *way*: the stretches of commits that led to it, each with its last epoch. Whether one checkpoint led to another is then a lookup, in any archive and any cluster.
The archive stores a *mark*, which is the end of the way of the cluster that has the run, under the number of that cluster's turn. A resume takes the checkpoint with the highest epoch on the marked way.

These were argued, and only the last of each group was built.

| Option | Against |
| --- | --- |
| A parent in each checkpoint | A prune breaks the chain, unless a file stays for every commit |
| A stretch for each timeline | Timelines and epochs recur once a cluster's directories are put back |
| A stretch for each timeline and start of a process (chosen) | A restart adds a mark |
| A mark for each save, and delete the older | A listing that runs meanwhile can miss both |
| A mark whose last stretch is open, and is never deleted (chosen) | One empty file stays for each restore and restart |
| Mark a resume at once | The last job may just have been told that a newer checkpoint is saved, and have deleted the older weights |
| Mark a resume with its first commit (chosen) | Until then the earlier job's saves still count |

An archive that only requests save to has no owner by its setting. The run passes to another cluster there only as that saves a commit which goes on with it, and only if both have the same setting or none.
So jobs with no setting still follow each other, and a backup follows its run. An evaluation cannot take a trainer's archive, and is told that no resume will take its checkpoint.

The old rule stays only to read old files, in `archive/earlier.py`. The first mark stores what it says.

## Who owns a checkpoint

A job's id is a digest of a random file in its directory, that file's inode and time of birth, and the path.

| Option | Against |
| --- | --- |
| The random file alone | `cp -a` makes a second job with the same id |
| The file and the path | The same, once a container mounts the copy at that path |
| The file, the path and the inode | Each new ext4 gives its first file inode 12 |
| The file's time of change too | A `chown` at each mount, as Kubernetes does for `fsGroup`, would make each start another job |
| A list of the job's own checkpoints in the directory | A copy has the list too, and releases what the original's folders name |
| Keep the old id for a directory of 0.4.0 | A branch that copies one old folder would take its parent's id |

A copy at the same path cannot be told from a job whose directory was staged anew, so both count as another job. A clone of the whole block device keeps the inode, and passes for the same. So [a job releases only its present cluster's checkpoints](bugs/a-cloned-volume-deletes-its-parents-checkpoints.md), and leaves the earlier ones to a count.

Each pin now lets a checkpoint go by itself, and the checkpoint stays until all that cover it have. A job's names need no pin, so a cluster's list of pins has room for any number of directories.

## What a pin names

A pin's names used to travel in its request, straight to each archive. So an archive that was away never heard them, and a late copy could undo a later pin.
Now the run's record has the latest names of each prefix, and orders the pins of one prefix as it does other requests. Every report to an archive puts back in force what the record names. Only a pin's own request lets anything go, and it reports again if it has been overtaken.
A load takes its archive's pins before it records the checkpoint, so nothing depends on reading that archive later.

The record grows by 13 bytes for each name, up to 16,384 names, and keeps those of only the last four jobs. A cluster that merely loads from another run's archive has that run's pins for good.

## An archive that is a mount point

A bare mount point and a new run's directory look alike, and the first run must still work after a plain `mkdir`. So the refusal comes earlier: no run may *begin* in a directory that is a mount point.
Every new archive then lies under its mount point, and is missing while nothing is mounted.

## What it costs

- A restore, a resume with `fresh`, and a pin fail while the cluster's archive is away. They used to go through.
- A cluster whose directories were put back is told `run_moved` until it restores or resumes. Its commit used to give up the later checkpoints in silence.
- A job whose directory is copied, moved, or on a file system that renumbers its inodes leaves the earlier job's checkpoints and snapshots for an operator to delete. So does the upgrade, once.
- One unreadable folder stops all deletions of checkpoints and snapshots, with a warning at each save.
- Archives have format 12, the run's record 10, and a checkpoint's 7. The last two grow by up to 32 legs of about 17 bytes.
- A prepare no longer lists the archive's journal. A save lists it and the checkpoints two or three times more, and reads the control store as often. Neither was timed.

## How it was checked

`tests/archives/test_model.py` runs the product's own handlers for several jobs, evaluations, branches, copies, pins, prunes, outages and lost clusters in any order, against a model that has parents and no dates.
400 stories of 40 steps agreed with the first version, and it caught each of four bugs that were planted by hand. A tester then found six more, which the model does not look for.
It now also has names without their pin's prefix, late copies of pins, pins that an outage has cut off, and moves to a new archive.
