# After a recovery from a survivor, an old disk locked the cluster out

**Found by** an outside tester, a model, on three real hosts.

**How it showed.** etcd was recovered from one member's disk, and the run went on with two hosts. The third then came back with its disk. From the next restart etcd stayed down, and the log advised a recovery from that old disk.

**Cause.** An earlier fix counted recoveries, so that a disk from before one holds nobody back. It counted only those from a copy, and not those from a member's own data.

**Fix.** Both kinds leave the new count in the marker that `rollbook recover` already wrote, and the keeper puts it in the run's record.

**Test.** `tests/cluster/test_small_clusters.py`, `test_a_recovery_from_a_survivor_outranks_the_disks_that_it_gave_up`.
