# After `archive` is changed, kept checkpoints count as saved and never are

**Found by** a model testing the operator's tools from outside.

**How it showed.** The archive was lost and the cluster was restarted with another. Its checkpoint was never saved there, and was deleted with no
`force`.

**Cause.** The run's record said how far saving had got, and not where to. A deletion trusted that. Loaded checkpoints were never saved, and always
counted as saved.

**Fix.** The record names the location, and saving starts again when that differs. Loaded checkpoints are saved too. A deletion looks in the archive:
it needs the checkpoint's manifest and files, or else the record's word and a newer checkpoint there, which is what a prune leaves.

**Cost.** While the archive cannot be reached, deleting a checkpoint takes `force`.

**Test.** `tests/archives/test_done.py`, `test_a_checkpoint_counts_as_saved_only_in_the_archive_that_the_cluster_has_now`.
