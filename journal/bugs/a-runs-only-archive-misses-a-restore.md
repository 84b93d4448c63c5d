# A run's only archive missed a restore that was confirmed

**Found by** the project, which had listed it as left open.

**How it showed.** A cluster with no `archive` setting saved two checkpoints by request, and restored the first while the archive was away. The next cluster resumed the second.

**Cause.** Such an archive may be a deleted export, so it stopped nothing.

**Fix.** The run's record has the newest commit in the archive that it last saved to, if it [had come from there](a-removed-export-stops-a-restore.md). A restore that gives that up gets 503 until the archive has heard, or the cluster has saved to another.
Asking for every archive was rejected: one deleted export would then stop each later resume of a job that never needed it.

**Test.** `archives/test_lineage.py`: `test_a_restore_is_not_confirmed_until_a_run_s_only_archive_has_heard` and the three after it.
