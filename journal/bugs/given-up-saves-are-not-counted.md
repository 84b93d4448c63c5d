# Saves that were given up are not counted as unsaved

**Found by** a model testing the operator's tools from outside.

**How it showed.** A second job used the first one's names and archive. No checkpoint was saved, yet `rollbook_cluster_checkpoints_unsaved` was 0, so no alert fired.

**Cause.** It counted only those that had yet to be tried.

**Fix.** It counts those that were given up too. After the next commit it stops counting one that has been saved by hand.

**Cost.** One read of a manifest after each commit, for each that was given up.

**Test.** `tests/archives/test_done.py`, `test_a_save_that_was_given_up_counts_as_unsaved_until_it_is_made_by_hand`.
