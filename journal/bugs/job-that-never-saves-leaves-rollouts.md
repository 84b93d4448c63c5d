# A job that never saves leaves rollouts behind for good

**Found by** a model testing the slime adapter from outside, on slime itself.

**How it showed.** After a kill and a whole new job, the killed job's rollouts were still live, and their agents were served. No failed try was ever deleted.

**Cause.** Only a save or a restore removed them. slime's adapter does neither, nor do TRL's and verl's when the job takes no checkpoints.

**Fix.** Such a job calls `Runner.sweep` as it starts, which lists the live rollouts through a roll that it aborts, and ends and deletes those of its directory, [unless they were kept](later-job-deletes-kept-rollouts.md). Releasing a task deletes its failed tries.

**Cost.** A few requests at the start. Two such jobs that share a cluster and a directory now end each other's rollouts, as two that save always did.

**Test.** `tests/trainers/test_slime.py`, `test_a_new_job_ends_and_deletes_what_a_killed_one_left`; `tests/trainers/test_runner.py`, `test_releasing_deletes_a_tasks_failed_tries_too`.
