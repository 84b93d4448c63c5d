# One job to a cluster

**The problem.** `resume(run=)` kept other jobs out, but `Runner` restores by name and never named its run. A second job that was pointed at the same cluster
ended the first one's timeline, and so erased its rollouts since the last save. One that only set weights or engines relabelled the first one's calls, with no error.

Three jobs must get in with no option: the same one after a kill, a branch of a killed one, and any job after one that has ended. The likeliest mistake looks just like
the second: a branch from a live job's folder, with the cluster's name left as it was.

| Option | Why not |
| --- | --- |
| Name the run after the directory, for good | Every later experiment on a developer's cluster would need `take_over`, and so would every branch |
| A lease that the holder renews | Each renewal is a write to the run's record. And a suspended job would lose its run to any stranger |
| Let in whoever restores one of the holder's checkpoints | That is the likeliest mistake |
| A lock on a file in the holder's directory | A copied folder does not lead to it, and some shared disks lock only on one machine |
| **A claim that ends with the job. A relative may ask whether the holder is at work** | Chosen. Only this was built |

The holder reads `GET /v1/claim` once a second, in a thread of its own, and writes only when asked. Silence alone lets nobody in: the applicant must also
go on from the holder's work. The record lists those relatives, so a second branch, or the source after its branch was killed, gets in too. No folder's format changed.

**What is left.** A job that is suspended or cut off for 5 s just as its own branch starts is replaced, and gets `TimelineEnded`. An unrelated job after a killed one needs `take_over`.
A second process in the same directory replaces the first even if that one is alive, and goes on from its last save: a scheduler's old copy must not keep its successor out.
A plain client's `restore` by name is still obeyed.

**A wrong first step.** TRL's adapter set the engines in its constructor, before it knew which folder it would restore. A branch was then a stranger, so that now waits for the first rollout.
