# A test races the autosaver

**Found by** a model reading the test.

**How it showed.** It was not seen to fail by itself. It failed in each of two ways once a delay was put in the autosaver.

**Cause.** A pass ends by saving whatever the archive lacks, which could be the manifest that the test had just removed. And a save writes its manifest again if that goes before
it has been read back, which could undo the test's prune. Both are right.

**Fix.** The test lets the checkpoint be deletable if its manifest is back, and waits for saves to end. It passes with either delay.

**Cost.** None.

**Test.** `tests/archives/test_done.py`, `test_what_a_lost_archive_lacks_is_not_taken_for_pruned_and_is_saved_again`.
