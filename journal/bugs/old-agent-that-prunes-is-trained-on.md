# An old agent whose harness prunes is trained on

**Found by** a model testing the rule for agents that outlive a restore.

**How it showed.** Its line was not left behind, though it had other tool results than the rewarded one.

**Cause.** Lines were compared only at a verified parent, by a hash of the whole history.

**Fix.** A call keeps a digest of its tool results alone, and lines are compared at the reply that they quote. A side call that prunes otherwise has the same results, or adds a turn, and stays.

**Cost.** About 15 bytes for each call with results, which are hashed once more. Frames and snapshots are now format 5, and records 4.

**Test.** `tests/core/test_survivors.py`, `test_an_old_agent_whose_harness_prunes_is_not_trained_on`.
