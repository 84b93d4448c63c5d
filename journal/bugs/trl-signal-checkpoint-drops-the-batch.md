# TRL's checkpoint on SIGTERM lacks the batch that has just finished

**Found by** a model testing clients and connectors from outside.

**How it showed.** With `enable_jit_checkpoint`, 0 of 4 finished rollouts were kept.

**Cause.** That checkpoint comes before the optimiser's step, and the adapter released by passes made.

**Fix.** It releases only what the weights have learned from.

**Cost.** None.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_keeps_the_first_steps_rollouts_and_those_of_a_step_that_a_signal_ends`.
