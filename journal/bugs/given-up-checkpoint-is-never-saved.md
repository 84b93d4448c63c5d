# A checkpoint that could not be saved once was never tried again

**Found by** a model that was checking whether a damaged row holds up later saves. It did not.

**How it showed.** The only sound copy of a row was on a host that was down. The `archive` setting gave the checkpoint up, and never saved it after that host was back.

**Cause.** It took `calls_lost` to be final, though a segment can come back.

**Fix.** After each commit it tries every kept checkpoint that the archive lacks, those given up too.

**Cost.** One failed save for each commit, until a checkpoint that is really lost is deleted.

**Test.** `tests/archives/test_lost_segments.py`, `test_a_checkpoint_that_was_given_up_is_saved_once_its_rows_are_back`.
