# A checkpoint that was copied into an archive replaced its job

**Found by** an outside tester, a model.

**How it showed.** An operator loaded another run's checkpoint in a scratch cluster, and saved it to a live archive. The job's saves then failed for good, its checkpoints were thinned, and the next job resumed the copy.

**Cause.** The save gave the checkpoint's cluster a turn, and the highest turn had the run.

**Fix.** The archive [stores where its run stands](../where-a-run-stands.md), and no save takes a turn from another cluster.

**Test.** `tests/archives/test_lineage.py`: `test_another_run_s_checkpoint_is_only_a_copy`.
