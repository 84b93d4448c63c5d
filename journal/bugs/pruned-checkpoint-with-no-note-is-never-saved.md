# A pruned checkpoint whose note has gone is never saved again

**Found by** a model testing the operator's tools from outside.

**How it showed.** After the archive was replaced, or a damaged note deleted, a pruned checkpoint stayed `not_saved` at every `keep_last`.

**Cause.** The autosaver remembered for good that it had been pruned, while a deletion looks for the note each time.

**Fix.** It remembers that only while the note is listed.

**Cost.** One more listing after each commit, while the cluster has a pruned checkpoint.

**Test.** `tests/archives/test_done.py`, `test_a_pruned_checkpoint_whose_note_has_gone_is_saved_again`.
