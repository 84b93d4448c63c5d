# With the bucket down, `keep_last` timed out

**Found by** a model testing the operator's tools.

**How it showed.** It took 20 s for each spare checkpoint, and raised at three, which ended the guide's trainer.

**Cause.** A deletion looks for its checkpoint in the archive, and each look was tried again for 20 s.

**Fix.** The archive has 3 s to answer a first small request. Once it has failed, the rest of that deletion's checkpoints are kept without asking.

**Cost.** A deletion takes 3 s during an outage.

**Test.** `tests/archives/test_outages.py`, `test_a_deletion_of_many_checkpoints_waits_once_for_an_archive_that_is_down`.
