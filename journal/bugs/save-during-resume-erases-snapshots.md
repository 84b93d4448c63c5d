# A save while restored agents start their sandboxes erases their snapshots

**Found by** a model testing clients and connectors from outside.

**How it showed.** Rollouts of 20 turns started from nothing after a second kill, though none had made a call since the first.

**Cause.** A restored snapshot was dropped as soon as its agent started.

**Fix.** It is saved again for as long as the ledger has no new call of its rollout, and the agent has given no other.

**Cost.** None.

**Test.** `tests/trainers/test_saving.py`, `test_a_restored_snapshot_is_saved_again_until_its_rollout_makes_a_call`.
