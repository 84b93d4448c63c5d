# A command's unsent commit gives its `without` to a later attempt

**Found by** a model testing the fix for repeated requests from outside.

**How it showed** `checkpoint commit x --without a` could not reach the cluster. The commit of a later attempt of `x` then went without `a`.

**Cause** The new files kept it with no epoch, which matched any attempt.

**Fix** Such an entry fills in nothing. A commit that may be its repeat, and lacks what it had, is refused once.

**Test** `tests/cluster/test_repeated_requests.py`, `test_a_commands_commit_that_found_no_attempt_joins_no_later_one`.
