# An outage after an early answer is blamed on the trainer

**Found by** a model testing from outside, before any release had it.

**How it showed.** The control store froze after a commit with `wait: false` had been answered. The checkpoint was refused as `pause_limit`, with the advice to commit sooner.

**Cause.** There were two. The commit gave up on the store after 4 s, though nobody was waiting to repeat it. And the workers' timer gave one reason, whether or not a commit had come.

**Fix.** A commit that has been answered tries until its workers would give up, which is 30 s. A timer that fires after a release refuses as `ledger_unavailable`, and names the control store.

**Test.** `tests/sim/test_reopening.py`, `a_commit_that_nobody_waits_for_outlasts_an_outage_of_the_control_store` and `a_longer_outage_is_not_blamed_on_the_trainer`.
