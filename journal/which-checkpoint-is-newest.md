# Which checkpoint is newest

## The problem

Three parts answered that in three ways: the cluster's list by epoch, an archive by the dates of commits, and a resume against a date that it remembered.
So `keep_last` deleted new checkpoints, a prune deleted one that a run had gone back to, and a resume took one that was old or given up.

The first rule, "the last commit, unless a restore gave it up", left about a dozen more. Each came where the checkpoint at which the run stood would not do: it lacked the prefix, had been dropped, or had never been saved.
The rule then compared dates to guess what else would, and it guessed wrong in both directions.

| Story | The answer was |
| --- | --- |
| Restore another run's newer checkpoint, and lose the cluster before it is saved | The old line's last step, which was given up. Or a fresh start, if the archive was empty |
| Restore `step-2` of three, and drop it | 409, though `step-1` led to it |
| Two restores while the archive is down | Only the second was noted, so a fallback took what the first gave up |
| A prune removes a restore's mark, and a given-up checkpoint is saved late | That checkpoint, for a prefix |
| `keep_last` with no prefix, or with `force` | It deleted the step that the job's prefix would resume |

## The rule

A run's *lineage* is the checkpoint at which it stands, then the one from which that was reached, and so on. A resume takes the first of them that is kept and has its prefix. `keep_last` and a prune spare that one, for every prefix that a resume has named.
A fresh start ends the lineage. So does a checkpoint from another archive, whose own past is unknown here. A checkpoint that was only loaded is in no lineage.

The cluster works its lineage out from its timelines, and an archive from its commits and the marks of restores. `tests/archives/test_lineage.py` holds both against a model that has parents and no dates, under outages, prunes and clocks that are a day off.

| Choice | Why |
| --- | --- |
| Fall back on an ancestor if the restored checkpoint is missing | It is what happens to an unsaved commit. Refusing would stop an unattended job, and would need one more mark to tell a drop from a failed save |
| Never remove a restore's mark | It is an empty file. The rule for when one was spare had a bug, and a late save can make any needed again |
| Every save first notes the restores that the archive has missed | Only the background saves did, so `wait_saved` could confirm a checkpoint beside a stale history |
| `keep_last` walks the cluster's own records against one listing | Reading every manifest under a time limit spared nothing in a large archive, or beside a damaged manifest |
| A new cluster that has loaded a newer checkpoint still refuses to resume | A backup and a parent's later checkpoint look alike. It now goes on where timelines' numbers prove that the loaded one did not follow the archive's |

## How an archive learns of a restore

These were argued, and only the last was built.

| Option | Against |
| --- | --- |
| Date the manifest again | It races with a prune, which may have dropped that manifest. `--keep 2` and `keep_last=2` would also differ |
| Delete what was given up | An operator may go forward again |
| One file that names the latest | A late write undoes a newer one, and a rotten one stops every resume |
| An empty file for each restore, with both dates in its name (chosen) | They add up, at one for each restore |

## A first try at taking the clock out

Dates were already a logical clock inside one cluster, and a load moved it past the archive's. But a running cluster never looked again. One that was a day behind another dated its commits and restores before the other's for a day.

The plan was a journal of numbered files, each created only if absent, whose order would decide. Worked through on paper, that order is the order of *arrival*, and saves arrive late:

| Story | By arrival | By dates that follow the archive's |
| --- | --- | --- |
| A job is cut off from its archive, and the next one resumes and commits `b1` to `b5`. Then the first job's `a2` arrives | `a2` is newest, and `prune --keep 1` deletes the confirmed `b5` | `b5` |
| Checkpoints of two jobs are copied to a new archive, the newer first | The older is newest | Right |
| A restore is noted after an outage, when another cluster has gone on | It gives up that cluster's commits | It does not |

Each can be mended by having an entry say which number its cluster had read when the event happened. That is a logical clock again, and it needs the same look at the archive before each commit. The numbers would then add only costs:
an entry's name must be its number alone, so its facts go in its contents, which can rot, need room on a full disk, and must be read one by one. Numbers also mean nothing in another archive, and released archives would need dates all the same.

So the dates stayed, as that logical clock. An archive kept its latest in the name of an empty file, in a folder of its own. A cluster listed that folder before each checkpoint, beside the look for the name that it already took, and before each restore and resume.
Whatever could have known of an event was then dated after it.

In a directory of 10 and of 3,000 tiny checkpoints, on a busy machine, these were the medians of five:

| Step | 10 | 3,000 |
| --- | --- | --- |
| The look at the latest date, before each checkpoint | 0.4 ms | 0.4 ms |
| What `keep_last` must spare | 6.5 ms | 261 ms |
| What a resume takes. It still reads every manifest with its prefix, as `keep_last` first did | 5 ms | 2.3 s |

## A journal of clusters, and not of events

That left clocks to order two events of which neither could know of the other, as in the first story. A replaced job whose clock was a day ahead saved `a2` late, and `prune --keep 1` deleted the next job's confirmed checkpoints.
The mistake on paper had been to number *events* as they arrive. It is enough to number *whose turn it is*, before the events happen. Inside one cluster, the order was never in doubt.

An entry says "what this cluster does after this date of its own comes next". A cluster lists the journal before each commit, restore and resume, and adds an entry unless the last is its own. An event's *place* is its entry's number, and then its date.
A manifest and a restore's mark store the place. A job that is cut off adds no entry, so whatever it saves later stays before its successor's.

