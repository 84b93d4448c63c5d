# A rollout whose record was lost could not be deleted

**Found by** a model testing storage from outside.

**How it showed.** With one record damaged in every copy, its deletion got `calls_lost`. No later checkpoint could be listed, and the shard's compaction waited at that segment for good.

**Cause.** A deletion takes the rollout's calls out of the digests, and only the record had them.

**Fix.** A card has its rollout's counts and digests by epoch, for each branch that the present or a kept checkpoint goes back to. That is enough to delete it after any restore. The card then stands in
for the record in later checkpoints, and stays while an earlier one may need it, so a routine deletion never stops a backup from mending those. A leader that knows of damage compacts past it, however little waste there is.

An earlier release's card says nothing. Then the leader counts all other rollouts in the background, following the changes meanwhile, and takes what is left of the timeline's total.

**Cost.** About 30 bytes a card, and 15 for each further epoch of its calls, in frames of format 5 and in the index. A hash of each call for each of those branches, when its rollout leaves memory.
A recount reads every record that an earlier release wrote in that shard.

**What failed.** At first a card had one total, for one timeline. A model found that restoring even the checkpoint in which the rollout had ended made it useless.
Another found that [a second deletion spoiled checkpoints](lost-rollout-deleted-twice.md).

**What is left.** A recount gives only the sum of the lost ones, so several must be deleted in one request. To delete one alone would take a guess at its digest, and the
checkpoints from then on would fail theirs if the segment were put back.

**Test.** `tests/sim/test_mishap_scripts.py`, `a_rollout_whose_record_no_copy_has_can_be_deleted` and `test_lost_rollouts_are_deleted_after_any_restore_and_the_digests_stay_right`, and `tests/archives/test_lost_segments.py`.
The simulator compares each card with its record. `test_lost_rollouts_of_an_earlier_release_can_be_deleted_one_by_one` is expected to fail.
