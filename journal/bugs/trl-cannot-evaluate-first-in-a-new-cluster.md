# A TRL job that evaluates first cannot resume in a new cluster

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** Its calls got 503 `not_resumed`.

**Cause.** Only `train` took the cluster over.

**Fix.** Any batch of rollouts does.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_evaluates_before_it_trains_in_a_cluster_that_has_yet_to_resume`.
