# A checkpoint that is still being loaded is restored though its live rollouts were lost

**Found by** a model testing the operator's tools from outside.

**How it showed.** Two disks were lost during a live-first load. After `recover`, the restore answered 200 and the agents' links were unresolved.

**Cause.** Such a checkpoint has no digests yet, so the restore asked the shards nothing.

**Fix.** Each shard must say that it expects the ended rollouts, which follows the live ones in its log. The load finds the shortfall before it seals,
and starts again.

**Cost.** None.

**Test.** `tests/archives/test_done.py`, `test_a_half_loaded_checkpoint_whose_live_rollouts_are_lost_is_not_restored_until_they_are_back`.
