# Deleting freed nothing for a full host that stood aside

**Found by** a model testing disks from outside.

**How it showed.** One host's smaller disk filled. A fifth of the rollouts were deleted, no log shrank, and every shard stayed on two copies though the rest would have fitted.

**Cause.** Compaction starts sooner if a voter is short of space, and a copy that stands aside is no voter.

**Fix.** A learner that answers and is short of space counts too.

**Cost.** More compaction while such a host is full.

**Test.** `tests/sim/test_space_scripts.py`, `a_disk_that_stands_aside_still_lowers_the_mark_for_compaction`.
