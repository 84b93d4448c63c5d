# A roll's commit dies with the worker that answered it early

**Found by** an outside tester, a model.

**How it showed.** A roll was committed with `wait=False`, and its commit waited for one client. The host that had answered was restarted. The roll stayed open until its limit refused it, unless the trainer asked again before then.

**Cause.** Only that worker had the commit's metadata. The run's record had a digest, so nobody else could finish it.

**Fix.** The early answer now comes once the shards have the `without` and any bulky metadata, and the run's record has the rest. If the commit is still undecided 3 s later, the roster's first worker runs it too.
Keeping a draining worker until its commit ends would have been one line, but would not have covered a crash.

**Cost.** One more write to the control store before a roll's early answer, and the time to store bulky metadata. No call waits for either. The run's format has one more field.

**Test.** `tests/cluster/test_going_on.py`, `test_a_rolls_commit_outlives_the_worker_that_answered_it_early`.
