# A test asks a new host for its health before its keeper runs

**Found by** reading the new tests for races.

**How it showed.** With the new host's keeper started 8 s late, `test_a_replacement_is_not_healthy_while_a_shard_lacks_a_copy` was told that the keeper is not running,
where it expected that a shard lacks a copy.

**Cause.** It waited only for the host's worker. A node starts its keeper at the same time, and either may be first.

**Fix.** It waits until the host says either that it is healthy, which fails the test as before, or that a shard lacks a copy.

**Cost.** None.

**Test.** The same, with the late keeper: two of two runs failed before, and two of two pass.
