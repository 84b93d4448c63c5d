# A later job deletes the rollouts that an earlier one kept

**Found by** a model testing `Runner.sweep` from outside.

**How it showed.** A job with `keep_rollouts` ended, and one without began in the same directory. Its sweep deleted all of the first job's rollouts.
A save had always done so, but slime's jobs lost nothing before [they swept](job-that-never-saves-leaves-rollouts.md). Also, a sweep that was refused as `busy` was never tried again.

**Cause.** Every rollout of the directory that no task had was taken for a killed job's. Nothing recorded that one was to be kept.

**Fix.** A job that keeps nothing ends its rollouts' ids in `.tmp`, and later jobs delete only those. They still end every live one. A job that keeps its rollouts, and resumes one with such an id,
lists it in `_rollbook-kept`, in its own directory and the folder's. It also cancels an empty rollout whose id goes on with `.kept-`, at the restore and again once the rollout has ended. Every job that can see the one sees the other, and checkpoints, restores and archives carry both. A sweep that fails is tried again in the background, as a save is.

**Cost.** What a killed job of an earlier release left is ended, but not deleted. `follow` and `endings` show the marks, as cancelled rollouts with no sample. A job that keeps its rollouts may write the list outside its own directory.

**What failed.** The lists alone: after a move, neither directory is the one that began the rollouts. One mark alone: a tester's `rollout delete --ended` took it while its rollout was live.

**Still open.** If the folder was moved, the first mark is deleted and the job is killed before the rollout ends, nothing is left to spare it. Anything in the ledger that is ended can be deleted,
and a live mark would hold up every roll (`test_resumed_rollouts_whose_marks_were_deleted_are_kept`).

**Not chosen.** Sparing only finished rollouts, or marking an ending's metadata, would still delete the kept ones that were stopped, had failed or had ended before the checkpoint.

**Test.** `tests/trainers/test_runner.py`, from `test_a_later_job_deletes_nothing_that_an_earlier_one_kept` on.

**Later.** Those marks were ended rollouts, which is just what a user of `keep_rollouts` deletes, so a killed job's could still be lost. So there is now also one aborted checkpoint under the first job's
prefix, which holds no rows. That job's next sweep lists all that it finds in `_rollbook-kept`, and then deletes the mark. A committed checkpoint would have kept every rollout's bytes.
A first try dropped the old marks, but no archive carries an aborted checkpoint.
