# A lost archive counted as pruned

**Found by** a model testing archives from outside.

**How it showed.** The archive's disk was replaced by an empty one. After the next commit had been saved, `keep_last` deleted the only copies of the older checkpoints, with no `force`.

**Cause.** Any newer manifest was taken for proof that a prune had dropped a missing one.

**Fix.** A prune leaves a note of each checkpoint before it drops it, and only that counts. After each commit, the `archive` setting saves again any kept checkpoint that has neither a manifest nor a note.

**Cost.** A small file for each pruned name, and one more listing for each commit. What an earlier release pruned has no note, so it is saved once more if the cluster still has it.

**Test.** `tests/archives/test_done.py`, `test_what_a_lost_archive_lacks_is_not_taken_for_pruned_and_is_saved_again`.