| Option | Against |
| --- | --- |
| A counter in place of dates | The cut-off job counts on, so its tenth commit outranks its successor's first |
| A term in the run's record, as a leader has, and in each checkpoint | Terms mean nothing in another archive. A new cluster's first save by hand would be the oldest, and a prune would delete it |
| Fence the replaced cluster for good | A cluster that only evaluates, with the same setting, would fence the trainer |
| One file for each number, created only if absent | Its owner must be in its contents, which can rot, need room, and take a read each |
| The entry's facts in an empty file's name. Write it, list again, and go on to the next number if another cluster has this one (chosen) | One file stays for each change of hands or restart |

The objections to arrival order are met thus:

| Story | Now |
| --- | --- |
| A late save, or a restore that is noted late | Its entry was made before it happened |
| Two jobs' checkpoints are copied to a new archive, the newer first | A checkpoint names the commits from which its run changed clusters: the first, and the last seven. One with no entry goes before whatever came of it, and otherwise last |
| A fresh start while the archive is down | It has no entry, so it goes last |
| A cluster's directories are put back from a copy | An entry has the stamp of the run's record, which differs after any start |
| Archives of earlier releases | All that they hold has the number 0, and keeps the order of its dates |

The marks of dates went, with the three ways of reading them, the write to the control store that followed, and the reading of every manifest before a fresh start. The source still grew, by about 200 lines.
In a directory, on a busy machine, the look before a checkpoint took 0.3 ms with 10 entries and 10 ms with 1,000 (medians of nine). Adding one took 2.5 and 22 ms. Calls flow meanwhile.
Two more clocks left with them. Whether a save came before a restore is now asked of timelines, and whether a resume from another archive is a requeued branch's, of the two checkpoints' pasts.

Two things were not foreseen. Marks know a restore by its date, and the archive's latest date had been what kept those apart: two clusters with slow clocks that restored one checkpoint would both have dated that a millisecond after it. Such a date now has the clock's low digits too.
And a cluster with no `archive` setting must join the journal of the archive that it has loaded from, or its first save has no entry and a late one wins after all.

A resume that only takes the newest still gives nothing up, so a late `a2` lies between `a1` and `b1` for a resume that has to fall back. Marking that resume at the job's first commit would be exact. It was not built, since a cluster that evaluates and commits would then give up the trainer's later checkpoints.

## A turn for each beginning, and none for a commit

A cluster still took a turn before each commit. So a replaced job that reached the archive and committed again was the newest until its successor's next commit, and a resume in that window lost the successor's confirmed checkpoints.
Its `pin` also released them. And a first job that was cut off before its first commit had no entry, so its save went last.

| Option | Against |
| --- | --- |
| Take a turn before a commit unless a later cluster has a manifest | The successor's save may still be on its way, and then lands behind |
| A resume fences the clusters before it | One that only evaluates would stop the trainer |
| Only a commit, and no restore, outranks for good | A replaced job would undo an operator's going back, in silence |
| A turn only as a cluster begins: when it finds the archive empty, restores or resumes (chosen) | A second cluster that commits or restores with the same setting takes the run over for good |

That cost is not silent. The earlier cluster's checkpoints are still saved, but the save of its latest fails with `run_moved`, so its trainer deletes no weights and its status shows a problem. One restore there takes the run back.
A pinned checkpoint gets no such error, since its trainer finds it by name: `Runner`'s branches share their parent's archive.

At first a save by hand took a turn too, so one stray save failed every later one of the running job. It now takes only the next number, as the job's next commit then does.

Three more details followed. The turn is taken just before the restore is written, since a refused or repeated request must not take one. Turns are a million apart, since a restart needs a new number for directories that were put back, and must pass nobody.
And a cluster with no entry goes just before any that went on from its present timeline.

## What is left

A job that began before it had ever reached the archive, and from which no other has gone on, looks like a new one when its first save arrives. Nothing but a clock could tell the two apart.
Dates still order checkpoints that were only loaded, among themselves. One that came of another is always the later.

An archive is one run's. A second cluster with the same `archive` setting takes the run over by a restore, as it would by a commit.
A cluster with no such setting [notes a restore only where it has saved](bugs/restore-with-no-archive-setting.md): one that only loads and restores may be an evaluation. If the archive is down from a restore until the cluster is lost, the mark is lost as a save would be.
A cluster remembers 16 timelines, so an outage with more restores than that loses the earliest.

A bare mount point is an empty directory, and so is a new run's archive. With several hosts, the first save finds that they do not share it. These were argued, and none was built.

| Option | Against |
| --- | --- |
| Require a file that marks an archive | Every job that creates a directory and resumes would be refused. If the job writes that file itself, it does so on the bare mount point too |
| Refuse a directory of the root file system | That is where a one-host run's archive is, and a container's |
| Look for it in `/etc/fstab` | Mounts by a scheduler, an automounter or a container's runtime are not there |

## The order, as built

The archive's numbered journal, and no clock, orders clusters by when each last began. Late commits and saves keep their cluster's place. A cluster that had never reached the archive comes before any that went on from it, and otherwise last.
A cluster with no `archive` setting notes a restore in the last four archives that it saved to, where that gives up its own checkpoints and no other cluster's. It notes no fresh start.
