# Forks whose origin's snapshot was gone stopped every resume

**Found by** an outside tester, a model.

**How it showed.** 33 tries failed, in each job that resumed.

**Cause.** Each try was given the same origin.

**Fix.** The next try starts from the task alone.

**Test.** `tests/trainers/test_guards.py`, `test_a_fork_whose_origin_has_lost_its_snapshot_starts_from_its_task`.
