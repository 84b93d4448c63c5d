# TRL's tensor-parallel ranks would get different rollouts

**Found by** an outside tester, a model.

**How it showed.** By reading. It cannot run on a CPU.

**Cause.** TRL gives the ranks of one model the same rows, and the adapter ran an agent for each rank's copy.

**Fix.** The trainer refuses that mode, since a fix could not be tried.

**Cost.** No tensor parallelism in TRL's trainer.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_refuses_other_settings_that_would_misplace_its_rows`.
