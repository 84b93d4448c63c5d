# TRL resumes from a checkpoint that a preemption cut short

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** SIGTERM made TRL write its last folder again, and SIGKILL came meanwhile. Every resume then failed on a torn file.

**Cause.** The folder still had the state file of its first writing.

**Fix.** A signal's save leaves whole weights of the same step alone, and brings only the rollouts up to date. Any other save first removes the state file.
Only passing over the torn folder would have lost every step since the checkpoint before, or with `save_total_limit=1` the whole run.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_never_writes_into_a_checkpoint_that_passes_for_whole`.
