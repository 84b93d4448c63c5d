# After a recovery, the old member's disk locked the cluster out

**Found by** an outside tester, a model, on real hosts.

**How it showed.** Two hosts stopped, the one with the only etcd member last. The operator recovered etcd from the other's copy, and the run went on. When the first came back, its member stayed out.
At the second's next restart etcd never started, and its log advised a recovery from the old disk.

**Cause.** The old disk's last write was one that `--accept-loss` had given up. Nothing recorded that, so it passed for a write that the recovered store had lost.

**Fix.** The run's record counts the recoveries from a copy, and each host's note of a version has that count. A version with a lower count holds nobody back. Its host moves the member's data to `etcd.set-aside-…`, and follows the recovered store.

**Still open.** If that host's shards followed the lost write, its keeper refuses the store. A log does not have the count, so it cannot tell a recovery from an old disk, and it keeps its data.
The refusal now says to move the `ledger` folder away, after which the host rejoins.

**Test.** `tests/cluster/test_small_clusters.py`, the two tests named `a_disk_whose_last_write_a_recovery_gave_up`. The second is expected to fail.
