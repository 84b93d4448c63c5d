# A prune called a checkpoint damaged that another had just dropped

**Found by** an outside tester, a model.

**How it showed.** Beside the cluster's own thinning, a prune once said that a pack was missing.

**Cause.** It reads the checkpoints that it keeps, and the other had dropped one of those. That was not traced, but is the only way that the code shows.

**Fix.** If one that it meant to keep has gone, it chooses again.

**Test.** `tests/archives/test_lineage.py`: `test_a_prune_chooses_again_if_another_drops_a_checkpoint_that_it_is_reading`.
