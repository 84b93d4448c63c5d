# An old agent whose harness prunes is trained on

**Found by** a model testing the rule for agents that outlive a restore.

**How it showed.** Its line was not left behind, though it had other tool results than the rewarded one.

**Cause.** Lines are compared only at a verified parent.

**Fix.** Open. It needs a stored digest of the result alone.

**Cost.** None.

**What failed.** Comparing at the quoted call was rejected on paper. A result's step hashes the whole history, so one agent's side call that prunes otherwise would be dropped.

**Test.** `tests/core/test_survivors.py`, `test_an_old_agent_whose_harness_prunes_is_not_trained_on`, which is expected to fail.
