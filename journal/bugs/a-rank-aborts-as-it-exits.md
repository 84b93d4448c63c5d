# A TRL job's second rank aborts after its last step

**Found by** one run of CI.

**How it showed.** Training ended, and rank 1 then died of SIGABRT, with "terminate called without an active exception". That rank has no runner.

**Cause.** It fits [a known race in PyTorch](https://github.com/pytorch/pytorch/pull/179291): one of Gloo's threads asks for the GIL while the interpreter is shutting down. No stack was taken.

**Fix.** With several ranks, the tests' job ends at a barrier, with no shutdown of the interpreter. Jobs of one rank still exit as usual.

**Test.** None shows the race. `tests/trainers/test_real_trainers.py` has two jobs of two ranks.
