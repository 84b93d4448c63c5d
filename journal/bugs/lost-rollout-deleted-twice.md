# Deleting a lost rollout twice spoiled checkpoints

**Found by** a model testing [the deletion of lost rollouts](lost-rollout-cannot-be-deleted.md) from outside, before its release.

**How it showed.** Two deletions overlapped, as a worker's resend does after a keeper's pause. Later checkpoints committed with wrong counts, and could be neither listed nor saved.
And where an earlier release's lost rollouts were deleted together, one of which had been deleted before, the checkpoints in between failed their digests once the segment was put back.

**Cause.** Each of the two commands found the record lost, and took the card's share out of the total. In the second case, the card's later deletion overwrote the record's epoch.

**Fix.** A card that is already deleted in the present timeline is left alone. A record's own deletion stands.

**Cost.** None.

**Test.** `tests/sim/test_mishap_scripts.py`, `test_deletions_of_a_lost_rollout_that_overlap_count_once` and `test_deleting_a_lost_rollout_again_changes_no_checkpoint`.
