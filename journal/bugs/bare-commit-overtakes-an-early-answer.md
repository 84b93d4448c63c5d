# A bare commit overtakes one that was answered early

**Found by** a model testing from outside, before any release had it.

**How it showed.** A commit with `wait: false` was answered while a silent client kept it open. The trainer asked another worker for the outcome, by name alone. That commit won, so the checkpoint had no metadata and no snapshots' ids.

**Cause.** Only the first worker knew the contents. The Python client repeats them, and the simulator let any try's metadata win.

**Fix.** The early answer stores a digest of `metadata` and `without`. A commit with other contents only waits. The simulator now lets no later try's metadata win.

**Test.** `tests/sim/test_reopening.py`, `a_bare_commit_only_waits_for_one_that_was_answered_early`, and `tests/cluster/test_going_on.py`.
