# A load that the run was restored from never ends after a loss

**Found by** a model testing the operator's tools from outside.

**How it showed.** After `recover --accept-loss`, the load blamed a sound archive for good. The checkpoint could be neither restored nor deleted.

**Cause.** A shard that has lost the load follows the run's restore with an empty base, which takes no more rollouts. It must not, since the present timeline has been counted without them.

**Fix.** Such a shard says `checkpoint_lost` when it is asked what it has loaded. The load fills and seals the others, and ends as a checkpoint that a loss has touched. `load` replaces such a one.

**Cost.** None.

**Test.** `tests/archives/test_done.py`, `test_a_load_that_outlasts_a_loss_brings_back_every_ended_id`.
