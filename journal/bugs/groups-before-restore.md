# `groups` on the line before `restore` repeated consumed groups

**Found by** an outside tester, a model.

**How it showed.** After each kill, the job trained on its whole dataset again.

**Cause.** The iterator kept the record of consumed groups that `restore` then replaced.

**Fix.** Such an iterator raises before it starts anything.

**Test.** `tests/trainers/test_guards.py`, `test_groups_that_were_asked_for_before_a_restore_are_refused`.
