# `each` keeps a snapshot that was taken after the cut

**Found by** a model testing the clients from outside.

**How it showed** Two processes' `each` overlapped. The kept snapshot had 16 replies, and the checkpoint 5.

**Cause** Both got the same token. The quicker release let replies go, and the slower one passed for its repeat.

**Fix** A release names its `holder`, which the cut records. Any other is told `lapsed`. Two `each` of one object take turns at a rollout.

**Cost** A field in the cut's fact and in the shard's snapshot.

**Test** `tests/cluster/test_rolling_client.py`, `test_of_two_overlapping_snapshots_only_that_of_the_cut_is_kept`.
