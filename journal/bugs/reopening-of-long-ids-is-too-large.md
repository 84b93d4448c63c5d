# A reopening of many long ids was refused as too large

**Found by** an outside reader of the manual, a model.

**How it showed.** `reopen` takes 10,000 rollouts, and an id may have 200 characters. That is 2 MB, and the request got 413.

**Cause.** It had the usual limit of a control request, 1 MiB.

**Fix.** It may have 4 MiB. The other requests that list rollouts take 1,000 at most, which fit.

**Test.** `tests/cluster/test_reopening.py`, `test_one_reopening_takes_the_most_rollouts_with_the_longest_ids`.
