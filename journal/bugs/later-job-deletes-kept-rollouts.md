# A later job deletes the rollouts that an earlier one kept

**Found by** a model testing `Runner.sweep` from outside.

**How it showed.** A job with `keep_rollouts` ended, and one without began in the same directory. Its sweep deleted all of the first job's rollouts.
A save had always done so, but slime's jobs lost nothing before [they swept](job-that-never-saves-leaves-rollouts.md). Also, a sweep that was refused as `busy` was never tried again.

**Cause.** Every rollout of the directory that no task had was taken for a killed job's. Nothing recorded that one was to be kept.

**Fix.** A job that keeps nothing ends its rollouts' ids in `.tmp`, and later jobs delete only those. They still end every live one. A job that keeps its rollouts, and resumes some with such ids, lists
them in the directory's `_rollbook-kept`. A sweep that fails is tried again in the background, as a save is.

A second tester found that rollouts resumed from another directory's checkpoint were deleted by that directory's next job. They are now listed there too.
Still open, and not tried: the folder's directory may not be the one that began them, as after a move. The file would have to name that one (`test_so_are_those_that_it_resumed_from_another_directory`).

**Cost.** What a killed job of an earlier release left is ended, but not deleted. A job that keeps its rollouts may write the list outside its own directory.

**Not chosen.** Sparing only finished rollouts would still delete the kept ones that were stopped or had failed.

**Test.** `tests/trainers/test_runner.py`, from `test_a_later_job_deletes_nothing_that_an_earlier_one_kept` on.
