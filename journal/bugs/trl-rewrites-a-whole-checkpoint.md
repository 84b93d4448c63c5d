# TRL resumes from a checkpoint that a preemption cut short

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** SIGTERM made TRL write its last folder again, and SIGKILL came meanwhile. Every resume then failed on a torn file.

**Cause.** The folder still had the state file of its first writing.

**Fix.** A second save leaves whole weights of the same step alone, and brings only the rollouts up to date. Any other save removes the state file before the weights are written.
Only passing over the torn folder would have lost every step since the checkpoint before, or with `save_total_limit=1` the whole run.

A second tester broke the first fix. It spared the weights only if the signal's save came second, and with `save_strategy="epoch"` it comes first. And a job that had been replaced removed its successor's state file before it learnt so.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_never_writes_into_a_checkpoint_that_passes_for_whole`.
