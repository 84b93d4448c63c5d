# The drill blames the ledger for a reset that meets a released reply

**Found by** CI, and then a model that ran the test 80 times.

**How it showed.** One run failed with "wrongly unconfirmed". Its client reset 1.5 ms after `release` had answered, having read nothing.

**Cause.** The check ended a rollout's pause at that answer, as it ends a whole pause at the commit's. But a commit answers once held replies have left, and a release as they begin to. The ledger was right.
Two calls of a roll at 100,000 rollouts were blamed in the same words. That record is gone, so the same cause is likely and not shown.

**Fix.** A client that got no reply may have left until a second after the answer, plus the run's worst lag then, and before the commit ended. The failing record now passes.

**Test.** `tests/drill/test_evidence.py`, `test_a_reset_may_meet_a_reply_that_leaves_just_after_its_release_answered`, which also has clients that stayed longer.
