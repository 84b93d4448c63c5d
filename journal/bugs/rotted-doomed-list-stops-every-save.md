# A rotted list of doomed files stopped every save

**Found by** a model reading the code, and by a model testing archives from outside.

**How it showed.** A killed prune left its list, and one bit of that flipped. Every later save got 422, while `archive verify` found nothing wrong.

**Cause.** A save must avoid the names on every list, and gave up on one that it could not read.

**Fix.** Ignoring the list would let its prune wake and delete a new checkpoint's files. So a save writes a stand-in that lists every data file there, and salts the names of
new files with the damaged list's name. That covers files that have already gone, whose deletion may still be on its way.

**Cost.** The next save writes its whole checkpoint again, so the archive holds it twice until the older ones are pruned. The format is the same: an index's salt is in a frame that readers skip.

**Test.** `tests/archives/test_pruning.py`, `test_a_save_gets_past_a_rotted_list_and_uses_no_name_that_was_on_it`.
