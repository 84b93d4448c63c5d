# A refused repeat forgot a commit that was never sent

**Found by** a model testing the commands from outside.

**How it showed.** `commit --metadata M --without a` never reached the cluster. A bare repeat was told to give the metadata, and the one that gave it committed with no `without`.

**Cause.** The record was removed before it was checked, and the refusal named only the first thing that was lacking.

**Fix.** The record stays until a commit has passed the check, which then stands for it. The refusal names all.

**Test.** `tests/cluster/test_repeated_requests.py`, `test_no_refused_repeat_forgets_a_commit_that_was_never_sent`.
