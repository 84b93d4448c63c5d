# A rollout whose record was lost could not be deleted

**Found by** a model testing storage from outside.

**How it showed.** With one record damaged in every copy, its deletion got `calls_lost`. No later checkpoint could be listed, and the shard's compaction waited at that segment for good.

**Cause.** A deletion takes the rollout's calls out of the digests, and only the record had them.

**Fix.** In part. A card now has its rollout's count and digest, which are enough to delete it. The card then stands in for the record in later checkpoints, and stays while an earlier one
may need it, so a routine deletion never stops a backup from mending those. A leader that knows of damage compacts past it, however little waste there is.

**Cost.** About 20 bytes a card, in frames of format 5 and in the index, and a hash of each call when its rollout leaves memory.

**What is left.** The card speaks for one timeline. It does not say what a checkpoint from before the rollout's last change has of it, and an earlier release's card says nothing.
It dates a change only by its epoch, so the first checkpoint after the change counts as one from before it, as a model found by restoring that one.
A recount of all other rollouts would give only the sum of the lost ones. A load and a restore get past these.

**Test.** `tests/sim/test_mishap_scripts.py`, `a_rollout_whose_record_no_copy_has_can_be_deleted`, and `tests/archives/test_lost_segments.py`.
`test_a_lost_rollout_that_a_restore_has_cut_short_can_be_deleted` is expected to fail.
