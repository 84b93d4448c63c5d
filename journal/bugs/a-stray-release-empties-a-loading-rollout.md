# A stray release empties a rollout that is still to be loaded

**Found by** a model testing the ledger's rules from outside.

**How it showed.** While ended rollouts were being loaded, a `release` named one with a stale token. That rollout was then gone, and later checkpoints listed as `checkpoint_lost`.

**Cause.** A release may not wait for a load. It looked at the rollout, which kept an empty copy in the present timeline.

**Fix.** It answers `ended` without a look, as a rewind does.

**Test.** `tests/core/test_rewind.py`, `test_a_stray_release_leaves_alone_a_rollout_that_is_still_to_be_loaded`.
