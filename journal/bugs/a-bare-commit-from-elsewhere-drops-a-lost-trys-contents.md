# A bare commit from elsewhere drops what a lost try had

**Found by** us, and listed as one that no server could fix. An outside reviewer, a model, saw that a refusal would end it.

**How it showed.** A commit with snapshot ids and `without` never arrived. `checkpoint commit NAME` on another machine committed without them.

**Cause.** Only the first machine knows of its try, and the second took its own ignorance for "there is nothing".

**Fix.** A client notes the attempt that it began, and a command keeps that note in its machine's files. A commit with no epoch and no contents is refused anywhere else, and the attempt stays open.

**Test.** `tests/cluster/test_repeated_requests.py`, `test_a_bare_commit_from_another_client_cannot_drop_what_a_lost_one_had`.
