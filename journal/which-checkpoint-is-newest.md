# Which checkpoint is newest

## The problem

Three parts answered that in three ways: the cluster's list by epoch, an archive by the dates of commits, and a resume against a date that it remembered.
So `keep_last` deleted new checkpoints, a prune deleted one that a run had gone back to, and a resume took one that was old or given up.

## The rule

Checkpoints are ordered by the dates of their commits, everywhere. A run stands at the last commit or deliberate restore. `keep_last` and a prune spare that checkpoint, and a resume takes it.
Commits and restores draw their dates from one sequence, which a load moves past the archive's.

## How an archive learns of a restore

These were argued, and only the last was built.

| Option | Against |
| --- | --- |
| Date the manifest again | It races with a prune, which may have dropped that manifest. `--keep 2` and `keep_last=2` would also differ |
| Delete what was given up | An operator may go forward again |
| One file that names the latest | A late write undoes a newer one, and a rotten one stops every resume |
| An empty file for each restore, with both dates in its name (chosen) | A prune has to remove old ones |

With both dates, a mark still says what was given up once its own checkpoint has been dropped. A resume then refuses, and does not fall back.

## What is left

An archive is one run's. A second cluster with the same `archive` setting moves the run by a restore, as it would by a commit.
A cluster with no such setting [notes a restore only where it has saved](bugs/restore-with-no-archive-setting.md): one that only loads and restores may be an evaluation. If the archive is down from a restore until the cluster is lost, the mark is lost as a save would be.

A bare mount point is an empty directory, and so is a new run's archive. With several hosts, the first save finds that they do not share it. These were argued, and none was built.

| Option | Against |
| --- | --- |
| Require a file that marks an archive | Every job that creates a directory and resumes would be refused. If the job writes that file itself, it does so on the bare mount point too |
| Refuse a directory of the root file system | That is where a one-host run's archive is, and a container's |
| Look for it in `/etc/fstab` | Mounts by a scheduler, an automounter or a container's runtime are not there |
