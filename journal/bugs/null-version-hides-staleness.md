# A null weight version hides how stale its tokens are

**Found by** a model testing the fixes to engines.

**How it showed.** Tokens that an engine made while the version changed lost their label, and with it any bound on their age. slime got only the other versions of
such a sample, so it looked fresher than it was. verl took it to be as old as its task.

**Cause.** The worker knew the version at the request's sending, and stored nothing of it.

**Fix.** A range with no version has `since`. The adapters give that to the trainer in its place.

**Cost.** A field in such a range of a row, which readers that lack it pass over.

**What failed.** Asking the server whether it is paused does not give the true label: a request that it had queued and one that it had begun get the same answers.

**Test.** `tests/engines/test_continuation.py`, `test_a_piece_whose_abort_is_read_after_the_version_was_set_says_how_old_it_can_be`; `tests/trainers/test_sequences.py`.
