# A repeated `commit` inherits the first try's `without`

**Found by** a model reading the code, and then shown on a real cluster.

**How it showed.** A commit with `without=["a"]` never arrived. The repeat had `without=[]` and a snapshot of `a`, and the checkpoint did not list `a` to resume.

**Cause.** The client [starts a repeat from the first try's body](commit-again-loses-the-metadata.md), and took an empty list for none given.

**Fix.** Only an argument that is left out is inherited.

**Cost.** None. A name that a shard has already recorded stays, since in a roll that rollout has moved on. A restore cancels it, and its task starts again.

**Since.** Such a repeat is [refused](partial-repeat-of-a-commit.md).

**Test.** `tests/client/test_client.py`, `test_a_commit_that_is_asked_again_cannot_change_what_its_first_try_had`.
