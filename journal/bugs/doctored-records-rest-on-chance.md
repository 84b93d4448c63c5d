# Tests of the drill's checks fail when their run lacks an event

**Found by** CI.

**How it showed.** `test_a_cluster_that[trains_twice_on_what_a_fork_shares]` raised `StopIteration`, in CI and in one of four runs of its folder. Five of six runs of its drill on a loaded machine had no rollout with exactly two samples from one root.

**Cause.** About 140 tests doctored the record of a fresh run, and each needed some event in it. A fork is trained on only if its rollout ends in those few seconds, and acks it.

**Fix.** Those tests doctor kept records of five real runs, so they give the same answer every time. Each of the five still runs afresh, with the same workload, and must keep every promise. Its record must also have each field and count that the kept one has 20 times or more, so that a recorder that goes blind is noticed.

**Test.** `tests/drill/test_runs.py`.
