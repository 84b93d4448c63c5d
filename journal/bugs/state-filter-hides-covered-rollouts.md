# Asking for the samples of some rollouts with `state` never covers the others

**Found by** a model testing checkpoints from outside.

**How it showed** A reader that asked again for the rest never ended.

**Cause** A rollout in another state was left out of the last line too.

**Fix** It is named there, with no samples.

**Cost** None.

**Test** `tests/cluster/test_listing_ends.py`, `test_rollouts_in_another_state_are_named_as_covered`.
