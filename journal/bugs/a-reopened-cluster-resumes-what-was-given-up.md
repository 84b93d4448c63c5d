# A reopened cluster resumed what a later fresh start had given up

**Found by** an outside tester, a model.

**How it showed.** One job started afresh and was preempted before its first checkpoint. The next reopened an earlier cluster's directory, and went on from that one's checkpoint.

**Cause.** A resume compared the cluster with the archive only if the archive offered a checkpoint.

**Fix.** The archive [stores where its run stands](../where-a-run-stands.md), and that decides whenever a later cluster has moved the run.

**Test.** `tests/archives/test_lineage.py`: `test_a_reopened_cluster_resumes_nothing_that_a_later_fresh_start_gave_up`.
