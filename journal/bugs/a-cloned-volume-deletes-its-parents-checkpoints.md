# A branch on a cloned volume deleted its parent's checkpoints

**Found by** an outside tester, a model, who tried to break [the stored head](../where-a-run-stands.md) before its release.

**How it showed.** The parent's volume was cloned and mounted at the same path. The branch dropped two folders, and their checkpoints left the shared archive with no count set.

**Cause.** A clone keeps the id file's inode, so it is exactly what the parent's next start would be. A job released whatever had its id.

**Fix.** A job releases only what its present cluster committed. An earlier cluster's checkpoint is only unpinned, so it takes a count to remove it. With no count, each preemption therefore leaves the checkpoints that the folders named then.
What is left: a count still removes them, and the clone deletes its parent's snapshots from a store that both use.

**Test.** `tests/archives/test_lineage.py`: `test_with_no_count_a_job_removes_only_its_own_cluster_s_checkpoints`.
