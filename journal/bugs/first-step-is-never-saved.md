# Nothing is saved during the first step

**Found by** a model testing the trainer adapters from outside.

**How it showed.** TRL was killed in step 1 after five periods of `save_every_s`, and kept 0 of 8 rollouts.

**Cause.** The file lives in the trainer's last checkpoint, and neither TRL nor verl has one of step 0.

**Fix.** The adapters keep it in a folder of their own until the first checkpoint. The folder's name has a digest of the model's name and the sampling settings,
so that another job does not use it.

**Cost.** One more checkpoint at the start. A model that is replaced under the same path before the first checkpoint is taken for the same.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_keeps_the_first_steps_rollouts_and_those_of_a_step_that_a_signal_ends`.
