# A cancelled block hides that it may have committed

**Found by** a model testing the clients from outside.

**How it showed** While answers were lost, a cancelled block raised a bare `CancelledError`, as an aborted one does. The checkpoint was committed.

**Cause** The abort that would have told was dropped at the end of its grace, in silence.

**Fix** `outcome_unknown` is set from the commit until some answer says how the attempt ended. The error gets a note, which is also logged.

**Test** `tests/cluster/test_cancelled_blocks.py`, `test_a_cancelled_block_says_that_it_may_have_committed`.
