# A full host that stood aside stayed full after deletions

**Found by** a model testing the operator's tools, and by the check from outside.

**How it showed.** One host filled and stood aside. Most rollouts were deleted and the other hosts shrank, but it freed nothing, and its shards kept two copies.

**Cause.** [The fix for one full disk](one-bad-disk-stops-calls.md) feeds a full learner nothing, so it never heard of the trims. It was emptied only once the leader's log began beyond its end.

**Fix.** A learner that has no room is emptied as soon as it holds anything that the leader has dropped. It is filled again once the whole copy fits.

**Cost.** That copy is sent again in full.

**Test.** `tests/sim/test_space_scripts.py`, `a_full_disk_that_stands_aside_gains_by_deletions`.
