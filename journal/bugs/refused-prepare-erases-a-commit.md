# A refused `prepare` erases an unanswered commit

**Found by** a model testing the clients from outside.

**How it showed** A block's commit got no answer, and the block was tried again and refused as `busy`. `commit(name)` then committed with no metadata and no `without`.

**Cause** The client forgot the commit before it asked for a new attempt.

**Fix** It forgets it once that attempt has begun.

**Test** `tests/cluster/test_repeated_requests.py`, `test_a_repeated_commit_has_all_that_the_first_had` and `test_a_new_attempt_has_nothing_of_an_earlier_ones_commit`.
