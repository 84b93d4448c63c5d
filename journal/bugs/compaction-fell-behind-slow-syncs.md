# Compaction fell behind slow syncs

**Found by** [an outside check](../independent-check.md#an-overloaded-record-which-failed), a model's, in which no segment was dropped under load. That record cannot show that this was its cause.

**How it showed.** In the simulator, one shard had syncs of a second and 30 rollouts a second, of which three in four were deleted. After 240 s its log had 229 MB for 78 that were alive, and no segment had gone.

**Cause.** Calls share a sync, but each step of upkeep waited for its own, and has at most 64 rollouts. So rollouts left memory too slowly, each snapshot took longer than its segment, and compaction waited for those for good.

**Fix.** While the leader's disk is slow to sync, up to 16 steps go before one is waited for. That log then had 122 MB for 60. Nothing changes on a disk that is prompt.

**Left.** On keepers with no CPU to spare, compaction goes on but lags: 160 MB for 60. It stops resting once a disk is crowded.

**Test.** `sim/test_strained_chores.py`, `test_compaction_keeps_up_with_syncs_of_a_second`.
